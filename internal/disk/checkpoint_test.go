package disk

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/record"
	"shardwalk/internal/testkit/damagefs"
)

// The sectors with the last writes are zeroed. That costs nothing after a clean stop, and is noticed otherwise (I18).
func TestZeroedJournalEnd(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{"stop", "stop without a checkpoint", "idle crash", "crash"} {
		synctest.Test(t, func(t *testing.T) {
			f, memory := startVotingFixture(t)
			var last testWrite
			for counter := range uint64(3) {
				last = f.write(fmt.Sprint("name ", counter), record.KindTombstone, 1+counter)
			}
			firstName := "name 2"
			switch ending {
			case "stop":
				f.host.Close()
			case "stop without a checkpoint":
				f.closeHost()
			case "idle crash":
				time.Sleep(time.Second)
			default:
				firstName = "name 1"
			}
			f.options.FS = memory.CrashClone(vfs.CrashCloneCfg{})
			f.closeHost()
			path := f.listIndexFiles("journal")[0]
			for _, name := range []string{firstName, "name 2"} {
				for bytes.Contains(f.readFile(path), []byte(name)) {
					offset := bytes.Index(f.readFile(path), []byte(name))
					f.requireSuccess(damagefs.New(f.options.FS).Apply(damagefs.Zero, path, int64(offset&^511), 512))
				}
			}
			if f.openHost(); ending == "stop" || f.getDisk().GetState().WasComplete {
				f.startVoting()
				f.requireStored(last)
			}
		})
	}
}

// zeroJournalEnd zeroes the stopped disk's only segment from the block after the one that has name.
func (f *hostFixture) zeroJournalEnd(name string) {
	path := f.listIndexFiles("journal")[0]
	blockIndex := bytes.LastIndex(f.readFile(path), []byte(name))/damagefs.SectorSize + 1
	f.requireSuccess(damagefs.New(f.options.FS).Apply(damagefs.Zero, path, int64(blockIndex)*damagefs.SectorSize, maxSegmentSize))
}

func TestDamageOfUnusedBlocksIsHarmlessAfterAStop(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		stored := f.write("before the stop", record.KindObject, 1)
		f.host.Close()
		f.zeroJournalEnd("before the stop")
		f.restart()
		f.requireStored(stored)

		// The stop proves nothing about a later crash.
		f.write("after the stop", record.KindObject, 2)
		f.options.FS = memory.CrashClone(vfs.CrashCloneCfg{})
		f.closeHost()
		f.zeroJournalEnd("before the stop")
		f.openHost()
		requireEqual(t, "WasComplete", f.getDisk().GetState().WasComplete, false)
	})
}
