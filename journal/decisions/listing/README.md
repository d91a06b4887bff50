# Decisions: listing

| entry | subject |
| --- | --- |
| [prior-art](prior-art.md) | Take the last key as the position from other stores, and add walks that listers share. |
| [listing-wave](listing-wave.md) | Where the wave's CPU time goes, and which runtime settings help. |
| [block-size](block-size.md) | Blocks of 9,000 keys, cut at sampled keys, with 24 of readahead. |
| [revalidation](revalidation.md) | Refresh a block from a change feed instead of walking it again. |
| [feed-standby](feed-standby.md) | A standby feed, so that a paused holder causes no burst of walks. |
| [barrier](barrier.md) | Requests without a token share one batched revalidation. |
| [direct-barrier](direct-barrier.md) | A proxy sends its barriers to the feed servers, and to their standbys when those are slow. |
| [import-beside-wave](import-beside-wave.md) | The feed suspends the range of a bulk import; first trials of a limit on writes. |
| [feed-under-load](feed-under-load.md) | Reports of quorum and listings do without a slow change feed. |
| [shared-walks](shared-walks.md) | Concurrent listings of one directory share the next walk. |
| [slow-shapes](slow-shapes.md) | Excerpts for queues and large directories; long keys and small pages; owner refusals deleted. |
| [walk-hedging](walk-hedging.md) | Scan `Q` disks with hedging, of which one sends records and the others digests. |
| [range-digests](range-digests.md) | Disks keep digests of key ranges, so that a cold walk scans one disk of each set. |
| [page-rendering](page-rendering.md) | Gateways render each page instead of caching XML. |
| [gzip-pages](gzip-pages.md) | Compress pages in pieces that listers share. |
| [staggered-starts](staggered-starts.md) | Why staggered listers, and a single one, are further from the ceiling. |
| [multipart-listings](multipart-listings.md) | One disk supplies the payload headers of all parts. |
| [token-lifetime](token-lifetime.md) | The lifetime of tokens is a setting. |
| [grid](grid.md) | One rule of routing for 1,000 nodes, and owners that report progress. |
| [shared-pages](shared-pages.md) | XML that listers share, sent with `vmsplice`; what failed for writes, HTTP and the proxy. |
| [proxy-render-ahead](proxy-render-ahead.md) | Rendering ahead, fewer threads and other attempts on a client with 4 cores; none is kept. |
| [page-loop](page-loop.md) | Where a proxy's time for a shared page goes; one goroutine for a connection's pages, and one `vmsplice` for each. |
| [proxy-pacing](proxy-pacing.md) | Listers drift apart in a long pass, so the leaders are delayed. |
| [deleted-prefixes](deleted-prefixes.md) | Skip tombstones by range digests, also during their deletion, and compact a purge's markers. |
| [long-keys](long-keys.md) | What keys of 1,000 random bytes cost. |
| [version-listing](version-listing.md) | Merge heads and entries; promises that made feeds walk again; `undelete`. |
