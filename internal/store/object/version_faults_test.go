package object

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
)

// interruptAtCommit runs request, drops its commits from the first one that isMatch selects, and cancels it. Like a client that
// disconnects, it leaves the earlier commits of the request in place.
func (f *fixture) interruptAtCommit(isMatch func(record.Key) bool, request func(context.Context) error) {
	f.Helper()
	ctx, cancel := context.WithCancel(f.Context())
	defer cancel()
	f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
		var commit diskapi.CommitRequest
		if envelope.Method != diskapi.Commit.ID || envelope.IsReply {
			return rpctest.Deliver
		} else if _, err := commit.UnmarshalMsg(envelope.Payload); err != nil || !isMatch(commit.Key) && ctx.Err() == nil {
			return rpctest.Deliver
		}
		cancel()
		return rpctest.Drop
	})
	if request(ctx) == nil {
		f.Fatal("expected the interrupted request to fail")
	}
	time.Sleep(time.Minute)
	f.Network.SetFilter(nil)
}

func isHeadKey(key record.Key) bool { return key.Space() == record.SpaceObject && key.Name() == "key" }

func isEntryKey(key record.Key) bool {
	return key.Space() == record.SpaceObject && record.IsEntryName(key.Name())
}

// A client that lists the markers again, and undelete, would not find a key that has neither.
func TestInterruptedRemovalOfAMarkerLeavesTheMarkerOrTheObject(t *testing.T) {
	for _, isMatch := range []func(record.Key) bool{isHeadKey, isEntryKey} {
		runDefaultFixture(t, func(f *fixture) {
			f.enableVersioning()
			f.putVersion(newData(1))
			marker := f.addMarker()
			f.interruptAtCommit(isMatch, func(ctx context.Context) error {
				return f.store.RemoveVersion(ctx, testBucket, "key", marker, Removal{})
			})
			_, err := f.store.Head(f.Context(), testBucket, "key")
			if notFound, _ := errors.AsType[*NotFoundError](err); err != nil && (notFound == nil || notFound.Marker != marker) {
				f.Fatalf("expected the object or marker %v, actual %#v", marker, err)
			}
			f.removeVersion(marker)
			f.expectContent("key", newData(1))
			f.removeVersion(f.addMarker())
			f.expectContent("key", newData(1))
		})
	}
}

// A failed write may take effect only until its key is written again (G1).
func TestMarkerOfAFailedDeleteDoesNotOutlastTheNextWrite(t *testing.T) {
	for name, writeAndUndo := range map[string]func(*fixture, record.VersionID){
		"PUT":    func(f *fixture, _ record.VersionID) { f.removeVersion(f.putVersion(newData(3))) },
		"DELETE": func(f *fixture, _ record.VersionID) { f.removeVersion(f.addMarker()) },
		"removal": func(f *fixture, current record.VersionID) {
			f.removeVersion(current)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDefaultFixture(t, func(f *fixture) {
				f.enableVersioning()
				current := f.putVersion(newData(1))
				f.interruptAtCommit(isHeadKey, func(ctx context.Context) error { return f.store.Delete(ctx, testBucket, "key") })
				f.expectContent("key", newData(1))
				if writeAndUndo(f, current); name != "removal" {
					f.expectContent("key", newData(1))
					f.removeVersion(current)
				}
				f.check(f.store.options.Buckets.Delete(f.Context(), testBucket))
			})
		})
	}
}

// The API answers 204 for an absent version, so the retry must exclude the promotion that its first attempt has not.
func TestRetryOfAConditionalRemovalFinishesIt(t *testing.T) {
	runDefaultFixture(t, func(f *fixture) {
		f.enableVersioning()
		older, newest := f.putVersion(newData(1)), f.putVersion(newData(2))
		f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
			var commit diskapi.CommitRequest
			if envelope.Method == diskapi.Commit.ID && !envelope.IsReply {
				if _, err := commit.UnmarshalMsg(envelope.Payload); err == nil && isHeadKey(commit.Key) && commit.Record.Size == 1 {
					return rpctest.Hold
				}
			}
			return rpctest.Deliver
		})
		promotion := make(chan error, 1)
		go func() {
			promotion <- f.newGateway(Options{}).RemoveVersion(f.Context(), testBucket, "key", newest, Removal{})
		}()
		time.Sleep(100 * time.Millisecond)
		var requireObject quorum.Condition = func(version *record.Record) error {
			return map[bool]error{false: ErrNotFound}[version.Kind == record.KindObject]
		}
		ctx, cancel := context.WithTimeout(f.Context(), 100*time.Millisecond)
		defer cancel()
		if f.store.RemoveVersion(ctx, testBucket, "key", older, Removal{Condition: requireObject}) == nil {
			f.Fatal("expected the first attempt to wait for the promotion")
		}
		f.expectError(f.store.RemoveVersion(f.Context(), testBucket, "key", older, Removal{Condition: requireObject}), ErrNotFound)
		f.Network.SetFilter(nil)
		f.Network.ReleaseHeld()
		<-promotion
		f.expectNoVersion(older)
	})
}

func TestUnconditionalCopyOntoItselfGetsNoConflict(t *testing.T) {
	runDefaultFixture(t, func(f *fixture) {
		f.enableVersioning()
		f.putVersion(newData(1))
		_, err := f.store.Copy(f.Context(), testBucket, "key", CopyRequest{
			SourceBucket: testBucket, SourceKey: "key",
			Transfer: func(source *Reader, put func(Metadata, Body) error) error {
				f.putVersion(newData(2))
				return put(nil, Body{Reader: source, Size: source.Info.Size})
			},
		})
		if !errors.Is(err, quorum.ErrSourceChanged) || errors.Is(err, quorum.ErrConditionConflict) {
			f.Fatalf("expected the error of an unversioned bucket, which clients retry, actual %v", err)
		}
	})
}

func TestCopiesOfInlineVersionsShareABudget(t *testing.T) {
	const keyCount, expectedCopyCount = 8, 2
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1}, Options{BufferBytes: expectedCopyCount * MaxInlineSize * inlineCopyDivisor}, func(f *fixture) {
		f.enableVersioning()
		data := newData(MaxInlineSize)
		for index := range keyCount {
			f.put(fmt.Sprint(index), data)
		}
		var copyCount atomic.Int64
		f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
			if envelope.Method != diskapi.Prepare.ID || envelope.IsReply {
				return rpctest.Deliver
			} else if envelope.To == 0 {
				copyCount.Add(1)
			}
			return rpctest.Hold
		})
		var deletes errgroup.Group
		for index := range keyCount {
			deletes.Go(func() error { return f.store.Delete(f.Context(), testBucket, fmt.Sprint(index)) })
		}
		time.Sleep(100 * time.Millisecond)
		if actual := copyCount.Load(); actual != expectedCopyCount {
			f.Errorf("expected %d copies in progress, actual %d", expectedCopyCount, actual)
		}
		f.Network.SetFilter(nil)
		f.Network.ReleaseHeld()
		f.check(deletes.Wait())
	})
}
