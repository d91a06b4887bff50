package object

import (
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/testkit/slowtest"
)

func (f *fixture) readModifiedSeconds(key string) int64 {
	f.Helper()
	info, err := f.store.Head(f.Context(), testBucket, key)
	f.check(err)
	return info.ModifiedMillis / millisPerSecond
}

// copyWithHook copies "source" to "key", and runs hook after the last byte.
func (f *fixture) copyWithHook(hook hookReader) {
	f.Helper()
	_, err := f.store.Copy(f.Context(), testBucket, "key", CopyRequest{
		SourceBucket: testBucket, SourceKey: "source", Transfer: func(source *Reader, put func(Metadata, Body) error) error {
			return put(nil, Body{Reader: io.MultiReader(source, hook), Size: source.Range.Length})
		},
	})
	f.check(err)
}

func TestObjectHasTheStartTimeUnlessItReplacesANewerOne(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	newPut := func(size int) func(*fixture, hookReader) {
		return func(f *fixture, hook hookReader) {
			info, err := f.store.Put(f.Context(), testBucket, "key", nil, newHookedBody(newData(size), hook))
			if f.check(err); info.ModifiedMillis/millisPerSecond != f.readModifiedSeconds("key") {
				f.Errorf("the result has the time %d, unlike the stored object", info.ModifiedMillis)
			}
		}
	}
	for name, write := range map[string]func(*fixture, hookReader){
		"inline": newPut(10), "stream": newPut(1 << 20), "copy": (*fixture).copyWithHook,
		"multipart": func(f *fixture, hook hookReader) {
			uploadID := f.createUpload("key")
			f.check(hook())
			f.restartNodes()
			f.check(f.complete("key", uploadID, f.putParts("key", uploadID, newData(2))))
		},
	} {
		for _, writesMeanwhile := range []bool{false, true} {
			runDefaultFixture(t, func(f *fixture) {
				f.put("source", newData(1<<20))
				expected := time.Now().Unix()
				write(f, func() error {
					if time.Sleep(3 * time.Second); writesMeanwhile {
						f.put("key", newData(1))
						expected = f.readModifiedSeconds("key") + 1
					}
					time.Sleep(3 * time.Second)
					return nil
				})
				if actual := f.readModifiedSeconds("key"); actual != expected {
					f.Errorf("%s, writesMeanwhile=%t: expected the time %d, actual %d", name, writesMeanwhile, expected, actual)
				}
			})
		}
	}
}

func TestCopyIsOlderThanASourceThatWasReplacedDuringIt(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		f.put("source", newData(1<<20))
		uploadID := f.createUpload("source")
		time.Sleep(time.Minute)
		f.copyWithHook(func() error { return f.complete("source", uploadID, f.putParts("source", uploadID, newData(2))) })
		if source, copied := f.readModifiedSeconds("source"), f.readModifiedSeconds("key"); copied >= source {
			f.Errorf("expected a time below %d, actual %d", source, copied)
		}
	})
}

func TestOverwriteOnASlowerClockIsNotOlder(t *testing.T) {
	t.Parallel()
	for skew, expectedOffset := range map[time.Duration]int64{time.Minute + time.Millisecond: 61, time.Hour: 0} {
		runDefaultFixture(t, func(f *fixture) {
			ahead, expected := f.newGateway(Options{}), time.Now().Unix()+expectedOffset
			ahead.client.Now = func() time.Time { return time.Now().Add(skew) }
			_, err := ahead.Put(f.Context(), testBucket, "key", nil, newBody(newData(1)))
			f.check(err)
			for _, size := range []int{2, 1 << 20, 3} {
				if f.put("key", newData(size)); f.readModifiedSeconds("key") != expected {
					f.Errorf("skew=%v, size=%d: expected the time %d, actual %d", skew, size, expected, f.readModifiedSeconds("key"))
				}
			}
		})
	}
}

func TestUploadIsNewerThanACopyOfTheObjectThatItReplaces(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		f.put("source", newData(1))
		uploadID := f.createUpload("source")
		time.Sleep(time.Minute)
		f.copyWithHook(func() error { return nil })
		f.restartNodes()
		time.Sleep(time.Minute)
		f.check(f.complete("source", uploadID, f.putParts("source", uploadID, newData(2))))
		if source, copied := f.readModifiedSeconds("source"), f.readModifiedSeconds("key"); source != copied+1 {
			f.Errorf("expected the time %d, actual %d", copied+1, source)
		}
		f.expectRecordCounts(0, 0)
	})
}

func (f *fixture) restartNodes() {
	for _, node := range f.Nodes {
		f.StopNode(node.Index)
		f.StartNode(node.Index)
	}
}

