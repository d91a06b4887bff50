package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/store/lifecycle"
	"shardwalk/internal/store/object"
	"shardwalk/internal/testkit/slowtest"
)

// The tests in this file check that lifecycle rules delete what is due, and nothing else (I28).

const (
	expiryBucket = "expiring"
	expiryFile   = "store/object/expiry.go"

	currentRule    = "<Filter/><Expiration><Days>2</Days></Expiration>"
	noncurrentRule = "<Filter/><NoncurrentVersionExpiration><NoncurrentDays>2</NoncurrentDays></NoncurrentVersionExpiration>"
	keepOneRule    = "<Filter/><NoncurrentVersionExpiration><NoncurrentDays>2</NoncurrentDays><NewerNoncurrentVersions>1</NewerNoncurrentVersions></NoncurrentVersionExpiration>"
	markerRule     = "<Filter/><Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>"
	uploadRule     = "<Filter/><AbortIncompleteMultipartUpload><DaysAfterInitiation>2</DaysAfterInitiation></AbortIncompleteMultipartUpload>"
	// dueAge is an age at which each of those rules is due. The simulation starts at midnight.
	dueAge = 3 * day
)

var _ = registerMutations([]mutation{
	{"a change of lifecycle rules fences nothing", "TestStalledExpiryStopsAtAChangeOfRules", []sourceEdit{
		{"store/bucket/settings.go", "return s.writeFences(ctx, latest.bucket, nil)", "return nil"},
	}},
	{"the abort of a lifecycle rule ignores fences", "TestStalledExpiryStopsAtAChangeOfRules", []sourceEdit{
		{"store/object/upload_decision.go", "sequence.Generation = d.upload.BucketGeneration", "sequence.Generation = 0"},
	}},
	{"expiry ignores the examined record", "TestStalledExpirySparesALaterWrite", []sourceEdit{
		{expiryFile, "source.Version != version", "false"},
	}},
	{"expiry ignores the removal of a newer version", "TestStalledExpiryKeepsNewerVersionCount", []sourceEdit{
		{expiryFile, "runForParts(ctx, len(witnesses),", "runForParts(ctx, 0,"},
	}},
	{"expiry reads its own clock", "TestOneWrongClockExpiresNothing", []sourceEdit{
		{"node/core.go", "Heal: core.Heal, Tables: core.Tables,", "Heal: core.Heal, Tables: core.Tables, Now: options.Now,"},
		{"store/lifecycle/service.go", "type Options struct {", "type Options struct {\nNow func() time.Time"},
		{"store/lifecycle/service.go", "return lower, err", "return s.options.Now(), err"},
	}},
	{"a slow gateway dates its objects", "TestOneWrongClockExpiresNothing", []sourceEdit{
		{"replication/quorum/set_clock.go", "return medianMillis", "return 0"},
	}},
	{"a slow gateway dates its promotions", "TestVersionThatASlowGatewayPromotesIsNotDue", []sourceEdit{
		{"replication/quorum/write_id.go", "target.MinWriteMillis, ", ""},
	}},
	{"a version is noncurrent from the start of its successor's upload", "TestAgeCountsFromTheLastWrite", []sourceEdit{
		{expiryFile, "max(stored.ModifiedMillis, stored.Version.WriteID.GetUnixMillis())", "stored.ModifiedMillis"},
	}},
	{"a recovery does not pause expiry", "TestRecoveryPausesExpiry", []sourceEdit{
		{"store/placement/recovery.go", "		next.IsLifecyclePaused = true\n", ""},
	}},
	{"a restore does not pause expiry", "TestRestorePausesExpiry", []sourceEdit{
		{"store/placement/restore_steps.go", "next.IsLifecyclePaused = true", ""},
	}},
})

// expiryScript has expiryBucket. Its requests use node 0, and its scans the last node.
type expiryScript struct {
	*script
	ctx context.Context
}

