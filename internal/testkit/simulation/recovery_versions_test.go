package simulation

import (
	"errors"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/store/object"
)

// The tests in this file check that a recovery reports and deletes only the versions that are lost, and leaves a valid history (I26).

// removeShardFiles deletes the files of one write from every disk.
func (s *linkScript) removeShardFiles(writeID record.WriteID) {
	for _, m := range s.getStorageMachines() {
		for _, path := range listFiles(m.storage, shardDirectory) {
			if m.storage.PathBase(path) == writeID.String()+"-0" {
				s.requireNoError(m.storage.Remove(path))
			}
		}
	}
}

// promoteVersion leaves linkedKey with one version, and returns its head and its hidden entry.
func (s *linkScript) promoteVersion() (id record.VersionID, head, entry diskapi.Change) {
	id = s.putVersion(linkedKey, s.content)
	s.removeVersion(s.deleteKey(linkedKey))
	time.Sleep(time.Second)
	set, key, promoted := s.readHead()
	hidden, err := s.getObjects().ReadRecord(s.ctx, set, record.GetEntryKey(key, id))
	if s.requireNoError(err); hidden.Record.Kind != record.KindObject {
		s.test.Fatalf("expected a hidden entry, actual %+v", hidden.Record)
	}
	return id, diskapi.Change{Key: key, Record: promoted}, diskapi.Change{Key: record.GetEntryKey(key, id), Record: hidden.Record}
}

func (s *linkScript) requireCurrentVersion(id record.VersionID) {
	s.test.Helper()
	if info, err := s.getObjects().Head(s.ctx, s.bucketName, linkedKey); err != nil || info.VersionID != id {
		s.test.Fatalf("expected the current version %v, actual %+v, error=%v", id, info, err)
	}
	s.requireVersionWithout(id)
}

func TestRecoveryDoesNotListTheHiddenEntryOfAnIntactVersion(t *testing.T) {
	t.Parallel()
	runScript(t, newLinkScenario(), func(script *script) {
		s := newLinkScript(script, true)
		s.content = s.newContentOfSize(object.MaxInlineSize / 2)
		id, _, entry := s.promoteVersion()
		s.corruptInlineShard(entry, s.getStorageMachines()...)
		for _, expectedCount := range []int{1, 0} {
			if report := s.recoverSet(0, heal.RecoverOptions{}); len(report.Lost) > 0 || report.HiddenCount != expectedCount {
				t.Fatalf("expected no lost object and %d hidden copies, actual %+v", expectedCount, report)
			}
		}
		s.requireCurrentVersion(id)
	})
}

func TestRecoveryPromotesTheIntactEntryOfALostHead(t *testing.T) {
	t.Parallel()
	runScript(t, newLinkScenario(), func(script *script) {
		s := newLinkScript(script, true)
		s.content = s.newContentOfSize(object.MaxInlineSize / 2)
		id, head, _ := s.promoteVersion()
		s.corruptInlineShard(head, s.getStorageMachines()...)
		if report := s.recoverSet(0, heal.RecoverOptions{DeleteLost: true}); len(report.Lost) != 1 || !report.Lost[0].HasIntactCopy || report.MarkerError != "" {
			t.Fatalf("expected one lost object with an intact copy, actual %+v", report)
		}
		s.requireCurrentVersion(id)
	})
}

// If the first recovery cannot write the marker, it leaves the key as release 0.4.0 did.
func TestDeletionOfALostObjectAddsAMarker(t *testing.T) {
	t.Parallel()
	for _, isInterrupted := range []bool{false, true} {
		runScript(t, newLinkScenario(), func(script *script) {
			s := newLinkScript(script, true)
			older := s.putVersion(linkedKey, s.content)
			s.putVersion(linkedKey, s.newContentOfSize(shardFileObjectSize))
			time.Sleep(time.Second)
			_, _, head := s.readHead()
			if s.removeShardFiles(head.Version.WriteID); isInterrupted {
				s.setRules(matchAll(rpctest.Drop, diskapi.Prepare.ID))
			}
			report := s.recoverSet(0, heal.RecoverOptions{DeleteLost: true})
			if len(report.Lost) != 1 || report.Lost[0].HasIntactCopy || (report.MarkerError != "") != isInterrupted {
				t.Fatalf("isInterrupted=%t: expected the loss of only the current object, actual %+v", isInterrupted, report)
			}
			if s.setRules(); isInterrupted {
				s.recoverSet(0, heal.RecoverOptions{DeleteLost: true})
			}
			_, err := s.getObjects().Head(s.ctx, s.bucketName, linkedKey)
			if notFound, isNotFound := errors.AsType[*object.NotFoundError](err); !isNotFound || !notFound.Marker.IsMarker {
				t.Fatalf("isInterrupted=%t: expected a delete marker, actual error=%v", isInterrupted, err)
			}
			s.requireVersionWithout(older)
		})
	}
}

func TestRepeatedRecoveryPromotesTheIntactEntryOfALostHead(t *testing.T) {
	t.Parallel()
	runScript(t, newLinkScenario(), func(script *script) {
		s := newLinkScript(script, true)
		s.content = s.newContentOfSize(object.MaxInlineSize / 2)
		id, head, _ := s.promoteVersion()
		s.corruptInlineShard(head, s.getStorageMachines()...)
		s.setRules(matchAll(rpctest.Drop, diskapi.Prepare.ID))
		if report := s.recoverSet(0, heal.RecoverOptions{DeleteLost: true}); report.MarkerError == "" {
			t.Fatalf("expected a failed promotion, actual %+v", report)
		}
		s.setRules()
		if report := s.recoverSet(0, heal.RecoverOptions{DeleteLost: true}); report.MarkerError != "" {
			t.Fatalf("expected no error, actual %+v", report)
		}
		s.requireCurrentVersion(id)
	})
}
