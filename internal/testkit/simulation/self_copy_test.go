package simulation

import (
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
)

var _ = registerMutations([]mutation{
	{"the floor target omits rewrites", "TestOldCopyDoesNotReviveAbortedSelfCopy", []sourceEdit{
		{"store/heal/maintenance.go", "State.Highest+1", "State.Highest"},
	}},
})

// The first phase of a PUT has reached disks 0 and 1 when its client gives up behind a load balancer. A copy onto
// itself then finds that reservation on only one disk of its quorum.
func TestAbandonedWriteDoesNotReplaceALaterSelfCopy(t *testing.T) {
	settings := newQuietScenario(topology3Plus1)
	settings.hidesCloses = true
	runScript(t, settings, func(s *script) {
		time.Sleep(10 * time.Second)
		abandoning := s.newClient(1, s.machines[0])
		abandoning.timeout = 600 * time.Millisecond
		s.setRules(
			matchRequests(rpctest.Hold, diskapi.Prepare.ID, func(e rpctest.Envelope) bool { return e.From == 0 && e.To >= 2 }),
			matchRequestsTo(rpctest.Drop, diskapi.InspectKey.ID, 0),
		)
		abandoning.putContent(scriptKey, []byte("abandoned"))
		s.tolerant.timeout = strictTimeout
		copied := s.tolerant.copyFrom(scriptKey, mainBucket, scriptKey)
		s.setRules()
		time.Sleep(time.Second)
		if actual := s.strict.getObject(scriptKey); copied.Succeeded() && actual != copied.Value {
			s.test.Errorf("expected the acknowledged copy %v, actual %v", copied.Value, actual)
		}
	})
}

// A copy onto itself reserves no counter, so on a set without other writes it lies above every reservation ceiling.
func TestOldCopyDoesNotReviveAbortedSelfCopy(t *testing.T) {
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.strict.putContent(scriptKey, []byte("acknowledged"))
		s.restartTogether(0, 1, 2, 3)
		time.Sleep(2 * time.Minute)
		s.setRules(dropWriteBacks(), deliverCommitsOnlyTo(0))
		s.tolerant.copyFrom(scriptKey, mainBucket, scriptKey)
		backup := s.backUp(0)
		s.replaceAndHeal(0, nil)
		s.setRules()
		time.Sleep(3 * time.Minute)
		s.skippedTime.Store(int64(2 * day))
		s.waitUntil("the orphan mark has expired", func() bool { return s.inspectDisk(1).OrphanMarkDigest == 0 })
		// The restart empties the disks' memory of recent payloads.
		s.restartTogether(1, 2, 3)
		s.replaceAndHeal(0, backup)
		s.readFromEveryQuorum()
	})
}
