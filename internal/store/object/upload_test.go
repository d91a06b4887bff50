package object

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/record"
)

func (f *fixture) expectRecordCounts(uploadCount, partCount int) {
	f.Helper()
	for space, expected := range map[record.Space]int{record.SpaceUpload: uploadCount, record.SpacePart: partCount, record.SpaceUploadDecision: 0, record.SpaceCompletion: 0} {
		result, err := f.store.options.Walker.ScanAllSets(f.Context(), record.NewKey(space, 0, ""), record.NewKey(space+1, 0, ""), 100)
		if err != nil || len(result.Entries) != expected {
			f.Fatalf("space %c: expected %d records, actual %d, error=%v", space, expected, len(result.Entries), err)
		}
	}
}

func (f *fixture) complete(key, uploadID string, completion Completion) error {
	_, err := f.store.CompleteUpload(f.Context(), testBucket, key, uploadID, completion)
	return err
}

func TestMultipartUpload(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		metadata := Metadata{{"content-type", "a/b"}}
		uploadID, err := f.store.CreateUpload(f.Context(), testBucket, "key", UploadOptions{Metadata: metadata, ChecksumAlgorithm: "CRC32"})
		f.check(err)
		first, second := newData(MinPartSize+1), newData(77)
		f.putParts("key", uploadID, newData(10))
		all := f.putParts("key", uploadID, first, second, nil)
		completion := Completion{Parts: all.Parts[:2], Finish: func(upload *Upload, parts []Part) (Checksum, error) {
			return Checksum{upload.ChecksumAlgorithm, fmt.Sprint(len(parts))}, nil
		}}
		f.expectAbsent("key")
		page, err := f.store.ListParts(f.Context(), testBucket, "key", uploadID, 1, 1)
		if err != nil || !page.IsTruncated || len(page.Parts) != 1 || page.Parts[0].Number != 2 || page.Parts[0].ETag != md5.Sum(second) {
			f.Fatalf("expected part 2 and a truncated page, actual %+v, error=%v", page, err)
		}

		f.expectError(f.complete("key", uploadID, all), ErrPartTooSmall)
		f.expectError(f.complete("key", uploadID, Completion{}), ErrInvalidPart)
		f.expectError(f.complete("key", uploadID, Completion{Parts: []CompletedPart{{Number: 1}}}), ErrInvalidPart)
		f.expectError(f.complete("key", uploadID, Completion{Parts: []CompletedPart{{Number: 4}}}), ErrInvalidPart)
		f.expectError(f.complete("key", uploadID, Completion{Parts: []CompletedPart{all.Parts[1], all.Parts[0]}}), ErrInvalidPartOrder)
		f.expectError(f.complete("other", uploadID, completion), ErrNoSuchUpload)
		f.expectError(f.complete("key", "id", completion), ErrNoSuchUpload)

		f.check(f.complete("key", uploadID, completion))
		f.expectRecordCounts(0, 0)
		time.Sleep(time.Minute) // The disks delete the files of the parts.
		f.check(f.complete("key", uploadID, completion))
		f.expectError(f.complete("key", uploadID, Completion{Parts: all.Parts[:1]}), ErrNoSuchUpload)
		f.expectError(f.store.AbortUpload(f.Context(), testBucket, "key", uploadID), ErrNoSuchUpload)
		if count := testutil.ToFloat64(f.store.reencodeCount); count != 0 {
			f.Errorf("expected no copied segment, actual %v", count)
		}

		data := slices.Concat(first, second)
		f.expectContent("key", data)
		f.expectRange("key", data, len(first)-3, 10)
		info, err := f.store.Head(f.Context(), testBucket, "key")
		f.check(err)
		etag := md5.Sum(slices.Concat(all.Parts[0].ETag[:], all.Parts[1].ETag[:]))
		if info.ETag != etag || info.PartCount != 2 || info.Checksum != (Checksum{"CRC32", "2"}) || !slices.Equal(info.Metadata, metadata) {
			f.Errorf("unexpected info %+v", info)
		}
		if actual, err := info.GetPartRange(2); err != nil || actual != (Range{int64(len(first)), 77}) {
			f.Errorf("unexpected range %v of part 2, error=%v", actual, err)
		}
		_, err = info.GetPartRange(3)
		f.expectError(err, ErrInvalidPart)
	})
}

func TestCompletionReencodesPartsWithTooFewShards(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		uploadID, data := f.createUpload("key"), newData(MinPartSize)
		completion := f.putParts("key", uploadID, data, nil)
		f.StopNode(0)
		f.StopNode(1)
		f.check(f.complete("key", uploadID, completion))
		time.Sleep(time.Minute)
		f.swapFaultyDisks()
		f.expectContent("key", data)
	})
}

