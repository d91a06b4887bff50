# A12: copies of an object onto itself fail without a fault

**Found by** an earlier review, by reading (the first row), and by recorded histories without faults.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A copy got 503 after a reader had reproposed an earlier failed write. | It had sent a commit, and could not tell whether that had counted. | A reproposal's header, or the write id of a tombstone, names the version that it repeats. If that is below the copy's first commit, the copy starts over. | `TestSelfCopyRestartsAfterAReproposal` |
| A multipart copy's completion got 503 after 2 s. | Its counter is directly above the commit cutoff, so each purge during its consensus refused it. The retry lost its own slot, waited for itself, and returned the first error. | The completion runs again, as a client's repeat would, and does not wait for its own slot. | `TestMultipartSelfCopyOutlastsAPurge` |
| A copy got `SlowDown` as delayed. | It waited up to 2 s for an abandoned write, and then read a later write as its source. Only a successor lets an overtaken write succeed. | It reads its source after at most 250 ms, and waits for the rest after its first phase. Another copy's promise ends that wait. | `TestSelfCopyThatWaitsForAFailedWriteIsNotRefused` |

Each test fails without its fix.

**Measured** with the history harness: 80 s without faults, purges every 2 s, one run each. Before, 35 of 3,217 copies failed, and afterwards 4 of 3,117. All four were multipart copies whose object
had been replaced meanwhile, which must fail; they get 503 instead of 409, because their refused commit may have counted. At the default interval, 6 of 3,245 failed before, and 0 of 4,589 afterwards.

**Cost.** Payload header format 2: 11 more bytes for a rewrite, and 35 for a reproposal. Release 0.3.0 cannot read such a header.
