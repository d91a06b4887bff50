# Review of conditional writes (0.4.0)

An independent model had the issue, the manual and the code. It ran real processes on one overloaded machine, with a checker of its own.

Its model of a key has the content, the ETag and a unique metadata value, so it also tells apart equal contents and copies onto themselves. Each key got 96 requests from 4 or 8 clients, through random nodes and two proxies: the five conditional operations with `*` and ETags, their unconditional forms, copies onto themselves whole and in parts, GETs and listings.
Bodies had up to 620 KiB. Purges ran every 2 s, and keys paused for up to 7 s. A completion with an unknown outcome was repeated, and both requests counted as one write. Porcupine had 3 s for each key.

## What held

| run | keys: legal, illegal, search timed out |
| --- | --- |
| no faults, 3 + 1 | 85, 0, 0 |
| kills of one, two and all nodes, pauses, partitions, one-way links, emptied disks, clocks off by up to 5 minutes, paused and cut-off proxies; 3 + 1 | 150, 0, 2; after the fixes 643, 0, 16 |
| the same at 6 + 2 | 187, 0, 3 |
| the same during 7 growths and removals; during 9 after the fixes | 306, 0, 1; 534, 0, 2 |
| only clock steps | 98, 0, 0 |
| one to all disks full | 96, 0, 0 |
| control: a build without the promise, under faults | 98, **8**, 0 |

- No conditional write got 503 without a fault, also with clock steps, and with 300 clients on one key. Conditional deletes succeeded on full disks.
- Objects, tombstones, rewrites and open uploads of 0.3.2 took every kind of condition.
- A read-only key, a key for another prefix and a key without deletes got 403 before any condition was checked. A presigned condition cannot be omitted.
- Of four slow uploads of 60 MiB, and of five staggered copies of 300 MiB, one won and the others got 412. The shards of the rejected ones were gone after 30 s.
- A batch of 1,000 conditional deletes succeeded on a node and through a proxy. A bucket that was created again had no stale answer.
- 160 further schedules of `TestConditionalSeeds` passed after the fixes.

## What did not

- [rejected-completions](../bugs/writes/rejected-completions.md): a 412 from an upload's own object, and a lost upload after a 412.
- [ignored-conditions](../bugs/writes/ignored-conditions.md): malformed conditions let a write replace any object.
- **Unconditional writes got 503 without a fault,** with the message that too few disks had answered. The message now names the concurrent write.

The first guess for those 503s was that a conditional reservation hides an unconditional one. Disks now report the latter, which alone changed nothing. The log showed that the failed requests had taken 540 ms: they had waited for their second probe, and a conditional write waited for only 250 ms. The builds of each group below ran at the same time, with 8 clients on each key.

| build | 503 among unconditional writes |
| --- | --- |
| before; only the reported reservation | 12 of 997; 11 of 832 |
| before; only a wait of 750 ms; both (chosen) | 17 of 2,639; 18 of 2,621; 6 of 2,614 |

In the second group, the conditional writes had 8, 10 and 15 answers of 409, in about 2,600. The remaining 503s were not analyzed. A write that is below another unconditional one is not awaited.

Not tested: `restore` and `recover` under conditional writes, load balancers, and the cost for a bucket without conditions.

## Changed tests

The author's changes are as strict as before. Three cases that expected 501 or a refusal for a condition that now works use one that is still refused. The others follow a changed signature or add cases.

The review raised the client's timeout in `TestReaderDoesNotConfirmAWriteThatAConditionalOneExcludes` by the 500 ms that the wait has gained. Its broken variant is still caught.
