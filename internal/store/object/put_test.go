package object

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/testkit/slowtest"
)

// The sizes of a small inline object, a large inline object and a streamed object.
var testSizes = []int{1000, 100_000, 4_000_000}

func TestRoundTrip(t *testing.T) {
	t.Parallel()
	for _, shape := range []disktest.Options{{SetSize: 1}, {SetSize: 4, Parity: 1}, {SetSize: 16, Parity: 4}} {
		runFixture(t, shape, Options{SmallObjectBytes: 16 << 10}, func(f *fixture) {
			random := rand.New(rand.NewPCG(1, 2))
			metadata, checksum := Metadata{{"content-type", "text/plain"}, {"x-amz-meta-a", "b"}}, Checksum{"CRC32", "AAAAAA=="}
			for index, size := range []int{0, 1, 13, 16 << 10, MaxInlineSize, MaxInlineSize + 1, 1536 << 10, 2 << 20, 3_500_001} {
				data, key := newData(size), fmt.Sprint(size)
				body := newBody(data)
				body.Finish = func([16]byte) (Checksum, error) { return checksum, nil }
				if index%2 == 1 {
					body.Size = -1
				}
				_, err := f.store.Put(f.Context(), testBucket, key, metadata, body)
				f.check(err)
				info, err := f.store.Head(f.Context(), testBucket, key)
				f.check(err)
				if info.ETag != md5.Sum(data) || info.Size != int64(size) || info.Checksum != checksum || !slices.Equal(info.Metadata, metadata) {
					f.Fatalf("size=%d: unexpected info %+v", size, info)
				}
				f.expectContent(key, data)
				for range 5 {
					offset := random.IntN(size + 1)
					f.expectRange(key, data, offset, random.IntN(size-offset+1))
				}
				_, err = f.readRange(key, func(*Info) (Range, error) { return Range{1, int64(size)}, nil })
				f.expectError(err, ErrInvalidRange)
				f.check(f.store.Delete(f.Context(), testBucket, key))
				f.expectAbsent(key)
			}
		})
	}
}

func TestFailedBodyCommitsNothing(t *testing.T) {
	t.Parallel()
	errBody := errors.New("body failed")
	runDefaultFixture(t, func(f *fixture) {
		for _, size := range testSizes {
			data := newData(size)
			ctx, cancel := context.WithCancel(f.Context())
			withSize := func(size int64) Body { return Body{Reader: newBody(data).Reader, Size: size} }
			withFinish := func(finish func() error) Body {
				body := newBody(data)
				body.Finish = func([16]byte) (Checksum, error) { return Checksum{}, finish() }
				return body
			}
			truncated := newHookedBody(data, func() error { return fmt.Errorf("connection: %w", io.EOF) })
			truncated.Size = -1
			for _, testCase := range []struct {
				body     Body
				expected error
			}{
				{newHookedBody(data, func() error { return errBody }), errBody},
				{newHookedBody(data, func() error { return io.ErrUnexpectedEOF }), io.ErrUnexpectedEOF},
				{truncated, io.ErrUnexpectedEOF},
				{withSize(int64(size) + 1), ErrBodySize},
				{withSize(int64(size) - 1), ErrBodySize},
				{withSize(MaxPutSize + 1), ErrTooLarge},
				{withFinish(func() error { return errBody }), errBody},
				{withFinish(func() error { cancel(); return nil }), context.Canceled},
			} {
				_, err := f.store.Put(ctx, testBucket, "key", nil, testCase.body)
				f.expectError(err, testCase.expected)
				f.expectAbsent("key")
			}
			cancel()
		}
	})
}

