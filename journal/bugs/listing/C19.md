# C19: long keys multiplied the memory of a change feed

**Found by** an earlier review of the listing code, by reading.

**Symptom.** With keys of 1,024 bytes, the log of a feed's holder would take about 130 MB, where its bound was meant to allow 30 MB.

**Cause.** The log evicted by the number of its entries only.

**Fix.** It also evicts while the keys of its stable entries exceed 16 MiB. An eviction ends the coverage of older blocks, as before, so those are walked again.
The unstable entries are still bounded only by their count of 20,000, at which the feed is discarded.

**Test.** `TestEvictionBoundsTheBytesOfLongKeys` fails without the fix. The bug had no script, and the resident memory of a node was not measured.

**Cost.** If keys average over about 160 bytes, the feed covers fewer than 100,000 writes: about 16,000 with the longest keys.
