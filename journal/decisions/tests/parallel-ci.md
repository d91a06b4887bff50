# A faster CI, and a quick test command

**Problem.** `.ci/run` took 23 minutes for 0.3.2, because its six test steps ran in turn and few tests were parallel. The README's test command took 29 minutes on 2 cores.

## Which tests `-short` skips

Tests with real processes or mounts skip in `devtest` and `mounttest`, so none can forget to. Each of the 1,382 top-level tests then ran alone with `GOMAXPROCS=2`, on Intel Xeon cores beside other work:

| keep the tests under | tests | wall time, s | CPU time, s |
| --- | --- | --- | --- |
| 0.5 s | 1,065 | 92 | 111 |
| **1 s** | 1,202 | 171 | 198 |
| 2 s, as first planned | 1,274 | 251 | 283 |
| any | 1,382 | 927 | 1,171 |

A limit of 2 s would have left no room for a slower machine or for new tests. Within two hours, new tests had added over 80 s of CPU time, and 16 of them had to be marked.
A test that enforces the limit would assert a speed, so there is none; CI prints the 20 slowest tests instead.

## Overlap

The simulation and its mutations run in simulated time, so load cannot fail them. The tests on real processes and sockets can fail under load.

| option | verdict |
| --- | --- |
| Reserve half of the cores for the real-time tests | Not tried. Those tests mostly sleep, so their cores would be idle, and 2 cores cannot be split. |
| **Run the simulation under `SCHED_IDLE`** | Chosen. A real-time test preempts it at once, and no core is idle. The real-time steps passed at a load average near 300. |
| Overlap the real-time steps with each other | Not tried. It would save about two minutes, and add a cause of rare failures. |
| One executable with all mutations behind a switch | Not built. Each mutated function would have to be generated twice, and 24 builds at once are fast enough. |

The simulation's 295 top-level tests and about 300 of `disk`, `heal`, `object` and `listing` became parallel. They were selected by a script: those that reach `synctest`, and neither measure memory nor mount anything.
The mutations have their own process, because a variant that waits for a build would hold one of `-parallel`'s slots.

**A wrong guess.** Adding JSON tags seemed to change no behavior, and `TestMutationSourcesExist` passed. But one mutation added a tag to such a field, and no longer compiled. Only the full run shows that.

## Result

On 32 Intel Xeon cores, with the tools installed, `.ci/run` took 463 s beside other work, with the new features' tests. The 23 minutes of 0.3.2 are from another machine, so this is no ratio.
`go test -short ./...` took 118 s on 2 of those cores, once built.
