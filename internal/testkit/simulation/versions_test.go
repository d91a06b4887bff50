package simulation

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/testkit/slowtest"
	"shardwalk/internal/tools/history"
	"shardwalk/internal/tools/versionload"
)

const versionRemovalFile, versionWriteFile = "store/object/version_removal.go", "store/object/version_write.go"

var _ = registerMutations([]mutation{
	{"a version is replaced without its archive", "TestVersionsSurviveAMove", []sourceEdit{
		{versionWriteFile, "if source.Kind != record.KindObject {", "if source.Kind != record.KindObject || source.Size > MaxInlineSize {"},
	}},
	{"an entry moves without its head", "TestVersionsSurviveAMove", []sourceEdit{
		{"record/placement.go", "bucket, name = getHead(bucket, name)", ""},
	}},
	{"an entry takes its own counter", "TestStalledArchiveDoesNotReviveARemovedVersion", []sourceEdit{
		{"replication/quorum/write.go", "w.target.succession.Counter, w.target.succession.AcquirePromise(ctx); err != nil {",
			"uint64(0), w.target.succession.AcquirePromise(ctx); err == nil { counter = w.takeCounter() } else {"},
	}},
	{"a removal ends at its promotion", "TestRemovalOutlastsTheArchiveOfALosingWrite", []sourceEdit{
		{versionRemovalFile, "err == nil && (isLive || expected.replacesVersion()) {", "false {"},
	}},
	{"a removal ignores a pending promotion", "TestStalledPromotionDoesNotReviveARemovedVersion", []sourceEdit{
		{"replication/quorum/announcement.go", ">= promisedCounter", ">= promisedCounter&0"},
	}},
	{"a removed id is not retired", "TestRemovedIDIsNotReusedAfterAFastClock", []sourceEdit{
		{versionRemovalFile, "next.isNewest && !r.id.IsNull()", "next.isNewest && false"},
	}},
	{"a version ignores the time of a marker", "TestRemovedIDIsNotReusedAfterAFastClock", []sourceEdit{
		{"disk/version_times.go", "record.GetRetiredIDKey(entryPrefix), entryPrefix}", "record.GetRetiredIDKey(entryPrefix)}"},
	}},
	{"enabling fences no generation", "TestUnversionedCommitDoesNotFollowTheEnabling", []sourceEdit{
		{"store/bucket/versioning.go", "s.writeFences(ctx, enabling.bucket, nil)", "error(nil)"},
		{"store/bucket/versioning.go", "s.writeFences(ctx, enabling.bucket.GetReadView(), nil)", "error(nil)"},
	}},
	{"a promotion takes no repair space", "TestFullClusterCanBeEmptiedOfVersions", []sourceEdit{
		{"replication/quorum/write.go", "w.target.IsReproposal() || w.target.IsRemoval", "w.target.IsReproposal()"},
	}},
	{"a repeated completion leaves its first commit possible", "TestRepeatedCompletionAddsOneVersion", []sourceEdit{
		{"store/object/upload_decision.go", "!d.isVersioned && ", ""},
	}},
	{"the key lock ignores counters", "TestConcurrentVersionedWritesAllSucceed", []sourceEdit{
		{"disk/reservation/key_locks.go", "cmp.Compare(first.counter, second.counter)", "cmp.Compare(first.requestID, second.requestID)"},
	}},
})

// versionScript has scriptKey in versionBucket, whose only version is null.
type versionScript struct {
	*script
	// versions must succeed.
	versions *versionload.Client
	null     history.Version
}

// newVersionScript also checks the versions once the returned function is called.
func newVersionScript(s *script) (_ *versionScript, finish func()) {
	driver := &versionScript{script: s, versions: s.strict.newVersionClient()}
	driver.null = driver.versions.ReadCurrent(scriptKey).Seen[0]
	return driver, func() {
		s.setRules()
		driver.versions.ReadCurrent(scriptKey)
		s.strict.checkVersions()
	}
}

func runVersionScript(t *testing.T, settings scenario, body func(*versionScript)) {
	t.Helper()
	settings.isVersioned = true
	runScript(t, settings, func(s *script) {
		driver, finish := newVersionScript(s)
		body(driver)
		finish()
	})
}

func (s *versionScript) put(content []byte) history.Version {
	return s.versions.Put(scriptKey, content, "").Version
}

// startOn runs send on one node, which may fail, and returns a function that waits for its end.
func (s *versionScript) startOn(node int, send func(*versionload.Client)) (wait func() bool) {
	sender := s.newClient(uint64(node), s.machines[node])
	sender.timeout = stalledTimeout
	wait = startTask(func() bool { send(sender.newVersionClient()); return true })
	time.Sleep(50 * time.Millisecond)
	return wait
}

