# loops-1: idle page loops took a proxy to twice its `--memory`

**Found by** an independent model's test of the [page loop](../../decisions/listing/page-loop.md), before its release.

**Symptom.** 450 connections sent a fifth page with 5,000 header lines, and stayed idle. With `--memory 128MiB` the proxy took 264 to 268 MiB, against 74 before the loop.

**Cause.** The loop's parser has small limits, but the request that starts the loop comes from `net/http`, whose frames retain it until the loop ends. The idle connection had returned its lines to the shared limit.

**Fix.** Only a request within the limits of the loop's parser starts it: 32 lines and 4 KiB. The finder proposed the lines alone, but one long line is retained too.

**Test.** `TestLargeHeaderStartsNoPageLoop`, and the finder's script.

**Cost.** A client with larger headers stays in `net/http`'s loop. Before, it alternated between the two.