func newExpiryScript(s *script, isVersioned bool) *expiryScript {
	driver := &expiryScript{s, context.Background()}
	s.requireNoError(s.getProcess(0).Buckets.Create(driver.ctx, expiryBucket))
	if isVersioned {
		s.requireNoError(s.getProcess(0).Objects.EnableVersioning(driver.ctx, expiryBucket))
	}
	return driver
}

func runExpiryScript(t *testing.T, hardware topology, isVersioned bool, body func(*expiryScript)) {
	t.Helper()
	runScript(t, newQuietScenario(hardware), func(s *script) { body(newExpiryScript(s, isVersioned)) })
}

func (s *expiryScript) getObjects() *object.Store { return s.getProcess(0).Objects }

// setLifecycle enables rules, or removes the configuration if there are none.
func (s *expiryScript) setLifecycle(rules ...string) {
	var document string
	if len(rules) != 0 {
		var err error
		document, err = lifecycle.NormalizeDocument([]byte("<LifecycleConfiguration><Rule><Status>Enabled</Status>" +
			strings.Join(rules, "</Rule><Rule><Status>Enabled</Status>") + "</Rule></LifecycleConfiguration>"))
		s.requireNoError(err)
	}
	s.requireNoError(s.getProcess(0).Buckets.SetSetting(s.ctx, expiryBucket, bucket.SettingLifecycle, document))
}

func (s *expiryScript) putVersion(key string) record.VersionID {
	info, err := s.getObjects().Put(s.ctx, expiryBucket, key, nil, object.Body{Reader: strings.NewReader("text"), Size: 4})
	s.requireNoError(err)
	return info.VersionID
}

func (s *expiryScript) addMarker(key string) record.VersionID {
	marker, err := s.getObjects().DeleteObject(s.ctx, expiryBucket, key, nil)
	s.requireNoError(err)
	return marker
}

func (s *expiryScript) removeVersion(key string, id record.VersionID) {
	s.requireNoError(s.getObjects().RemoveVersion(s.ctx, expiryBucket, key, id, object.Removal{}))
}

// startUpload returns the id of an upload with one part, and a function that completes it.
func (s *expiryScript) startUpload(key string) (uploadID string, complete func() (*object.Info, error)) {
	uploadID, err := s.getObjects().CreateUpload(s.ctx, expiryBucket, key, object.UploadOptions{})
	s.requireNoError(err)
	part, err := s.getObjects().PutPart(s.ctx, expiryBucket, key, uploadID, 1, object.Body{Reader: strings.NewReader("part"), Size: 4})
	s.requireNoError(err)
	return uploadID, func() (*object.Info, error) {
		return s.getObjects().CompleteUpload(s.ctx, expiryBucket, key, uploadID, object.Completion{Parts: []object.CompletedPart{{Number: 1, ETag: part.ETag}}})
	}
}

func (s *expiryScript) advanceClocks(step time.Duration) { s.skippedTime.Add(int64(step)) }

func (s *expiryScript) scanOn(node int) error {
	var sets []layout.SetIndex
	for _, set := range s.getPlacement(node).Sets {
		sets = append(sets, set.ID)
	}
	ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
	defer cancel()
	return s.getProcess(node).Lifecycle.ScanSets(ctx, sets, lifecycle.RecentScans{})
}

func (s *expiryScript) runScan() { s.requireNoError(s.scanOn(len(s.machines) - 1)) }

// runStalledScan calls interfere while the first requests of method are held, as if the scanning node were paused there.
func (s *expiryScript) runStalledScan(method rpc.MethodID, interfere func()) {
	var isStalled atomic.Bool
	scanner := len(s.machines) - 1
	s.setRules(matchRequests(rpctest.Hold, method, func(e rpctest.Envelope) bool {
		isMatch := int(e.From) == scanner
		isStalled.CompareAndSwap(false, isMatch)
		return isMatch
	}))
	waitForScan := startTask(func() bool { return s.scanOn(scanner) == nil })
	s.waitUntil("the scan stalls", isStalled.Load)
	interfere()
	s.setRules()
	waitForScan()
}

