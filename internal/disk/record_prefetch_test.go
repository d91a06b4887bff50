package disk

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/disk/indexfs"
	"shardwalk/internal/record"
)

func TestBatchReadsItsRecordsInParallelFromASlowDrive(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var delaysReads atomic.Bool
		var activeCount, overlapCount atomic.Int32
		f := newHostFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, indexfs.TableSuffix) && delaysReads.Load() {
				if activeCount.Add(1) > 1 {
					overlapCount.Add(1)
				}
				time.Sleep(time.Millisecond)
				activeCount.Add(-1)
			}
			return nil
		})), "/disk")
		f.options.CacheBytes = 1 << 10
		f.openHost()
		f.waitForKeyFilter() // Otherwise its build could load the table into the cache.
		changes := newValueChanges("%05d", 8000)
		for index := range changes { // So could the splits of digest ranges, which only objects have.
			changes[index].Key = record.NewKey(record.SpaceUpload, 1, changes[index].Key.Name())
		}
		f.replaceRecords(changes)
		f.requireSuccess(f.getDisk().database.Flush())
		synctest.Wait()
		var mutations []mutation
		for part := range slices.Chunk(changes, 500) {
			mutations = append(mutations, mutation{key: part[0].Key}, mutation{key: part[0].Key + "absent"}, mutation{})
		}
		var err error
		delaysReads.Store(true)
		f.mutate(func(b *batch) {
			b.filters = keyFilters{}
			err = b.prefetchRecords(mutations)
			for part := range slices.Chunk(changes, 500) {
				absent, isCached := b.records[part[0].Key+"absent"]
				if actual := b.records[part[0].Key]; actual.Version != part[0].Record.Version || !isCached || absent.Kind != record.KindAbsent {
					t.Errorf("key %s has the cached record %+v, and its absent successor %+v with isCached=%t", part[0].Key, actual, absent, isCached)
				}
			}
		})
		delaysReads.Store(false)
		f.requireSuccess(err)
		requireEqual(t, "reads have overlapped", overlapCount.Load() > 0, true)
	})
}
