package object

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/record"
)

// corruptShard flips a bit in the last block of one disk's shard of "key".
func (f *fixture) corruptShard(index layout.DiskIndex) {
	f.Helper()
	target, stored := f.readStored()
	disk, writeID := layout.DiskID{Set: target.Set, Index: index}, stored.Version.WriteID
	node := f.Layout.GetNode(disk)
	copied, err := diskapi.ReadPayload.Call(f.Context(), f.Client, node, &diskapi.ReadPayloadRequest{Disk: disk, WriteID: writeID})
	f.check(err)
	if len(copied.Shard) != 0 {
		copied.Shard[0] ^= 1
		_, err = diskapi.StorePayload.Call(f.Context(), f.Client, node, &diskapi.PrepareRequest{Disk: disk, Key: target.Key, WriteID: writeID, Payload: *copied})
		f.check(err)
		return
	}
	decoded, err := decodeHeader(copied.Header, stored, f.Layout.SetSize())
	f.check(err)
	f.corruptShardFile(index, f.store.getCode(decoded.segments[0]).GetShardSize(stored.Size)-20)
}

// corruptShardFile flips a bit at offset of the first shard file of "key" on one disk.
func (f *fixture) corruptShardFile(index layout.DiskIndex, offset int64) {
	f.Helper()
	target, stored := f.readStored()
	disk, file := layout.DiskID{Set: target.Set, Index: index}, diskapi.SegmentID{WriteID: stored.Version.WriteID}
	node := f.Layout.GetNode(disk)
	reply, err := diskapi.ReadSegment.Call(f.Context(), f.Client, node, &diskapi.ReadSegmentRequest{Disk: disk, Segment: file, Offset: offset, Size: 1})
	f.check(err)
	_, err = diskapi.WriteSegment.Call(f.Context(), f.Client, node, &diskapi.WriteSegmentRequest{Disk: disk, Key: target.Key, Segment: file, Offset: offset, Data: []byte{reply.Data[0] ^ 1}})
	f.check(err)
}

func TestCorruptShardsAreReportedAndRebuilt(t *testing.T) {
	t.Parallel()
	for _, size := range testSizes {
		var reported atomic.Uint32
		options := Options{OnDamage: func(disk layout.DiskID, _ record.Key, _ record.Record) { reported.Or(1 << disk.Index) }}
		runFixture(t, disktest.Options{SetSize: 8, Parity: 2}, options, func(f *fixture) {
			data := newData(size)
			f.put("key", data)
			time.Sleep(time.Second)
			f.corruptShard(1)
			f.corruptShard(7)
			f.expectContent("key", data)
			if !layout.DiskMask(reported.Load()).Has(1) {
				f.Errorf("size=%d: expected a report for disk 1, actual mask %b", size, reported.Load())
			}
			target, stored := f.readStored()
			verify := func(index layout.DiskIndex) error {
				return f.store.VerifyPayload(f.Context(), layout.DiskID{Set: target.Set, Index: index}, stored, nil)
			}
			f.check(verify(0))
			f.expectError(verify(1), ErrDamaged)
			f.expectError(verify(7), ErrDamaged)
			_, err := f.store.RebuildPayload(f.Context(), target.Set, target.Key, stored, 1<<1|1<<7, nil, nil)
			f.check(err)
			f.check(verify(1))
			f.check(verify(7))
			f.corruptShard(2)
			f.corruptShard(3)
			f.expectContent("key", data)

			f.corruptShard(4)
			actual, err := f.readRange("key", nil)
			f.expectError(err, ErrUnreadable)
			if !bytes.HasPrefix(data, actual) {
				f.Errorf("size=%d: wrong bytes were returned before the error", size)
			}
			_, err = f.store.RebuildPayload(f.Context(), target.Set, target.Key, stored, 1<<2, nil, nil)
			f.expectError(err, ErrUnreadable)
		})
	}
}

