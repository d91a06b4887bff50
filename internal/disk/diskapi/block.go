package diskapi

import (
	"math/bits"
	"sync"

	"github.com/tinylib/msgp/msgp"
)

// Block is a span of a shard file in a pooled buffer. Allocating one for each call made the garbage collector
// take half of a large download's CPU time (journal/large-objects.md).
type Block []byte

// Pooled capacities are 4 KiB to 2 MiB in powers of two, plus blockSlack so that a checksum does not double them.
const (
	minBlockShift = 12
	maxBlockShift = 21
	blockSlack    = 64
)

var blockPools [maxBlockShift + 1]sync.Pool

func getBlockShift(size int) int {
	return max(bits.Len(uint(max(size-blockSlack, 1)-1)), minBlockShift)
}

// NewBlock returns a block of size bytes with arbitrary content.
func NewBlock(size int) Block {
	shift := getBlockShift(size)
	if shift > maxBlockShift {
		return make(Block, size)
	}
	if pooled, isPooled := blockPools[shift].Get().(*Block); isPooled {
		return (*pooled)[:size]
	}
	return make(Block, size, 1<<shift+blockSlack)
}

// Release lets NewBlock reuse the buffer. It is optional, and the caller must hold the only reference.
func (b Block) Release() {
	if shift := getBlockShift(cap(b)); shift <= maxBlockShift && cap(b) == 1<<shift+blockSlack {
		blockPools[shift].Put(&b)
	}
}

// MarshalMsg implements msgp.Marshaler.
func (b Block) MarshalMsg(buffer []byte) ([]byte, error) { return msgp.AppendBytes(buffer, b), nil }

// UnmarshalMsg implements msgp.Unmarshaler.
func (b *Block) UnmarshalMsg(data []byte) ([]byte, error) {
	content, rest, err := msgp.ReadBytesZC(data)
	if err != nil {
		return data, err
	}
	*b = NewBlock(len(content))
	copy(*b, content)
	return rest, nil
}

// Msgsize implements msgp.Sizer.
func (b Block) Msgsize() int { return msgp.BytesPrefixSize + len(b) }
