# Compressing pages once for each block

Problem: on a real network bytes limit the wave, and gzip shrinks a page 6.5 times. Compressing a page costs ten times more than rendering it.

Pages of different listers start at different keys, and blocks are patched, so neither a page nor a block is a stable unit to cache. The compressor instead cuts a page before every object whose name hashes to 0 modulo 64. Those cuts are the same in every page. Each piece is deflated by itself and ends on a byte boundary, so pieces can be concatenated into one gzip member. They are cached by a hash of their XML, which needs no invalidation.

`go test ./internal/listxml -bench CompressedPage -count 3` on a busy machine, rendering included:

| variant | time for a page | bytes |
| --- | --- | --- |
| no compression | 49 to 61 us | 278,000 |
| the whole page at once | 581 to 832 us | 42,996 |
| in pieces, none cached | 847 to 918 us | 45,671 |
| in pieces, cached | 100 to 126 us | 45,671 |

Pieces cost 6% in size, and about a quarter more time for the first lister. They win from the second lister on a gateway. The benchmark repeats one page, so its first and last piece are smaller than a real page's partial pieces can be. The cache is for each gateway; compressing at the block's owner would share the work among all 200 listers, and was not built.
