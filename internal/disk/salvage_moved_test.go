package disk

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/salvage"
)

// A subdirectory with a new index looks like the copy of a move, whose collector runs although it does not vote.
func TestSlowSalvageOfAMovedDiskKeepsItsPayloads(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		table := f.options.Layout.GetPlacement().NewSuccessor()
		child := layout.Set{ID: 1, Range: table.Sets[0].Range, Disks: slices.Clone(table.Sets[0].Disks)}
		child.Disks[0].Origin = child.ID
		table.NextSet, table.Moves = 2, []layout.Move{{Parent: table.Sets[0], Children: []layout.Set{child}}}
		f.requireSuccess(f.options.Layout.AdoptTable(table))
		openMovedDisk := func() (moved *Disk) {
			f.waitUntil("the moved disk is open", func() bool {
				moved, _ = f.host.OpenStoredDisk(layout.DiskID{Set: child.ID})
				return moved != nil
			})
			return moved
		}
		moved := openMovedDisk()
		var writes []testWrite
		for counter := range uint64(30) {
			written := newSizedWrite(fmt.Sprint(counter), 1+counter, 100<<10)
			prepare := written.newPrepare()
			copied := CopiedWrite{Change: diskapi.Change{Key: prepare.Key, Record: written.record}, ExportedPayload: diskapi.ExportedPayload{Payload: prepare.Payload}}
			f.requireSuccess(NewChildCopy(moved).StoreWrites(t.Context(), []CopiedWrite{copied}))
			writes = append(writes, written)
		}
		f.closeHost()
		f.requireSuccess(salvage.QuarantineIndex(memory, moved.path))
		const syncDelay = 10 * healthCheckInterval
		f.options.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpOpenDir && strings.HasSuffix(operation.Path, identity.QuarantineDirectory) {
				time.Sleep(syncDelay)
			}
			return nil
		}))
		f.openHost()
		moved = openMovedDisk()
		time.Sleep(time.Minute)
		for _, written := range writes {
			payload, err := moved.readPayload(&diskapi.ReadPayloadRequest{WriteID: written.getID()})
			f.requireSuccess(err)
			requireEqual(t, "the shard is intact", string(payload.Shard) == written.getShard(), true)
		}
	})
}
