# First use, idle connections and formatting at 1,000 nodes

## Problem

On [480 machines](../../measurements/wide-rig.md) the first lookup of a bucket gave 503: every gateway connected to the same 16 nodes at once. The access keys' set has the same pattern, every second.
Connections never closed, and `init --format` dialled all pairs.

## First use

| option | outcome |
| --- | --- |
| Ask one node of the home set | 62 connections for each node instead of 750, but they are all new, and still grow with the nodes. Not built. |
| Copy cached bucket records between nodes | Safe, since fences catch stale ones, but it serves neither HeadBucket nor the keys, which need a fresh read. Not built. |
| **One delegate in the node's own group runs the scan** | Chosen. Requests share only a scan that starts after they arrive, so one mechanism serves all three. |

In the simulation with 992 storage nodes, each node looked up a key and a bucket for 8 requests at once (`-run FirstUse -wide-groups 62`, one run each):

| | nodes that called the home set | scans that its disks served |
| --- | --- | --- |
| direct | 993 | 35,760 |
| through delegates | 62 | 17,760 |

I expected far fewer scans. The batcher paces by the mean duration of earlier scans, which is zero at first use and tiny in the simulation. The handshakes were the suspected cause of the 503s, and
those fall by 16 times. The simulation has no handshakes or CPU limits, so this does not show that the 503s are gone on real machines.

Each node also keeps to one disk for a bucket's samples. Block owners still read the listing marker directly, which they give up after 60 ms.

## Idle connections

Closing at once can fail a request that is on its way, and a call that may have been executed cannot be repeated. One side therefore says that it will send no more, and the other closes
when its own calls have ended. The timeout is 2 to 4 minutes. The cost of new handshakes for a wave that starts after that was not measured.

## Formatting

A node checks its own group and 16 nodes spread over the cluster: 31 connections instead of 992.
