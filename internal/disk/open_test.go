package disk

import (
	"io/fs"
	"strings"
	"sync/atomic"
	"testing"

	"shardwalk/internal/disk/indexfs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// An error of pebble.Open would release the file cache under a compaction that the open has started.
func TestFailedListingAtTheEndOfAnOpenFailsOnlyTheGuard(t *testing.T) {
	f, memory := startVotingFixture(t)
	closed := f.getDisk()
	f.closeHost()
	var isUnmounted atomic.Bool
	guard := indexfs.NewGuard(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isUnmounted.Load() || operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".log") {
			isUnmounted.Store(true)
			return fs.ErrNotExist
		}
		return nil
	})))
	database, err := pebble.Open(closed.getIndexPath(), indexfs.NewPebbleOptions(guard, closed.logger))
	f.requireSuccess(err)
	defer database.Close()
	f.requireError(guard.GetFailure(), fs.ErrNotExist)
}
