package disk

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

func TestFewReadsOfTheChangeLogRunAtOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isBlocking atomic.Bool
		var blockedCount atomic.Int32
		resumed := make(chan struct{})
		f := newHostFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpOpen && strings.Contains(operation.Path, "journal-") && isBlocking.Load() {
				blockedCount.Add(1)
				<-resumed
			}
			return nil
		})), "/disk")
		f.openHost()
		f.startVoting()
		start := f.readChanges(diskapi.Cursor{}, 0).Next
		written := f.write("earlier boot", record.KindTombstone, 1)
		f.restart()
		isBlocking.Store(true)
		var readers sync.WaitGroup
		for range 64 {
			readers.Go(func() {
				if result := f.readChanges(start, 1); len(result.Changes) != 1 {
					t.Errorf("expected 1 change, actual %+v", result)
				}
			})
		}
		defer readers.Wait()
		defer close(resumed)
		synctest.Wait()
		requireEqual(t, "running reads of the log", blockedCount.Load(), 4)
		f.requireStored(written)
	})
}
