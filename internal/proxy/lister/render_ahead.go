package lister

// maxRenderAheadGap is the number of entries, about two blocks, by which a pass that renders ahead may lead the others.
const maxRenderAheadGap = 20_000

// renderAhead starts to decode and render the block after current, whose shared XML the pass has just entered. Passes
// that are close to each other would otherwise all wait while the first one does that, and leave the other cores idle.
//
// A pass that leads by more than maxRenderAheadGap renders for itself, so the others catch up, and the XML that they
// share stays in the processor's cache (journal/decisions/listing/proxy-render-ahead.md).
func (r *pageReader) renderAhead(current *decodedBlock) {
	service, cache := r.service, r.service.decodedBlocks
	start, end, format, maxSharedGap := current.block.End, r.call.Request.GetEnd(), r.call.Format, service.getMaxSharedGap()
	// A small cache would evict the blocks that the passes still need.
	if start >= end || maxSharedGap < 2*current.block.Count() || current.isNextRendered.Load() ||
		service.passes.hasPassBehind(r.getProgress(), maxRenderAheadGap, maxSharedGap) {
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
			cache.getRendering(acquired, format, true).RenderObjects(decoded.FindIndex(end))
			service.metrics.renderedAhead.Inc()
		}
	}()
}
