package disk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

// runWorkload writes until the first error, through new journal segments and payload files, a checkpoint and a compaction, and returns the acknowledged writes.
func (f *hostFixture) runWorkload() (acknowledged []testWrite, err error) {
	d, err := f.host.GetDisk(layout.DiskID{})
	if err == nil {
		err = d.VoteWithoutCatchUp(f.Context())
	}
	for counter := uint64(1); counter <= 3 && err == nil; counter++ {
		written := newWrite(fmt.Sprint(counter), record.KindObject, counter)
		if err = f.tryWriteLargeObject(written); err != nil {
			break
		}
		acknowledged = append(acknowledged, written)
		if counter == 1 {
			// The key fills a journal segment, and the payload a file of the payload log.
			filler := newWrite(strings.Repeat("f", segmentsPerCheckpoint*minSegmentSize), record.KindObject, 100).newPrepare()
			filler.Payload.Shard = make([]byte, payloadlog.MinFileSize)
			_, err = call(f, diskapi.Prepare, filler)
		}
		if counter == 2 && d.acquire() == nil {
			_ = d.database.Compact(d.Context(), []byte("a"), []byte("z"), false) // A failure shows in the next call.
			d.release()
		}
	}
	return acknowledged, err
}

func TestEveryIOFailureIsContained(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, isPermanent := range []bool{false, true} {
		t.Run(fmt.Sprintf("permanent=%t", isPermanent), func(t *testing.T) {
			t.Parallel()
			for failedIndex, wasInjected := int64(1), true; wasInjected && !t.Failed(); failedIndex++ {
				synctest.Test(t, func(t *testing.T) { wasInjected = runWithFailure(t, failedIndex, isPermanent) })
			}
		})
	}
}

// runWithFailure fails the I/O operation with the given index, and checks that no acknowledged write is lost.
func runWithFailure(t *testing.T, failedIndex int64, isPermanent bool) (wasInjected bool) {
	memory := vfs.NewCrashableMem()
	f := newHostFixture(t, memory, "/disk")
	var operationCount atomic.Int64
	var isRepaired atomic.Bool
	f.options.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
		if index := operationCount.Add(1); !isRepaired.Load() && (index == failedIndex || isPermanent && index > failedIndex) {
			return syscall.EIO
		}
		return nil
	}))
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("failedIndex=%d", failedIndex)
		}
	})
	f.openHost()
	acknowledged, err := f.runWorkload()
	if wasInjected = operationCount.Load() >= failedIndex; err != nil {
		f.requireError(err, diskapi.ErrOffline)
	}
	atFailure := memory.CrashClone(vfs.CrashCloneCfg{})
	requireAcknowledged := func() {
		for _, written := range acknowledged {
			f.requireStored(written)
			requireEqual(t, "segment", f.readSegment(written, 0), "data")
		}
	}
	isRepaired.Store(true)
	time.Sleep(2 * maxReopenDelay)
	f.startVoting()
	requireAcknowledged()
	f.restartAfterPowerLoss(atFailure)
	requireAcknowledged()
	return wasInjected
}

// A power loss may keep any part of the unsynced data. That is never taken for corruption.
func TestPowerLossKeepsAcknowledgedWrites(t *testing.T) {
	for seed := range uint64(20) {
		memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 0))
		f := newHostFixture(t, memory, "/disk")
		var operationCount, acknowledgedCount, countAtLoss atomic.Int64
		var survivor atomic.Pointer[vfs.MemFS]
		lossIndex := 1 + random.Int64N(1200)
		f.options.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
			if operationCount.Add(1) == lossIndex {
				countAtLoss.Store(acknowledgedCount.Load())
				survivor.Store(memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
			}
			return nil
		}))
		f.openHost()
		f.startVoting()
		padding := strings.Repeat("x", 1000)
		for survivor.Load() == nil {
			counter := acknowledgedCount.Load() + 1
			f.write(fmt.Sprint(padding, counter), record.KindObject, uint64(counter))
			acknowledgedCount.Store(counter)
		}
		f.restartAfterPowerLoss(survivor.Load())
		for counter := int64(1); counter <= countAtLoss.Load(); counter++ {
			f.requireStored(newWrite(fmt.Sprint(padding, counter), record.KindObject, uint64(counter)))
		}
		f.closeHost()
	}
}

func (f *hostFixture) readFile(path string) []byte {
	content, err := f.options.FS.(*vfs.MemFS).UnsafeGetFileDataBuffer(path)
	f.requireSuccess(err)
	return slices.Clone(content)
}