func putNewContent(c *versionload.Client) { c.Put(scriptKey, c.NewContent(), "") }

func TestConcurrentVersionedWritesAllSucceed(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	settings := newQuietScenario(topology5Plus2)
	settings.conditions.MaxDelay = 3 * time.Millisecond
	runVersionScript(t, settings, func(s *versionScript) {
		const writerCount, writeCount = 32, 3 * 32
		var attemptCount atomic.Int64
		s.setRules(matchRequests(rpctest.Deliver, diskapi.LockKey.ID, func(e rpctest.Envelope) bool {
			var request diskapi.LockKeyRequest
			_, err := request.UnmarshalMsg(e.Payload)
			return err == nil && request.Action == diskapi.LockRelease && attemptCount.Add(1) > 0
		}))
		runConcurrently(make([]string, writerCount), s.newStrictClient(s.machines...), func(c *client, _ string) {
			writer := c.newVersionClient()
			writer.Put(scriptKey, c.newContent(), "")
			writer.Delete(scriptKey)
			writer.Upload(scriptKey, c.newContent())
		})
		// A write that gets the lock after a higher counter releases it and starts over.
		if actual := attemptCount.Load(); actual > writeCount*5/4 {
			s.test.Errorf("expected about one release of the lock for each of %d writes, actual %d", writeCount, actual)
		}
	})
}

// A client empties a bucket with batches, whose keys run at once.
func TestConcurrentRemovalsAllSucceed(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	settings := newQuietScenario(topology3Plus1)
	settings.conditions.MaxDelay = 3 * time.Millisecond
	for _, endsWithMarker := range []bool{false, true} {
		runVersionScript(t, settings, func(s *versionScript) {
			versions := map[string]history.Version{s.null.ID: s.null}
			ids := []string{s.null.ID}
			for index := range 40 {
				version := s.put(s.strict.newContent())
				if versions[version.ID], ids = version, append(ids, version.ID); index%7 == 0 || endsWithMarker && index == 39 {
					marker := s.versions.Delete(scriptKey).Version
					versions[marker.ID], ids = marker, append(ids, marker.ID)
				}
			}
			runConcurrently(ids[1:], s.newStrictClient(s.machines...), func(c *client, id string) { c.newVersionClient().Remove(scriptKey, versions[id]) })
		})
	}
}

// The removal must also get the lock of the stalled write.
func TestStalledArchiveDoesNotReviveARemovedVersion(t *testing.T) {
	t.Parallel()
	runVersionScript(t, newQuietScenario(topology3Plus1), func(s *versionScript) {
		s.setRules(func(e rpctest.Envelope) rpctest.Action {
			if e.Method == diskapi.InspectKey.ID && e.IsReply && e.To == 0 {
				return rpctest.Hold
			}
			return rpctest.Deliver
		})
		wait := s.startOn(0, putNewContent)
		s.versions.Remove(scriptKey, s.null)
		time.Sleep(10 * time.Millisecond)
		s.setRules()
		wait()
	})
}

// The promotion reaches one disk. A write then archives the removed version under a higher promise, and loses to a reader's reproposal.
// The archive arrives at once, or only after the next write, which would have deleted it.
func TestRemovalOutlastsTheArchiveOfALosingWrite(t *testing.T) {
	t.Parallel()
	holdHead, holdArchive := matchObjectCommits(rpctest.Hold, 1), matchRequestsFrom(rpctest.Hold, diskapi.Commit.ID, 1)
	for _, test := range []struct {
		holdWrite rule
		// endsBeforeNextWrite releases the losing write together with the removal.
		endsBeforeNextWrite bool
	}{{holdHead, true}, {holdHead, false}, {holdArchive, false}} {
		holdWrite := test.holdWrite
		runVersionScript(t, newQuietScenario(topology3Plus1), func(s *versionScript) {
			removed := s.put(s.strict.newContent())
			holdPromotion := matchObjectCommits(rpctest.Hold, 0, 3)
			hideDisk := func(e rpctest.Envelope) rpctest.Action {
				if e.From == 1 && e.To == 3 && (e.Method == diskapi.Read.ID || e.Method == diskapi.InspectKey.ID) && !e.IsReply {
					return rpctest.Drop
				}
				return rpctest.Deliver
			}
			s.setRules(holdPromotion, holdWrite, hideDisk, dropWriteBacks())
			waitForRemoval := s.startOn(0, func(c *versionload.Client) { c.Remove(scriptKey, removed) })
			waitForWrite := s.startOn(1, putNewContent)
			time.Sleep(diskapi.KeyLockLease + 300*time.Millisecond)
			s.setRules(holdPromotion, holdWrite, matchRequests(rpctest.Drop, diskapi.Read.ID, func(e rpctest.Envelope) bool { return e.From == 4 && e.To == 2 }))
			if seen := s.versions.ReadCurrent(scriptKey).Seen; !slices.Equal(seen, []history.Version{s.null}) {
				s.test.Errorf("expected the promoted version %v, actual %v", s.null, seen)
			}
			if test.endsBeforeNextWrite {
				s.setRules()
				waitForRemoval()
				waitForWrite()
				s.put(s.strict.newContent())
				return
			}
			s.setRules(holdWrite)
			waitForRemoval()
			s.put(s.strict.newContent())
			s.setRules()
			waitForWrite()
		})
	}
}