// Each fault keeps shards from disks 0 and 1. They return, disks 2 and 3 are lost, and the object must survive.
func TestAcknowledgedWriteSurvivesLossOfOtherDisks(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	faults := map[string]func(f *fixture){
		"power loss":      func(f *fixture) { f.StopNode(0); f.StopNode(1) },
		"restart":         func(f *fixture) { f.StopNode(0); f.StopNode(1); f.StartNode(0); f.StartNode(1) },
		"stalled prepare": func(f *fixture) { f.dropRequests(diskapi.Prepare.ID, 0b11) },
		"stalled blocks":  func(f *fixture) { f.dropRequests(diskapi.WriteSegment.ID, 0b11) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			for _, size := range testSizes {
				runDefaultFixture(t, func(f *fixture) {
					data, start := newData(size), time.Now()
					_, err := f.store.Put(f.Context(), testBucket, "key", nil, newHookedBody(data, func() error {
						time.Sleep(time.Millisecond)
						injectFault(f)
						return nil
					}))
					f.check(err)
					if elapsed := time.Since(start); elapsed >= diskapi.Read.Timeout {
						f.Errorf("size=%d: the write waited %v of simulated time for a faulty disk", size, elapsed)
					}
					f.swapFaultyDisks()
					f.expectContent("key", data)
				})
			}
		})
	}
}

// Disks 0 and 1 store blocks but never prepare, like disks that are catching up, so the slow disk 2 is needed.
func TestSlowDiskIsKeptWhileOthersDoNotVote(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		recovery := time.Now().Add(9 * time.Second)
		f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
			if envelope.Method == diskapi.Prepare.ID && envelope.To < 2 {
				return rpctest.Drop
			}
			if envelope.Method == diskapi.WriteSegment.ID && envelope.To == 2 && time.Now().Before(recovery) {
				return rpctest.Hold
			}
			return rpctest.Deliver
		})
		defer time.AfterFunc(time.Until(recovery), f.Network.ReleaseHeld).Stop()
		data := newData(1_000_000)
		f.put("key", data)
		f.expectContent("key", data)
	})
}

// swapFaultyDisks restores disks 0 and 1, and loses disks 2 and 3.
func (f *fixture) swapFaultyDisks() {
	f.Network.SetFilter(nil)
	for _, node := range f.Nodes[:2] {
		if node.Host == nil {
			f.StartNode(node.Index)
		}
	}
	f.WipeNode(2)
	f.WipeNode(3)
}

func TestLossBeyondParityIsAnError(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		f.put("key", newData(1000))
		for _, node := range f.Nodes[:3] {
			f.StopNode(node.Index)
		}
		_, err := f.readRange("key", nil)
		f.expectError(err, quorum.ErrNoQuorum)
		for _, size := range testSizes {
			_, err := f.store.Put(f.Context(), testBucket, "key", nil, newBody(newData(size)))
			f.expectError(err, quorum.ErrNoQuorum)
		}
	})
}

func TestStaleBucketCacheFollowsRecreation(t *testing.T) {
	t.Parallel()
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1, DisksPerNode: 3}, Options{}, func(f *fixture) {
		other := f.newGateway(Options{})
		for _, size := range slices.Repeat(testSizes, 2) {
			f.expectAbsent("key")
			f.check(other.options.Buckets.Delete(f.Context(), testBucket))
			f.check(other.options.Buckets.Create(f.Context(), testBucket))
			data := newData(size)
			f.put("key", data)
			f.expectContent("key", data)
			f.expectError(other.options.Buckets.Delete(f.Context(), testBucket), bucket.ErrNotEmpty)
			f.check(other.Delete(f.Context(), testBucket, "key"))
		}
		f.check(other.options.Buckets.Delete(f.Context(), testBucket))
		_, err := f.store.Head(f.Context(), testBucket, "key")
		f.expectError(err, bucket.ErrNotFound)
	})
}

