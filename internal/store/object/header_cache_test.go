package object

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/testkit/slowtest"
)

// putMultipart writes "key" in two parts through another gateway, so that only a read fills the cache of f.store.
func (f *fixture) putMultipart(lastPartSize int) (data []byte, id record.VersionID) {
	f.Helper()
	writer := &fixture{T: f.T, Cluster: f.Cluster, store: f.newGateway(Options{})}
	data = newData(MinPartSize + lastPartSize)
	uploadID := writer.createUpload("key")
	info, err := writer.store.CompleteUpload(f.Context(), testBucket, "key", uploadID, writer.putParts("key", uploadID, data[:MinPartSize], data[MinPartSize:]))
	f.check(err)
	return data, info.VersionID
}

// expectCachedRead reads across the part boundary twice, and expects the header in the cache.
func (f *fixture) expectCachedRead(data []byte) {
	f.Helper()
	for range 2 {
		f.expectRange("key", data, MinPartSize-5, 6)
	}
	if target, stored := f.readStored(); f.store.headers.get(target.Key) == nil || f.store.headers.get(target.Key).version != stored.Version {
		f.Fatalf("the header of version %v is not cached", stored.Version)
	}
}

func TestRangeOfManyPartsTransfersTheHeaderOnlyOnce(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	runWideFixture(t, Options{}, func(f *fixture) {
		// A completion refuses small parts, so the test commits the header itself. All parts but the first are empty.
		data := newData(2 << 20)
		f.put("key", data)
		target, _ := f.readStored()
		f.check(f.store.readPayload(f.Context(), target, diskapi.DetailPayloadHeader, func(source *payload) error {
			segments := source.getSegments()
			header, summary, write := source.header, source.stored.Summary, f.store.client.BeginWrite(target)
			header.segments = append(header.segments, slices.Repeat([]segment{{dataShards: 12}}, MaxPartNumber-1)...)
			header.partDigests, summary.PartCount = partDigests(make([]byte, 8*MaxPartNumber)), MaxPartNumber
			_, err := write.Prepare(f.Context(), 16, func(layout.DiskIndex) (diskapi.Payload, []diskapi.Segment) {
				return diskapi.Payload{Header: header.encode(write.ID)}, f.store.listFiles(write.ID, segments)
			})
			f.check(err)
			_, err = write.Commit(f.Context(), summary, 16)
			return err
		}))
		time.Sleep(time.Second)
		const headerBytes, overheadBytes = 18 * MaxPartNumber, 4 << 10
		if actual := f.countRangeBytes(data, 1000, 4096); actual < headerBytes || actual > 2*headerBytes+4096+overheadBytes {
			f.Errorf("the first read moved %d bytes between nodes, expected two headers of %d", actual, headerBytes)
		}
		for _, length := range []int{1, 4096, 64 << 10, 300_000} {
			if actual := f.countRangeBytes(data, 100_000, length); actual > length+overheadBytes {
				f.Errorf("length=%d: %d bytes between nodes, expected at most %d", length, actual, length+overheadBytes)
			}
		}
		if _, readCount := f.countTransfer(func() { f.expectRange("key", data, 0, 1) }); readCount != f.Layout.Quorum() {
			f.Errorf("a cached read asked %d disks for the record, expected %d", readCount, f.Layout.Quorum())
		}
	})
}

func TestCachedHeaderNeverOutlivesItsVersion(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	runDefaultFixture(t, func(f *fixture) {
		other := &fixture{T: f.T, Cluster: f.Cluster, store: f.newGateway(Options{})}
		data, _ := f.putMultipart(10)
		f.expectCachedRead(data)
		data, _ = f.putMultipart(11)
		f.expectCachedRead(data)

		f.check(other.copyOntoItself("rewritten"))
		f.expectHeaderValue("rewritten")
		f.expectContent("key", data)

		data, _ = f.putMultipart(12)
		f.expectCachedRead(data)
		other.put("key", []byte("inline"))
		f.expectContent("key", []byte("inline"))

		data, _ = f.putMultipart(13)
		f.expectCachedRead(data)
		f.check(other.store.Delete(f.Context(), testBucket, "key"))
		f.expectAbsent("key")

		data, _ = f.putMultipart(14)
		f.expectCachedRead(data)
		f.check(other.store.Delete(f.Context(), testBucket, "key"))
		f.check(other.store.options.Buckets.Delete(f.Context(), testBucket))
		f.check(other.store.options.Buckets.Create(f.Context(), testBucket))
		data, _ = f.putMultipart(15)
		f.expectCachedRead(data)
	})
}

func TestCachedHeadersOfVersionsStaySeparate(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	runDefaultFixture(t, func(f *fixture) {
		f.enableVersioning()
		older, olderID := f.putMultipart(10)
		f.expectCachedRead(older)
		newer, newerID := f.putMultipart(20)
		for range 2 {
			f.expectVersion(olderID, older)
			f.expectVersion(newerID, newer)
		}
		f.removeVersion(newerID)
		f.expectNoVersion(newerID)
		f.expectCachedRead(older)
		marker := f.addMarker()
		f.expectAbsent("key")
		f.expectVersion(olderID, older)
		f.removeVersion(olderID)
		f.expectNoVersion(olderID)
		f.removeVersion(marker)
		f.expectAbsent("key")
	})
}

func TestCachedReadNeedsAQuorum(t *testing.T) {
	t.Parallel()
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1}, Options{}, func(f *fixture) {
		data, _ := f.putMultipart(10)
		f.expectCachedRead(data)
		f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
			if envelope.Method == diskapi.Read.ID && !envelope.IsReply && envelope.To < 2 {
				return rpctest.Drop
			}
			return rpctest.Deliver
		})
		_, err := f.readRange("key", nil)
		f.expectError(err, quorum.ErrNoQuorum)
	})
}

func TestHeaderCacheIsBoundedInBytes(t *testing.T) {
	t.Parallel()
	const capacityBytes = 1 << 20
	cache := newHeaderCache(capacityBytes)
	add := func(key string, partCount int) {
		header := payloadHeader{segments: make([]segment, partCount), partDigests: partDigests(bytes.Repeat([]byte{1}, 8*partCount))}
		cache.add(&payload{shardSource: shardSource{key: record.Key(key)}, header: header})
	}
	for index := range 100 {
		add(fmt.Sprint(index%50), MaxPartNumber)
		add(fmt.Sprint(index%50), MaxPartNumber)
	}
	add("oversized", capacityBytes)
	if actual := cache.entries.Keys(); !slices.Equal(actual, []record.Key{"47", "48", "49"}) || cache.usedBytes > capacityBytes {
		t.Errorf("the cache has keys %q in %d bytes, expected the last three in at most %d", actual, cache.usedBytes, capacityBytes)
	}
	for _, key := range cache.entries.Keys() {
		cache.remove(key)
	}
	if cache.usedBytes != 0 {
		t.Errorf("an empty cache has usedBytes=%d", cache.usedBytes)
	}
}
