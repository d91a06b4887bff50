# What was taken from production stores

Problem: 200 listers page through one large bucket under writes. The stores that were measured on that job serve 3 to 110 pages a second where a server that only sends ready pages serves 55,000, and one of them listed deleted keys.

The facts below come from a survey of each project's source or papers. No code was copied.

| store | taken | left, and why |
| --- | --- | --- |
| MinIO | The last key is the position, and a cache is only an optimization. A single page builds no cache. Blocks are addressed by key range. | A cache for each lister: 200 listers run 200 walks. A file for each object as the index. Voting on presence without tombstones, which can revive a deleted key. A merge that waits for every disk. Tokens without a checksum. |
| RustFS | A fixed minimum quorum, admission control for walks, and validation of a cache on use. | A 10 s timeout as the only answer to a slow disk. |
| Ceph RGW | Asking each shard for its share of a page plus a margin, and stopping the merge where the first truncated answer ends. | An index whose fan-out grows with the number of objects. |
| Garage | Intersecting quorums with a version merge, finishing on the fastest quorum, and delayed removal of tombstones. | Filtering tombstones before the merge. A bucket index on three nodes. |
| SeaweedFS | Packing small objects into large files; here they are values in each disk's Pebble database. | A directory tree under a flat key space, whose order is not S3's. |
| Apache Ozone | A sorted base with an overlay of recent changes, which became the patched block. A stateless token with a checksum. | One consensus group for all metadata. |
| Amazon S3 (second-hand) | A shared cache whose freshness is proved at read time. Epochs and the change feed play the part of its witness. | A time to live as the means of consistency. |
| Tectonic (second-hand) | Immutable cache units, with all listed fields in each entry. | Partitioning by directory. |

None of them shares one walk among listers. That is the difference that the wave measures (listing-wave.md).