func TestReadDoesNotWaitForStalledDisks(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		data := newData(3_000_000)
		f.put("key", data)
		f.dropRequests(diskapi.ReadSegment.ID, 0b101)
		start := time.Now()
		f.expectRange("key", data, 10, 10)
		f.expectContent("key", data)
		if elapsed := time.Since(start); elapsed >= diskapi.ReadSegment.Timeout {
			f.Errorf("the reads waited %v of simulated time for stalled disks", elapsed)
		}
	})
}

func TestRangeReadsOnlyItsBlocks(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		data := newData(3_000_000)
		f.put("key", data)
		var readCount atomic.Int32
		f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
			if envelope.Method == diskapi.ReadSegment.ID && !envelope.IsReply {
				readCount.Add(1)
			}
			return rpctest.Deliver
		})
		f.expectRange("key", data, 1536<<10-1, 2)
		if actual := readCount.Load(); actual != 2 {
			f.Errorf("expected 2 block reads for a range across a stripe boundary, actual %d", actual)
		}
	})
}

func TestReadUsesShardsOfDisksThatMissedTheCommit(t *testing.T) {
	t.Parallel()
	for _, size := range testSizes {
		runFixture(t, disktest.Options{SetSize: 8, Parity: 2}, Options{}, func(f *fixture) {
			data := newData(size)
			f.dropRequests(diskapi.Commit.ID, 0b11)
			f.put("key", data)
			f.swapFaultyDisks()
			f.expectContent("key", data)
		})
	}
}

func TestReadsDuringOverwritesReturnWholeVersions(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		versions := [][]byte{newData(100), newData(20_000), newData(20_001), newData(300_000), newData(600_000)}
		f.put("key", versions[0])
		f.Network.SetConditions(rpctest.Conditions{MaxDelay: 2 * time.Millisecond, SpikeProbability: 0.02, MaxSpike: 100 * time.Millisecond})
		var clients sync.WaitGroup
		for _, data := range versions {
			clients.Go(func() {
				for range 25 {
					if _, err := f.store.Put(f.Context(), testBucket, "key", nil, newBody(data)); err != nil {
						f.Error(err)
					}
					actual, err := f.readRange("key", nil)
					if err != nil || !slices.ContainsFunc(versions, func(version []byte) bool { return bytes.Equal(version, actual) }) {
						f.Errorf("read %d bytes that are no version, error=%v", len(actual), err)
					}
				}
			})
		}
		clients.Wait()
	})
}

func TestPayloadHeaderFormat(t *testing.T) {
	inline := payloadHeader{inlineDataShards: 8, metadata: Metadata{{"content-type", "binary/octet-stream"}}, checksum: Checksum{"CRC32", "AAAAAA=="}}
	if actual, expected := fmt.Sprintf("%x", inline.encode(record.WriteID{1})), "01080101080c1b4141414141413d3d48fbcb12"; actual != expected {
		t.Errorf("expected payload header %s, actual %s", expected, actual)
	}
	if _, err := decodeHeader(inline.encode(record.WriteID{1}), &record.Record{}, 16); err == nil {
		t.Error("the payload header of another write was accepted")
	}
}

func FuzzDecodePayloadHeader(f *testing.F) {
	encoded := (&payloadHeader{metadata: Metadata{{"a", "b"}}, uploadID: "id", segments: []segment{{size: 5, dataShards: 3}}}).encode(record.WriteID{})
	f.Add(encoded[:len(encoded)-headerChecksumSize])
	f.Fuzz(func(t *testing.T, body []byte) {
		stored := &record.Record{Summary: record.Summary{Size: 5}}
		decoded, err := decodeHeader(appendHeaderChecksum(bytes.Clone(body), record.WriteID{}), stored, 4)
		if err != nil {
			return
		}
		again, err := decodeHeader(decoded.encode(record.WriteID{}), stored, 4)
		if err != nil || fmt.Sprint(again) != fmt.Sprint(decoded) {
			t.Fatalf("expected %+v after a round trip, actual %+v, error=%v", decoded, again, err)
		}
	})
}
