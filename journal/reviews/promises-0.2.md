# Independent check of the promises of 0.2.0

A model that had written none of the code made this check, with only the CLI, the manual and S3. The recorder and the checker were written for this
check and share no code with `shardwalk verify`. They are not in the repository.

## Promises and their checks

| promise | source | check |
| --- | --- | --- |
| An acknowledged write or delete is saved, and each key is linearizable (G1). | guarantees | Every body is unique. No two writes of a key may each have to precede the other. Each absence needs a delete that explains it. Every key is read at the end. |
| A failed write never replaces a later one, and stays once it is read. | write order | Clients time out after 40 ms to 10 s, and send a newer value elsewhere. The checker allows no slack. This covers PUT, both deletes, copies, parts and completions. |
| A copy onto itself undoes nothing. | write order | Such copies run on contended keys, and count as no write. |
| A body may be short, and is never wrong. | guarantees | Each body, of 16 bytes to 6 MiB, must match its ETag and a write. |
| An acknowledged PUT is never in a deleted bucket. | guarantees | A second bucket is created and deleted continually under PUTs and GETs. |
| A pass is complete, ordered and without repeats (G2, G3). | guarantees | Each page is a read of every key ever written in its range. |
| A pass is fresh, and lists no empty prefix (G4). | guarantees | Writers list right after each write: V2, V1, `start-after` and delimiters. Some directories have one key. |
| A token works on any node or proxy, and a corrupted one gets 400 (G5). | guarantees, proxy | Most passes change their endpoint for each page. One pauses for up to 10 s between pages. Tokens are changed and truncated. |
| A new key works at once, and a revoked or rotated one stops within 5 s. | operations | Each such key has its own proxy, which is paused during half of the revocations. |
| A key is limited to its prefix, and `--no-delete` holds. | operations | Wider listings, another key's token, and reads, writes and copies outside the prefix must get 403, also from a proxy that it shares with the root key. |
| Emptied and restored disks heal, and operator commands never exceed the parity. | healing | Every node must become ready. Four `disk replace`, one `disk retire` and one `disk scrub` run at once. |
| All of this holds during a move, which resumes after any crash. | growth | The faults continue through `dev add`, `dev remove` and `cluster wait`. |
| Nodes that reach a quorum serve. | guarantees | Errors are counted on the endpoints without a fault. |

The checker's conditions are necessary for linearizability, but not sufficient: it does not search for one order of all deletes of a key.
It accepts an expired token only in a pass that overlaps a clock jump, as the manual allows.

Fourteen doctored histories each gave exactly one violation, and a legal late write gave none. They had a skipped, repeated, swapped, stale or deleted key in a page,
a lost write, a wrong body, an abandoned PUT or DELETE that wins, an observed write that is undone, an empty prefix, a refused token, and an accepted corrupted token or revoked key.

## Runs

Local runs have 8 nodes with 2 disks each at 6+2, on tmpfs, with purges every 6 s, on an overloaded machine. Two node faults overlap: kills, pauses,
cache loss, emptied and restored disks, retirement, whole, partial and one-way partitions, and clock offsets of up to 9,000 hours. Half of the
requests go through two proxies, which are killed and paused. Each run first writes 8,000 or 10,000 keys.

| commit | run | faults | requests | violations |
| --- | --- | --- | --- | --- |
| 0108d52 | local | 33 | 42,410 | 0 |
| 0108d52 | local, 4 moves | 69 | 46,785 | 0 |
| 0108d52 | local, 6 moves, a third fault and kills of all nodes | 100 | 61,707 | 0 |
| 5a4b192 | 9 one-core VMs; power losses of all (6) and of one (5), after a partition, while two emptied nodes heal, and with capped disks | 29 | 67,977 | 0 |
| 5a4b192 | the same VMs; power losses of all (9, of which 3 during `cluster add` and `cluster remove`) and of one (5) | 37 | 64,544 | 0 |
| a38a513 | local, 7 minutes | 179 | 175,668 | 0 |
| 95ed620 | local, 6 move commands (2 lost their node in mid-request), a third fault and kills of all nodes | 229 | 95,123 | 0 |
| 9d17fcb | local, after the reviews' fixes | 79 | 98,106 | 0 |
| 9d17fcb | local, 4 moves, a third fault and kills of all nodes | 88 | 85,955 | 0 |

In the 7-minute run, 4 of 26,433 writes failed on nodes without a fault, and 55 of 19,719 on proxies without one; no read did. Client timeouts below 10 s
are not counted. A proxy never repeats a write that a failed node may have received.

On 95ed620, a node's token and a proxy's were kept through a kill of all processes and the loss of every cache. By the real clock, both worked on a node and
on a proxy after 14 min 55 s, and got the explicit error after 15 min 33 s.

## Upgrade

A running 728e839 cluster of 8 nodes had 42,000 objects of up to 20 MiB, a multipart object, an open upload, three access keys (one revoked), a presigned URL, two tokens and an interrupted `ls` in each format.
After the changelog's stop and start, with three nodes killed instead of stopped, it was ready in 3 s. All of those worked, and the 2,400 bodies that were compared also did after
two nodes were healed and two others killed. The nodes ran as plain processes, without the package or systemd. A repeat on 9d17fcb gave the same result.
Of 28 variants of the cluster file, 22 were accepted, and 6 invalid ones were refused with their cause.

## Findings

| finding | result |
| --- | --- |
| The changelog did not say that all nodes must stop, and the manual prescribed a rolling restart. | The steps and the incompatible changes are written. |
| Nodes of two releases refused each other with only `tls: no application protocol`. | A node of 0.2.0 names the cause and the remedy. |
| With a second access key, the throttle delayed the wave's writes and slowed V1 and directory listers. | Fixed; see [fair-admission](../decisions/overload/fair-admission.md#the-wave-with-two-keys). |
| A warning about an upload had the raw bytes of its key. | Fixed. |
| A client that disconnects just after a completion commits cancels the clean-up, so the upload's parts stay until a retry, an abort or the expiry. | Left. The object is right. |
| A write that races with repeated DeleteBucket calls can get a 503 that says "too few disks answered". All 7 failed writes of that kind on nodes without a fault, in three runs, were such races. | Left. Retrying is right, but the text misleads. |
| A full disk that restarts soon after a refused PUT is unready for about a minute, since it cannot rebuild its shard of that write. | Left. It votes, and reads and deletes work. |
| Three large writes got 503 when their set switched during other faults. Two slow 40 MB PUTs and a GET across a move without faults succeeded. | Left. |

The known faults of 0.1.0 were also tried on running clusters, and none remained: paused nodes behind HAProxy's defaults, contended and slow GETs, partial links,
`recover` with a lost revocation, deleted journals, unmounted, full and frozen drives, exhausted inodes and descriptors, host addressing, presigned URLs,
escaping, the request log, `top`, and the status page when stale and at phone width. Not tried: damage below the page cache, a restore from a
day-old copy, the alert rules, the package, nginx, and clients other than boto3, the AWS CLI and curl.
