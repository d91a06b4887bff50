# Bugs: the cluster and S3

| entry | subject |
| --- | --- |
| [capacity-2](capacity-2.md) | `--safe-to-stop` counted on a healing disk for PUTs |
| [clients-6](clients-6.md) | a request outlives the revocation of its access key |
| [failover-1](failover-1.md) | a lost rack could take all owners of a block, or all servers of a feed |
| [flakes-1](flakes-1.md) | listeners use Multipath TCP where the kernel has it |
| [late-status](late-status.md) | a late answer made the status page healthy during an outage |
| [leads-1b](leads-1b.md) | a failed lookup at the start lasts for the life of the process |
| [leads-9](leads-9.md) | small deviations of the S3 API |
| [operations-90](operations-90.md) | `--rejoined` and `--safe-to-stop` counted on disks that refuse commits |
| [operator-5](operator-5.md) | the rolling restart could not change the root key |
| [operator-6](operator-6.md) | `status` counted a node that was shutting down as healthy |
| [operators-1](operators-1.md) | the alert for an unavailable set missed a partition |
| [operators-6](operators-6.md) | `status --wait` did not wait for the first node |
| [placement-3](placement-3.md) | concurrent rotations disable a key |
| [runbooks-2](runbooks-2.md) | `--safe-to-stop` approved a stop that ended all PUTs |
| [S1](S1.md) | the private authority could sign any name |
| [s3-reference](s3-reference.md) | answers that differed from S3's |
| [tables-2](tables-2.md) | restarted disks refuse commits in a partial partition |
| [tables-6](tables-6.md) | no `ca.crt` covered the names of `server --s3-domains` |
| [tools-4](tools-4.md) | a rotated key's new secret gets 403 for up to 5 s |
| [W9](W9.md) | `/-/ready` misses a short partition, and `status` called healthy disks slow |
| [X1](X1.md) | wrong figures and states on the status page and in `top` |
