package object

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/record"
)

func isCommitOf(envelope rpctest.Envelope, key record.Key) bool {
	return envelope.Method == diskapi.Commit.ID && !envelope.IsReply && bytes.Contains(envelope.Payload, []byte(key))
}

func (f *fixture) copyOntoItself(headerValue string) error {
	_, err := f.store.Copy(liveness.NewContext(f.Context(), waitingClient(time.Now())), testBucket, "key", newCopy("key", headerValue, func() {}))
	return err
}

// Only disk 0 accepts the commit, and so has its marker. The copy does not reach that disk, and the repeat does.
func TestCompletionThatASelfCopySkippedIsRepeated(t *testing.T) {
	t.Parallel()
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1}, Options{}, func(f *fixture) {
		f.put("key", newData(1))
		uploadID := f.createUpload("key")
		completion := f.putParts("key", uploadID, newData(2))
		target, _ := f.readStored()
		f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
			if envelope.To != 0 && isCommitOf(envelope, target.Key) {
				return rpctest.Drop
			}
			return rpctest.Deliver
		})
		if f.complete("key", uploadID, completion) == nil {
			f.Fatal("expected the completion to fail")
		}
		f.Network.SetFilter(nil)
		f.StopNode(0)
		time.Sleep(time.Minute)
		f.check(f.copyOntoItself("copied"))
		f.StartNode(0)
		f.StopNode(3)
		time.Sleep(time.Minute)
		f.expectContent("key", newData(1))
		f.check(f.complete("key", uploadID, completion))
		f.expectContent("key", newData(2))
	})
}

// The counter of a rewrite is low, so every purge passes it.
func TestMultipartSelfCopyOutlastsAPurge(t *testing.T) {
	t.Parallel()
	checkSelfCopyDuringPurge(t, 0)
}

// A disk that the purge has not reached accepts the commit. No read reaches that disk, and it answers each promise first.
func TestMultipartSelfCopyOutlastsAPartialPurge(t *testing.T) {
	t.Parallel()
	for index := range layout.DiskIndex(8) {
		t.Run(fmt.Sprint("acceptingDisk=", index), func(t *testing.T) { checkSelfCopyDuringPurge(t, layout.DiskMask(0).With(index)) })
	}
}

// checkSelfCopyDuringPurge raises the commit cutoff of all disks but accepting while the commits are in flight.
func checkSelfCopyDuringPurge(t *testing.T, accepting layout.DiskMask) {
	runDefaultFixture(t, func(f *fixture) {
		f.put("key", newData(10))
		uploadID, completion := f.copyOwnParts(Range{Length: 10})
		target, source := f.readStored()
		var hasPurged atomic.Bool
		var heldInspections [layout.MaxSetSize]atomic.Bool
		f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
			if !hasPurged.Load() && isCommitOf(envelope, target.Key) {
				return rpctest.Hold
			}
			if isAccepting := accepting.Has(layout.DiskIndex(envelope.To)); hasPurged.Load() && accepting != 0 && !envelope.IsReply {
				if isAccepting && envelope.Method == diskapi.Read.ID {
					return rpctest.Drop
				} else if !isAccepting && envelope.Method == diskapi.InspectKey.ID {
					// A released message passes the filter again.
					if isHeld := &heldInspections[envelope.To]; !isHeld.Swap(!isHeld.Load()) {
						time.AfterFunc(time.Millisecond, f.Network.ReleaseHeld)
						return rpctest.Hold
					}
				}
			}
			return rpctest.Deliver
		})
		results, start := make(chan error, 1), time.Now()
		go func() { results <- f.complete("key", uploadID, completion) }()
		time.Sleep(100 * time.Millisecond)
		for index := range (f.Layout.AllDisks() &^ accepting).All() {
			disk := layout.DiskID{Set: target.Set, Index: index}
			status, err := diskapi.Inspect.Call(f.Context(), f.Client, f.Layout.GetNode(disk), &diskapi.DiskRequest{Disk: disk})
			f.check(err)
			_, err = diskapi.Advance.Call(f.Context(), f.Client, f.Layout.GetNode(disk), &diskapi.AdvanceRequest{Disk: disk, BootID: status.Head.BootID, KnownBoots: status.State.KnownBoots, CommitCutoff: source.Version.Counter + 10})
			f.check(err)
		}
		hasPurged.Store(true)
		f.Network.ReleaseHeld()
		if f.check(<-results); time.Since(start) >= winnerTimeout {
			f.Errorf("the completion waited for itself: elapsed=%v", time.Since(start))
		}
		f.expectContent("key", newData(10))
	})
}