// expectVersions requires that exactly the versions and markers in expected exist among ids.
func (s *expiryScript) expectVersions(key string, ids []record.VersionID, expected ...record.VersionID) {
	s.test.Helper()
	for index, id := range ids {
		_, err := s.getObjects().HeadVersion(s.ctx, expiryBucket, key, &id)
		_, isAbsent := errors.AsType[*object.NoSuchVersionError](err)
		if _, isMarker := errors.AsType[*object.MarkerError](err); err != nil && !isAbsent && !isMarker || isAbsent == slices.Contains(expected, id) {
			s.test.Errorf("key %q, version %d: expected exists=%t, actual error=%v", key, index, slices.Contains(expected, id), err)
		}
	}
}

func (s *expiryScript) expectObject(key string, isExpected bool) {
	s.test.Helper()
	if _, err := s.getObjects().Head(s.ctx, expiryBucket, key); err != nil && !errors.Is(err, object.ErrNotFound) || (err == nil) != isExpected {
		s.test.Errorf("key %q: expected exists=%t, actual error=%v", key, isExpected, err)
	}
}

func TestExpiryDeletesExactlyWhatIsDue(t *testing.T) {
	t.Parallel()
	for _, isVersioned := range []bool{false, true} {
		runExpiryScript(t, topologyTwoGroups, isVersioned, func(s *expiryScript) {
			keys := map[string]bool{"a/": false, "a/\x00b": false, "a/b": false, "a": true, "a0": true, "a\x00/": true}
			var rules []string
			for _, rule := range []string{currentRule, noncurrentRule, uploadRule} {
				rules = append(rules, strings.Replace(rule, "<Filter/>", "<Prefix>a/</Prefix>", 1))
			}
			s.setLifecycle(rules...)
			versions, uploads := map[string]record.VersionID{}, map[string]string{}
			for key := range keys {
				versions[key] = s.putVersion(key)
				uploads[key], _ = s.startUpload(key)
			}
			expectState := func(isDue bool) {
				s.runScan()
				for key, isKept := range keys {
					s.expectObject(key, isKept || !isDue)
					if _, err := s.getObjects().GetUpload(s.ctx, expiryBucket, key, uploads[key]); errors.Is(err, object.ErrNoSuchUpload) == (isKept || !isDue) {
						t.Errorf("upload of %q: isDue=%t, isKept=%t, error=%v", key, isDue, isKept, err)
					}
				}
			}
			s.advanceClocks(dueAge - time.Minute)
			expectState(false)
			s.advanceClocks(time.Minute)
			expectState(true)
			for _, isDue := range []bool{false, true} {
				for key, isKept := range keys {
					if ids := []record.VersionID{versions[key]}; isKept || isVersioned && !isDue {
						s.expectVersions(key, ids, ids...)
					} else {
						s.expectVersions(key, ids)
					}
				}
				s.advanceClocks(dueAge)
				s.runScan()
			}
			for key, isKept := range keys {
				if isKept {
					s.removeVersion(key, versions[key])
				}
			}
			// That needs the markers to have expired too.
			s.requireNoError(s.getProcess(0).Buckets.Delete(s.ctx, expiryBucket))
		})
	}
}

// The history spans several pages, and two nodes scan it at once.
func TestConcurrentScansKeepNewerVersions(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runExpiryScript(t, topology3Plus1, true, func(s *expiryScript) {
		var ids []record.VersionID
		for range 140 {
			ids = append(ids, s.putVersion(scriptKey))
		}
		ids = append(ids, s.addMarker(scriptKey), s.addMarker(scriptKey))
		s.setLifecycle(keepOneRule, markerRule)
		s.advanceClocks(dueAge)
		waitForScan := startTask(func() bool { return s.scanOn(1) == nil })
		s.runScan()
		waitForScan()
		s.runScan()
		s.expectVersions(scriptKey, ids, ids[139:]...)
		s.expectObject(scriptKey, false)
	})
}

func TestOneWrongClockExpiresNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, hardware := range []topology{topology3Plus1, topologyTwoNodes} {
		runExpiryScript(t, hardware, true, func(s *expiryScript) {
			s.setLifecycle(currentRule, noncurrentRule, uploadRule)
			old := s.putVersion("old")
			s.advanceClocks(30 * day)
			s.machines[0].clockOffset.Store(int64(-20 * day))
			s.addMarker("old")
			s.putVersion("new")
			_, complete := s.startUpload("uploaded")
			s.machines[0].clockOffset.Store(0)
			s.machines[1].clockOffset.Store(int64(365 * day))
			s.requireNoError(s.scanOn(1))
			s.machines[1].clockOffset.Store(0)
			s.expectObject("new", true)
			s.expectVersions("old", []record.VersionID{old}, old)
			_, err := complete()
			s.requireNoError(err)
			s.advanceClocks(dueAge)
			s.runScan()
			s.expectObject("new", false)
			s.expectVersions("old", []record.VersionID{old})
		})
	}
}

func TestSingleNodeExpiresNothing(t *testing.T) {
	t.Parallel()
	runExpiryScript(t, topology{nodeCount: 1, disksPerNode: 4, setSize: 4, parity: 1}, false, func(s *expiryScript) {
		s.setLifecycle(currentRule)
		s.putVersion(scriptKey)
		s.machines[0].clockOffset.Store(int64(365 * day))
		s.expectError(s.scanOn(0), lifecycle.ErrUnsupported)
		s.expectObject(scriptKey, true)
	})
}

func TestAgeCountsFromTheLastWrite(t *testing.T) {
	t.Parallel()
	runExpiryScript(t, topology3Plus1, true, func(s *expiryScript) {
		replaced, promoted, removed := s.putVersion("uploaded"), s.putVersion("promoted"), s.putVersion("promoted")
		s.putVersion("undeleted")
		marker := s.addMarker("undeleted")
		_, complete := s.startUpload("uploaded")
		s.advanceClocks(dueAge)
		_, err := complete()
		s.requireNoError(err)
		s.removeVersion("undeleted", marker)
		s.removeVersion("promoted", removed)
		s.removeVersion("promoted", s.putVersion("promoted"))
		s.addMarker("promoted")
		s.setLifecycle(currentRule, noncurrentRule)
		s.runScan()
		s.expectObject("uploaded", true)
		s.expectObject("undeleted", true)
		s.expectVersions("uploaded", []record.VersionID{replaced}, replaced)
		s.expectVersions("promoted", []record.VersionID{promoted}, promoted)
	})
}

func TestVersionThatASlowGatewayPromotesIsNotDue(t *testing.T) {
	t.Parallel()
	runExpiryScript(t, topology3Plus1, true, func(s *expiryScript) {
		s.setLifecycle(currentRule)
		s.putVersion("undeleted")
		s.putVersion("promoted")
		removed := map[string]record.VersionID{"undeleted": s.addMarker("undeleted"), "promoted": s.putVersion("promoted")}
		s.advanceClocks(30 * day)
		s.machines[0].clockOffset.Store(int64(-20 * day))
		for key, id := range removed {
			s.removeVersion(key, id)
		}
		s.machines[0].clockOffset.Store(0)
		for _, isDue := range []bool{false, true} {
			s.runScan()
			for key := range removed {
				s.expectObject(key, !isDue)
			}
			s.advanceClocks(dueAge + time.Hour)
		}
	})
}

