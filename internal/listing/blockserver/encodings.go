package blockserver

import (
	"sync"
	"weak"

	lru "github.com/hashicorp/golang-lru/v2"

	"shardwalk/internal/block"
)

const (
	// The compact form is at most half of a typical block, and never much larger than any, so these limits bound
	// the cache at 15 MB for typical blocks and at about 64 MiB for all.
	maxEncodings         = 64
	maxEncodedEntryBytes = 1 << 20
)

// encodingCache encodes a block once for all the clients that fetch it. Blocks are immutable, so their
// address identifies their content. The weak pointer does not keep an evicted block in memory.
type encodingCache struct {
	encodings *lru.Cache[weak.Pointer[block.Block], func() []byte]
}

func newEncodingCache() *encodingCache {
	encodings, _ := lru.New[weak.Pointer[block.Block], func() []byte](maxEncodings) // It fails only for a size below 1.
	return &encodingCache{encodings}
}

// encode returns source.EncodeCompact(start, end). The caller must not modify it.
func (c *encodingCache) encode(source *block.Block, start, end string) []byte {
	if start != source.Start || end != source.End || source.GetEntryBytes() > maxEncodedEntryBytes {
		return source.EncodeCompact(start, end)
	}
	encodeOnce := sync.OnceValue(func() []byte { return source.EncodeCompact(start, end) })
	if previous, exists, _ := c.encodings.PeekOrAdd(weak.Make(source), encodeOnce); exists {
		return previous()
	}
	return encodeOnce()
}