// The copy waits for a write that never commits, and a later write begins during that wait.
func TestSelfCopyThatWaitsForAFailedWriteIsNotRefused(t *testing.T) {
	t.Parallel()
	for name, writeLater := range map[string]func(*fixture) error{
		"copy": func(f *fixture) error { return f.copyOntoItself("later") },
		"put": func(f *fixture) error {
			_, err := f.store.Put(f.Context(), testBucket, "key", Metadata{{Name: "x-amz-meta-mtime", Value: "later"}}, newBody(newData(3)))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDefaultFixture(t, func(f *fixture) {
				f.put("key", newData(1))
				target, _ := f.readStored()
				_, err := f.store.client.BeginWrite(target).Prepare(f.Context(), 1, func(layout.DiskIndex) (diskapi.Payload, []diskapi.Segment) {
					return diskapi.Payload{Header: []byte("abandoned")}, nil
				})
				f.check(err)
				var copies sync.WaitGroup
				copies.Go(func() { err = f.copyOntoItself("earlier") })
				time.Sleep(1500 * time.Millisecond)
				f.check(writeLater(f))
				copies.Wait()
				f.check(err)
				f.expectHeaderValue("later")
			})
		})
	}
}

func TestDateIsUniqueUnlessTwoVersionsShareIt(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		for index, step := range []struct {
			delay    time.Duration
			isUnique bool
		}{{0, true}, {100 * time.Millisecond, false}, {time.Second, true}, {0, false}, {2899 * time.Millisecond, true}} {
			time.Sleep(step.delay)
			f.put("key", newData(index))
			info, err := f.store.Head(f.Context(), testBucket, "key")
			if f.check(err); info.HasUniqueDate() != step.isUnique || info.ModifiedMillis/millisPerSecond != time.Now().Unix() {
				f.Errorf("write %d at %v: expected isUnique=%t, actual time %d", index, time.Now(), step.isUnique, info.ModifiedMillis)
			}
		}
	})
}

func TestBufferedUploadHasItsStartTime(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		body, expected := newBody(newData(1<<20)), time.Now().Unix()-60
		body.Age = time.Minute
		_, err := f.store.Put(f.Context(), testBucket, "key", nil, body)
		if f.check(err); f.readModifiedSeconds("key") != expected {
			f.Errorf("expected the time %d, actual %d", expected, f.readModifiedSeconds("key"))
		}
	})
}

// The first attempt loses to a write that commits 1 s after its reservation, and so would each further one.
func TestRestartedSelfCopyWaitsForASlowWrite(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		f.put("key", newData(1))
		var writers sync.WaitGroup
		defer writers.Wait()
		writers.Go(func() {
			for range 2 * maxRewriteAttempts {
				ctx := liveness.WithSigningTime(liveness.NewContext(f.Context(), waitingClient(time.Now())), time.Now().Add(-time.Minute))
				if _, err := f.store.Put(ctx, testBucket, "key", nil, newBody(newData(2))); err != nil {
					f.Error(err)
				}
			}
		})
		time.Sleep(100 * time.Millisecond)
		_, err := f.store.Copy(f.Context(), testBucket, "key", newCopy("key", "copied", func() {}))
		f.check(err)
	})
}