func (f *hostFixture) writeFile(path string, content []byte) {
	file, err := f.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	f.requireSuccess(err)
	_, err = file.Write(content)
	f.requireSuccess(errors.Join(err, file.Close()))
}

// After damage to any index file the disk is either blank, with its shard files, or has all its records (I12).
func TestDamagedIndexIsWholeOrBlank(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const writeCount = 40
	original, memory := startVotingFixture(t)
	first := newWrite("01", record.KindObject, 1)
	original.requireSuccess(original.tryWriteLargeObject(first))
	for counter := uint64(2); counter <= writeCount; counter++ {
		original.write(fmt.Sprintf("%02d", counter), record.KindObject, counter)
		switch counter {
		case 10:
			original.countKeys(keyspace.Prepare)
		case 20:
			original.requireSuccess(original.getDisk().database.Flush())
		case 25, 30:
			original.mutate(func(b *batch) { b.setMetadata("filler", make([]byte, minSegmentSize*3/4)) })
		}
	}
	original.closeHost()
	names, err := memory.List("/disk/" + identity.IndexDirectory)
	original.requireSuccess(err)
	damages := map[string]func([]byte, int) []byte{
		"flip":     func(content []byte, offset int) []byte { content[offset] ^= 4; return content },
		"truncate": func(content []byte, offset int) []byte { return content[:offset] },
		"delete":   nil,
	}
	outcomes := map[bool]int{}
	for _, name := range names {
		for damageName, damage := range damages {
			for eighth := range 8 {
				synctest.Test(t, func(t *testing.T) {
					f := &hostFixture{TB: t, options: original.options}
					f.options.FS = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
					path := "/disk/" + identity.IndexDirectory + "/" + name
					if content := f.readFile(path); damage == nil {
						f.requireSuccess(f.options.FS.Remove(path))
					} else if len(content) > 0 {
						f.writeFile(path, damage(content, (len(content)-1)*eighth/7))
					}
					f.openHost()
					defer f.closeHost()
					// Damage in a table shows when its block is read.
					if d, err := f.host.GetDisk(layout.DiskID{}); err == nil {
						_ = d.readIndex(nil, func(index reader) error {
							for valid := index.First(); valid; {
								valid = index.Next()
							}
							return nil
						})
					}
					time.Sleep(maxReopenDelay)
					request := newFullScan()
					request.AllowsNonVoting = true
					stored, result := f.scanNames(request)
					for index, actual := range stored {
						requireEqual(t, fmt.Sprintf("%s %s at %d/7: key", damageName, name, eighth), actual, fmt.Sprintf("%02d", index+1))
					}
					requireEqual(t, "segment", f.readSegment(first, 0), "data")
					requireEqual(t, fmt.Sprintf("%s %s at %d/7: WasComplete", damageName, name, eighth), result.State.WasComplete, len(stored) == writeCount)
					outcomes[result.State.WasComplete]++
				})
			}
		}
	}
	if len(outcomes) != 2 {
		t.Fatalf("expected blank and whole disks, actual outcomes %v", outcomes)
	}
}

func TestFullDiskRefusesOnlyPayloads(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		setAvailable := func(size uint64) {
			memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 8 << 30, AvailBytes: size})
			time.Sleep(2 * healthCheckInterval)
		}
		setAvailable(1 << 30)
		requireEqual(t, "AvailableBytes", f.host.GetStatus()[0].AvailableBytes, 1<<30-space.ComputeReserve(8<<30))
		stored := f.write("a", record.KindObject, 1)
		f.requireSuccess(f.tryWrite(newSizedWrite("large", 10, 100<<10)))
		setAvailable(100 << 20)
		status := f.host.GetStatus()[0]
		requireEqual(t, "full and without available bytes", status.IsFull && status.AvailableBytes == 0, true)
		f.requireError(f.tryWrite(newWrite("b", record.KindObject, 2)), diskapi.ErrFull)
		f.requireError(f.tryWriteSegment(stored, 0, 0, "data"), diskapi.ErrFull)
		setAvailable(0)
		f.write("large", record.KindTombstone, 11)
		f.write("b", record.KindValue, 4)
		time.Sleep(time.Minute)
		f.requireStored(stored)
		requireEqual(t, "the deleted payload is reclaimed", f.measureFiles("payloads") < 10<<10, true)
		setAvailable(1 << 30)
		f.write("b", record.KindObject, 5)
	})
}