func TestAcknowledgedPutIsNeverInADeletedBucket(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1, DisksPerNode: 2}, Options{}, func(f *fixture) {
		f.Network.SetConditions(rpctest.Conditions{MaxDelay: 2 * time.Millisecond, SpikeProbability: 0.05, MaxSpike: 30 * time.Millisecond})
		deleter, creator := f.newGateway(Options{}).options.Buckets, f.newGateway(Options{}).options.Buckets
		var acknowledgedCount, deletedCount int
		for round := range 150 {
			f.check(creator.Create(f.Context(), testBucket))
			f.expectAbsent("key")
			var putErr, deleteErr error
			var requests sync.WaitGroup
			requests.Go(func() {
				time.Sleep(time.Duration(round) * time.Millisecond / 2)
				_, putErr = f.store.Put(f.Context(), testBucket, "key", nil, newBody([]byte("data")))
			})
			requests.Go(func() { deleteErr = deleter.Delete(f.Context(), testBucket) })
			requests.Wait()
			if putErr == nil {
				acknowledgedCount++
				f.expectError(deleteErr, bucket.ErrNotEmpty)
				f.check(creator.Create(f.Context(), testBucket))
				f.expectContent("key", []byte("data"))
			}
			if deleteErr == nil {
				deletedCount++
			} else {
				time.Sleep(time.Second) // The commits of a failed PUT may still be in flight.
				f.check(f.store.Delete(f.Context(), testBucket, "key"))
			}
		}
		if acknowledgedCount == 0 || deletedCount == 0 {
			f.Errorf("expected both outcomes, actual acknowledgedCount=%d, deletedCount=%d", acknowledgedCount, deletedCount)
		}
	})
}

func TestStalledClientsDoNotStarveOthers(t *testing.T) {
	t.Parallel()
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1}, Options{BufferBytes: 8 << 20}, func(f *fixture) {
		data := newData(1_000_000)
		f.put("source", data)
		var interruptCount, startedDownloadCount atomic.Int32
		var clients sync.WaitGroup
		var interrupts []func()
		for range 4 {
			uploadEnd, uploader := io.Pipe()
			downloader, downloadEnd := io.Pipe()
			closePipes := []func(){func() { _ = uploader.CloseWithError(io.ErrNoProgress) }, func() { _ = downloader.Close() }}
			interrupts = append(interrupts, closePipes...)
			clients.Go(func() {
				body := Body{Reader: io.MultiReader(newBody(data[:1000]).Reader, uploadEnd), Size: int64(len(data))}
				body.InterruptIfStalled = func() bool { interruptCount.Add(1); closePipes[0](); return true }
				if _, err := f.store.Put(f.Context(), testBucket, "stalled", nil, body); err == nil {
					f.Error("an interrupted upload succeeded")
				}
			})
			clients.Go(func() {
				reader, err := f.store.Get(f.Context(), testBucket, "source", nil)
				if err == nil {
					defer reader.Close()
					startedDownloadCount.Add(1)
					err = copyToWriter(reader, downloadEnd)
				}
				if !errors.Is(err, io.ErrClosedPipe) {
					f.Errorf("expected a stalled download to last until its client closes, actual error: %v", err)
				}
			})
		}
		time.Sleep(time.Minute)
		f.put("key", data)
		f.expectContent("key", data)
		downloads := &f.store.downloadBudget
		downloads.holdersMutex.Lock()
		if actual := int(startedDownloadCount.Load()) - len(downloads.holders); actual < 3 {
			f.Errorf("expected a reclaim for each of the 3 downloads beyond the budget, actual %d", actual)
		}
		downloads.holdersMutex.Unlock()
		if actual := interruptCount.Load(); actual < 3 {
			f.Errorf("expected an interrupt for each of the 3 uploads beyond the budget, actual %d", actual)
		}
		for _, interrupt := range interrupts {
			interrupt()
		}
		clients.Wait()
	})
}

// slowBuffer transfers 16 KiB a second.
type slowBuffer struct{ content *bytes.Buffer }

func (b slowBuffer) Read(buffer []byte) (int, error) {
	time.Sleep(time.Second)
	return b.content.Read(buffer[:min(len(buffer), 16<<10)])
}

func (b slowBuffer) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Second / (16 << 10))
	return b.content.Write(data)
}

