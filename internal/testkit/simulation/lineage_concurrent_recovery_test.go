package simulation

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/testkit/slowtest"
)

// Each of the four sets has nodes of its own. The commands for the lost ones run on different nodes, at a fixed offset.
func TestConcurrentRecoveriesOfDifferentSetsSupersedeNoNode(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, firstLost := range []layout.SetIndex{0, 1} {
		for _, offset := range []time.Duration{0, 5 * time.Millisecond, 500 * time.Millisecond} {
			t.Run(fmt.Sprintf("firstLost=%d/offset=%v", firstLost, offset), func(t *testing.T) {
				runScript(t, newQuietScenario(topology{nodeCount: 16, disksPerNode: 1, setSize: 4, parity: 1}), func(s *script) {
					for set := firstLost; set < 4; set++ {
						s.eraseMachines(s.getMachinesOfSet(set)[:2]...)
					}
					s.startMachines(s.machines...)
					var commands sync.WaitGroup
					for set := firstLost; set < 4; set++ {
						commands.Go(func() { _ = s.recoverWithout(4*int(set), set) }) // It may ask to be run again.
						time.Sleep(offset)
					}
					commands.Wait()
					s.recoverAllSets(0)
					s.waitUntilReady(s.machines...)
					s.expectProbes(0, s.putProbes(s.machines...))
				})
			})
		}
	}
}
