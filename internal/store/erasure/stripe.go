package erasure

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
)

// ChecksumSize is the number of bytes that follow each stored block.
const ChecksumSize = diskapi.ChecksumSize

// Stripe is a span of data that is encoded as a unit. Data block i holds the bytes from i * GetBlockSize(),
// padded with zeros.
type Stripe struct {
	Code
	// Offset is a multiple of GetStripeSize(). Size is from 1 to GetStripeSize().
	Offset int64
	Size   int
	// Slice, unless it is zero, restricts each block to those bytes in Verify, Reconstruct and SliceData.
	// The code works on each byte position alone, so slices decode like blocks.
	Slice diskapi.Slice
	// FollowingCount adds that many stripes of the same Size for those methods and GetStoredSize. Each element of Blocks
	// is then a run of one shard's blocks, with the checksums between them. It excludes Slice.
	FollowingCount int
	// lastSize, unless it is zero, replaces Size for the last of the following stripes.
	lastSize int
}

// Blocks has a stripe's blocks by shard index, without checksums. A missing block is empty.
type Blocks [][]byte

// GetBlockSize returns the size of each block without its checksum.
func (s Stripe) GetBlockSize() int { return (s.Size + s.DataShards - 1) / s.DataShards }

// GetStoredSize returns the size of each block with its checksum.
func (s Stripe) GetStoredSize() int {
	last := Stripe{Code: s.Code, Size: cmp.Or(s.lastSize, s.Size)}
	return s.FollowingCount*(s.GetBlockSize()+ChecksumSize) + last.GetBlockSize() + ChecksumSize
}

// GetRunSize returns the number of data bytes in the stripe and those that follow it.
func (s Stripe) GetRunSize() int { return s.FollowingCount*s.Size + cmp.Or(s.lastSize, s.Size) }

// SplitRun yields the stripe and each of those that follow it, with the offset of its block in a run of blocks.
func (s Stripe) SplitRun() iter.Seq2[int, Stripe] {
	return func(yield func(int, Stripe) bool) {
		for index := range 1 + s.FollowingCount {
			stripe := Stripe{Code: s.Code, Offset: s.Offset + int64(index*s.Size), Size: min(s.Size, s.GetRunSize()-index*s.Size)}
			if !yield(index*(s.GetBlockSize()+ChecksumSize), stripe) {
				return
			}
		}
	}
}

// GetBufferSize returns the size of the buffer that Encode needs.
func (s Stripe) GetBufferSize() int { return s.GetBlockSize() * s.codec.shardCount }

// GetShardOffset returns the offset of the stripe's block in each shard.
func (s Stripe) GetShardOffset() int64 {
	return s.Offset / int64(s.GetStripeSize()) * int64(s.codec.blockSize+ChecksumSize)
}

// GetDataShards returns the shards that hold the stripe's bytes in [start, end), which is not empty.
func (s Stripe) GetDataShards(start, end int) layout.DiskMask {
	first, last := start/s.GetBlockSize(), (end-1)/s.GetBlockSize()
	return layout.DiskMask(uint64(1)<<(last+1) - uint64(1)<<first)
}

// Encode takes the data in buffer[:Size], writes the padding and the parity after it, and returns the blocks
// as slices of buffer.
func (s Stripe) Encode(buffer []byte) Blocks {
	blockSize := s.GetBlockSize()
	clear(buffer[s.Size : blockSize*s.DataShards])
	blocks := make(Blocks, s.codec.shardCount)
	for index := range blocks {
		blocks[index] = buffer[index*blockSize : (index+1)*blockSize]
	}
	if s.DataShards == len(blocks) {
		return blocks
	}
	if err := s.codec.encoders[s.DataShards]().Encode(blocks); err != nil {
		panic(fmt.Sprintf("erasure: encode size=%d, dataShards=%d: %v", s.Size, s.DataShards, err))
	}
	return blocks
}

// AppendStored appends the block of shard and its checksum. In a run, it also replaces the checksums between the blocks.
// buffer may be block[:0].
func (s Stripe) AppendStored(buffer []byte, shard layout.DiskIndex, block []byte) []byte {
	for blockSize := s.GetBlockSize(); s.FollowingCount > 0; s.FollowingCount-- {
		buffer = binary.LittleEndian.AppendUint64(append(buffer, block[:blockSize]...), s.computeChecksum(shard, block[:blockSize]))
		block, s.Offset = block[blockSize+ChecksumSize:], s.Offset+int64(s.Size)
	}
	return binary.LittleEndian.AppendUint64(append(buffer, block...), s.computeChecksum(shard, block))
}

// Verify returns the block in stored, or ErrCorrupt.
func (s Stripe) Verify(shard layout.DiskIndex, stored []byte) ([]byte, error) {
	size := s.GetStoredSize() - ChecksumSize
	if s.Slice != (diskapi.Slice{}) {
		size = s.Slice.End - s.Slice.Start
	}
	if len(stored) != size+ChecksumSize {
		return nil, fmt.Errorf("%w: shard=%d, offset=%d: size %d, expected %d", ErrCorrupt, shard, s.GetShardOffset(), len(stored), size+ChecksumSize)
	}
	for storedBlock := range slices.Chunk(stored, s.GetBlockSize()+ChecksumSize) {
		block := storedBlock[:len(storedBlock)-ChecksumSize]
		if binary.LittleEndian.Uint64(storedBlock[len(block):]) != s.computeChecksum(shard, block) {
			return nil, fmt.Errorf("%w: shard=%d, offset=%d: checksum mismatch", ErrCorrupt, shard, s.GetShardOffset())
		}
		s.Offset += int64(s.Size)
	}
	return stored[:size], nil
}

func (s Stripe) computeChecksum(shard layout.DiskIndex, block []byte) uint64 {
	// The address is hashed apart from the block, because seeded xxh3 derives a new secret for every long input.
	var address [19]byte
	binary.LittleEndian.PutUint64(address[:], s.Seed)
	binary.LittleEndian.PutUint64(address[8:], uint64(s.GetShardOffset()))
	address[16], address[17], address[18] = byte(shard), byte(s.DataShards), byte(s.codec.shardCount)
	return s.Slice.ComputeChecksum(block, xxh3.Hash(address[:]))
}

// Reconstruct fills in the missing blocks of required, which needs any DataShards blocks unless none is missing.
func (s Stripe) Reconstruct(blocks Blocks, required layout.DiskMask) error {
	var missing layout.DiskMask
	for shard := range required.All() {
		if len(blocks[shard]) == 0 {
			missing = missing.With(shard)
		}
	}
	if missing == 0 {
		return nil
	}
	isRequired := make([]bool, len(blocks))
	for shard := range missing.All() {
		isRequired[shard] = true
	}
	return s.codec.encoders[s.DataShards]().ReconstructSome(blocks, isRequired)
}

// SliceData returns the stripe's bytes from start up to end or to the end of their block, whichever is first.
func (s Stripe) SliceData(blocks Blocks, start, end int) []byte {
	blockSize, stripeIndex, position := s.GetBlockSize(), start/s.Size, start%s.Size
	data := blocks[position/blockSize][stripeIndex*(blockSize+ChecksumSize)+position%blockSize-s.Slice.Start:]
	return data[:min(blockSize-position%blockSize, end-start)]
}
