# admin-1: a gateway with another cluster's file joins

Found by an independent model that tested the operator's tools.

**Symptom.** A gateway with the right secrets and a `cluster.toml` from another `init` answered 404 for live objects, and acknowledged PUTs that no other node could read.

**Cause.** Only disks checked the cluster id. The gateway hashed keys with its own placement seed.

**Fix.** The RPC certificate carries the computed layout checksum, and both sides refuse another by name.

**Tests.** The case `other layout` of `TestForeignPeersAreRefused`. The script held in 3 of 3 runs.

**Cost and limits.** The RPC protocol changes.
