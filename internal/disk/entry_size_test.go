package disk

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

func (f *hostFixture) newStep(marks []diskapi.OrphanMark) diskapi.AdvanceRequest {
	state := f.getDisk().view.Load().state
	return diskapi.AdvanceRequest{BootID: state.BootID, KnownBoots: state.KnownBoots, OrphanMarks: marks}
}

func TestLargeRequestsWithoutTheReserveExtendNoJournalFile(t *testing.T) {
	t.Parallel()
	const itemCount = 200
	var items []diskapi.WriteBackItem
	var changes []diskapi.Change
	var marks []diskapi.OrphanMark
	for counter := range uint64(itemCount) {
		written := newWrite(fmt.Sprint(counter, strings.Repeat("k", 1000)), record.KindObject, 1+counter)
		items = append(items, diskapi.WriteBackItem{Key: written.key, Record: written.record, HolderBoots: []uint32{0, 2}})
		changes = append(changes, diskapi.Change{Key: written.key, Record: written.record})
		marks = append(marks, diskapi.OrphanMark{WriteID: written.getID(), Key: written.key})
	}
	for name, request := range map[string]struct {
		needsVote bool
		space     keyspace.Prefix
		send      func(*hostFixture)
	}{
		"write-back": {true, keyspace.Record, func(f *hostFixture) {
			isAccepted := mustCall(f, diskapi.WriteBack, diskapi.WriteBackRequest{Items: items}).IsAccepted
			requireEqual(f, "each item is accepted", slices.Equal(isAccepted, slices.Repeat([]bool{true}, itemCount)), true)
		}},
		"orphan marks": {true, keyspace.OrphanMark, func(f *hostFixture) { mustCall(f, diskapi.Advance, f.newStep(marks)) }},
		"records of a catch-up": {false, keyspace.Record, func(f *hostFixture) {
			f.requireSuccess(f.host.StoreCatchUpRecords(f.Context(), layout.DiskID{}, f.newStep(nil).BootID, changes, false))
		}},
		"orphan marks of a catch-up": {false, keyspace.OrphanMark, func(f *hostFixture) {
			f.requireSuccess(f.host.FinishCatchUp(f.Context(), new(f.newStep(marks)), 0, nil))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				memory := vfs.NewMem()
				memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 32 << 20})
				f := newHostFixture(t, memory, "/disk")
				if f.openHost(); request.needsVote {
					f.startVoting()
				}
				request.send(f)
				for _, path := range f.listIndexFiles("journal") {
					if size := len(f.readFile(path)); size > minSegmentSize {
						t.Errorf("%s has %d bytes, expected at most %d", path, size, minSegmentSize)
					}
				}
				requireEqual(t, "stored items", f.countKeys(request.space), itemCount)
			})
		})
	}
}
