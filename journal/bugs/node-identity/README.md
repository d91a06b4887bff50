# Bugs: node identity

| entry | subject |
| --- | --- |
| [admin-1](admin-1.md) | a gateway with another cluster's file joins |
| [admin-8](admin-8.md) | a gateway's old cache file blocks a new cluster |
| [commits-2](commits-2.md) | a renamed node cannot return to its former machine with the former cluster file |
| [commits-2b](commits-2b.md) | a former machine takes its node from a running successor in a partition |
| [commits-2c](commits-2c.md) | a former machine takes its node from a frozen successor (open) |
| [commits-2e](commits-2e.md) | one silent check made a running successor count as stopped |
| [commits-3](commits-3.md) | a rename is not recorded if the drives appear after the start |
| [growth-2](growth-2.md) | an added node accepts another added node's drive |
| [growth-4](growth-4.md) | an added node cannot change its host |
| [operations-4](operations-4.md) | a change of `host` orphaned the node's state directory |
| [operations-4b](operations-4b.md) | operations-4b and operations-4c: a renamed node did not find its state directory |
| [operator-9](operator-9.md) | a refused drive takes over its node at a restart |
| [owners-1](owners-1.md) | a drill with the same cache directory took the original's state directories |
| [owners-2](owners-2.md) | an outdated or empty state directory hid the node's last one |
| [owners-3](owners-3.md) | a node that returned to its first name kept refusing a drive |
| [owners-4](owners-4.md) | a renumbered gateway exited if its state directory was read-only |
| [owners-5](owners-5.md) | a machine that takes the address of an added node does not start |
| [owners-6](owners-6.md) | the machine of a drill under an earlier release revokes keys of the original (open) |
| [owners-7](owners-7.md) | a drill without its own `state_dir` stopped the original |
| [placement-4](placement-4.md) | machines from an outdated cluster file replace the added nodes |
| [recovery-1](recovery-1.md) | a former machine with a late drive takes its node back |
| [rejoins-1](rejoins-1.md) | a node behind a rejecting firewall is refused as a copy (open) |
| [rejoins-3](rejoins-3.md) | a reused address keeps a node from its former machine |
| [rejoins-4](rejoins-4.md) | a node that gets its first address back refuses its own drives |
| [rejoins-6](rejoins-6.md) | machines with late empty drives take the names of added nodes |
| [renames-1](renames-1.md) | a node returned to its former machine while a handoff needed the newer one |
| [restarts-1](restarts-1.md) | two starts after a rename were refused |
| [sectors-5](sectors-5.md) | an existing read-only state directory counted as writable |
| [tables-1](tables-1.md) | the former machine of a renamed node stands in for it |
| [tentative-1](tentative-1.md) | a renamed node could not return to a former machine with the same address |
| [tentative-2](tentative-2.md) | a blank drive took the id of a drive that had returned to its first path |
| [tentative-3](tentative-3.md) | a renamed node kept refusing a blank drive that was mounted first |
