package simulation

import "testing"

// The tests of package verify build the same variant.
var _ = registerMutations([]mutation{
	{"a lease stands in for the barrier", "TestEachPollReflectsTheWriteBeforeIt", []sourceEdit{
		{"listing/listcache/barrier.go", "if epoch != 0 || !held", "if time.Since(held.refreshTime) < 100*time.Millisecond || epoch != 0 || !held"},
	}},
})

func TestEachPollReflectsTheWriteBeforeIt(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		for range 2 * warmUpRequestCount {
			s.strict.pollAfterWrite(s.strict.drawKey())
		}
	})
}