func TestStalledPromotionDoesNotReviveARemovedVersion(t *testing.T) {
	t.Parallel()
	runVersionScript(t, newQuietScenario(topology3Plus1), func(s *versionScript) {
		older, newest := s.put(s.strict.newContent()), s.put(s.strict.newContent())
		s.setRules(matchObjectCommits(rpctest.Hold, 0))
		wait := s.startOn(0, func(c *versionload.Client) { c.Remove(scriptKey, newest) })
		s.versions.Remove(scriptKey, older)
		s.setRules()
		wait()
	})
}

// The first commit reaches only disk 3. A reader finds it there after the repeat has taken the upload for unfinished.
func TestRepeatedCompletionAddsOneVersion(t *testing.T) {
	t.Parallel()
	runVersionScript(t, newQuietScenario(topology3Plus1), func(s *versionScript) {
		ctx, cancel := context.WithTimeout(context.Background(), stalledTimeout)
		defer cancel()
		upload, err := s.getProcess(0).s3.CreateMultipartUpload(ctx, versionBucket, scriptKey)
		s.requireNoError(err)
		content := s.strict.newContent()
		part, err := s.getProcess(0).s3.UploadPart(ctx, upload, 1, content)
		s.requireNoError(err)
		value := describeContent(content, true)
		value.ETag += "-1"
		s.recorder.AddVersionOperation(history.VersionOperation{Request: history.Request{Error: "unknown id"}, Kind: history.AddObject, Key: scriptKey, Version: history.Version{Value: value}})
		complete := func(node int) (wait func() bool) {
			return startTask(func() bool {
				_, err := s.getProcess(node).s3.CompleteMultipartUpload(ctx, upload, []s3client.Part{part})
				return err == nil
			})
		}
		var joinCount atomic.Int64
		holdSecondAttempt := matchRequests(rpctest.Hold, diskapi.LockKey.ID, func(e rpctest.Envelope) bool {
			var request diskapi.LockKeyRequest
			_, err := request.UnmarshalMsg(e.Payload)
			return err == nil && e.From == 4 && request.Action == diskapi.LockJoin && joinCount.Add(1) > 1
		})
		hideDisk := func(e rpctest.Envelope) rpctest.Action {
			if !e.IsReply && (e.From == 4 && e.To == 3 && e.Method != diskapi.LockKey.ID || e.From == 1 && e.To == 2 && e.Method == diskapi.Read.ID) {
				return rpctest.Drop
			}
			return rpctest.Deliver
		}
		s.setRules(matchObjectCommits(rpctest.Hold, 0, 3), hideDisk, holdSecondAttempt, matchRequestsFrom(rpctest.Drop, diskapi.WriteBack.ID, 0))
		waitForFirst := complete(0)
		waitForRepeat := complete(4)
		s.waitUntil("the repeat has begun its second attempt", func() bool { return joinCount.Load() > 1 })
		s.startOn(1, func(c *versionload.Client) { c.ReadCurrent(scriptKey) })()
		s.setRules(matchObjectCommits(rpctest.Hold, 0, 3))
		waitForRepeat()
		s.setRules()
		waitForFirst()
	})
}

func TestRemovedIDIsNotReusedAfterAFastClock(t *testing.T) {
	t.Parallel()
	runVersionScript(t, newPurgingScenario(), func(s *versionScript) {
		s.machines[0].clockOffset.Store(int64(time.Hour))
		s.startOn(0, func(c *versionload.Client) { c.Delete(scriptKey) })()
		s.machines[0].clockOffset.Store(0)
		content := s.strict.newContent()
		for range 3 {
			time.Sleep(2 * time.Second)
			s.versions.Remove(scriptKey, s.put(content))
			s.waitUntil("all tombstones are purged", func() bool { return s.countTombstones() == 0 })
		}
		s.versions.ReadAndRemoveAll()
		s.waitUntil("all tombstones are purged", func() bool { return s.countTombstones() == 0 })
		s.put(content)
	})
}

