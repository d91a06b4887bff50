# The last checks of 0.3.2

All ran on one machine with 32 cores, mostly beside each other, at a load average of 100 to 350. The program has not changed since 3af1623.

## Histories

An independent model extended an earlier checker to 19 configurations, with processes, networks, drives, clocks, moves and operator commands. It is not part of the project. It detects 25 of 25 planted corruptions.
That model's 39 runs on earlier builds found [histories-1](../bugs/tools/histories-1.md) and [histories-2](../bugs/growth/histories-2.md). The runs below lack its exemption for refusals after packet loss at a proxy.

| commit | runs | requests | wrong value, listing or token | runs with another violation |
| --- | --- | --- | --- | --- |
| 496d517 | 19 | 1,613,651 | 0 | 1 |
| 3af1623 | 19 | 1,471,479 | 0 | 3 |
| 3af1623, two of those again with the same seed | 2 | 209,784 | 0 | 1 |

**The check is therefore not clean.**

- Three runs missed a deadline, which is attributed to [histories-3](../bugs/disks/histories-3.md). In one, a set stayed down because the harness had stopped repeating `recover`. Its final reads got 503, so that run did not verify that set's data.
- Two runs had three PUTs refused with 503 although no other write overlapped them. One proxy was cut off and did not acknowledge its probe. The other two waited while their disks were replaced, or while a move or recovery changed the table; their cause is inferred from the times.
  The manual did not name the probe or the move as causes of a 503, and now does.

## Other checks

| check | commit | result |
| --- | --- | --- |
| All 38 scenarios of `verify` at 12+4, with 5,000 keys and 200 requests a second | 9c2d313 | All passed. |
| Upgrades from all five releases under writes: stopped, killed, during moves, and rolling from 0.3.1 | 1f15285 | 29 of 29 held. |
| `TestReproductions`, without the stress scripts and clients-8 | 226eeee | No fixed bug showed in 196 scripts. Of 32 open ones, 29 showed. Three were inconclusive; two of them held on 3af1623, and placement-1 again lacked its PUT rate. |
| The 121 original scripts of the bugs of e9d423d, without the stress scripts and objects-3 | 3af1623 | 106 held, two of them at a second try after an inconclusive one. |
| The README's test command on 2 cores | dd53f11 | It passed in 29 minutes. |
| The 74 new Go tests, 16 to 50 times each | 2ed0417 | None failed. |

Of the other 15 original scripts, four show open bugs: clients-5, clients-7, suspects-12 and suspects-9 on ext4. That of [leads-11](../bugs/disks/leads-11.md) counts aborts that no longer happen. Ten were inconclusive.
growth-5 and growth-15 did not reach their PUT rates. growth-6, both of objects-6, suspects-1, -2, -3, -4 and -16 did not reach the state that they examine; suspects-16 held in an earlier run on dd53f11.
