# Flaky tests

## Problem

One CI run failed because two test processes chose the same free ports. A test that fails once in 1,000 runs is invisible in a few runs of the suite.

## Method

All on AMD EPYC VMs, over several commits.

| runs | count | failed |
| --- | --- | --- |
| `go test ./...` on 2 cores, with 0 to 4 busy loops | 36 before the fixes, 87 after | 2, then 0 |
| the same with `-race`, on 4 or 8 cores | 7 | 0 |
| one package's binary, 1 or 2 processes for each core, `GOMAXPROCS` from 2 to 16 | 181,000 before the fixes | 44 |
| each single test for 20 to 50 s, about 3 processes for each core | 254,000 before the last fix, 482,000 after | 1, then 0 |
| `TestMutations` | 21 | 0 |

The tests of real S3 clients passed 6 times on the shared machine. Those of the browser and the package were not repeated.

Repeating single tests was the cheapest: most take milliseconds, so 20 s gives a thousand runs.

## Findings

| test | rate | cause | fix |
| --- | --- | --- | --- |
| any with a local cluster | once in CI | Probing for free ports raced with other processes, and took the ports of a node that was down. A probe's listener could also outlive its `Close` in a forked child. | `internal/ports` holds a UDP socket as a lock, and a TCP socket that does not listen, for the cluster's lifetime. |
| the same | 42 runs, only with 16 test processes at once | Those machines' ephemeral ports are 16384 to 32767. 11,000 connections in TIME_WAIT left no 12 consecutive ports free between 20000 and 27999. | The search starts at 10000. |
| `TestKilledPeerFailsCallsAndIsRedialled` | 2 of 36 suites | The test's handler answered during `Close`, before the connection was lost, so the next call did not dial. | The handler outlives `Close`, as in a killed process. |
| `TestLayoutChecksumDetectsPlacementChanges` | twice; about 1 in 1,200 by calculation | It replaced `9000` in the whole file, random ids included. | It replaces the port's line. |
| `TestDiscardedIndexIsKeptUntilTheDiskIsHealed` | 1 of 724 | In simulated time, a sleep of a minute ends at the same instant as a 5 s ticker, whose pass ran between two steps of the test. | `synctest.Wait` after the sleep. |
