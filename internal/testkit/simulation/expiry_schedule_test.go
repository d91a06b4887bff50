package simulation

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/lifecycle"
	"shardwalk/internal/store/object"
	"shardwalk/internal/testkit/slowtest"
)

// The tests in this file check when lifecycle rules are applied, and that faults only delay them.

const pastDateRule = "<Filter/><Expiration><Date>1999-01-01T00:00:00Z</Date></Expiration>"

func (s *expiryScript) pollSets(recent lifecycle.RecentScans, sets ...layout.SetIndex) {
	s.requireNoError(s.getProcess(len(s.machines)-1).Lifecycle.ScanSets(s.ctx, sets, recent))
}

func TestScanIsRepeatedOnlyWhenDue(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// The polls are an hour apart, so a scan is due at the first one after dueDelay.
	const dueDelay = 20 * time.Second
	settings := newQuietScenario(topologyTwoGroups)
	settings.settings.Maintenance.LifecycleInterval = time.Hour + dueDelay
	runScript(t, settings, func(base *script) {
		s, recent := newExpiryScript(base, false), lifecycle.RecentScans{}
		key := s.putIntoLastSet(s.getProcess(0), expiryBucket)
		s.setLifecycle(currentRule)
		s.pollSets(recent, 0, 1)
		s.expectObject(key, true)

		s.setLifecycle(pastDateRule)
		s.pollSets(recent, 0)
		s.expectObject(key, true)
		// The rules have changed, and the node takes over a further set.
		s.pollSets(recent, 0, 1)
		s.expectObject(key, false)

		s.putVersion(key)
		s.pollSets(recent, 0, 1)
		s.expectObject(key, true)
		time.Sleep(dueDelay)
		s.pollSets(recent, 0, 1)
		s.expectObject(key, false)
	})
}

func TestFailedExpiryIsLoggedAndRepeated(t *testing.T) {
	t.Parallel()
	runExpiryScript(t, topology3Plus1, false, func(s *expiryScript) {
		s.putVersion(scriptKey)
		s.setLifecycle(pastDateRule)
		recent := lifecycle.RecentScans{}
		s.setRules(matchAll(rpctest.Drop, diskapi.Reserve.ID))
		s.pollSets(recent, 0)
		s.setRules()
		if s.expectObject(scriptKey, true); !s.hasLogLine("lifecycle deletion failed") {
			t.Error("expected a log line for the failed deletion")
		}
		s.pollSets(recent, 0)
		if s.expectObject(scriptKey, false); !s.hasLogLine("action=expire_current bucket=" + expiryBucket + " key=" + scriptKey + " rule=rule-1 version_id=null size=4") {
			t.Error("expected a log line with the key and the rule")
		}
	})
}

// A marker needs space, so an object of a versioned bucket stays.
func TestExpiryFreesFullDrives(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, isVersioned := range []bool{false, true} {
		runExpiryScript(t, topology3Plus1, isVersioned, func(s *expiryScript) {
			ids := []record.VersionID{s.putVersion(scriptKey), s.putVersion(scriptKey)}
			for index := range 40 {
				s.putVersion(fmt.Sprintf("~%02d", index))
			}
			for node := range s.machines {
				s.getProcess(node).fileSystem.isFull.Store(true)
			}
			time.Sleep(2 * time.Second)
			s.setLifecycle(currentRule, noncurrentRule)
			s.advanceClocks(dueAge)
			s.runScan()
			if s.expectObject(scriptKey, isVersioned); isVersioned {
				s.expectVersions(scriptKey, ids, ids[1])
			}
			if s.hasLogLine("key=~39") == isVersioned {
				t.Errorf("isVersioned=%t: expected an attempt to expire the last key only if no marker is needed", isVersioned)
			}
			for node := range s.machines {
				s.getProcess(node).fileSystem.isFull.Store(false)
			}
		})
	}
}

func TestEveryWriteOfASlowGatewayStaysUntilDue(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, isVersioned := range []bool{false, true} {
		runExpiryScript(t, topology3Plus1, isVersioned, func(s *expiryScript) {
			putBody := func(key string, size int, condition quorum.Condition) error {
				_, err := s.getObjects().Put(s.ctx, expiryBucket, key, nil, object.Body{Reader: bytes.NewReader(make([]byte, size)), Size: int64(size), Condition: condition})
				return err
			}
			copyObject := func(source, key string) error {
				_, err := s.getObjects().Copy(s.ctx, expiryBucket, key, object.CopyRequest{
					SourceBucket: expiryBucket, SourceKey: source,
					Transfer: func(reader *object.Reader, put func(object.Metadata, object.Body) error) error {
						return put(nil, object.Body{Reader: reader, Size: reader.Info.Size})
					},
				})
				return err
			}
			writes := map[string]func(key string) error{
				"inline":      func(key string) error { return putBody(key, 4, nil) },
				"shard files": func(key string) error { return putBody(key, shardFileObjectSize, nil) },
				"conditional": func(key string) error { return putBody(key, 4, func(*record.Record) error { return nil }) },
				"copy":        func(key string) error { return copyObject("inline", key) },
				"self-copy":   func(key string) error { return copyObject(key, key) },
				"completion":  func(key string) error { _, complete := s.startUpload(key); _, err := complete(); return err },
			}
			replaced := map[string][]record.VersionID{}
			for key := range writes {
				replaced[key] = []record.VersionID{s.putVersion(key)}
			}
			s.setLifecycle(currentRule, noncurrentRule)
			s.advanceClocks(30 * day)
			s.machines[0].clockOffset.Store(int64(-20 * day))
			for _, key := range slices.Sorted(maps.Keys(writes)) {
				s.requireNoError(writes[key](key))
			}
			s.machines[0].clockOffset.Store(0)
			for _, isDue := range []bool{false, true} {
				s.runScan()
				for key, ids := range replaced {
					if s.expectObject(key, !isDue); isVersioned && !isDue {
						s.expectVersions(key, ids, ids...)
					}
				}
				s.advanceClocks(dueAge)
			}
		})
	}
}
