# The proxied wave on a client with 4 cores

**Problem.** On the [full rig](../../measurements/wave-time-full-rig.md), the median client took 1.39 times the ceiling's pass, against a target of 1.15. Of that, 1.22 was CPU time and 1.13 was idle cores.
[Earlier attempts](shared-pages.md#the-proxy) used warm blocks and passes of a second, with standard errors of 2 to 4%.

## Method

An idle 32-core AMD EPYC virtual machine. One node on 4 cores had 4 million objects and warm blocks. Each of seven other groups of 4 cores ran 8 listers and a new proxy for each pass, so the proxy fetched every block.
Each group ran all variants in random order. A pass is compared with that of the unchanged proxy in the same round. There were no writes, and no network.

Commit eeb1441b has the variants, behind environment variables, and 34013609 has the rendering ahead with its test. Neither is kept.

## Each change

21 passes of each row. The ratios are medians, and have standard errors of 0.013 to 0.020.

| variant | proxy CPU, us a page | pass over the unchanged proxy's |
| --- | --- | --- |
| unchanged: 4.53 s | 228 | |
| the ceiling | 161 | 0.79 |
| the next block rendered in the background, started by the first lister | 233 | 1.03 |
| the same, started by the last | 230 | 1.01 |
| the same, started by the first that leads by at most two blocks | 228 | 1.00 |
| `GOMAXPROCS` 2 | 199 | 1.03 |

These add to the last kind of rendering ahead:

| variant | proxy CPU, us a page | pass over the unchanged proxy's |
| --- | --- | --- |
| `GOMAXPROCS` 2 | 205 | 1.05 |
| `GOMAXPROCS` 3 | 216 | 0.97 |
| copies instead of `vmsplice` | 241 | 0.98 |
| the page loop, one goroutine for each connection | 209 | 0.96 |
| the page loop on a thread that blocks in `poll`, outside the Go scheduler | 230 | 1.04 |
| a kernel time slice of 0.1 ms | 234 | 0.99 |
| `SCHED_BATCH` with a slice of 3 ms | 225 | 1.03 |

A second series, of 28 passes each and without rendering ahead, did not confirm the gains. Its standard errors are 0.014 to 0.022.

| variant | proxy CPU, us a page | pass over the unchanged proxy's |
| --- | --- | --- |
| unchanged: 4.58 s | 232 | |
| the ceiling | 154 | 0.74 |
| `GOMAXPROCS` 3 | 223 | 0.99 |
| the same, and the page loop | 205 | 0.99 |
| 190 MiB of the block cache already full, as late in a long pass | 231 | 0.99 |

The proxied pass thus takes 1.27 and 1.34 times the ceiling's, and the target is missed.

## What it shows

- **Wrong guess, again: that listers wait for the one that renders.** With cold blocks too, rendering ahead changed neither the pass nor the idle time, which was that of the ceiling.
- **Block fetches do not stall the listers here.** In runs on a busy machine, all 8 together usually waited 0.1 to 0.3 s in a pass of 6 to 8 s, so readahead was left alone. Passes with a token revalidate nothing that they have just fetched.
- **`vmsplice` moves a part of the copy's cost to the lister.** In one profile of each, the lister's copy out of the socket took 47 us a page with it, 35 us without it, and 37 us from the ceiling's server.
- **Fewer threads save CPU time, and lose it again as idle cores.**
- **The profile is flat.** The send takes 19% of the proxy, rendering 10%, parsing and the signature 9%, the scheduler 8%, reading the request 7%, decoding 4% and the token's two MACs 2%.

The model does not reproduce the idle time of the full rig, which has a network, writes and passes ten times as long.
