package object

import (
	"bytes"
	"io"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

// runWideFixture uses a 12+4 set.
func runWideFixture(t *testing.T, options Options, test func(*fixture)) {
	options.SmallObjectBytes = 16 << 10
	runFixture(t, disktest.Options{SetSize: 16, Parity: 4}, options, test)
}

// expectHintedRange reads a range of "key" with hint, which need not match it.
func (f *fixture) expectHintedRange(data []byte, hint RangeHint, offset, length int) {
	f.Helper()
	reader, err := f.store.GetWithHint(f.Context(), testBucket, "key", nil, hint, func(*Info) (Range, error) { return Range{int64(offset), int64(length)}, nil })
	f.check(err)
	defer reader.Close()
	if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, data[offset:offset+length]) {
		f.Fatalf("size=%d, hint=%v, offset=%d, length=%d: read %d bytes that differ, error=%v", len(data), hint, offset, length, len(actual), err)
	}
}

// countTransfer returns the bytes of all requests and replies between nodes during run, and its calls of diskapi.Read.
func (f *fixture) countTransfer(run func()) (byteCount, readCount int) {
	var transferredBytes, readCalls atomic.Int64
	f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
		if transferredBytes.Add(int64(len(envelope.Payload))); envelope.Method == diskapi.Read.ID && !envelope.IsReply {
			readCalls.Add(1)
		}
		return rpctest.Deliver
	})
	defer f.Network.SetFilter(nil)
	run()
	return int(transferredBytes.Load()), int(readCalls.Load())
}

func (f *fixture) countRangeBytes(data []byte, offset, length int) int {
	f.Helper()
	byteCount, _ := f.countTransfer(func() {
		f.expectHintedRange(data, RangeHint{Offset: int64(offset), Length: int64(length)}, offset, length)
	})
	return byteCount
}

func TestRangeTransfersLittleMoreThanItsBytes(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	const overheadBytes = 4 << 10
	runWideFixture(t, Options{}, func(f *fixture) {
		random := rand.New(rand.NewPCG(1, 1))
		for _, size := range []int{128 << 10, 256<<10 + 1, MaxInlineSize, MaxInlineSize + 1, 4_000_000} {
			data := newData(size)
			f.put("key", data)
			time.Sleep(time.Second)
			for _, length := range []int{1, 4 << 10, 64 << 10, 128<<10 + 2, 256 << 10} {
				if 2*length > size {
					continue
				}
				for _, offset := range []int{0, size - length, size / 12, random.IntN(size - length), random.IntN(size - length)} {
					if actual := f.countRangeBytes(data, offset, length); actual > length+overheadBytes {
						f.Errorf("size=%d, offset=%d, length=%d: %d bytes between nodes, expected at most %d", size, offset, length, actual, length+overheadBytes)
					}
				}
			}
		}
	})
}

func TestRangesAtBlockBoundariesDecodeWithoutTheirDisks(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	for _, size := range []int{100_001, MaxInlineSize, MaxInlineSize + 5, 1536<<10 + 13} {
		for _, failed := range []layout.DiskMask{0, 0b11, 0b100100} {
			runDefaultFixture(t, func(f *fixture) {
				data := newData(size)
				f.put("key", data)
				f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
					if failed.Has(layout.DiskIndex(envelope.To)) && !envelope.IsReply {
						return rpctest.Drop
					}
					return rpctest.Deliver
				})
				blockSize := (min(size, 1536<<10) + 5) / 6
				positions := []int{0, 1, blockSize - 1, blockSize, blockSize + 1, 3 * blockSize, 5*blockSize + 1, size - 14, size - 1, size}
				for index, start := range positions {
					for _, end := range positions[index+1:] {
						f.expectHintedRange(data, RangeHint{Offset: int64(start), Length: int64(end - start)}, start, end-start)
					}
				}
			})
		}
	}
}

func TestDownloadReadsRunsOfStripesAndDecodesThem(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	var reported atomic.Uint32
	options := Options{OnDamage: func(disk layout.DiskID, _ record.Key, _ record.Record) { reported.Or(1 << disk.Index) }}
	runWideFixture(t, options, func(f *fixture) {
		const stripeSize = 1536 << 10
		data := newData(9 * stripeSize)
		f.put("key", data)
		time.Sleep(time.Second)
		var callCount atomic.Int32
		f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
			if envelope.Method == diskapi.ReadSegment.ID && !envelope.IsReply {
				callCount.Add(1)
			}
			return rpctest.Deliver
		})
		if f.expectContent("key", data); callCount.Load() != 3*12 {
			f.Errorf("%d calls read 9 stripes, expected 3 to each of 12 disks", callCount.Load())
		}
		f.corruptShard(5) // That is the last block of a run.
		if f.expectContent("key", data); reported.Load() != 1<<5 {
			f.Errorf("expected a report for disk 5 alone, actual mask %b", reported.Load())
		}
		f.dropRequests(diskapi.ReadSegment.ID, 0b1000_0000_0011)
		for _, offset := range []int{0, 1, stripeSize - 1} {
			f.expectRange("key", data, offset, len(data)-2*offset)
		}
	})
}

