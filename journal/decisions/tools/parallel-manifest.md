# An ordered manifest from parallel ranges

## Problem

`shardwalk ls` must write 40 million keys (6.6 GB of text) in order, in bounded memory, resumably.

## Options

| Option | Verdict |
| --- | --- |
| A few large ranges, each with a bounded buffer | Not built. Only the first range can drain, so the rest stall and the listing is sequential. |
| A few large ranges, spooled to temporary files | Not built. It writes everything twice, needs the manifest's size in scratch space even for a pipe, and has one resume position for each range. |
| **Many small ranges in a sliding window** | Each fits its buffer, so the whole window makes progress. The resume state is one key and one file offset. |

## Range size

A range's first page is a fresh walk and its last page overshoots, so small ranges cost the servers more. The first version assumed
that split points were a block apart and used them all; they are 1,000 keys apart. `ls` now joins them.

1 million objects, 8 nodes on 8 cores, cold cache, 128 ranges at once, three alternating runs each, at a load average of 150:

| Points joined | Wall time (s) | Client CPU (s) | Server CPU (s) | Client memory (MiB) |
| --- | --- | --- | --- | --- |
| 1 | 2.67, 1.76, 3.32 | 1.55, 1.54, 1.41 | 11.8, 10.2, 11.1 | 86 to 93 |
| 4 | 1.92, 2.14, 2.78 | 1.19, 1.30, 1.51 | 9.0, 9.0, 11.6 | 167 to 201 |
| 16 | 2.00, 1.97, 2.52 | 1.31, 0.92, 1.27 | 9.4, 7.3, 11.0 | 202 to 207 |
| 32 | 1.30, 2.72, 2.54 | 1.23, 0.97, 1.29 | 6.5, 10.9, 9.3 | 204 to 208 |

The gain is about 20% of CPU, barely above the noise, and much less than expected: on a cold cache every key is walked once either way.
16 was chosen because a range then usually fits its 32-page buffer. The window was halved to 64 to keep memory where it was meant to be.

## Decisions

- **Resuming is explicit.** Resuming whenever a checkpoint exists would let tonight's job publish a manifest whose first half is from last week.
- **A refused token is not an error.** A blocked pipe can outlast a token, and the last key is always a valid `start-after`.

## Bugs that tests found

- A store that ignores the split request answers with a listing, and a control character in a key made that unparsable as XML.
  The client now reads only the root element's name.
- With a CA bundle, the AWS SDK's TLS configuration offers HTTP/2, which the client does not speak. Only its certificate pool is used.