// runStallPoints calls body for each request of a deletion at which its node may pause.
func runStallPoints(t *testing.T, isVersioned bool, body func(s *expiryScript, method rpc.MethodID)) {
	for _, method := range []rpc.MethodID{diskapi.Reserve.ID, diskapi.InspectKey.ID, diskapi.Commit.ID} {
		t.Run(fmt.Sprintf("versioned=%t,method=%d", isVersioned, method), func(t *testing.T) {
			runExpiryScript(t, topology3Plus1, isVersioned, func(s *expiryScript) { body(s, method) })
		})
	}
}

func TestStalledExpiryStopsAtAChangeOfRules(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, isVersioned := range []bool{false, true} {
		runStallPoints(t, isVersioned, func(s *expiryScript, method rpc.MethodID) {
			s.setLifecycle(currentRule)
			s.putVersion(scriptKey)
			s.advanceClocks(dueAge)
			s.runStalledScan(method, func() { s.setLifecycle() })
			s.expectObject(scriptKey, true)
		})
	}
	runStallPoints(t, true, func(s *expiryScript, method rpc.MethodID) {
		s.setLifecycle(noncurrentRule)
		overwritten, deleted := []record.VersionID{s.putVersion("overwritten"), s.putVersion("overwritten")}, []record.VersionID{s.putVersion("deleted"), s.addMarker("deleted")}
		s.advanceClocks(dueAge)
		s.runStalledScan(method, func() { s.setLifecycle(keepOneRule) })
		s.expectVersions("overwritten", overwritten, overwritten...)
		s.expectVersions("deleted", deleted, deleted...)
	})
	runExpiryScript(t, topology3Plus1, false, func(s *expiryScript) {
		s.setLifecycle(uploadRule)
		_, complete := s.startUpload(scriptKey)
		s.advanceClocks(dueAge)
		s.runStalledScan(diskapi.Commit.ID, func() { s.setLifecycle() })
		_, err := complete()
		s.requireNoError(err)
	})
}

func TestStalledExpirySparesALaterWrite(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, isVersioned := range []bool{false, true} {
		runStallPoints(t, isVersioned, func(s *expiryScript, method rpc.MethodID) {
			s.setLifecycle(currentRule)
			s.putVersion(scriptKey)
			s.advanceClocks(dueAge)
			s.runStalledScan(method, func() { s.putVersion(scriptKey) })
			s.expectObject(scriptKey, true)
		})
	}
	runStallPoints(t, false, func(s *expiryScript, method rpc.MethodID) {
		s.setLifecycle(currentRule)
		s.putVersion(scriptKey)
		s.advanceClocks(dueAge)
		s.runStalledScan(method, func() {
			s.addMarker(scriptKey)
			buckets := s.getProcess(0).Buckets
			s.requireNoError(errors.Join(buckets.Delete(s.ctx, expiryBucket), buckets.Create(s.ctx, expiryBucket)))
			s.putVersion(scriptKey)
		})
		s.advanceClocks(dueAge)
		s.runScan()
		s.expectObject(scriptKey, true)
	})
	// The examined version becomes current, and then noncurrent again.
	for _, endsWithMarker := range []bool{false, true} {
		runStallPoints(t, true, func(s *expiryScript, method rpc.MethodID) {
			s.setLifecycle(noncurrentRule)
			addSuccessor := map[bool]func(string) record.VersionID{false: s.putVersion, true: s.addMarker}[endsWithMarker]
			examined, successor := s.putVersion(scriptKey), addSuccessor(scriptKey)
			s.advanceClocks(dueAge)
			s.runStalledScan(method, func() {
				s.removeVersion(scriptKey, successor)
				s.putVersion(scriptKey)
			})
			s.expectVersions(scriptKey, []record.VersionID{examined}, examined)
		})
	}
}

func TestStalledExpiryKeepsNewerVersionCount(t *testing.T) {
	t.Parallel()
	runExpiryScript(t, topology3Plus1, true, func(s *expiryScript) {
		s.setLifecycle(keepOneRule)
		ids := []record.VersionID{s.putVersion(scriptKey), s.putVersion(scriptKey), s.putVersion(scriptKey)}
		s.advanceClocks(dueAge)
		s.runStalledScan(diskapi.Reserve.ID, func() { s.removeVersion(scriptKey, ids[2]) })
		s.expectVersions(scriptKey, ids, ids[:2]...)
	})
}

