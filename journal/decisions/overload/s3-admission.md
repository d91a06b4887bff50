# Admission control and stalled clients

## Problem

A node must answer overload in bounded memory, and clients that stop reading or sending must not exclude the others. A plain
semaphore gives the first and breaks the second: 512 stalled requests hold every slot until their timeout.

## Options

| Option | Outcome |
| --- | --- |
| Short fixed I/O timeouts | Not built. They cut off a slow but honest client (`aws s3 cp - \| less`) on an idle node, where it harms nobody. |
| A timeout that each read renews | Not built. A client that sends one byte at a time never reaches it. |
| A limit for each address or key | Not built. The 200 jobs of one team share a key, and often a proxy. |
| Eviction on demand | Chosen. A client may stall for 60 s, but only for 1 s while a request waits for its slot. |

Stall time is the time that the server has been blocked on the client since its last 32 KiB, so server delays do not count
against the client, and single bytes do not reset it. Authentication precedes admission: an unsigned request holds no slot.

## One pool was not enough

The unit tests passed with one pool of 512 slots. A real cluster (4 nodes, 12+4, tmpfs, a busy 32-core machine, one run for
each row) did not. The probe opened 2,000 connections to one node, stalled each in a large transfer, and at once sent a 1-byte GET.

| Stalled transfers | One pool | Two pools | Node RSS afterwards |
| --- | --- | --- | --- |
| GET of 256 MiB, never read | 503 after 5.2 s | 200 after 0.22 s | 255 to 271 MiB |
| PUT of 100 MB, 50 kB sent | 503 after 5.0 s | 200 after 0.02 s | 193 to 233 MiB |

The wrong guess was that a stalled client is always blocked in its socket. Most of the 512 were waiting for a stream buffer of
package `object`, which evicts at its own, lower rate, so they did not look stalled. Transfers above 256 KiB now have a pool of
their own; a GET moves there once it knows the size. Other *large* transfers still got `SlowDown` or waited during the first 13 s of
that burst. 2,000 stalled *small* PUTs shared the pool of listings, and delayed the probe by 3 s: one second for each 512.
Requests with a small body therefore have a third pool ([reference-review.md](../../reviews/reference-review.md)).

## Details that net/http forced

- After the body's EOF, the server reads in the background and cancels the request's context if that read fails. A read deadline that is set after EOF therefore cancels a long commit.
- A failed body read cancels the context too. A truncated streamed upload was first reported as a vanished client, with no response; it is now `IncompleteBody`.
- The stall time of a read that had timed out also expired the write of its own `RequestTimeout` response. It is reset on every error.
- The server discards at most 256 KiB of an unread body and then closes the socket. Under overload, a 2 MiB PUT got a connection reset instead of its 503. The handler now releases its slot and discards up to 64 MiB, for up to 10 s, before it answers.
- An evicted upload first got a closed connection. In the `overload` scenario on a busy machine that hit a client that had merely been descheduled for a second. It now gets the same discard and 503 as a rejected one.
- A waiter that leaves its `select` to look for stalled clients loses its position in the channel's queue, so the scan runs on a separate timer.
