# Adding and removing machines

## The switch comes first

The first design and its executable model sealed all disks of a set, collected reports, and then decided the switch. A seal that timed out had to be undone, and the
prototype's data losses and its endless timeout under a mass delete were all in that part. Deciding the switch first, and letting each disk index hand off by itself, removed
attempts, unseals and the timeout. The model's variants `unseal_on_timeout`, `reuse_cancelled_reports` and `seal_unhealed_disk` therefore have no counterpart, and the model does not cover
this protocol. The other variants are mutations of the simulation.

The price: after a switch, an index is unavailable until its source and its copies have all answered. An absent copy can thus count against the parity of its sibling, until it returns or is retired.

## What the simulation found

Neither failure appeared in the first 100 schedules.

| symptom | cause |
| --- | --- |
| a key listed twice, once stale, in 7 of about 2,000 schedules | a second move with the same range cleared the flag that hides foreign keys |
| `NoSuchBucket` for an existing bucket | a delegate with an older table scanned the descendants of a planned child, and there were none |

Two of the first 15 mutations passed their scripts, because the scripts never reached the state that they described.

## A slow switch refused writes

`verify` lost 5 of 4,153 writes in a fault-free removal whose slowest request took 2.6 s. The probable cause: a disk that starts to vote knows of no idle time, so a write that had waited for
over 500 ms could not prove that nothing had overtaken it (I10). Copies now inherit the times of recent writes, and a child that takes over a directory keeps them.

## 32 machines

One-core VMs with tunnelled traffic, 2 disk directories each, 12 + 4, 150,000 small objects and 100 of up to 10 MB. A record then counted as 16 KiB, and waiting requests retried about 2.5 times as often.

| 16 listers, 300 writes a second | 16 to 32 nodes | back to 16 |
| --- | --- | --- |
| time | 33 s | 27 s |
| bytes copied; the plan's minimum, from file sizes | 864 MiB; 894 MiB | 848 MiB; 1.1 GiB |
| pages a second before, during the copy, afterwards | 1,010, 820, 1,190 | 1,110, 1,080, 1,090 |
| slowest page; highest p99 of writes in 250 ms | 1.2 s; 1.1 s | 2.7 s; 4.0 s |
| failed requests | 0 | 0 |
| fullest directory, without ballast, relative to the mean | 1.17 (41 of 35 MiB) | 1.09 |

For about 8 s after each switch the cores were saturated, and peers missed pings. Waiting requests retry, blocks are walked again because the change feeds are new, and each child's coordinator compares
all its records once, unthrottled, because the copies have new change logs. Their shares were not measured.

Then `verify` ran while the cluster grew to 32 again and lost its 16 original nodes. Power was cut on all 32 machines during a copy and during two open handoffs, and on the 16 new ones during another copy.
63,909 operations had no violation. With the originals off and 4 more cut off, the large objects and both listings were unchanged.

## 48 to 64 local nodes

4 directories each, 12 + 4, 250,000 objects, 96 listers without a pause and 750 writes a second, all on 16 cores of a host with much other work. Compare within a row.

| run | pages a second before; during the copy; afterwards | slowest page at the switch | failed requests |
| --- | --- | --- | --- |
| split to 64 | 11,700; 10,000; 8,500 | 4.3 s | 0 |
| to 48 and back, with the host at half its speed | 5,300; 3,100; 5,100 | 12.9 and 12.3 s | 1 write |
| the same, with one polling request for each node and set | 4,600; 3,500; 5,200 | 11.1 and 9.2 s | 0 |

The split copied 466 MiB, and the old drives deleted 1.07 million records, against the 1.0 million that are a quarter of the loaded objects' records. The fullest directory was then 1.24 times the mean of 14 MiB, without ballast. It
had been 1.12 before, because journals are a large part at this size. With 500,000 objects on 16 nodes at 3 + 1 it was 1.05, and 1.02 after the return to 12, whose slowest page took 0.25 s.

Deleting foreign keys on 48 nodes at once took the rate down to 4,500, so a batch now waits for three times the duration of the previous one. The effect was not measured.

Wrong guess: that the retries of waiting writes caused the long switches. Sharing one poll took their highest p99 from 14.8 to 8.5 s, and changed little for pages. Hundreds of peers a second still
become suspect during such a switch. Walks still retry one by one; a profile of those seconds is the next step.

## Not built

- Merging sets. A cluster that grows by a third and shrinks again has twice as many.
- Sync cursors for the copies' change logs, which would save the comparison after a switch.
- One ballast for each drive. Each disk has its own 5 MiB, which skews the balance of tiny clusters.
