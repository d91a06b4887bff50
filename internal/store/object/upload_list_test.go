package object

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/bucket"
)

func TestListPartsMakesNoCallForEachPart(t *testing.T) {
	t.Parallel()
	const partCount = 100
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1}, Options{}, func(f *fixture) {
		uploadID := f.createUpload("key")
		f.putParts("key", uploadID, slices.Repeat([][]byte{newData(10)}, partCount)...)
		f.Network.Pause(0)
		previousCount := f.Network.CountMessages()
		page, err := f.store.ListParts(f.Context(), testBucket, "key", uploadID, 0, 1000)
		f.check(err)
		if messageCount := f.Network.CountMessages() - previousCount; len(page.Parts) != partCount || messageCount >= partCount {
			t.Fatalf("listed %d parts with %d messages, expected %d with fewer messages than parts", len(page.Parts), messageCount, partCount)
		}
	})
}

func TestPartsAreReadByQuorumIfNoDiskSuppliesTheirHeaders(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		uploadID, data := f.createUpload("key"), newData(10)
		completion := f.putParts("key", uploadID, data)
		f.dropRequests(diskapi.ReadPayloadHeaders.ID, f.Layout.AllDisks())
		_, err := f.store.CompleteUpload(f.Context(), testBucket, "key", uploadID, completion)
		f.check(err)
		f.expectContent("key", data)
	})
}

func TestListUploadsSkipsCommonPrefixes(t *testing.T) {
	t.Parallel()
	const uploadCount = 600
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1, DisksPerNode: 2}, Options{}, func(f *fixture) {
		expected := []string{"p\x00/0/", "p\x00/1/", "p\x00/2/"}
		for index := range uploadCount {
			f.createUpload(fmt.Sprint(expected[index%len(expected)], index))
		}
		var scannedBytes atomic.Int64
		f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
			if envelope.Method == diskapi.Scan.ID && envelope.IsReply {
				scannedBytes.Add(int64(len(envelope.Payload)))
			}
			return rpctest.Deliver
		})
		page, err := f.store.ListUploads(f.Context(), testBucket, UploadQuery{Prefix: "p\x00/", Delimiter: "/", Limit: 1000})
		if f.check(err); !slices.Equal(page.CommonPrefixes, expected) || scannedBytes.Load() > 10*uploadCount {
			t.Fatalf("expected the prefixes %q, actual %q after scanning %d bytes", expected, page.CommonPrefixes, scannedBytes.Load())
		}
		// The delimiter occurs in upload ids, but in no key.
		page, err = f.store.ListUploads(f.Context(), testBucket, UploadQuery{Delimiter: "c", Limit: 1000})
		if f.check(err); len(page.Uploads) != uploadCount {
			t.Fatalf("expected %d uploads, actual %d", uploadCount, len(page.Uploads))
		}
	})
}

func TestUploadListingBeyondItsPrefixChecksTheBucketAndTheQuorum(t *testing.T) {
	t.Parallel()
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1}, Options{}, func(f *fixture) {
		f.createUpload("a")
		query := UploadQuery{Prefix: "a", KeyMarker: "z", Limit: 10}
		page, err := f.store.ListUploads(f.Context(), testBucket, query)
		if f.check(err); len(page.Uploads) != 0 {
			f.Fatalf("expected no upload, actual %v", page.Uploads)
		}
		f.dropRequests(diskapi.Scan.ID, 0b11)
		_, err = f.store.ListUploads(f.Context(), testBucket, query)
		f.expectError(err, quorum.ErrNoQuorum)
		f.Network.SetFilter(nil)
		f.check(f.newGateway(Options{}).options.Buckets.Delete(f.Context(), testBucket))
		_, err = f.store.ListUploads(f.Context(), testBucket, query)
		f.expectError(err, bucket.ErrNotFound)
	})
}
