package lister

import (
	"os"

	"shardwalk/internal/s3/listxml"
)

var renderAheadMode = os.Getenv("RA")

// renderAhead decodes and renders the block that contains start, for passes that end at end. Passes in step would
// otherwise all wait while the first one does that, and leave the other cores idle.
//
// The last of those passes calls it on entering the previous block. A pass that is further ahead still renders for
// itself, which keeps the passes together (journal/shared-pages.md).
func (s *Service) renderAhead(key viewKey, start, end string, epoch uint64, format listxml.Format) {
	if start >= end {
		return
	}
	held := s.blocks.findHeld(key, start)
	if held == nil {
		return
	}
	defer s.blocks.unpinSlots([]*slot{held.slot})
	if held.blockEpoch < epoch || !held.content.isCompact {
		return
	}
	acquired := s.decodedBlocks.acquire(held.content)
	defer s.decodedBlocks.release(acquired, false)
	if s.lacksMemory() {
		return
	}
	if decoded, err := s.decodedBlocks.decodeBlock(acquired); err == nil { // A page meets the failure again.
		s.decodedBlocks.getRendering(acquired, format, true).RenderObjects(decoded.FindIndex(end))
	}
}
