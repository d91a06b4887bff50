package object

import (
	"context"
	"errors"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/bucket"
)

// newAbandonedContext returns the context of a request whose client has timed out behind a load balancer.
func (f *fixture) newAbandonedContext() context.Context {
	time.Sleep(time.Minute)
	ctx := f.newWaitingClientContext()
	time.Sleep(2 * time.Second)
	return ctx
}

func (f *fixture) getBucket() bucket.Bucket {
	f.Helper()
	current, err := f.store.options.Buckets.Get(f.Context(), testBucket)
	f.check(err)
	return current
}

func (f *fixture) examineRecords(kind ExaminedKind) []Examined {
	f.Helper()
	page, _, err := f.store.ScanForExpiry(f.Context(), f.getBucket(), 0, kind, "", "", 10)
	f.check(err)
	return page
}

// changeRules fences the bucket's generation.
func (f *fixture) changeRules() {
	f.Helper()
	f.check(f.newGateway(Options{}).options.Buckets.SetSetting(f.Context(), testBucket, bucket.SettingLifecycle, "rules"))
}

// decodeCommit returns nil unless envelope is the request of a commit.
func decodeCommit(envelope rpctest.Envelope) *diskapi.CommitRequest {
	if envelope.Method != diskapi.Commit.ID || envelope.IsReply {
		return nil
	}
	commit := new(diskapi.CommitRequest)
	if _, err := commit.UnmarshalMsg(envelope.Payload); err != nil {
		return nil
	}
	return commit
}

// runWithHeldMessages starts request, runs meanwhile once the network holds the messages that isHeld selects, and returns the error of request.
func (f *fixture) runWithHeldMessages(isHeld func(rpctest.Envelope) bool, request func() error, meanwhile func()) error {
	f.Helper()
	f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
		if isHeld(envelope) {
			return rpctest.Hold
		}
		return rpctest.Deliver
	})
	results := make(chan error, 1)
	go func() { results <- request() }()
	if time.Sleep(time.Second); len(results) != 0 {
		f.Fatalf("expected the request to wait for a held message, actual result %v", <-results)
	}
	f.Network.SetFilter(nil)
	meanwhile()
	f.Network.ReleaseHeld()
	return <-results
}

func TestSelfCopyOfTheNullVersionDoesNotUndoAWrite(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		f.put("key", newData(1))
		isOverwritten := false
		request := newCopy("key", "value", func() {
			if !isOverwritten {
				isOverwritten = true
				f.put("key", newData(2))
			}
		})
		request.SourceVersion = new(record.VersionID)
		_, err := f.store.Copy(f.Context(), testBucket, "key", request)
		f.check(err)
		f.expectContent("key", newData(2))

		f.check(f.store.Delete(f.Context(), testBucket, "key"))
		_, err = f.store.Copy(f.Context(), testBucket, "key", request)
		f.expectError(err, ErrNoSuchVersion)

		// After the enabling, the id names a version that need not be current, also on a gateway with a stale cache.
		f.put("key", newData(3))
		staleGateway := f.newGateway(Options{})
		_, err = staleGateway.Head(f.Context(), testBucket, "key")
		f.check(err)
		f.enableVersioning()
		f.putVersion(newData(4))
		_, err = staleGateway.Copy(f.Context(), testBucket, "key", request)
		f.check(err)
		f.expectContent("key", newData(3))
	})
}

func TestMultipartSelfCopyOfTheNullVersionDoesNotUndoAWrite(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		f.put("key", newData(1))
		uploadID := f.createUpload("key")
		source, err := f.store.GetVersion(f.Context(), testBucket, "key", new(record.VersionID), nil)
		f.check(err)
		defer source.Close()
		part, err := f.store.PutPart(f.Context(), testBucket, "key", uploadID, 1, Body{Reader: source, Size: 1, CopyOf: source})
		f.check(err)
		f.put("key", newData(2))
		f.expectError(f.complete("key", uploadID, Completion{Parts: []CompletedPart{{Number: 1, ETag: part.ETag}}}), ErrCopyConflict)
		f.expectContent("key", newData(2))
	})
}

// A copy restarts the age of its object, so it cannot take effect just before an expiry.
func TestSelfCopyFailsIfItsObjectExpires(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		f.put("key", newData(1))
		examined := f.examineRecords(ExaminedObject)[0]
		_, err := f.store.Copy(f.Context(), testBucket, "key", newCopy("key", "value", func() {
			f.check(f.store.ExpireObject(f.Context(), f.getBucket(), examined))
		}))
		f.expectError(err, ErrNotFound)
	})
}

