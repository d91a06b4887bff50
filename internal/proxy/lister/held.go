package lister

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/listing/blockapi"
	"shardwalk/internal/listing/blockclient"
)

const (
	// A block that has had maxChangeCount changes is fetched again, which also splits one that has grown.
	maxChangeCount = 16384
	// changeOverhead is the size of a block.Change without its name, and heldOverhead that of a heldBlock and its content.
	changeOverhead, heldOverhead = 128, 384
)

// heldBlock is a block and the evidence of its freshness. It is immutable.
type heldBlock struct {
	slot    *slot
	content *content
	// blockEpoch is an epoch that was complete before the block's walk, or a refresh of all its names, began.
	blockEpoch uint64
	positions  blockclient.Positions
	// refreshTime is when the call that returned positions began. It affects only speed.
	refreshTime time.Time
}

// GetBlock implements revalidation.HeldBlock. While the content is compact, the result has only the block's range,
// which suffices for Barrier.Refresh but not for Barrier.Read.
func (h *heldBlock) GetBlock() *block.Block { return h.content.block }

func (h *heldBlock) getMemorySize() int64 {
	return h.content.block.GetMemorySize() + int64(len(h.content.compact)+h.content.changeBytes+h.positions.GetMemorySize()+heldOverhead)
}

// content is the objects of a block. It is immutable. Passes with tokens keep it compact, at half the size,
// and expand it while they read it. Pages without a token patch it at each barrier, so for them it is decoded permanently.
type content struct {
	block *block.Block
	// If isCompact is set, the objects are those of compact with changes applied.
	isCompact   bool
	compact     []byte
	changes     []block.Change
	changeBytes int
	// entryBytes is the size of the entries of compact once they are decoded.
	entryBytes int
	// changeCount counts the changes since the block was fetched.
	changeCount int

	decodeMutex sync.Mutex // guards decoded
	decoded     *content
}

// applyChanges takes ascending and distinct changes.
func (c *content) applyChanges(encoded []blockapi.Change) *content {
	if len(encoded) == 0 {
		return c
	}
	changes := make([]block.Change, len(encoded), len(encoded)+len(c.changes))
	for index := range encoded {
		changes[index] = encoded[index].Decode()
	}
	patched := &content{block: c.block, isCompact: c.isCompact, compact: c.compact, entryBytes: c.entryBytes, changeCount: c.changeCount + len(changes)}
	if !c.isCompact {
		patched.block = block.Patch(c.block, changes)
		return patched
	}
	// The stable sort leaves the new change of a name before its old one, which is then removed.
	changes = append(changes, c.changes...)
	slices.SortStableFunc(changes, func(a, b block.Change) int { return cmp.Compare(a.Name, b.Name) })
	patched.changes = slices.CompactFunc(changes, func(a, b block.Change) bool { return a.Name == b.Name })
	for index := range patched.changes {
		patched.changeBytes += changeOverhead + len(patched.changes[index].Name)
	}
	return patched
}

// getDecodingBytes returns the memory that decode needs while it runs.
func (c *content) getDecodingBytes() int64 { return int64(2 * (c.entryBytes + c.changeBytes)) }

// decode returns the objects of compact content, in the memory of decoder.
func (c *content) decode(decoder *block.Decoder) (*block.Block, error) {
	decoded, err := decoder.Decode(c.block.Start, c.block.End, c.compact)
	if err != nil {
		return nil, err
	}
	return block.Patch(decoded, c.changes), nil
}

// decodePermanently returns compact content in the decoded form. All the pages that waited for a block share the result.
func (c *content) decodePermanently(service *Service) (*content, error) {
	c.decodeMutex.Lock()
	defer c.decodeMutex.Unlock()
	if c.decoded == nil {
		service.freePageBytes.Add(-c.getDecodingBytes())
		defer service.freePageBytes.Add(c.getDecodingBytes())
		if service.lacksMemory() {
			return nil, errOverload
		}
		decoded, err := c.decode(new(block.Decoder))
		if err != nil {
			return nil, err
		}
		c.decoded = &content{block: decoded, changeCount: c.changeCount}
	}
	return c.decoded, nil
}
