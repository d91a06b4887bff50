# Bugs: healing and growth

| entry | subject |
| --- | --- |
| [A7](A7.md) | a download waits for a moving disk only at its first stripe |
| [A9](A9.md) | requests that waited for a slow switch failed (the wait remains) |
| [admin-2](admin-2.md) | a bucket's record and its copies share their machines after growth |
| [admin-4](admin-4.md) | copies never collect their garbage |
| [admin-5](admin-5.md) | `cluster add` asked a node that did not know all new nodes |
| [admin-6](admin-6.md) | an added node with many drives cannot start |
| [admin-7](admin-7.md) | a new plan counts the copies that it replaces as used space |
| [capacity-1](capacity-1.md) | `cluster wait` stalled on the files of an unfinished rebuild |
| [capacity-4](capacity-4.md) | a plan overstated the data during the deletion of foreign keys |
| [counters-1](counters-1.md) | six finds in plans, status and proxied writes |
| [counters-4](counters-4.md) | `cluster wait` returned before moved shard files were deleted |
| [discards-11](discards-11.md) | old disks that look empty during a handoff leave the moved set down |
| [drives-4](drives-4.md) | after growth, the successor of a hung drive got no subdirectory disks |
| [file-group](file-group.md) | `cluster add --hosts` is refused for an owner outside the group of the cluster file |
| [growth-1](growth-1.md) | after a split, any set without a quorum fails every access key |
| [growth-3](growth-3.md) | `status`, `top` and `disk` panicked after a gateway was added with drives |
| [growth-5](growth-5.md) | a move never finishes beside an ingest of ascending keys |
| [growth-6](growth-6.md) | after a split, nodes run out of file descriptors |
| [growth-7](growth-7.md) | repeated removals exceed the limit on a node's disks |
| [growth-8](growth-8.md) | `cluster add --hosts` damaged the cluster file |
| [growth-9](growth-9.md) | one hung drive stops a move, and its node's healthy drives |
| [growth-10](growth-10.md) | a move deletes objects whose shards were unreadable for a while |
| [growth-11](growth-11.md) | `cluster pause` does not stop a copy of large objects |
| [growth-12](growth-12.md) | a crash loop of the old nodes destroyed a set in its handoff |
| [growth-14](growth-14.md) | a move deletes the parity shards of a download in progress |
| [growth-15](growth-15.md) | a throttled copy restarts forever when a page outlasts the change log |
| [handoffs-1](handoffs-1.md) | a handoff deleted a source whose shards its child's disk lacked |
| [histories-2](histories-2.md) | the collector deleted the salvaged payloads of a moved disk |
| [L10](L10.md) | one lost machine stops a handoff chain that 0.2.0 has switched (open) |
| [late-bucket-copies](late-bucket-copies.md) | buckets have no copy for minutes after an upgrade |
| [leads-4](leads-4.md) | a broken link or a slow clock on the first coordinator stalls a move |
| [leads-7](leads-7.md) | `status --safe-to-stop` approves the sources of a handoff |
| [manual-5](manual-5.md) | `disk retire NODE` races with itself |
| [move-file-faults](move-file-faults.md) | Brief file faults during a move, and rebuilds without a pause |
| [operations-3](operations-3.md) | a full cluster accepted a plan that moved nothing |
| [placement-1](placement-1.md) | a handoff's verification chases ascending keys |
| [plans-1](plans-1.md) | a plan during a handoff measured no data |
| [procedures-2](procedures-2.md) | a move did not verify versions that were archived after its switch |
| [rack-checks](rack-checks.md) | checks, plans and flags overstated the safety of racks |
| [limits-1](limits-1.md) | a set that restarted behind its coordinator had no quorum for minutes |
| [slow-retirement](slow-retirement.md) | a retirement that took longer than a heartbeat never ended |
| [catch-up-scan-restart](catch-up-scan-restart.md) | a catch-up that lost its sources scanned from the first key again (part of K31) |
| [versions-9](versions-9.md) | a partial partition stopped a set's lifecycle scans |
| [faults-3](faults-3.md) | one slow drive kept the other disks of its set from becoming healthy |
| [backlogs-1](backlogs-1.md) | after drive replacements, all gateways kept their limits low |
| [records-1](records-1.md) | a cycle of links hid the old disks' intact shards |
