# The transport between nodes

## Problem

A small PUT on a 12+4 set is 32 calls. 16,000 PUT/s is 512,000 calls a second, which on 32 cores leaves 62 us
for each call, storage and HTTP included. With 48 nodes that is only about 200 calls a second on each link:
too sparse for the batching that RPC libraries get from a busy connection.

## Method

A throwaway program ran each transport with mutual TLS 1.3 over loopback, one process for each node, `GOMAXPROCS=2`,
on a 32-core AMD EPYC VM. An operation is two rounds of 16 calls, with 600 B requests and 100 B replies; one of 8
goroutines answers, as a group commit would. CPU time is user plus system of all processes over 2 s, after a warm-up.
The variants ran alternately, three times. **Other jobs loaded the machine**, so the benchmark got between 10 and 27
cores: compare CPU for each call, not throughput.

gRPC 1.86 had a raw codec, static windows and stream workers. `net/http` was HTTP/1.1 with up to 4 connections for each
peer (256 with two nodes). drpc was not measured.

## Libraries

Microseconds of CPU for each call, both sides together, in the three runs:

| traffic | this transport | gRPC | net/http |
| --- | --- | --- | --- |
| sparse: 48 nodes, open loop, 96,000 calls/s | 148, 105, 138 | 308, 159, 210 | 162, 261, 153 |
| saturated: 48 nodes, 16 operations in flight on each | 28, 32, 29 | 194, 165, 170 | 178, 204, 181 |
| dense: 2 nodes, 8 operations on each, inline replies | 8.3, 9.5, 8.2 | 72, 71, 72 | 133, 120, 119 |
| bulk: 2 nodes, 1 MiB requests | 2,690, 2,921, 3,242 | 4,275, 4,465, 4,594 | 2,475, 2,776, 2,709 |

Calls a second in the same runs:

| traffic | this transport | gRPC | net/http |
| --- | --- | --- | --- |
| saturated | 444k, 362k, 663k | 84k, 86k, 121k | 69k, 53k, 115k |
| dense | 282k, 230k, 303k | 53k, 51k, 53k | 29k, 33k, 33k |
| bulk | 752, 688, 656 | 544, 464, 544 | 1,408, 1,072, 1,136 |

In the sparse row the median operation took 2, 30 and 2 ms here, 101 to 696 ms with gRPC and over 500 ms with `net/http`:
both were queueing, which also lowers their cost for each call. Neither library fits the budget, so the transport is our own.
`net/http` wins on one bulk link because it spreads TLS over several connections. Ours gives one peer one core,
about 700 MiB/s; an upload goes to 16 peers.

## What each choice gains by itself

Each row removes one choice from the full transport. The baselines are the first column above.

| without | sparse | saturated | dense | verdict |
| --- | --- | --- | --- | --- |
| the adaptive batch delay | | 48, 54, 50 | | 1.7x when saturated; 4.2 to 4.5 frames in a write, up from 1.01 |
| corking while the reader handles a batch | | | 14.6, 14.3, 13.8 | 1.5x to 1.8x for handlers that reply inline |
| `RawSyscall` for non-blocking reads and writes | 181, 104, 181 | 38, 37, 35 | | 15% to 36% when saturated, 0 to 31% when sparse |
| skipping the read that returns `EAGAIN` | 143, 106, 146 | 30, 33, 31 | | 4% to 8% when saturated, nothing measurable when sparse |
| writing on the caller's goroutine | 153, 125, 141 | 30, 33, 32 | | 2% to 19% |

One connection for both directions was not measured alone. It halves the handshakes, and lets a request share a write with a reply.

## Wrong guesses

- **"A call costs about 40 us."** It costs 140 us on an otherwise idle machine and 29 us on a saturated one. In a profile of the sparse
  case 37% is the kernel's wake-up and context switch code, and no other symbol exceeds about 1%.
- **"The inline write will be the main gain."** It is one of the smallest. Fewer writes matter, not cheaper ones.
- **"`GOMAXPROCS` is irrelevant for idle threads."** In single runs the sparse case cost 224 us at 32, 161 us at 2 and 124 us at 1, and the saturated
  case reached 583k, 690k and 927k calls a second. `dev` therefore limits it.

## The batch delay

A fixed delay is paid by every lone request. In single sparse runs, against 143 us and 2 ms for an operation without one:

| delay | CPU for each call | with flushes aligned to the wall clock | operation |
| --- | --- | --- | --- |
| 2 ms | 157 us | 166 us | 11 ms |
| 8 ms | 100 us | 97 us | 32 ms |
| 16 ms | 90 us | 73 us | 59 ms |

Alignment helps only at 16 ms, and needs synchronized clocks, so it was dropped. A delay that starts at some call rate was rejected
without a measurement: one sequential client reaches any such rate, and would be throttled to it.

The delay is instead at most a third of the recent call latency, from 0 to 16 ms, so it appears only when calls already queue. The first version
used the lower quartile of latency. Under saturation a quarter of the calls can still be fast, and runs flipped between 1.0 and 3.5 frames
in a write. With the median all runs gave over 4.

At 3,000 writes a second no acceptable delay gets more than 2 frames into a write, because the traffic is spread over 2,256 directed links.
That needed fewer links, not a better transport: see `internal/relay`.

Behind a relay, the link between a gateway and the relay is still sparse, and its frames waited for nothing. A connection is now delayed only while
its frames are under 8 ms apart. Cold waves, alternately, on a shared machine:

| | slowest pass, s | page p99, ms | write p99, ms | PUT/s | GET/s |
| --- | --- | --- | --- | --- | --- |
| every connection | 12.4, 11.3, 11.1 | 28.5, 28.2, 26.1 | 175, 175, 156 | 11,005, 14,290, 14,170 | 20,615, 21,646, 21,823 |
| dense ones | 12.0, 11.0, 10.5 | 26.9, 25.1, 24.6 | 163, 160, 152 | 11,646, 12,595, 14,452 | 18,785, 21,832, 23,085 |

The machine got faster during these runs, so only the latencies are likely to be a gain.

## Peer health

- Silence is counted in checks of the local monitor, not in elapsed time, and the kernel's receive queue is inspected first. A paused or starved
  process therefore does not blame its peers.
- Suspicion expires. Nothing probes a peer that nobody asks about, so after a rolling restart a quiet gateway would otherwise take every node for dead.
- The first version backed off for 50 ms and suspected the peer whenever a connection ended. A node that resumed from a 6 s pause then failed
  its queued writes: its peers had closed their connections, and a call written to one cannot be repeated. Now a connection that has been idle
  for a second is polled for the peer's FIN before use, and only a failed dial backs off.
- A connection may hold no more memory than remains free in the endpoint. With a fixed share, four paused peers could take the whole budget.