// Each stripe has P damaged blocks, and each run of stripes has more.
func TestDownloadDecodesEachStripeOfAnUnreadableRun(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	for _, shape := range []disktest.Options{{SetSize: 8, Parity: 2}, {SetSize: 16, Parity: 4}} {
		runFixture(t, shape, Options{}, func(f *fixture) {
			const stripeSize, stripeCount = 1536 << 10, 7
			data := newData(stripeCount * stripeSize)
			time.Sleep(5 * time.Second) // All disks count as healthy, so k is N - P.
			f.put("key", data)
			time.Sleep(time.Second)
			storedSize := stripeSize/(shape.SetSize-shape.Parity) + diskapi.ChecksumSize
			for block := range stripeCount * shape.Parity {
				f.corruptShardFile(layout.DiskIndex(block%shape.SetSize), int64(block/shape.Parity*storedSize))
			}
			f.expectContent("key", data)
			f.expectRange("key", data, stripeSize, len(data)-stripeSize-1)
			f.corruptShardFile(layout.DiskIndex(shape.SetSize-1), int64(2*storedSize))
			actual, err := f.readRange("key", nil)
			if f.expectError(err, ErrShardsLost); len(actual) > 2*stripeSize || !bytes.HasPrefix(data, actual) {
				f.Errorf("read %d bytes, expected a prefix of the %d before the unreadable stripe", len(actual), 2*stripeSize)
			}
		})
	}
}

// Disk formats 1 to 4 stored every object of this size in shard files, as a multipart upload still does.
func TestRangeOfShardFilesBelowTheInlineLimit(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		data, uploadID := newData(MaxInlineSize), f.createUpload("key")
		f.check(f.complete("key", uploadID, f.putParts("key", uploadID, data)))
		f.expectContent("key", data)
		if actual := f.countRangeBytes(data, 100_000, 64<<10); actual > 68<<10 {
			f.Errorf("a range of 64 KiB moved %d bytes between nodes", actual)
		}
	})
}

func TestWrongRangeHintAffectsOnlySpeed(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		for _, size := range []int{100, MaxInlineSize, MaxInlineSize + 1} {
			data := newData(size)
			f.put("key", data)
			for _, hint := range []RangeHint{{Length: 10}, {Offset: -10, Length: 10}, {Offset: 1 << 40, Length: 1}, {Offset: math.MinInt64, Length: math.MaxInt64}, {Offset: 5, Length: -5}} {
				f.expectHintedRange(data, hint, 0, size)
				f.expectHintedRange(data, hint, size-10, 10)
				f.expectHintedRange(data, hint, 1, 10)
			}
		}
	})
}

// The damaged byte is outside the range, so only the check of the whole block finds it.
func TestSliceOfDamagedBlockIsReportedAndNeverServed(t *testing.T) {
	t.Parallel()
	for _, size := range []int{MaxInlineSize, 1200_000} {
		var reported atomic.Uint32
		options := Options{OnDamage: func(disk layout.DiskID, _ record.Key, _ record.Record) { reported.Or(1 << disk.Index) }}
		runFixture(t, disktest.Options{SetSize: 8, Parity: 2}, options, func(f *fixture) {
			data := newData(size)
			f.put("key", data)
			time.Sleep(time.Second)
			f.corruptShard(0)
			hint := RangeHint{Offset: 100, Length: 1000}
			f.expectHintedRange(data, hint, 100, 1000)
			if actual := reported.Load(); actual != 1 {
				f.Errorf("size=%d: expected a report for disk 0 alone, actual mask %b", size, actual)
			}
			f.corruptShard(1)
			f.expectHintedRange(data, hint, 100, 1000)
			f.corruptShard(7)
			_, err := f.store.GetWithHint(f.Context(), testBucket, "key", nil, hint, func(*Info) (Range, error) { return Range(hint), nil })
			f.expectError(err, ErrUnreadable)
		})
	}
}
