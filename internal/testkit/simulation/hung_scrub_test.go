package simulation

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/cluster/layout"
)

func TestNodeStopsWhileItsScrubReadsAHungDrive(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.strict.putContent(scriptKey, newShardFileContent())
		var isHung, isStopped atomic.Bool
		var reads gate
		reads.close()
		defer reads.open()
		s.machines[0].fileFault.Store(new(errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isShardFileOpen(operation) {
				isHung.Store(true)
				reads.waitUntilOpen(context.Background())
			}
			return nil
		})))
		s.requireNoError(s.getProcess(0).Heal.StartScrub(context.Background(), layout.DiskID{}))
		s.waitUntil("the scrub opens a shard file", isHung.Load)
		go func() {
			s.stopProcess(s.machines[0])
			isStopped.Store(true)
		}()
		s.waitUntil("the node has stopped", isStopped.Load)
	})
}
