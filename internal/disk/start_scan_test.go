package disk

import (
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/zeebo/xxh3"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/indexfs"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

// newValueChanges returns count records. nameFormat takes the index of each.
func newValueChanges(nameFormat string, count int) (changes []diskapi.Change) {
	for index := range count {
		written := newWrite(fmt.Sprintf(nameFormat, index), record.KindValue, 2)
		changes = append(changes, diskapi.Change{Key: written.key, Record: written.record})
	}
	return changes
}

// slowScanFixture is a disk whose start scan is in progress, because each read of a table takes a millisecond.
type slowScanFixture struct {
	*hostFixture
	filter     *keyFilter
	failsReads atomic.Bool
}

const slowScanRecordCount = 20_000

func startSlowScanFixture(t *testing.T) *slowScanFixture {
	f := new(slowScanFixture)
	var delaysReads atomic.Bool
	f.hostFixture = newHostFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, indexfs.TableSuffix) && delaysReads.Load() {
			if time.Sleep(time.Millisecond); f.failsReads.Load() {
				return syscall.EIO
			}
		}
		return nil
	})), "/disk")
	f.openHost()
	f.replaceRecords(newValueChanges("%05d", slowScanRecordCount))
	f.requireSuccess(f.getDisk().writeCheckpoint(t.Context()))
	f.closeHost()
	delaysReads.Store(true)
	f.openHost()
	time.Sleep(10 * time.Millisecond)
	f.mutate(func(b *batch) { f.filter = b.filters.building })
	requireEqual(t, "the scan is in progress", f.filter != nil && !f.filter.isComplete.Load(), true)
	return f
}

func (f *hostFixture) requireAllKeysInFilter(expectedKeyCount int) {
	f.Helper()
	f.waitForKeyFilter()
	var filters keyFilters
	f.mutate(func(b *batch) { filters = b.filters })
	foundCount := 0
	f.requireSuccess(f.getDisk().scanKeyspace(keyspace.Record, nil, func(key, _ []byte) bool {
		if !filters.isAbsent(record.Key(key)) {
			foundCount++
		}
		return true
	}))
	requireEqual(f, "records in the filter", foundCount, expectedKeyCount)
}

// The new keys sort before and after the scan's position.
func TestStartScanCoversConcurrentChanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startSlowScanFixture(t)
		d := f.getDisk()
		for _, prefix := range []string{"!", "~"} {
			f.requireSuccess(f.host.StoreCatchUpRecords(t.Context(), layout.DiskID{}, d.view.Load().state.BootID, newValueChanges(prefix+"catch-up %d", 1), false))
			f.requireSuccess(NewChildCopy(d).StoreWrites(t.Context(), []CopiedWrite{{Change: newValueChanges(prefix+"copy %d", 1)[0]}}))
		}
		f.startVoting()
		for _, prefix := range []string{"!", "~"} {
			f.write(prefix+"commit", record.KindValue, 3)
			requireEqual(t, "the write-back is accepted", f.writeBack(newWrite(prefix+"write-back", record.KindTombstone, 3), math.MaxUint32), true)
		}
		requireEqual(t, "isComplete after the changes", f.filter.isComplete.Load(), false)
		f.requireAllKeysInFilter(slowScanRecordCount + 8)
		f.waitForDigests(d)
		f.requireExactDigest(d, newFullScan())
	})
}

func TestInterruptedStartScanPublishesNothing(t *testing.T) {
	t.Parallel()
	for name, interruptScan := range map[string]func(*slowScanFixture){
		"read error":   func(f *slowScanFixture) { f.failsReads.Store(true) },
		"cancellation": (*slowScanFixture).closeHost,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startSlowScanFixture(t)
				d := f.getDisk()
				interruptScan(f)
				<-d.Context().Done()
				f.closeHost()
				requireEqual(t, "isComplete", f.filter.isComplete.Load(), false)
				requireEqual(t, "the disk has digests", d.digests.ranges != nil || len(d.digests.built) > 0, false)
				f.failsReads.Store(false)
				f.restart()
				f.requireAllKeysInFilter(slowScanRecordCount)
			})
		})
	}
}

func TestDigestsBeyondTheirMemoryGetLargerRanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const keySize = 8 << 10
		f, _ := startVotingFixture(t)
		f.options.CacheBytes = minDigestBytes
		f.restart()
		keyCount := 0
		for index := 0; keyCount < 2*minDigestBytes/keySize; index++ {
			// Each of these keys starts a range of the lowest level.
			if name := fmt.Sprintf("%-*d", keySize, index); xxh3.HashStringSeed(string(newObjectKey(name)), uint64(f.getDisk().digests.seed))%64 == 0 {
				f.write(name, record.KindValue, 1)
				keyCount++
			}
		}
		for _, phase := range []string{"writes", "start"} {
			f.requireAllKeysInFilter(keyCount)
			synctest.Wait()
			d := f.getDisk()
			result, hasDigests := d.readRangeDigest(new(newFullScan()))
			requireEqual(t, "hasDigests after the "+phase, hasDigests, true)
			requireEqual(t, "the level has risen", result.DigestLevel > 0 && d.digests.ranges.GetMemorySize() <= minDigestBytes, true)
			f.requireExactDigest(d, diskapi.ScanRequest{Start: newObjectKey("5"), End: newObjectKey("6"), Limit: 1000})
			f.restart()
		}
	})
}

func TestNonVotingDiskSendsItsRunUntilItHasDigests(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startSlowScanFixture(t)
		request := newFullScan()
		request.Limit, request.ComparesDigests, request.SendsDigest, request.AllowsNonVoting = 100, true, []bool{true}, true
		names, result := f.scanNames(request)
		requireEqual(t, "record count and digest size during the scan", [2]int{len(names), len(result.Digest)}, [2]int{100, 0})

		f.requireSuccess(f.host.WaitForRangeDigests(t.Context(), layout.DiskID{}))
		changes := append(newValueChanges("!catch-up %d", 1), diskapi.Change{Key: newObjectKey("00001")})
		f.requireSuccess(f.host.StoreCatchUpRecords(t.Context(), layout.DiskID{}, result.Cursor.BootID, changes, true))
		f.requireExactDigest(f.getDisk(), request)
		request.AllowsNonVoting = false
		_, isAnswered := f.getDisk().readRangeDigest(&request)
		requireEqual(t, "isAnswered without AllowsNonVoting", isAnswered, false)
	})
}