func TestExpiryYieldsToADecidedCompletion(t *testing.T) {
	t.Parallel()
	runExpiryScript(t, topology3Plus1, false, func(s *expiryScript) {
		s.setLifecycle(uploadRule)
		_, complete := s.startUpload("completing")
		s.advanceClocks(dueAge)
		current, err := s.getProcess(0).Buckets.Get(s.ctx, expiryBucket)
		s.requireNoError(err)
		var isStalled atomic.Bool
		s.setRules(matchRequests(rpctest.Hold, diskapi.Commit.ID, func(e rpctest.Envelope) bool {
			isMatch := strings.Contains(string(e.Payload), string(record.NewKey(record.SpaceObject, current.ID, "completing")))
			isStalled.CompareAndSwap(false, isMatch)
			return isMatch
		}))
		waitForCompletion := startTask(func() bool { _, err := complete(); return err == nil })
		s.waitUntil("the completion stalls", isStalled.Load)
		s.runScan()
		if s.setRules(); !waitForCompletion() {
			t.Error("the completion has failed")
		}
		s.expectObject("completing", true)
	})
}

// expectPauseUntilResumed requires that key is due.
func (s *expiryScript) expectPauseUntilResumed(key string) {
	s.expectError(s.scanOn(0), lifecycle.ErrPaused)
	s.expectObject(key, true)
	wasPaused, err := s.getProcess(0).Tables.ResumeLifecycle(s.ctx)
	if s.requireNoError(err); !wasPaused {
		s.test.Error("expected a pause to end")
	}
	s.requireNoError(s.scanOn(0))
	s.expectObject(key, false)
}

func TestRestorePausesExpiry(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScript(t, newCopyScenario(topology3Plus1), func(base *script) {
		s := newExpiryScript(base, false)
		s.setLifecycle(currentRule)
		s.putVersion(scriptKey)
		backup := s.takeBackup()
		s.setLifecycle()
		s.advanceClocks(dueAge)
		s.copyBack(backup, s.getStorageMachines()...)
		s.startAllAndWait()
		s.confirmRestore(0)
		s.expectPauseUntilResumed(scriptKey)
	})
}

// The recovery of set 0 starts a branch, and that of set 1 records a cluster restart.
func TestRecoveryPausesExpiry(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for set := range layout.SetIndex(2) {
		runWorkload(t, new(newQuietScenario(topologyTwoGroups)), func(w *workload) {
			s := newExpiryScript(&script{cluster: w.cluster, workload: w}, false)
			s.setLifecycle(currentRule)
			s.destroyDisks(s.getMachinesOfSet(set)...)
			s.recoverSet(set, heal.RecoverOptions{})
			s.waitUntilReady(s.machines...)
			s.putVersion(scriptKey)
			s.advanceClocks(dueAge)
			s.expectPauseUntilResumed(scriptKey)
		})
	}
}

// The nodes' own schedule must reach every set of the new table.
func TestExpiryFollowsAMove(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	settings := newQuietScenario(topology3Plus1)
	settings.settings.Maintenance.LifecycleInterval = 200 * time.Millisecond
	runMoveScript(t, settings, func(move *moveScript) {
		s := newExpiryScript(move.script, true)
		s.setLifecycle(keepOneRule)
		histories := map[string][]record.VersionID{}
		for _, key := range s.keys[:8] {
			histories[key] = []record.VersionID{s.putVersion(key), s.putVersion(key), s.putVersion(key)}
		}
		move.startFullMove()
		s.advanceClocks(dueAge)
		s.waitUntilMoved()
		time.Sleep(5 * time.Second)
		for key, ids := range histories {
			s.expectVersions(key, ids, ids[1:]...)
		}
	})
}
