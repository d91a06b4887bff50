package lister

// renderAhead starts to decode and render the block after that of entered, whose shared XML the pass has just entered.
// Passes that are close to each other would otherwise all wait while the first one does that, and leave the
// other cores idle (journal/decisions/listing/proxy-pacing.md).
func (r *pageReader) renderAhead(entered *usedBlock) {
	service, cache, current := r.service, r.service.decodedBlocks, entered.decodedBlock
	start, end, format, followerCount := current.block.End, r.call.Request.GetEnd(), r.call.Format, entered.followerCount
	// A small cache would evict the blocks that the passes still need.
	if start >= end || current.isNextRendered.Load() || !r.isNear(follower{exists: true, entryGap: 2 * current.block.Count()}) {
		return
	}
	next := service.blocks.findHeld(r.view.key, start)
	if next == nil {
		return
	}
	defer service.blocks.unpinSlots([]*slot{next.slot})
	// The refresh of an older block may replace its content.
	if next.blockEpoch < r.grant.Epoch || !next.content.isCompact || current.isNextRendered.Swap(true) {
		return
	}
	acquired := cache.acquire(next.content)
	if service.lacksMemory() {
		cache.release(acquired, false)
		return
	}
	go func() {
		defer cache.release(acquired, false)
		if decoded, err := cache.decodeBlock(acquired); err == nil { // The page that needs the block meets the error again.
			cache.getRendering(acquired, format, followerCount).RenderObjects(decoded.FindIndex(end))
		}
	}()
}
