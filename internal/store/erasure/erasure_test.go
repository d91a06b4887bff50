package erasure

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"shardwalk/internal/cluster/layout"
)

func TestAnyKBlocksReconstructEveryBlock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shardCount := rapid.IntRange(1, layout.MaxSetSize).Draw(t, "shardCount")
		code := NewCodec(shardCount).NewCode(rapid.IntRange(1, shardCount).Draw(t, "dataShards"), 7)
		stripe := Stripe{Code: code, Size: rapid.IntRange(1, code.GetStripeSize()).Draw(t, "size")}
		buffer := make([]byte, stripe.GetBufferSize())
		_, _ = rand.NewChaCha8([32]byte{}).Read(buffer)
		data := bytes.Clone(buffer[:stripe.Size])
		encoded := stripe.Encode(buffer)

		indexes := make([]layout.DiskIndex, shardCount)
		for index := range indexes {
			indexes[index] = layout.DiskIndex(index)
		}
		blocks := make(Blocks, shardCount)
		for _, shard := range rapid.Permutation(indexes).Draw(t, "order")[:code.DataShards] {
			var err error
			if blocks[shard], err = stripe.Verify(shard, stripe.AppendStored(nil, shard, encoded[shard])); err != nil {
				t.Fatal(err)
			}
		}
		start := rapid.IntRange(0, stripe.Size-1).Draw(t, "start")
		end := rapid.IntRange(start+1, stripe.Size).Draw(t, "end")
		if err := stripe.Reconstruct(blocks, stripe.GetDataShards(start, end)); err != nil {
			t.Fatal(err)
		}
		var actual []byte
		for len(actual) < end-start {
			actual = append(actual, stripe.SliceData(blocks, start+len(actual), end)...)
		}
		if !bytes.Equal(actual, data[start:end]) {
			t.Fatal("decoded range differs from the data")
		}
		if err := stripe.Reconstruct(blocks, layout.DiskMask(uint64(1)<<shardCount-1)); err != nil || !slices.EqualFunc(blocks, encoded, bytes.Equal) {
			t.Fatalf("rebuilt blocks differ from the encoded ones: error=%v", err)
		}
	})
}

func TestRunDecodesLikeItsStripes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const shardCount, dataShards = 4, 3
		codec := NewCodec(shardCount)
		codec.blockSize = blockAlignment
		code := codec.NewCode(dataShards, 7)
		size, stripeSize := rapid.Int64Range(1, 6*int64(code.GetStripeSize())).Draw(t, "size"), int64(code.GetStripeSize())
		shards, random := make([][]byte, shardCount), rand.NewChaCha8([32]byte{})
		var stripes []Stripe
		for offset := int64(0); offset < size; offset += stripeSize {
			stripe := code.FindStripe(size, offset)
			buffer := make([]byte, stripe.GetBufferSize())
			_, _ = random.Read(buffer)
			for shard, block := range stripe.Encode(buffer) {
				shards[shard] = stripe.AppendStored(shards[shard], layout.DiskIndex(shard), block)
			}
			stripes = append(stripes, stripe)
		}
		first, maxCount := rapid.IntRange(0, len(stripes)-1).Draw(t, "first"), rapid.IntRange(1, 4).Draw(t, "maxCount")
		run, expectedStripes := code.FindRun(size, stripes[first].Offset, maxCount), stripes[first:min(first+maxCount, len(stripes))]
		var actualStripes []Stripe
		for offset, stripe := range run.SplitRun() {
			if actualStripes = append(actualStripes, stripe); run.GetShardOffset()+int64(offset) != stripe.GetShardOffset() {
				t.Fatalf("the stripe at %d has the offset %d in its run", stripe.Offset, offset)
			}
		}
		if !slices.Equal(actualStripes, expectedStripes) {
			t.Fatalf("expected stripes %v, actual %v", expectedStripes, actualStripes)
		}
		getStored := func(shard layout.DiskIndex) []byte { return shards[shard][run.GetShardOffset():][:run.GetStoredSize()] }
		target, blocks := layout.DiskIndex(rapid.IntRange(0, shardCount-1).Draw(t, "target")), make(Blocks, shardCount)
		for shard := range layout.DiskMask(1<<shardCount - 1).Without(target).All() {
			var err error
			if blocks[shard], err = run.Verify(shard, getStored(shard)); err != nil {
				t.Fatal(err)
			}
		}
		if err := run.Reconstruct(blocks, 1<<target); err != nil {
			t.Fatal(err)
		}
		rebuilt := run.AppendStored(blocks[target][:0], target, blocks[target])
		if !bytes.Equal(rebuilt, getStored(target)) {
			t.Fatal("the rebuilt run differs from the stored one")
		}
		rebuilt[rapid.IntRange(0, len(rebuilt)-1).Draw(t, "corruptOffset")] ^= 1
		if _, err := run.Verify(target, rebuilt); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("expected ErrCorrupt, actual %v", err)
		}
	})
}

func TestVerifyRejectsMisplacedAndCorruptBlocks(t *testing.T) {
	codec := NewCodec(16)
	code := codec.NewCode(12, 1)
	stripe := Stripe{Code: code, Size: 120}
	stored := stripe.AppendStored(nil, 3, []byte("0123456789"))
	expectCorrupt := func(name string, stripe Stripe, shard layout.DiskIndex, stored []byte) {
		if _, err := stripe.Verify(shard, stored); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: expected ErrCorrupt, actual %v", name, err)
		}
	}
	expectCorrupt("other shard", stripe, 4, stored)
	expectCorrupt("other write", Stripe{Code: codec.NewCode(12, 2), Size: 120}, 3, stored)
	expectCorrupt("other k", Stripe{Code: codec.NewCode(11, 1), Size: 110}, 3, stored)
	expectCorrupt("other offset", Stripe{Code: code, Offset: int64(code.GetStripeSize()), Size: 120}, 3, stored)
	expectCorrupt("truncated", stripe, 3, stored[1:])
	expectCorrupt("hole", stripe, 3, make([]byte, len(stored)))
	for bit := range 8 * len(stored) {
		flipped := bytes.Clone(stored)
		flipped[bit/8] ^= 1 << (bit % 8)
		expectCorrupt("flipped bit", stripe, 3, flipped)
	}
}

func TestGetShardSize(t *testing.T) {
	code := NewCodec(16).NewCode(12, 0)
	const block = 128 << 10
	for dataSize, expected := range map[int64]int64{0: 0, 1: 9, 13: 10, 12 * block: block + 8, 12*block + 1: block + 17} {
		if actual := code.GetShardSize(dataSize); actual != expected {
			t.Errorf("dataSize=%d: expected %d, actual %d", dataSize, expected, actual)
		}
	}
}