func TestInheritedTimeRisesWithTheClock(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		ahead := f.newGateway(Options{})
		ahead.client.Now = func() time.Time { return time.Now().Add(25 * time.Second) }
		_, err := ahead.Put(f.Context(), testBucket, "key", nil, newBody(newData(1)))
		f.check(err)
		for index := range 30 {
			previous := f.readModifiedSeconds("key")
			time.Sleep(2100 * time.Millisecond)
			if f.put("key", newData(index)); f.readModifiedSeconds("key") <= previous {
				f.Errorf("overwrite %d: expected a time above %d, actual %d", index, previous, f.readModifiedSeconds("key"))
			}
		}
	})
}

func TestCompletionIsNewerThanAnObjectThatItCannotRead(t *testing.T) {
	t.Parallel()
	newUncommittedPut := func(size int) func(*fixture) {
		return func(f *fixture) {
			f.dropRequests(diskapi.Commit.ID, f.Layout.AllDisks())
			ctx, cancel := context.WithTimeout(f.Context(), 100*time.Millisecond)
			defer cancel()
			_, err := f.store.Put(ctx, testBucket, "key", nil, newBody(newData(size)))
			f.expectError(err, quorum.ErrNoQuorum)
			f.Network.SetFilter(nil)
		}
	}
	for name, writeMeanwhile := range map[string]func(*fixture){
		"deleted before a restart": func(f *fixture) {
			f.put("key", newData(1))
			f.check(f.store.Delete(f.Context(), testBucket, "key"))
			f.restartNodes()
		},
		"prepared inline": newUncommittedPut(1), "prepared stream": newUncommittedPut(1 << 20),
	} {
		runDefaultFixture(t, func(f *fixture) {
			uploadID := f.createUpload("key")
			time.Sleep(time.Minute)
			expected := time.Now().Unix() + 1
			writeMeanwhile(f)
			time.Sleep(2 * time.Second)
			if f.check(f.complete("key", uploadID, f.putParts("key", uploadID, newData(2)))); f.readModifiedSeconds("key") != expected {
				f.Errorf("%s: expected the time %d, actual %d", name, expected, f.readModifiedSeconds("key"))
			}
		})
	}
}

// The concurrent PUT begins in the second of the stored object, and is raised to the next one after its first phase.
func TestDateOfAConcurrentPutIsNotUnique(t *testing.T) {
	t.Parallel()
	for _, isConcurrent := range []bool{false, true} {
		runDefaultFixture(t, func(f *fixture) {
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1500 * time.Millisecond)))
			f.put("key", newData(1))
			waitForNextSecond := func() error {
				time.Sleep(600 * time.Millisecond)
				return nil
			}
			if isConcurrent {
				f.dropRequests(diskapi.Commit.ID, f.Layout.AllDisks())
				ctx, cancel := context.WithTimeout(f.Context(), 700*time.Millisecond)
				defer cancel()
				_, err := f.store.Put(ctx, testBucket, "key", nil, newHookedBody(newData(2), waitForNextSecond))
				f.expectError(err, quorum.ErrNoQuorum)
				f.Network.SetFilter(nil)
			} else {
				f.check(waitForNextSecond())
			}
			info, err := f.store.Put(f.Context(), testBucket, "key", nil, newBody(newData(3)))
			if f.check(err); info.HasUniqueDate() == isConcurrent || info.ModifiedMillis/millisPerSecond != time.Now().Unix() {
				f.Errorf("isConcurrent=%t: hasUniqueDate=%t, modifiedMillis=%d", isConcurrent, info.HasUniqueDate(), info.ModifiedMillis)
			}
		})
	}
}

func TestSlowUploadsThatEndTogetherKeepTheNullVersion(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		time.Sleep(time.Minute)
		var uploads sync.WaitGroup
		for index := range 10 {
			uploads.Go(func() {
				_, _ = f.store.Put(f.newWaitingClientContext(), testBucket, "key", nil, newHookedBody(newData(1<<20), func() error {
					time.Sleep(3*time.Second + time.Duration(index)*20*time.Millisecond)
					return nil
				}))
			})
		}
		uploads.Wait()
		f.enableVersioning()
		f.expectVersion(record.VersionID{}, newData(1<<20))
	})
}

// The gateway of the overwrite has just seen the counter of the fast clock, so its own is directly above that.
func TestLaterOverwriteExceedsTheTimeOfAFastClock(t *testing.T) {
	t.Parallel()
	for _, isVersioned := range []bool{false, true} {
		runDefaultFixture(t, func(f *fixture) {
			if isVersioned {
				f.enableVersioning()
			}
			ahead := f.newGateway(Options{})
			ahead.client.Now = func() time.Time { return time.Now().Add(20 * time.Second) }
			for range 2 {
				_, err := ahead.Put(f.Context(), testBucket, "key", nil, newBody(newData(1)))
				f.check(err)
			}
			time.Sleep(2 * time.Second)
			_, stored := f.readStored()
			f.store.client.ObserveCounter(stored.Version.Counter)
			f.put("key", newData(2))
			if previous, actual := stored.ModifiedMillis/millisPerSecond, f.readModifiedSeconds("key"); actual <= previous {
				f.Errorf("isVersioned=%t: expected a time above %d, actual %d", isVersioned, previous, actual)
			}
		})
	}
}