// undelete selects markers by their time.
func TestSlowGatewayDatesAMarkerByItsSet(t *testing.T) {
	t.Parallel()
	runVersionScript(t, newQuietScenario(topology3Plus1), func(s *versionScript) {
		s.skippedTime.Add(int64(time.Hour))
		expectedMillis := s.getProcess(1).Client.Now().UnixMilli()
		s.machines[0].clockOffset.Store(int64(-30 * time.Minute))
		var marker history.Version
		s.startOn(0, func(c *versionload.Client) { marker = c.Delete(scriptKey).Version })()
		s.machines[0].clockOffset.Store(0)
		if id, _ := record.ParseVersionID(marker.ID); id.Millis < expectedMillis {
			s.test.Errorf("marker %q: expected a time of at least %d, actual %d", marker.ID, expectedMillis, id.Millis)
		}
	})
}

func TestRetiredIDsExpire(t *testing.T) {
	t.Parallel()
	runVersionScript(t, newQuietScenario(topology3Plus1), func(s *versionScript) {
		s.versions.Remove(scriptKey, s.put(s.strict.newContent()))
		for _, step := range []struct {
			duration      time.Duration
			expectedCount int
		}{{8 * day, 1}, {2 * day, 0}} {
			s.skippedTime.Add(int64(step.duration))
			s.expireUploads(s.machines[0])
			retired, err := s.getProcess(0).Walker.ScanAllSets(context.Background(), record.Key(record.SpaceRetiredID), record.Key(record.SpaceRetiredID+1), 10)
			if s.requireNoError(err); len(retired.Entries) != step.expectedCount {
				s.test.Errorf("after %v: expected %d retired ids, actual %d", s.getSkippedTime(), step.expectedCount, len(retired.Entries))
			}
		}
	})
}

// Node 0 has the unversioned bucket cached, and one of its commits is on its way.
func TestUnversionedCommitDoesNotFollowTheEnabling(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.versions.Bucket, s.versions.Recorder, s.versions.Keys = versionBucket, &s.recorder, []string{scriptKey}
		s.requireNoError(s.getProcess(4).s3.CreateBucket(context.Background(), versionBucket))
		driver := &versionScript{script: s, versions: s.strict.newVersionClient()}
		driver.startOn(0, putNewContent)()
		s.setRules(matchObjectCommits(rpctest.Hold, 0))
		wait := driver.startOn(0, putNewContent)
		s.requireNoError(s.getProcess(4).Objects.EnableVersioning(context.Background(), versionBucket))
		s.setRules()
		wait()
		driver.put(s.strict.newContent())
		driver.startOn(0, putNewContent)()
		driver.versions.ReadAndRemoveAll()
	})
}

// The client gives up while the object is encoded again. Its retry goes to another node, which must not repeat that work.
func TestArchiveOfALargeObjectOutlastsItsClient(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runVersionScript(t, newQuietScenario(topology3Plus1), func(s *versionScript) {
		s.put(newShardFileContent())
		s.crash(s.machines[3])
		time.Sleep(time.Second)
		var writeCounts [5]atomic.Int64
		countWrites := func(action rpctest.Action) rule {
			return matchRequests(action, diskapi.WriteSegment.ID, func(e rpctest.Envelope) bool { return writeCounts[e.From].Add(1) > 0 })
		}
		s.setRules(countWrites(rpctest.Hold))
		abandoning := s.newClient(1, s.machines[0])
		abandoning.timeout = 100 * time.Millisecond
		if abandoning.newVersionClient().Delete(scriptKey).Succeeded() {
			s.test.Error("expected the delete to wait for the re-encoding")
		}
		wait := startTask(func() bool { return s.versions.Delete(scriptKey).Succeeded() })
		time.Sleep(200 * time.Millisecond)
		s.setRules(countWrites(rpctest.Deliver))
		if wait(); writeCounts[0].Load() == 0 || writeCounts[4].Load() != 0 {
			s.test.Errorf("expected shard writes only from node 0, actual %d from it and %d from node 4", writeCounts[0].Load(), writeCounts[4].Load())
		}
	})
}