func TestAbandonedRemovalOfTheNullVersionSparesALaterWrite(t *testing.T) {
	t.Parallel()
	for _, recreatesBucket := range []bool{false, true} {
		runDefaultFixture(t, func(f *fixture) {
			if recreatesBucket {
				f.enableVersioning()
			}
			staleGateway := f.newGateway(Options{})
			f.check(staleGateway.RemoveVersion(f.Context(), testBucket, "key", record.VersionID{}, Removal{}))
			abandoned := f.newAbandonedContext()
			if recreatesBucket {
				f.check(f.store.options.Buckets.Delete(f.Context(), testBucket))
				f.check(f.store.options.Buckets.Create(f.Context(), testBucket))
			}
			f.put("key", newData(1))
			f.enableVersioning()
			f.putVersion(newData(2))
			for _, gateway := range []*Store{f.store, staleGateway, f.newGateway(Options{})} {
				f.expectError(gateway.RemoveVersion(abandoned, testBucket, "key", record.VersionID{}, Removal{}), quorum.ErrOvertaken)
			}
			f.expectVersion(record.VersionID{}, newData(1))
		})
	}
}

// No write after the enabling has the id "null", so none is a reason for a refusal.
func TestSlowRemovalOfTheNullVersionIsNotOvertaken(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		f.put("key", newData(1))
		f.enableVersioning()
		slow := f.newAbandonedContext()
		f.putVersion(newData(2))
		f.changeRules()
		f.enableVersioning()
		for _, gateway := range []*Store{f.newGateway(Options{}), f.store} {
			f.check(gateway.RemoveVersion(slow, testBucket, "key", record.VersionID{}, Removal{}))
		}
		f.expectNoVersion(record.VersionID{})
	})
}

func TestAbandonedWriteDoesNotReplaceALaterRemoval(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		f.enableVersioning()
		f.putVersion(newData(1))
		newest := f.putVersion(newData(2))
		abandoned := f.newAbandonedContext()
		f.removeVersion(newest)
		_, err := f.store.Put(abandoned, testBucket, "key", nil, newBody(newData(3)))
		f.expectError(err, quorum.ErrOvertaken)
		f.expectError(f.store.Delete(abandoned, testBucket, "key"), quorum.ErrOvertaken)
		f.expectContent("key", newData(1))
	})
}

func TestAbandonedBucketDeletionDoesNotUndoALaterSetting(t *testing.T) {
	t.Parallel()
	for _, change := range []func(*fixture){(*fixture).enableVersioning, (*fixture).changeRules} {
		runDefaultFixture(t, func(f *fixture) {
			abandoned := f.newAbandonedContext()
			change(f)
			f.expectError(f.newGateway(Options{}).options.Buckets.Delete(abandoned, testBucket), quorum.ErrOvertaken)
		})
	}
}

func TestRemovalIsNotAuthorizedForAStaleBucket(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		f.enableVersioning()
		f.expectAbsent("key")
		other := f.newGateway(Options{})
		f.check(other.options.Buckets.Delete(f.Context(), testBucket))
		f.check(other.options.Buckets.Create(f.Context(), testBucket))
		f.check(f.store.RemoveVersion(f.Context(), testBucket, "key", record.VersionID{}, Removal{
			Authorize: func() error { return errors.New("the bucket counts as versioned") },
		}))
	})
}

// The network holds the prepares of a PUT while new lifecycle rules fence the bucket's generation.
func TestDelayedWriteIsNotOvertakenByItsOwnAttempt(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		f.put("other", newData(1)) // The gateway then has the bucket in its cache.
		time.Sleep(time.Minute)
		f.check(f.runWithHeldMessages(func(rpctest.Envelope) bool { return true }, func() error {
			_, err := f.store.Put(f.newWaitingClientContext(), testBucket, "key", nil, newBody(newData(1)))
			return err
		}, f.changeRules))
	})
}

