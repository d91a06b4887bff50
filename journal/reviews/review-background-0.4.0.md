# Review of background work, handoffs and the status page

| promise | check | result |
| --- | --- | --- |
| G1 to G5 hold with the scheduler | 350 random schedules and 160 with moves; the `verify` scenarios `grow-and-shrink`, `replace-every-disk`, `churn`, `bit-flips`, `unreachable-then-lost`, `restored-disk` and `full-disks` | no violation |
| Other nodes decode the right blocks | At 6+2, 24 objects of 512 KiB to 70 MiB, some in parts; two rebuilds of two disks, then the loss of two others | every object intact |
| Background work ends | scripted pauses beside writers | [five causes of starvation](../decisions/overload/background-starvation.md) |
| A normal `dev add` is not shown as unavailable | `status` in a loop on real nodes | It was, in 2 of 29 runs. See below. |
| A set without a quorum is shown as unavailable | by reading | A stuck handoff, or an outage during its verification, was "switching" for as long as no listing failed, and `restore` took that set for one in service. A switch now counts for 40 s. |

A disk that awaits its handoff reports itself as offline, and only unreachable and catching-up disks counted as switching. The tests had built their reports by hand.
The second round of a status hid that for a switch of under a second. Such a disk now has `awaits_handoff`, and none of 24 further runs was unavailable.

## Changed tests

Those that changed with this work are as strict as before, with one exception. Three tests of handoffs blocked a rebuild by dropping its node's reads. Once other nodes decoded,
the rebuild went on, and two broken variants passed. They now drop `DecodeBlock` too.

Two tests in `data_loss_test.go` needed a handoff that ends without a retired copy. They now also isolate its source until then, and assert the same.

## Open

- The first status of an outage with unresponsive nodes takes two rounds, 6 s. By its limits, the page then calls itself stale until the next answer.
- By reading: a catch-up that loses its quorum of sources starts its scan over, and a paced scan is exposed to that for longer. A scrub does not exempt keys that were written since it began.