func TestStalledReencodingBlocksNoOtherNode(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runVersionScript(t, newQuietScenario(topology3Plus1), func(s *versionScript) {
		s.put(newShardFileContent())
		s.crash(s.machines[3])
		time.Sleep(time.Second)
		s.setRules(matchRequestsFrom(rpctest.Hold, diskapi.WriteSegment.ID, 0))
		wait := s.startOn(0, putNewContent)
		s.versions.Delete(scriptKey)
		s.setRules()
		wait()
	})
}

// Both need a re-encoding, and neither may hold the key's lock meanwhile.
func TestLargePromotionRacesWithWritesWhileADiskIsDown(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runVersionScript(t, newQuietScenario(topology3Plus1), func(s *versionScript) {
		newLargeContent := func() []byte { return s.newContentOfSize(shardFileObjectSize) }
		s.put(newLargeContent())
		newest := s.put(newLargeContent())
		s.crash(s.machines[3])
		runConcurrently([]string{"remove", "put", "put", "put"}, s.newStrictClient(s.machines[:3]...), func(c *client, action string) {
			if action == "remove" {
				c.newVersionClient().Remove(scriptKey, newest)
			} else {
				c.newVersionClient().Put(scriptKey, newLargeContent(), "")
			}
		})
	})
}

func TestFullClusterCanBeEmptiedOfVersions(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runVersionScript(t, newQuietScenario(topology3Plus1), func(s *versionScript) {
		s.put(newShardFileContent())
		s.versions.Delete(scriptKey)
		s.put(s.strict.newContent())
		s.put(s.strict.newContent())
		for _, m := range s.machines[:4] {
			m.storage.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 40 << 20})
		}
		time.Sleep(2 * time.Second)
		refused := s.newClient(1, s.machines[0])
		refused.timeout = strictTimeout
		for _, write := range []history.VersionOperation{refused.newVersionClient().Put(scriptKey, s.strict.newContent(), ""), refused.newVersionClient().Delete(scriptKey)} {
			if write.Status != http.StatusInsufficientStorage {
				s.test.Errorf("%v: expected status 507, actual %d", &write, write.Status)
			}
		}
	})
}

func TestVersionsSurviveAMove(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	settings := newQuietScenario(topology3Plus1)
	settings.isVersioned = true
	runMoveScript(t, settings, func(s *moveScript) {
		driver, finish := newVersionScript(s.script)
		for index := range 12 {
			key := fmt.Sprint("moved/", index)
			driver.versions.Keys = append(driver.versions.Keys, key)
			driver.versions.Put(key, s.newContentOfSize([]int{shardFileObjectSize, 100, 100}[index%3]), "")
			driver.versions.Put(key, s.strict.newContent(), "")
			driver.versions.Delete(key)
		}
		s.startSplit()
		s.waitUntilMoved()
		s.crash(s.machines[0])
		finish()
	})
}

func TestRestoreServesTheVersionsOfItsBackup(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runVersionScript(t, newCopyScenario(topology3Plus1), func(s *versionScript) {
		large := s.put(newShardFileContent())
		marker := s.versions.Delete(scriptKey).Version
		backup := s.takeBackup()
		// The restore undoes these requests, so they have a history of their own.
		undone := s.strict.newVersionClient()
		undone.Load = &versionload.Load{Bucket: versionBucket, Recorder: new(history.Recorder)}
		undone.Remove(scriptKey, large)
		undone.Remove(scriptKey, marker)
		putNewContent(undone)
		s.copyBack(backup, s.getStorageMachines()...)
		s.startAllAndWait()
		s.confirmRestore(0)
		s.versions.ReadCurrent(scriptKey)
		s.put(s.strict.newContent())
	})
}

func TestRecoveryReportsAndDeletesALostVersion(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	settings := newQuietScenario(topology3Plus1)
	settings.isVersioned = true
	runMoveScript(t, settings, func(s *moveScript) {
		driver, finish := newVersionScript(s.script)
		lost := driver.put(newShardFileContent())
		driver.put(s.strict.newContent())
		s.visitShardFiles(s.machines[:2], removeFile)
		report := s.recoverSet(layout.SetIndex(0), heal.RecoverOptions{DeleteLost: true})
		if len(report.Lost) != 1 || report.Lost[0].VersionID != lost.ID || report.Lost[0].Name != scriptKey || report.BucketNames[report.Lost[0].BucketID] != versionBucket {
			s.test.Errorf("expected the loss of version %s of %q, actual %+v", lost.ID, scriptKey, report.Lost)
		}
		// The recovery has done what a removal does.
		now := s.trace.takeInstant()
		s.recorder.AddVersionOperation(history.VersionOperation{Request: history.Request{Call: now, Return: now}, Kind: history.RemoveVersion, Key: scriptKey, Version: lost})
		finish()
	})
}
