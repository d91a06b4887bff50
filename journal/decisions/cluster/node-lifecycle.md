# Stopping and restarting a node

Problem: a rolling restart under the wave must fail no pass.

On SIGTERM the node closes its S3 listener and finishes the active requests while its disks and RPC still serve. It then closes RPC before
the disks, so peers see a closed connection and turn to other disks. No delay precedes the close: tokens work on any node, so a client
only has to retry a refused connection elsewhere. `http.Server.Shutdown` waits 5 s for a connection that has sent no request, and Go clients
open such spares, so those are closed after 100 ms.

Measured once, on a 32-core machine that other jobs kept at a load average above 100, so the times are upper bounds: 16 nodes x 4 disks
(12+4) on tmpfs, 200,000 objects, `bench wave --listers 50 --writes-per-second 500 --duration 50s`, each node restarted in turn.

| | |
| --- | --- |
| all 16 restarts | 36 s |
| SIGTERM to exit | 0.05 to 0.39 s |
| start to ready | 1.4 to 2.6 s |
| complete passes, failed passes, violations | 1,855, 0, 0 |
| requests that the client sent again | 303 |
| writes acknowledged | 100% |
| slowest page | 429 ms |

## Memory

Go's memory limit does not cover the program's text, nor Pebble's block cache and memtables, which a cgo build allocates with `calloc`.
A plain `go build` uses cgo where a C compiler exists, and the packaged binary does not. The node therefore subtracts what its own build
allocates outside the heap, so that `runtime.memory_limit_bytes` means the same in both. The run above peaked at 223 MiB for a node, too
far below the limit to test it.

## Slow disks in the status

The first idea was to report the penalties that hedged reads keep. They change only with traffic, so a restarted node would stay "slow" on
an idle cluster. Each disk reports its own recent mean latency instead, which is compared with its set's median. With a margin of 0.5 ms, a
healthy disk on a busy machine was marked slow in the first screenshot of the page; the margin is now 2 ms.
With 992 processes starting at once, a few healthy disks were still marked, since the mean only moves when the disk is used.

## Testing the page

`chromium --dump-dom --virtual-time-budget` needs no library, but hung in 1 of 8 runs with a short budget and in both runs with a long one, while the
page kept polling normally in real time. The test drives the browser with chromedp instead, which also lets it watch the page change.

## 992 local nodes

`dev --nodes 992 --disks-per-node 1` on tmpfs, once, on the same busy machine: ready in 16 s, `shardwalk status` in 4.7 s, stopped in 2 s.
