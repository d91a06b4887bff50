# Decisions: the cluster and S3

| entry | subject |
| --- | --- |
| [transport](transport.md) | A transport with adaptive batching instead of gRPC or `net/http`. |
| [wide-cluster](wide-cluster.md) | Delegates for first use, and closing idle connections, at 1,000 nodes. |
| [scheduler-threads](scheduler-threads.md) | Two scheduler threads for each node that shares a machine. |
| [deleted-socket-and-malloc-modes](deleted-socket-and-malloc-modes.md) | Raw S3 writes are deleted; the single malloc arena stays. |
| [node-lifecycle](node-lifecycle.md) | Stopping a node, its memory limit, and the detection of slow disks. |
| [cluster-file](cluster-file.md) | Errors with line numbers, and guards against edits and formatting that hide data. |
| [access-keys](access-keys.md) | All keys in one set, cached as one table. |
| [request-log](request-log.md) | Log deletes synchronously, and count usage in memory. |
| [host-addressing](host-addressing.md) | Refuse a host name that can be read both ways. |
| [private-authority](private-authority.md) | Derive a certificate authority from the cluster secret; the check for load balancers. |
| [state-directory](state-directory.md) | What the cache directory held, and where a node now keeps its state. |
| [status-page](status-page.md) | A status page that does not raise false alarms. |
| [failover](failover.md) | A role extends to nodes that respond, and clients find a lost rack by health checks. |
| [unauthenticated-connections](unauthenticated-connections.md) | At the limit, a connection that waits for an unsigned request is closed. |
| [signature-binding](signature-binding.md) | Requests that share a canonical form are rewritten or refused. |
| [commit-authorization](commit-authorization.md) | The register checks the access key last before each commit. |