func TestSlowDownloadsShareOneBuffer(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, bufferBytes := range []int{4 << 20, 16 << 20} {
		runFixture(t, disktest.Options{SetSize: 8, Parity: 2}, Options{BufferBytes: bufferBytes}, func(f *fixture) {
			data, uploadID := newData(7<<20), f.createUpload("key")
			_, err := f.store.CompleteUpload(f.Context(), testBucket, "key", uploadID, f.putParts("key", uploadID, data[:5<<20+1], data[5<<20+1:]))
			f.check(err)
			var downloads sync.WaitGroup
			for index := range int64(6) {
				offset := 3<<20 + index*200_001
				reader, err := f.store.Get(f.Context(), testBucket, "key", func(info *Info) (Range, error) { return Range{offset, info.Size - offset}, nil })
				f.check(err)
				downloads.Go(func() {
					defer reader.Close()
					var actual bytes.Buffer
					if err := copyToWriter(reader, slowBuffer{&actual}); err != nil || !bytes.Equal(actual.Bytes(), data[offset:]) {
						f.Errorf("offset=%d: read %d bytes that differ, error=%v", offset, actual.Len(), err)
					}
				})
			}
			downloads.Wait()
		})
	}
}

func TestUploadThatHasBegunOutlastsASlowOne(t *testing.T) {
	t.Parallel()
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1}, Options{BufferBytes: 4 << 20}, func(f *fixture) {
		slow, fast := newData(1<<20), newData(2<<20)
		var uploads sync.WaitGroup
		defer uploads.Wait()
		_, err := f.store.Put(f.Context(), testBucket, "fast", nil, newHookedBody(fast, func() error {
			uploads.Go(func() {
				if _, err := f.store.Put(f.Context(), testBucket, "slow", nil, Body{Reader: slowBuffer{bytes.NewBuffer(slow)}, Size: int64(len(slow))}); err != nil {
					f.Error(err)
				}
			})
			time.Sleep(2 * time.Second) // The slow upload gets the only buffer between the two stripes of this one.
			return nil
		}))
		f.check(err)
	})
}

func TestConcurrentCopiesDoNotDeadlock(t *testing.T) {
	t.Parallel()
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1}, Options{BufferBytes: 4 << 20}, func(f *fixture) {
		data := newData(3_500_000)
		f.put("source", data)
		var copies sync.WaitGroup
		for index := range 6 {
			copies.Go(func() {
				reader, err := f.store.Get(f.Context(), testBucket, "source", func(info *Info) (Range, error) { return Range{1000, info.Size - 1000}, nil })
				if err == nil {
					defer reader.Close()
					_, err = f.store.Put(f.Context(), testBucket, fmt.Sprint(index), nil, Body{Reader: reader, Size: reader.Range.Length})
				}
				if err != nil {
					f.Error(err)
				}
			})
		}
		copies.Wait()
		f.expectContent("5", data[1000:])
	})
}

// Two disks lose every block, so each upload is read back and encoded again.
func TestReencodesStayWithinTheDownloadBudget(t *testing.T) {
	t.Parallel()
	runFixture(t, disktest.Options{SetSize: 8, Parity: 2}, Options{BufferBytes: 8 << 20}, func(f *fixture) {
		downloads := &f.store.downloadBudget
		var peakCount int
		f.Network.SetConditions(rpctest.Conditions{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
		f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
			downloads.mutex.Lock()
			defer downloads.mutex.Unlock()
			peakCount = max(peakCount, downloads.usedCount)
			if envelope.Method == diskapi.WriteSegment.ID && envelope.To < 2 {
				return rpctest.Drop
			}
			return rpctest.Deliver
		})
		data := newData(MaxInlineSize + 1)
		var uploads sync.WaitGroup
		for index := range 12 {
			uploads.Go(func() {
				if _, err := f.store.Put(f.Context(), testBucket, fmt.Sprint(index), nil, newBody(data)); err != nil {
					f.Error(err)
				}
			})
		}
		uploads.Wait()
		downloads.mutex.Lock()
		defer downloads.mutex.Unlock()
		if peakCount == 0 || peakCount > downloads.capacity {
			f.Errorf("re-encodes held %d stripes, expected 1 to %d", peakCount, downloads.capacity)
		}
	})
}
