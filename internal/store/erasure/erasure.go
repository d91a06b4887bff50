// Package erasure cuts data into stripes and encodes each stripe as one Reed-Solomon block for each disk of a
// set. Every stored block ends with a checksum that is bound to its write, its shard and its offset, so a
// block that is corrupt, stale or misplaced is never decoded. The package performs no I/O.
package erasure

import (
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// StripeBufferSize bounds the size of the N blocks of a stripe, without their checksums.
const StripeBufferSize = 2 << 20

// blockAlignment is the width of the widest vector instructions.
const blockAlignment = 64

// ErrCorrupt marks a stored block that has the wrong size or checksum.
var ErrCorrupt = errors.New("shard block is corrupt")

// Codec holds the codes of one set size. It is safe for concurrent use.
type Codec struct {
	shardCount int
	blockSize  int
	// encoders is indexed by the data shard count.
	encoders []func() reedsolomon.Encoder
}

// NewCodec returns the codec for sets of shardCount disks, from 1 to layout.MaxSetSize.
func NewCodec(shardCount int) *Codec {
	codec := &Codec{
		shardCount: shardCount,
		blockSize:  StripeBufferSize / shardCount / blockAlignment * blockAlignment,
		encoders:   make([]func() reedsolomon.Encoder, shardCount+1),
	}
	for dataShards := range codec.encoders {
		codec.encoders[dataShards] = sync.OnceValue(func() reedsolomon.Encoder {
			// Requests and stripes already run in parallel, so the encoder starts no goroutines.
			encoder, err := reedsolomon.New(dataShards, shardCount-dataShards, reedsolomon.WithMaxGoroutines(1))
			if err != nil {
				panic(fmt.Sprintf("erasure: dataShards=%d, shardCount=%d: %v", dataShards, shardCount, err))
			}
			return encoder
		})
	}
	return codec
}

// Code is the encoding of one inline object or one segment.
type Code struct {
	codec *Codec
	// DataShards is k, from 1 to the set size.
	DataShards int
	// Seed binds the checksums to a write.
	Seed uint64
}

// NewCode returns the code with dataShards data shards, from 1 to the set size.
func (c *Codec) NewCode(dataShards int, seed uint64) Code {
	return Code{codec: c, DataShards: dataShards, Seed: seed}
}

// GetStripeSize returns the number of data bytes in every stripe but the last.
func (c Code) GetStripeSize() int { return c.DataShards * c.codec.blockSize }

// GetShardSize returns the size of each shard of dataSize bytes, checksums included.
func (c Code) GetShardSize(dataSize int64) int64 {
	if dataSize == 0 {
		return 0
	}
	last := c.FindStripe(dataSize, dataSize-1)
	return last.GetShardOffset() + int64(last.GetStoredSize())
}

// FindStripe returns the stripe that holds the byte at offset, out of dataSize bytes.
func (c Code) FindStripe(dataSize, offset int64) Stripe {
	stripeSize := int64(c.GetStripeSize())
	start := offset / stripeSize * stripeSize
	return Stripe{Code: c, Offset: start, Size: int(min(stripeSize, dataSize-start))}
}

// FindRun is FindStripe with the stripes that follow, up to maxStripeCount in all. The last one may be shorter.
func (c Code) FindRun(dataSize, offset int64, maxStripeCount int) Stripe {
	run := c.FindStripe(dataSize, offset)
	last := c.FindStripe(dataSize, min(run.Offset+int64(maxStripeCount*c.GetStripeSize()), dataSize)-1)
	run.FollowingCount, run.lastSize = int(last.Offset-run.Offset)/c.GetStripeSize(), last.Size
	return run
}