func TestUploadRacesLeaveAWholeObjectOrNone(t *testing.T) {
	t.Parallel()
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1}, Options{}, func(f *fixture) {
		f.Network.SetConditions(rpctest.Conditions{MaxDelay: 2 * time.Millisecond})
		data, completedCount := newData(5000), 0
		const roundCount = 60
		for round := range roundCount {
			key := fmt.Sprint(round)
			uploadID := f.createUpload(key)
			completion := f.putParts(key, uploadID, data)
			var errs [4]error
			var requests sync.WaitGroup
			for index, request := range []func() error{
				func() error { return f.complete(key, uploadID, completion) },
				func() error { return f.complete(key, uploadID, completion) },
				func() error { return f.store.AbortUpload(f.Context(), testBucket, key, uploadID) },
				func() error {
					_, err := f.store.PutPart(f.Context(), testBucket, key, uploadID, 1, newBody(newData(5001)))
					return err
				},
			} {
				requests.Go(func() {
					time.Sleep(time.Duration(round*(2*index+3)*7%29) * time.Millisecond)
					if errs[index] = request(); errs[index] != nil && !errors.Is(errs[index], ErrNoSuchUpload) && !errors.Is(errs[index], ErrInvalidPart) {
						f.Errorf("round=%d, request=%d: %v", round, index, errs[index])
					}
				})
			}
			requests.Wait()
			if isCompleted := errs[0] == nil || errs[1] == nil; isCompleted == (errs[2] == nil) {
				f.Errorf("round=%d: expected either a completion or the abort to succeed, actual %v", round, errs)
			} else if isCompleted {
				completedCount++
				f.expectContent(key, data)
			} else {
				f.expectAbsent(key)
			}
			f.expectRecordCounts(0, 0)
		}
		if completedCount == 0 || completedCount == roundCount {
			f.Errorf("expected both outcomes, actual completedCount=%d of %d", completedCount, roundCount)
		}
	})
}

// dropPartScans makes the clean-up of an upload's parts fail.
func (f *fixture) dropPartScans(key, uploadID string) {
	current, err := f.store.options.Buckets.Get(f.Context(), testBucket)
	f.check(err)
	prefix := []byte(getPartPrefix(f.store.locateUpload(current, key, uploadID).Key))
	f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
		if envelope.Method == diskapi.Scan.ID && bytes.Contains(envelope.Payload, prefix) {
			return rpctest.Drop
		}
		return rpctest.Deliver
	})
}

func TestExpiry(t *testing.T) {
	t.Parallel()
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1}, Options{}, func(f *fixture) {
		f.putParts("deleted", f.createUpload("deleted"), newData(1))
		f.check(f.store.options.Buckets.Delete(f.Context(), testBucket))
		f.check(f.store.options.Buckets.Create(f.Context(), testBucket))
		f.putParts("abandoned", f.createUpload("abandoned"), newData(1), newData(2))
		orphanID := f.createUpload("orphan")
		f.putParts("orphan", orphanID, newData(1))
		f.dropPartScans("orphan", orphanID)
		f.check(f.store.AbortUpload(f.Context(), testBucket, "orphan", orphanID))
		f.Network.SetFilter(nil)
		f.expectRecordCounts(2, 4)

		expirer := f.newGateway(Options{UploadLifetime: 15 * time.Minute})
		time.Sleep(10 * time.Minute)
		f.check(expirer.ExpireUploads(f.Context(), 0))
		f.expectRecordCounts(1, 2)
		time.Sleep(10 * time.Minute)
		f.check(expirer.ExpireUploads(f.Context(), 0))
		f.expectRecordCounts(0, 0)
	})
}

func TestListUploads(t *testing.T) {
	t.Parallel()
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1, DisksPerNode: 2}, Options{}, func(f *fixture) {
		keys := []string{"a", "a", "a\x00", "a\x00\x00b", "a\x01", "a/1", "a/2", "a/2", "a0", "b/c/d"}
		for _, key := range keys {
			f.createUpload(key)
		}
		for _, testCase := range []struct {
			query    UploadQuery
			expected []string
		}{
			{UploadQuery{}, keys},
			{UploadQuery{Delimiter: "/"}, []string{"a", "a", "a\x00", "a\x00\x00b", "a\x01", "a/", "a0", "b/"}},
			{UploadQuery{Prefix: "a\x00"}, keys[2:4]},
			{UploadQuery{Prefix: "b/", Delimiter: "/"}, []string{"b/c/"}},
			{UploadQuery{KeyMarker: "a"}, keys[2:]},
		} {
			for _, limit := range []int{1, 3, 1000} {
				query := testCase.query
				query.Limit = limit
				var actual []string
				for isTruncated := true; isTruncated; {
					page, err := f.store.ListUploads(f.Context(), testBucket, query)
					f.check(err)
					names := page.CommonPrefixes
					for _, upload := range page.Uploads {
						names = append(names, upload.Key)
					}
					slices.Sort(names)
					actual = append(actual, names...)
					isTruncated, query.KeyMarker, query.UploadIDMarker = page.IsTruncated, page.NextKeyMarker, page.NextUploadIDMarker
				}
				if !slices.Equal(actual, testCase.expected) {
					f.Errorf("query=%+v, limit=%d: expected %q, actual %q", testCase.query, limit, testCase.expected, actual)
				}
			}
		}
	})
}

func TestAbortSucceedsIfACompletionLearnsOfItFirst(t *testing.T) {
	t.Parallel()
	for delayedReadIndex := range int64(8) {
		runFixture(t, disktest.Options{SetSize: 4, Parity: 1}, Options{}, func(f *fixture) {
			uploadID := f.createUpload("key")
			completion := f.putParts("key", uploadID, newData(1))
			var readCount atomic.Int64
			f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
				if envelope.Method == diskapi.Read.ID && !envelope.IsReply && readCount.Add(1) > 3*delayedReadIndex {
					return rpctest.Hold
				}
				return rpctest.Deliver
			})
			results := make(chan error, 1)
			go func() { results <- f.newGateway(Options{}).AbortUpload(f.Context(), testBucket, "key", uploadID) }()
			time.Sleep(100 * time.Millisecond)
			f.Network.SetFilter(nil)
			time.AfterFunc(100*time.Millisecond, func() { f.Network.ReleaseHeld() })
			if completionErr, abortErr := f.complete("key", uploadID, completion), <-results; (completionErr == nil) == (abortErr == nil) {
				f.Errorf("delayedReadIndex=%d: expected one success, actual %v and %v", delayedReadIndex, completionErr, abortErr)
			}
		})
	}
}
