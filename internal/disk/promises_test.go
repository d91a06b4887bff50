package disk

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/record"
)

// A move drops the records of out-of-range keys before their promises, and a catch-up may copy promises before records.
// Either makes every recently copied key contested at once.
func TestContestedKeysAllocateLinearMemory(t *testing.T) {
	const keyCount, maxBytesPerKey = 4000, 32 << 10
	f, _ := startVotingFixture(t)
	storeRecords := func(space record.Space, kind record.Kind) {
		f.mutate(func(b *batch) {
			for index := range keyCount {
				stored := record.Record{Kind: kind, Version: record.Version{Counter: 11, WriteID: record.WriteID{1}}}
				f.requireSuccess(b.replaceRecord(record.NewKey(space, 1, fmt.Sprint(index)), stored))
			}
		})
	}
	for _, step := range []struct {
		name          string
		run           func()
		expectedCount int
	}{
		{"promises", func() { storeRecords(record.SpacePromise, record.KindTombstone) }, keyCount},
		{"restart", func() { f.restart(); f.startVoting() }, keyCount},
		{"records", func() { storeRecords(record.SpaceObject, record.KindValue) }, 0},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		step.run()
		runtime.ReadMemStats(&after)
		bytesPerKey := (after.TotalAlloc - before.TotalAlloc) / keyCount
		if bytesPerKey > maxBytesPerKey {
			t.Errorf("%s: expected at most %d allocated bytes per key, actual %d", step.name, maxBytesPerKey, bytesPerKey)
		}
		_, result := f.scanNames(diskapi.ScanRequest{Start: objectsStart, End: objectsEnd, Limit: 2 * keyCount})
		requireEqual(t, step.name+": contested keys", len(result.ContestedKeys), step.expectedCount)
	}
}

// Listings wait for a reproposal, and no purge comes while a disk of the set is down.
func TestDiskThatAwaitsAPurgeAcceptsAReproposal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		name := make([]byte, space.LargeBallastSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(name) // It never fails.
		f.write(string(name), record.KindValue, 2)
		f.write("a", record.KindTombstone, 4)
		f.write("b", record.KindTombstone, 6)
		f.countKeys(keyspace.Record)
		time.Sleep(time.Second)
		memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: f.getDisk().indexFS.GetTableBytes()})
		time.Sleep(time.Second)
		f.requireError(f.tryWrite(newWrite("c", record.KindTombstone, 8)), diskapi.ErrFull)
		f.requireSuccess(f.tryWrite(newWrite("c", record.KindTombstone, record.GetReproposalCounter(8))))
	})
}

// A promise has the write id of its source, of which the disk may hold only a prepare so far.
func TestRepeatedPromiseKeepsThePrepareOfItsSource(t *testing.T) {
	f, _ := startVotingFixture(t)
	source := newWrite("a", record.KindObject, 2)
	mustCall(f, diskapi.Prepare, source.newPrepare())
	promise := record.Promise(record.Version{Counter: 10, WriteID: source.getID()})
	for range 2 {
		mustCall(f, diskapi.InspectKey, diskapi.InspectKeyRequest{Key: source.key, Promise: promise, MaxVersion: source.record.Version})
	}
	payload := mustCall(f, diskapi.ReadPayload, diskapi.ReadPayloadRequest{WriteID: source.getID()})
	requireEqual(t, "shard of the source", string(payload.Shard), source.getShard())
	requireEqual(t, "prepare count", f.countKeys(keyspace.Prepare), 1)
}

// A feed counts no change below the bound, so the promises that exclude no record must leave it alone.
func TestExcludedBoundCoversOnlyRecordsThatWereContested(t *testing.T) {
	f, _ := startVotingFixture(t)
	storeRecord := func(space record.Space, name string, counter uint64, writeID byte) {
		f.mutate(func(b *batch) {
			stored := record.Record{Kind: record.KindTombstone, Version: record.Version{Counter: counter, WriteID: record.WriteID{writeID}}}
			f.requireSuccess(b.replaceRecord(record.NewKey(space, 1, name), stored))
		})
	}
	requireBound := func(step string, expected uint64) {
		result, err := f.getDisk().readChanges(diskapi.Cursor{}, 1)
		f.requireSuccess(err)
		requireEqual(t, "bound after "+step, result.ExcludedBound, expected)
	}
	storeRecord(record.SpaceObject, "a", 10, 1)
	storeRecord(record.SpacePromise, "a", 100, 1)
	requireBound("a promise to the successor of the record", 0)
	storeRecord(record.SpaceObject, "a", 20, 2)
	storeRecord(record.SpaceObject, "a", 30, 3)
	storeRecord(record.SpaceObject, "a", 100, 4)
	requireBound("excluded records that were replaced", 31)
	storeRecord(record.SpaceObject, "b", 40, 5)
	storeRecord(record.SpacePromise, "b", 110, 6)
	requireBound("a promise that excludes the record", 41)
	storeRecord(record.SpaceObject, "b", 110, 7)
	f.restart()
	f.startVoting()
	requireBound("a restart", 110)
}
