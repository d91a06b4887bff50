# What a client's idle cores wait for

## The question

On the full rig, 19% of a client's cores are idle during the proxied wave, although it has 18 listers for 4 cores. One machine does not reproduce that: there the idle time is that of the ceiling
([rendering ahead](../decisions/listing/proxy-render-ahead.md)). Do the listers wait for blocks, for the Go scheduler, or for the kernel of a virtual machine?

The smallest cluster that can tell has one group of 16 servers and 3 clients, with 4 cores each. Each client has the full rig's 18 listers and its share of the writes.

## Method

b0a7c5f1 on virtual machines with Linux 7.3, on shared AMD EPYC hosts. 8 million objects, 820 writes a second, and checked answers. The cluster ran for 41 minutes, and also tried early versions of the other changes.
The hosts took 0 to 59% of a client's CPU time, and that changed within seconds. Figures below are from runs in which they took under 12%.

## The answer: the kernel leaves a core idle while threads wait on another

The small cluster reproduces it: 16 to 23% idle in the wave, and 7 to 11% beside the ceiling.

| guess | test | idle |
| --- | --- | --- |
| Listers wait for cold blocks. | `shardwalk_proxy_block_wait_seconds_total` grew by 0 to 0.09 s a second, over all 18 listers. A warm wave: | 17 to 19% |
| They wait for the writes. | no writes | 18 to 19% |
| They run in step, and wait for the one that renders. | starts spread over 1 s | 20 to 23% |
| 18 requests are too few to fill the gaps. | 54 listers on each client | 15 to 19% |
| The network's tunnel disturbs the scheduler. | the ceiling beside one direct lister | 9 to 15% |

Only the last explains a part, about 3 points. `perf record -a -e sched:sched_switch -e sched:sched_wakeup -e sched:sched_migrate_task` for 1.5 to 2 s on each client gave the rest:

| an idle core, while | wave, % of the cores | ceiling |
| --- | --- | --- |
| a runnable thread queues on another core | 8 to 12 | 6 to 9 |
| the wakeup of its own thread is in flight | 3 to 10 | 2 to 5 |
| no thread is runnable | 1 to 3 | under 1 |

A timeline shows cores that stay idle for up to 10 ms while a lister's and the proxy's thread take turns on one other core. Periods of over 0.5 ms are two thirds of the idle time.
So the work is there, and the kernel does not move it. We did not change the kernel's settings, so we do not know which of its rules does that.
Our reading of why one machine does not reproduce it: 4 cores of 32 belong to a mostly idle cache domain, in which the kernel looks harder for an idle core.

## What a process can do about it: nothing that we found

Each variant applied to all threads of the proxy, in waves of 8 to 10 s on three clients.

| variant | idle | rate |
| --- | --- | --- |
| unchanged | 16 to 23% | |
| nice -10, or nice 5 | 15 to 21% | within the noise |
| `SCHED_RR` | 13 to 16% | 0.7, because the proxy's CPU time for a page doubles |
| `SCHED_BATCH` | 16 to 24% | within the noise |
| `SCHED_IDLE` | 21 to 24% | within the noise |
| a time slice of 0.1 ms | 17 to 20% | 0.85 to 0.97 |
| `GOMAXPROCS` 8 | 18 to 19% | within the noise |
| `GOMAXPROCS` 2 | 19 to 27% | within the noise, with about 0.9 of the proxy's CPU time |
| the same, on two fixed cores | 23 to 28% | within the noise |
| each thread on one fixed core, with 4 or 8 threads | 19 to 23% | within the noise |

Even a proxy that always runs at once leaves 13% idle, because the lister's own threads queue behind each other. A cheaper proxy raises the share: with 0.14 ms a page instead of 0.20, it was 23 to 25%, because fewer threads are runnable.

**The target of 5% is missed.** The ceiling misses it too. Threads that spin would meet it on paper, and serve no page sooner.
