package listxml

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/klauspost/compress/flate"
	"github.com/zeebo/xxh3"
)

const (
	// One object in cutSpacing starts a chunk. The choice depends only on the object, so pages that start
	// at different keys still have the same chunks.
	cutSpacing = 64
	// A chunk is about 3 KB compressed. One above maxCachedChunkBytes is not kept, which bounds the cache at 64 MiB.
	maxCachedChunks     = 4096
	maxCachedChunkBytes = 16 << 10

	gzipHeader = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"
)

// Compressor encodes pages with gzip. It compresses a run of objects once for all the pages that contain it:
// deflate blocks that end on a byte boundary and refer to no earlier data can be concatenated
// (journal/decisions/listing/gzip-pages.md). It is safe for concurrent use.
type Compressor struct {
	// chunks maps a 128-bit hash of a chunk's XML, under a secret seed, to its deflate blocks.
	chunks *lru.Cache[xxh3.Uint128, []byte]
	seed   uint64
}

var deflaterPool = sync.Pool{New: func() any {
	deflater, _ := flate.NewWriter(nil, flate.BestSpeed) // It fails only for an invalid level.
	return deflater
}}

// NewCompressor returns a compressor with an empty cache.
func NewCompressor() *Compressor {
	chunks, _ := lru.New[xxh3.Uint128, []byte](maxCachedChunks) // It fails only for a size below 1.
	return &Compressor{chunks: chunks, seed: rand.Uint64()}
}

// Compress returns the gzip encoding of document, which page.Finish returned. It is valid until page.Release.
func (c *Compressor) Compress(page *Page, document []byte) []byte {
	output, deflater := &page.compressed, deflaterPool.Get().(*flate.Writer)
	defer deflaterPool.Put(deflater)
	output.Reset()
	output.WriteString(gzipHeader)
	// Writes to a bytes.Buffer never fail.
	deflate := func(text []byte, finish func() error) {
		deflater.Reset(output)
		_, _ = deflater.Write(text)
		_ = finish()
	}
	// The document and the body end together.
	start, shift := 0, len(document)-len(page.body)
	for _, cut := range page.cuts {
		chunk, hash := document[start:cut+shift], xxh3.Hash128Seed(document[start:cut+shift], c.seed)
		if cached, exists := c.chunks.Get(hash); exists {
			output.Write(cached)
		} else {
			previousSize := output.Len()
			// The first chunk has the page's token, so no other page shares it.
			if deflate(chunk, deflater.Flush); start > 0 && output.Len()-previousSize <= maxCachedChunkBytes {
				c.chunks.Add(hash, bytes.Clone(output.Bytes()[previousSize:]))
			}
		}
		start = cut + shift
	}
	deflate(document[start:], deflater.Close)
	output.Write(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(output.AvailableBuffer(), crc32.ChecksumIEEE(document)), uint32(len(document))))
	return output.Bytes()
}
