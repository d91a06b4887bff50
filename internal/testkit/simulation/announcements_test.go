package simulation

import (
	"context"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/store/object"
)

var _ = registerMutations([]mutation{
	{"a write ignores announced markers", "TestLateMarkerOfAFailedDeleteDoesNotJoinTheHistory", []sourceEdit{
		{conditionFile, "w.decideAnnouncements(ctx, succession, inspected.announced)", "true, nil"},
	}},
	{"a disk accepts an announcement below the promise of its head", "TestLateAnnouncementAddsNoMarker", []sourceEdit{
		{"disk/promises.go", "max(prior.GetCutoff(), headPromise.GetCutoff())", "min(prior.GetCutoff(), headPromise.GetCutoff())"},
	}},
	{"a removal ignores announced expiries", "TestExpiryDoesNotCommitAfterTheRemovalOfANewerVersion", []sourceEdit{
		{"replication/quorum/announcement.go", "range inspected.announced {", "range map[record.Key]uint64(nil) {"},
	}},
})

func isMarkerKey(key record.Key) bool {
	_, id, isEntry := record.ParseEntryName(key.Name())
	return isEntry && id.IsMarker
}

// expectNoLateMarker holds the requests of a DELETE on node 4 that stall selects, until the next write has succeeded.
func (s *expiryScript) expectNoLateMarker(stall rule) {
	s.putVersion(scriptKey)
	s.setRules(stall)
	wait := startTask(func() bool {
		ctx, cancel := context.WithTimeout(s.ctx, 30*time.Second)
		defer cancel()
		_, err := s.getProcess(4).Objects.DeleteObject(ctx, expiryBucket, scriptKey, func(source *record.Record) error {
			return map[bool]error{false: object.ErrNotExpired}[source.Size == int64(len("text"))]
		})
		return err == nil
	})
	time.Sleep(100 * time.Millisecond)
	next, err := s.getObjects().Put(s.ctx, expiryBucket, scriptKey, nil, object.Body{Reader: strings.NewReader("later"), Size: 5})
	s.requireNoError(err)
	s.setRules()
	if wait() {
		s.test.Fatal("expected the DELETE to fail")
	}
	time.Sleep(time.Second)
	s.removeVersion(scriptKey, next.VersionID)
	s.requireNoError(s.checkObject("the removal of the next write has uncovered the marker of the failed DELETE"))
}

// TestMarkerOfAFailedDeleteDoesNotOutlastTheNextWrite has the other order.
func TestLateMarkerOfAFailedDeleteDoesNotJoinTheHistory(t *testing.T) {
	t.Parallel()
	runExpiryScript(t, topology3Plus1, true, func(s *expiryScript) {
		s.expectNoLateMarker(matchCommits(rpctest.Hold, func(e rpctest.Envelope, request *diskapi.CommitRequest) bool {
			return e.From == 4 && isMarkerKey(request.Key)
		}))
	})
}

func TestLateAnnouncementAddsNoMarker(t *testing.T) {
	t.Parallel()
	runExpiryScript(t, topology3Plus1, true, func(s *expiryScript) {
		s.expectNoLateMarker(matchRequests(rpctest.Hold, diskapi.InspectKey.ID, func(e rpctest.Envelope) bool {
			var request diskapi.InspectKeyRequest
			_, err := request.UnmarshalMsg(e.Payload)
			return err == nil && e.From == 4 && isMarkerKey(request.Key)
		}))
	})
}

// TestStalledExpiryKeepsNewerVersionCount stalls the expiry before its last check.
func TestExpiryDoesNotCommitAfterTheRemovalOfANewerVersion(t *testing.T) {
	t.Parallel()
	runExpiryScript(t, topology3Plus1, true, func(s *expiryScript) {
		s.setLifecycle(keepOneRule)
		ids := []record.VersionID{s.putVersion(scriptKey), s.putVersion(scriptKey), s.putVersion(scriptKey)}
		s.advanceClocks(dueAge)
		s.runStalledScan(diskapi.Commit.ID, func() {
			s.removeVersion(scriptKey, ids[1])
			s.expectVersions(scriptKey, ids, ids[0], ids[2])
		})
		s.expectVersions(scriptKey, ids, ids[0], ids[2])
	})
}
