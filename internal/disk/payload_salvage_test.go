package disk

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

// removeManifest stops the disk, and makes its index unusable.
func (f *hostFixture) removeManifest() {
	f.closeHost()
	for _, path := range f.listIndexFiles("MANIFEST") {
		f.requireSuccess(f.options.FS.Remove(path))
	}
}

func (f *hostFixture) writeObjects(count uint64, shardSize int) (writes []testWrite) {
	for counter := range count {
		writes = append(writes, newSizedWrite(fmt.Sprint(counter), 1+counter, shardSize))
		f.requireSuccess(f.tryWrite(writes[counter]))
	}
	return writes
}

func (f *hostFixture) countReadablePayloads(writes []testWrite) (count int) {
	for _, written := range writes {
		if payload, err := call(f, diskapi.ReadPayload, diskapi.ReadPayloadRequest{WriteID: written.getID()}); err == nil && string(payload.Shard) == written.getShard() {
			count++
		}
	}
	return count
}

func TestHealingReusesSalvagedPayloadsAndFreesTheOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const shardSize, keptCount = 100 << 10, 15
		f, memory := startVotingFixture(t)
		writes := f.writeObjects(30, shardSize)
		measureDisk := func() int64 { return estimateTreeSize(memory, "/disk", new(1<<20)) }
		sizeBefore := measureDisk()
		f.removeManifest()
		f.openHost()
		requireEqual(t, "live records", f.host.GetStatus()[0].LiveRecords, 0)
		f.startVoting()
		for _, written := range writes[:keptCount] {
			f.writeBack(written, 1)
		}
		for index, written := range writes[:keptCount] {
			if index == keptCount*2/3 {
				requireEqual(t, "the rebuilds took no space", measureDisk() < sizeBefore+3*shardSize, true)
				time.Sleep(2 * time.Minute)
			}
			requireEqual(t, "readable payloads before the rebuild", f.countReadablePayloads(writes[:keptCount]), keptCount)
			mustCall(f, diskapi.StorePayload, written.newPrepare())
		}
		time.Sleep(2 * time.Minute)
		f.restart()
		requireEqual(t, "readable payloads", f.countReadablePayloads(writes), keptCount)
		requireEqual(t, "the payloads without a record are freed", f.measureFiles("payloads") <= keptCount*shardSize*4/3, true)
	})
}

func TestSalvageSkipsOnlyDamagedFrames(t *testing.T) {
	f, _ := startVotingFixture(t)
	writes := f.writeObjects(8, minSyncedPayloadSize)
	f.removeManifest()
	path := f.listIndexFiles("payloads")[0]
	content := f.readFile(path)
	const headerSizeOffset = 2 + 4 + len(record.WriteID{}) // It follows the marker, the checksum and the write id.
	content[headerSizeOffset] ^= 0x80
	content[len(content)*9/16] ^= 1
	f.writeFile(path, content[:len(content)-1])
	f.openHost()
	requireEqual(t, "readable payloads", f.countReadablePayloads(writes), len(writes)-3)
}

// Each crash is followed by the loss of the new index too.
func TestSalvageSurvivesACrashAtEveryOperation(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	original, memory := startVotingFixture(t)
	writes := original.writeObjects(2, minSyncedPayloadSize)
	writes = append(writes, original.write("only in the journal", record.KindObject, 3))
	memory = memory.CrashClone(vfs.CrashCloneCfg{})
	original.options.FS = memory
	original.removeManifest()
	check := func(fileSystem vfs.FS, losesIndex bool) {
		synctest.Test(t, func(t *testing.T) {
			f := &hostFixture{TB: t, options: original.options}
			f.options.FS = fileSystem
			if _, err := fileSystem.Stat("/disk/" + identity.IndexDirectory); err == nil && losesIndex {
				f.removeManifest()
			}
			f.openHost()
			defer f.closeHost()
			requireEqual(t, "readable payloads", f.countReadablePayloads(writes), len(writes))
		})
	}
	survivors := make(chan *vfs.MemFS, 10000)
	check(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, keptPercent := range []int{0, 0, 100, 100} {
				survivors <- memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: rand.New(rand.NewPCG(0, 0))})
			}
		}
		return nil
	})), false)
	close(survivors)
	for survivor := range survivors {
		check(survivor, len(survivors)%2 == 0)
	}
}

// A recovery would delete an object whose payload counted as absent.
func TestUnfinishedScanReportsNoPayloadAsAbsent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		writes := f.writeObjects(1, minSyncedPayloadSize)
		f.removeManifest()
		f.options.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "payloads") {
				time.Sleep(salvageOpenTimeout * 3 / 4)
			}
			return nil
		}))
		f.openHost()
		_, err := call(f, diskapi.ReadPayload, diskapi.ReadPayloadRequest{WriteID: writes[0].getID()})
		f.requireError(err, diskapi.ErrNotVoting)
		time.Sleep(time.Minute)
		requireEqual(t, "readable payloads", f.countReadablePayloads(writes), 1)
	})
}

func TestPayloadsOfEarlierReleasesSurviveTheirIndex(t *testing.T) {
	t.Parallel()
	for index, release := range []string{"0.1.0", "0.2.0"} {
		for _, isUpgraded := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s isUpgraded=%t", release, isUpgraded), func(t *testing.T) { checkReleasePayloadsAreSalvaged(t, release, index+1, isUpgraded) })
		}
	}
}

