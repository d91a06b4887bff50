package simulation

import (
	"testing"
	"time"
)

var _ = registerMutations([]mutation{
	{"the floor target omits rewrites", "TestOldCopyDoesNotReviveAbortedSelfCopy", []sourceEdit{
		{"store/heal/maintenance.go", "State.Highest+1", "State.Highest"},
	}},
})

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
