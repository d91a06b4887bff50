package disk

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/record"
)

// Another program can fill a small file system between two health checks.
func TestSmallFileSystemAlwaysKeepsRoomForACompaction(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 64 << 20, AvailBytes: 56 << 20})
		time.Sleep(time.Second)
		d, name := f.getDisk(), make([]byte, space.LargeBallastSize)
		initialCount := d.space.CountLargeFiles()
		_, _ = rand.NewChaCha8([32]byte{}).Read(name) // It never fails.
		f.write(string(name), record.KindValue, 1)
		f.countKeys(keyspace.Record)
		time.Sleep(time.Second)
		requireEqual(t, "the ballast has grown by twice the record", d.space.CountLargeFiles() >= initialCount+2, true)
	})
}

func TestDeletesWithoutTheReserveExtendNoJournalFile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const keyCount = 200
		f, memory := startVotingFixture(t)
		memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 32 << 20})
		time.Sleep(time.Second)
		d := f.getDisk()
		requireNoExtension := func() {
			for _, path := range f.listIndexFiles("journal") {
				if size := len(f.readFile(path)); size > minSegmentSize {
					t.Fatalf("%s has %d bytes, expected at most %d", path, size, minSegmentSize)
				}
			}
		}
		// The commits queue up behind this batch.
		f.mutate(func(*batch) {
			for counter := range uint64(keyCount) {
				deleted := newWrite(fmt.Sprint(counter, strings.Repeat("k", 1000)), record.KindTombstone, 1+counter)
				d.commit(new(deleted.newCommit()), func(*diskapi.StateReply, error) {})
			}
		})
		f.mutate(func(b *batch) { b.editState().Floor = keyCount })
		requireNoExtension()
		droppedCount, err := d.dropTombstones(t.Context(), 0)
		f.requireSuccess(err)
		requireEqual(t, "droppedCount", droppedCount, keyCount)
		requireNoExtension()
	})
}