func checkReleasePayloadsAreSalvaged(t *testing.T, release string, formatVersion int, isUpgraded bool) {
	options, original := loadReleaseDisk(t, release, formatVersion)
	synctest.Test(t, func(t *testing.T) {
		f := &hostFixture{TB: t, options: options}
		f.options.FS = original.CrashClone(vfs.CrashCloneCfg{})
		f.openHost()
		defer f.closeHost()
		records, _, err := f.getDisk().listRecords("", diskapi.KeyspaceEnd, 1000, func(record.Key) bool { return true })
		f.requireSuccess(err)
		expected := map[*diskapi.Change]diskapi.Payload{}
		for _, stored := range records {
			if payload, err := call(f, diskapi.ReadPayload, diskapi.ReadPayloadRequest{WriteID: stored.Record.Version.WriteID}); err == nil && len(payload.Shard) > 0 {
				expected[&stored] = *payload
			}
		}
		requireEqual(t, "the fixture has several inline shards", len(expected) > 1, true)
		requirePayloads := func() {
			for stored, payload := range expected {
				actual := mustCall(f, diskapi.ReadPayload, diskapi.ReadPayloadRequest{WriteID: stored.Record.Version.WriteID})
				requireEqual(t, "payload of "+stored.Key.String(), bytes.Equal(actual.Header, payload.Header) && bytes.Equal(actual.Shard, payload.Shard), true)
			}
		}
		f.startVoting()
		if time.Sleep(time.Minute); !isUpgraded {
			f.options.FS = original
		}
		f.removeManifest()
		f.openHost()
		requirePayloads()
		f.startVoting()
		for stored := range expected {
			f.writeBack(testWrite{stored.Key, stored.Record}, 1)
		}
		time.Sleep(2 * time.Minute)
		requirePayloads()
		requireEqual(t, "location count", f.countKeys(keyspace.Payload), len(expected))
	})
}

func TestDamagedOptionsFileCostsNothing(t *testing.T) {
	f, _ := startVotingFixture(t)
	written := f.write("a", record.KindObject, 1)
	f.closeHost()
	for _, path := range f.listIndexFiles("OPTIONS") {
		f.writeFile(path, bytes.Replace(f.readFile(path), []byte("="), []byte("<"), 1))
	}
	f.restart()
	f.requireStored(written)
}

// A power loss during the next append destroys the sector in which the synced bytes end.
func TestTornLastSectorOfThePayloadLogIsRestored(t *testing.T) {
	for _, hasCheckpoint := range []bool{false, true} {
		f, _ := startVotingFixture(t)
		writes := f.writeObjects(2, minSyncedPayloadSize+100)
		if hasCheckpoint {
			f.countKeys(keyspace.Payload)
		}
		f.closeHost()
		path := f.listIndexFiles("payloads")[0]
		content := f.readFile(path)
		clear(content[len(content)/4096*4096:])
		f.writeFile(path, content)
		f.restart()
		requireEqual(t, fmt.Sprintf("readable payloads with hasCheckpoint=%t", hasCheckpoint), f.countReadablePayloads(writes), len(writes))
	}
}

func TestCollectorQueuesAnUnreadablePayload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var failsReads atomic.Bool
		f := newHostFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if failsReads.Load() && operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "payloads") {
				return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EBADMSG}
			}
			return nil
		})), "/disk")
		f.openHost()
		f.startVoting()
		writes := f.writeObjects(2, 2*minGarbageBytes)
		f.requireSuccess(f.host.CheckFailedReads(f.getDisk().id, nil))
		failsReads.Store(true)
		f.write("1", record.KindTombstone, 3)
		time.Sleep(2 * time.Minute)
		f.requireQueuedForRepair(writes[0])
	})
}

// requireQueuedForRepair checks that the disk is unhealthy until healing has received exactly the write expected.
func (f *hostFixture) requireQueuedForRepair(expected testWrite) {
	f.Helper()
	var queued []record.WriteID
	requireEqual(f, "HasUncheckedReads", f.host.HasUncheckedReads(f.getDisk().id), true)
	f.requireSuccess(f.host.CheckFailedReads(f.getDisk().id, func(ids []record.WriteID) error { queued = ids; return nil }))
	requireEqual(f, "queued writes", fmt.Sprint(queued), fmt.Sprint([]record.WriteID{expected.getID()}))
}

func TestDeletedActivePayloadFileCostsOnlyWhatTheJournalLacks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		damaged, synced := f.getDisk(), f.writeObjects(1, minSyncedPayloadSize)[0]
		journaled := []testWrite{f.write("a", record.KindObject, 2), f.write("b", record.KindObject, 3)}
		f.requireSuccess(memory.Remove(f.listIndexFiles("payloads")[0]))
		f.waitForNextBoot(damaged)
		f.restartAfterPowerLoss(memory)
		requireEqual(t, "readable payloads", f.countReadablePayloads(journaled), len(journaled))
		f.requireQueuedForRepair(synced)
	})
}

// No record tells the size of its header. After the restart only an estimate that is too low is left, as on a disk of 0.2.0.
func TestDeletedMetadataIsFreed(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, _ := startVotingFixture(t)
			time.Sleep(time.Minute)
			for counter := range uint64(200) {
				f.writeWithMetadata("a", 1+counter, 2000)
			}
			if f.write("a", record.KindTombstone, 1000); restarts {
				f.restart()
			}
			time.Sleep(20 * time.Second)
			requireEqual(t, fmt.Sprintf("bytes of payload files with restarts=%t", restarts), f.measureFiles("payloads"), 0)
		})
	}
}
