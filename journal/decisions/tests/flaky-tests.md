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
| the tests behind the example load balancers | once in CI | They replaced `:443` inside a node's port, 44315. | One pass replaces all addresses. |

## Before 0.3.1

A model repeated the test binaries from 4f29517 to 09e21c9, on 32 cores with a load average of 70 to 310. Each process had its own network namespace, so collisions of ports between packages could not show.

| runs | count | failed |
| --- | --- | --- |
| 31 packages that take under 1.5 s | 200 each | 0 |
| the property tests | 10,000 or more cases each | 0 |
| `rawsocket`, `forward`, `httpserver`, `rpc` | 192, 263, 151, 41 | the first run of the first two ([flakes-1](../../bugs/cluster/flakes-1.md)) |
| `cli`, `inventory`, `s3client`; `bench`, `verify`, `benchmarks` | 18 each; 6 each | 0 |
| `e2e`; `operations` | 20; 14 | 2, see below; 0 |
| the real clients; the browser and the package | 5; 3 | 0 |
| each of the simulation's 265 tests for 20 to 60 s, and the new ones and those of recoveries again later | 9,600, the slow ones only once | 0 |
| each of about 120 other new tests for 15 to 100 s | from a few to many thousands | 0 |
| 49 of the 122 broken variants | 953 | each was caught in every run |
| `-race` at 78d03c1: 20 packages, and the node's executable under `e2e` (without the memory tests), `operations` and the scenario `quick` | 1 | no race |

The whole of `disk`, `heal` and the other slow packages ran once. `disk`, `heal` and the simulation did not run with `-race`.
`TestScaledSeeds`, the broken variant of `verify` and `-move-case-stride 1` did not run.

**`TestPagesOfLongKeysStayWithinTheMemoryOfProxyAndNode`** got `unexpected EOF` in 2 of 9 runs, at a load average near 300. A node closes a response that is not read for a second while
others wait, [as documented](../../../docs/reference/s3-compatibility.md). Pauses of the proxy of 1.3 s gave the same error in 2 of 2 runs, with evictions. That the two original failures were evictions is inferred: they recorded no counters, and
six runs with counters did not fail by themselves. The test now accepts a truncated response only if the nodes have counted an eviction for it, so any other cause still fails it. With those pauses it passed 4 of 4 runs, each with 17 to 34 truncated responses.

## A port that began with 443

CI failed once because a test replaced `:443` in the example configurations after it had inserted a node's port 44315. It now replaces everything in one pass, and passes with all ephemeral ports between 44300 and 44399.
The 40 tests that were added last then ran 25 times each beside a full CI run, and none failed.
