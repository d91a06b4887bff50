# A benchmark client that checks 55,000 pages a second

## Problem

The client shares 32 cores with the servers. At 55,000 pages a second the whole machine has 0.58 ms of CPU for each page, and
`encoding/xml` needs 14 ms for one (`BenchmarkParse`). The client must also check every key, for 200 passes whose page boundaries
all differ because writers insert and delete keys.

All figures are from a 32-core AMD EPYC VM that other jobs were loading, so they vary by up to 2x between runs.

## Checking a page

| Option | Result |
| --- | --- |
| Hash each page and compare with a page already checked | Not built. Under writes no two listers get the same page boundaries. |
| Keep the expected XML and compare with it | Not built. It is 12 GB at 40 million keys, read from DRAM once for each lister, and timestamps are unknown. |
| Keep the sorted keys and ETags in memory | Not built. 4.6 GB at 40 million keys. |
| **Generate each expected key while checking** | Only leaf directories are stored. The next key rewrites 11 bytes of one buffer. 40 million keys are set up in 0.35 s. |

An ETag is an MD5, which costs microseconds to compute and 16 bytes to store. So a body depends only on its size: 3,841 ETags,
123 KB, which stay in the L2 cache. The price is that a store which deduplicated bodies or dictionary-coded ETags would be flattered.

The parser has a template path for the element order of S3 and Shardwalk and a general scanner for everything else. One search for
`&` over the whole page replaces one for each field. A page of 1,000 entries costs 52 us on the template path, copy included, and
about 1 ms on the general one (escaped quotes and an `Owner`, as MinIO writes them). Parsing and checking together cost 45 to 65 us
(`BenchmarkParseAndCheckPage`).

Against the ceiling server the client used 0.21 ms of CPU for each page on 4 cores: 45% parsing and checking, 28% kernel, the rest
`net/http` and the runtime. With 200 listers on all cores it used 0.34 ms and reached 50,300 pages a second (slowest pass 7.95 s),
at a load average of about 100.

**Wrong guess.** `memequal` was 16% of that profile, so the template's constants were split into pieces of 16 bytes that the compiler
inlines. Twelve alternating runs gave medians of 69 us (new) and 66 us (old), and minimums of 47 and 51. Reverted: no measurable
gain, and the code was harder to read. A hand-written HTTP client was not tried; it could save at most the last quarter.

## Keeping a bucket checkable under writes

If writers deleted dataset keys, a second wave, or a second client machine, would not know what to expect. Writers therefore touch
only keys of the form `<dataset key>~<run>-<sequence>`, which sort directly after their anchor, so they land all over the key space
and inside cached blocks. The cost: deletes hit keys that are seconds old, never old ones. The `after-delete` scenario covers those.

The first plan was to check a few planted probes for each pass. A ledger of all writes turned out to cost as little: a pass takes a sorted
snapshot of the few thousand undeleted keys and merges it with the listing. Absence is checked page by page, not at the end of the
pass, because the keys live about 4 s and nearly all of them would by then be excused by a later delete.

**Mistake.** A pass first waited for its probes without limit. With one node of 8 paused, every looping lister soon had a probe
stuck there, the load fell from 3,700 to 1,500 pages a second, and the other nodes' p99 looked better than it was. With the wait
bounded at 500 ms the paused run held the healthy rate (3,473 and 3,475).

## The ceiling

It runs in a child process, because in one process the Go scheduler hands work between client and server without the kernel. Its
heap doubled to 1.2 GB for 600 MB of pages under the default GC target, which would not fit a 6 GB server at 8,000 pages, so
the server sets the target to 25%.

## An ETag for each object

One body for each size gave 3,841 ETags, which a compressed block format would have stored in 12 bits instead of 128. Each body now
ends in 8 bytes of its own. The client keeps MD5's state before those bytes for each size, so an ETag costs one or two MD5 blocks. That
is still more than parsing and checking a key (72 µs for a page of 1,000), so a wave first computes a 32-bit fingerprint of every ETag: 160 MB
for 40 million keys, where whole digests would take 640 MB of a client machine's memory and bandwidth.

Client machines stopped writing when their own listers finished, so the slowest pass ran under a fraction of the write rate. They now
meet through one object each in a second bucket, which needs no address besides the store's.
They meet at the start too: two runs on 78 machines were lost
to a start time that had passed before the clients were ready.
