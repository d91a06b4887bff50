package simulation

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/testkit/slowtest"
)

// The new drives store each shard file that is rebuilt from the parent, and fail to read it back.
func TestUnreadableDrivesAreRebuiltAtABoundedRate(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		const maxRebuildCount = 1000
		s.runMoveUntilStep("release", false)
		var rebuildCount atomic.Int32
		s.setRules(matchRequests(rpctest.Deliver, diskapi.StorePayload.ID, func(rpctest.Envelope) bool { return rebuildCount.Add(1) > 0 }))
		s.failFileOperations(s.machines[5:], syscall.EIO, func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, shardPathPart) && rebuildCount.Load() <= maxRebuildCount
		})
		if time.Sleep(10 * time.Second); rebuildCount.Load() == 0 || rebuildCount.Load() > maxRebuildCount {
			s.test.Errorf("expected 1 to %d rebuilds in 10 s, actual %d", maxRebuildCount, rebuildCount.Load())
		}
		s.endFileFaults()
		s.waitUntilMoved()
		s.readAndList(s.strict)
	})
}