func TestCommitOutlastsAChangeOfRulesButNotTheEnabling(t *testing.T) {
	t.Parallel()
	putDuringChange := func(f *fixture, change func()) error {
		return f.runWithHeldMessages(func(envelope rpctest.Envelope) bool { return decodeCommit(envelope) != nil }, func() error {
			_, err := f.store.Put(f.Context(), testBucket, "key", nil, newBody(newData(2)))
			return err
		}, change)
	}
	runDefaultFixture(t, func(f *fixture) {
		f.check(putDuringChange(f, f.changeRules))
		f.expectContent("key", newData(2))
		f.put("key", newData(1))
		f.expectError(putDuringChange(f, f.enableVersioning), diskapi.ErrBucketFenced)
		f.expectContent("key", newData(1))
		f.check(putDuringChange(f, f.changeRules))
		f.expectContent("key", newData(2))
		f.expectVersion(record.VersionID{}, newData(1))
	})
}

// The completion has won its slot, and meets the fence when it checks its upload.
func TestCompletionDoesNotWaitForItsOwnDecision(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		uploadID := f.createUpload("key")
		completion := f.putParts("key", uploadID, newData(1))
		var releaseTime time.Time
		f.check(f.runWithHeldMessages(func(envelope rpctest.Envelope) bool {
			commit := decodeCommit(envelope)
			return commit != nil && commit.Key.Space() == record.SpaceUploadDecision
		}, func() error { return f.complete("key", uploadID, completion) }, func() {
			f.changeRules()
			releaseTime = time.Now()
		}))
		if elapsed := time.Since(releaseTime); elapsed >= winnerTimeout {
			f.Fatalf("the completion took %v of simulated time, expected less than winnerTimeout", elapsed)
		}
	})
}

// The scanner logs an expiry unless its error says that nothing was deleted.
func TestFencedExpiryDoesNotDenyItsDeletion(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		f.enableVersioning()
		older := f.putVersion(newData(1))
		f.putVersion(newData(2))
		examined, witnesses, current := f.examineRecords(ExaminedEntry)[0], f.examineRecords(ExaminedObject), f.getBucket()
		err := f.runWithHeldMessages(func(envelope rpctest.Envelope) bool { return envelope.IsReply && envelope.Method == diskapi.Commit.ID }, func() error {
			return f.store.ExpireVersion(f.Context(), current, examined, witnesses)
		}, f.changeRules)
		if f.expectNoVersion(older); err != nil && !errors.Is(err, quorum.ErrNoQuorum) {
			f.Fatalf("expected success or an unknown outcome, actual %v", err)
		}
	})
}

// The PUT has waited at a paused node, or has passed its checks before the pause.
func TestAbandonedWriteDoesNotFollowAConditionalDeleteOfTheAbsentKey(t *testing.T) {
	t.Parallel()
	for _, isVersioned := range []bool{false, true} {
		runDefaultFixture(t, func(f *fixture) {
			if isVersioned {
				f.enableVersioning()
			}
			deleteIfPresent := func() {
				f.expectError(f.store.DeleteIf(f.Context(), testBucket, "key", func(*record.Record) error { return ErrNotFound }), ErrNotFound)
			}
			putObject := func(ctx context.Context) error {
				_, err := f.store.Put(ctx, testBucket, "key", nil, newBody(newData(1)))
				return err
			}
			abandoned := f.newAbandonedContext()
			deleteIfPresent()
			f.expectError(putObject(abandoned), quorum.ErrOvertaken)
			_ = f.runWithHeldMessages(func(envelope rpctest.Envelope) bool { return decodeCommit(envelope) != nil }, func() error { return putObject(f.Context()) }, deleteIfPresent)
			f.expectAbsent("key")
			if entries := f.examineRecords(ExaminedEntry); len(entries) != 0 {
				f.Fatalf("expected no marker, actual %v", entries)
			}
		})
	}
}

func TestRemovalOfAnOlderVersionOvertakesNoWrite(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		f.enableVersioning()
		older := f.putVersion(newData(1))
		f.addMarker()
		slow := f.newAbandonedContext()
		f.removeVersion(older)
		_, err := f.store.Put(slow, testBucket, "key", nil, newBody(newData(2)))
		f.check(err)
	})
}

// A reproposal of the version would need space, which a full cluster lacks.
func TestRemovalDoesNotReproposeItsOwnExpiringVersion(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		history, current := f.writeHistory("vm"), f.getBucket()
		f.interruptAtCommit(isEntryKey, func(ctx context.Context) error { return f.store.ExpireVersion(ctx, current, history[0], history[1:]) })
		f.dropRequests(diskapi.Prepare.ID, f.Layout.AllDisks())
		f.removeVersion(history[0].VersionID)
		f.expectNoVersion(history[0].VersionID)
	})
}
