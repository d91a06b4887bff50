# Conditional writes

**Problem.** Delta Lake, OpenTofu's state lock and `aws s3 cp --no-overwrite` failed with 501. Each key is a quorum register, which has no compare-and-swap. Versioning and lifecycle expiry will need one too, on more than an ETag.

**Decision.** A conditional write is an ordinary write that gets the promise of [rewrites](../../bugs/writes/rewrites-1.md) over its source, under an advisory lock. Its condition is a predicate on the source record (`quorum.Condition`). [The manual](../../../docs/design/conditional-write-protocol.md) has the steps. Nothing on disk changes but one bit of the counter.

## Safety: the options that lost

A model of the messages between gateways and disks ran 350,000 schedules of the chosen protocol without a violation. Each of these variants failed in it, and is now a broken variant of the real code in `mutations_conditional_test.go`.

| variant | first failing seed of the model | what goes wrong |
| --- | --- | --- |
| no promise | 3 | Two writes replace one source. |
| disks compare at the commit | 5 | A write that lost on a quorum stays on one disk, and replaces the winner later. |
| the counter of a rewrite | 2 | Rewrites share counters, so two contents both win. |
| a counter below the source | 272 | The write is acknowledged, and invisible. |
| the condition is checked again after a refused commit | 1 | An applied write gets 412. |
| a write recognizes itself by its ETag | 2 | Two creators of one lock file both get 200. |
| an overtaken PUT takes effect just before a conditional write | 61 | That write has checked another predecessor. |
| a copy onto itself changes the ETag without a commit | 9 | The same. |
| an excluded PUT takes a new counter | 27 | It takes effect twice. |
| a reader ignores promises; catch-up omits them | 84; 8,055 | An excluded version is confirmed. |
| an absent source proves a loss across a purge | 11,897 | A create that was read and deleted gets 412. |

Three cases were found by reading a first prototype, and the model has none of them.

- It made a conditional copy onto itself a rewrite. Two such copies of a multipart object share a counter, and both succeed although the first changes the ETag. It is now a conditional write that also requires the version that it has read.
- It guarded the proof for an absent source by the floors of one quorum, which may lack the one disk that has purged. The commit cutoff is raised on all disks first, so the proof uses that.
- A source that commits after the first phase can have a later modification time than the write. The time is now raised again after the promise.

## Losers must not get 503

A contender's promise makes the disks refuse the commit of the previous one. That commit is then on some disks, and its outcome is unknown unless a later read happens to find a proof.
The races below had 16 boto3 processes without retries, on 8 local nodes at 6+2. The machine was shared and overloaded, so the times say little.

| design | 503 among creates by PUT | among competing completions |
| --- | --- | --- |
| proofs after a refused commit, alone | 42 of 3,200 | 630 of 960 |
| the same with an advisory lock (chosen) | 0 of 3,200 | 0 of 3,200 |

Completions suffer most, because the consensus of their upload runs between promise and commit. Two other designs were rejected without being built.

- **Disks decline a promise while another is fresh.** The loser's promise still lands on a minority, where it contests the winner's version. Readers then wait for 100 ms and repropose.
- **A lock on a majority of disks** splits its votes among many contenders, and needs a call to each disk. One disk with `P` fallbacks needs one call, and a wrong grant costs only a possible 503.

The lock has a lease of 2 s and no renewal, so a gateway that is cut off from its quorum cannot keep it.

## Reserving the counter: a wrong guess

The first version did not reserve its counter, so that nobody would wait for a loser's reservation. The promise was the reservation, and the check of the client (I10) therefore had to follow it, under the lock.
A contender that began in between made that check need a second probe, which waits until 550 ms after the request.

| 3,200 requests | check after the promise | counter reserved, check before the lock (chosen) |
| --- | --- | --- |
| creates: 99th percentile | 624 ms | 29 ms |
| increments of one counter: 99th percentile | 723 ms | 31 ms |
| `If-Match: *` on one key: duration, and 409s | 139 s, 554 | 15 s, 297 |

Skipping the second check if the source is unchanged looked sufficient, but is not: a later copy onto itself cannot see the abandoned write, and takes effect just before it.
With a reservation, the argument for I10 is that of an ordinary write, and full disks need no rule of their own. The feared waits are avoided by the counter's bit: a conditional write does not wait for a conditional reservation, and a copy onto itself only for 250 ms.

The price is that a disk reports only its highest reservation. A conditional one can hide an ordinary write in progress, which the promise then excludes. With 4 unconditional writers among 12 conditional ones on one key, 0, 3 and 18 of 800 unconditional PUTs got 503 in three runs. [The review](../../reviews/review-conditional-0.4.0.md#what-did-not) has since made the disks report it.

## An early 412 that the client never saw

The condition was first checked before every body. A client without `Expect: 100-continue` that sends over 64 MiB then got a broken pipe, because a node discards no more than that. Such a body is now stored first (`testRejectionOfALargeBody`).

## Checking histories

The sweep of `verify` needs no search because each value is written once, but it cannot see a write between a conditional one and its source. Keys with conditions also get porcupine's search.
An outage leaves hundreds of failed writes of one key, and each optional step doubles a search, so it has only certain steps. A failed write instead relaxes the steps during its lifetime. No search timed out in 1,500 simulated schedules or in the scenarios of `verify` that were run.

## For versioning

There, every write is conditional and its condition always holds, like `If-Match: *` above: 7% to 9% of those got 409. The lock is not fair, so a waiter whose counter is passed must reserve again, and may then be overtaken. A lock that is granted in the order of the counters would avoid both.
