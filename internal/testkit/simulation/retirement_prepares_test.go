package simulation

import (
	"testing"
	"time"

	"shardwalk/internal/testkit/slowtest"
)

// The tests in this file check which shards a retirement waits for (I11, I13).

var _ = registerMutations([]mutation{
	{"a retirement ignores missing payloads", "TestRetirementKeepsTheOnlyReadableVersion", []sourceEdit{
		{"store/heal/removal.go", "return reply.IsHealthy", "return true"},
	}},
})

// Disk 0 lacks only its shard of a failed overwrite, which the absent disk 3 has committed.
func TestRetirementDecidesAnInterruptedWrite(t *testing.T) {
	t.Parallel()
	runForPayloadKinds(t, newRetiringScenario(4, 1), func(s *script, content []byte) {
		time.Sleep(10 * time.Second)
		backup := s.backUp(0)
		s.commitOnNodeAndCrash(3, content)
		s.replaceDisk(0, backup)
		s.waitUntil("disk 3 is retired", func() bool { return s.isRetired(3, 1) })
		time.Sleep(3 * time.Minute)
		s.waitUntilReady(s.machines[:3]...)
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.readFromEveryQuorum()
	})
}

// Disk 3 has dropped its shard of the acknowledged version, and disk 0 is restored from before it.
// Only the failed overwrite has k shards.
func TestRetirementKeepsTheOnlyReadableVersion(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runForPayloadKinds(t, newRetiringScenario(4, 1), func(s *script, content []byte) {
		backup := s.backUp(0)
		s.strict.putContent(scriptKey, append([]byte{2}, content...))
		time.Sleep(10 * time.Second)
		s.commitOnNodeAndCrash(3, content)
		s.replaceDisk(0, backup)
		time.Sleep(3 * time.Minute)
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.readFromEveryQuorum()
	})
}
