package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/identity"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

// The tests in this file change the files of a running disk from outside (I12).

// The next write would extend the file again, before a health check could see its size.
func TestTruncatedPayloadFileIsNotExtendedOverTheHole(t *testing.T) {
	f := newHostFixture(t, vfs.Default, t.TempDir())
	f.openHost()
	f.startVoting()
	damaged := f.getDisk()
	f.requireSuccess(f.tryWrite(newSizedWrite("a", 1, 2*minSyncedPayloadSize)))
	f.requireSuccess(os.Truncate(f.listIndexFiles("payloads")[0], 0))
	if err := f.tryWrite(newSizedWrite("b", 2, 2*minSyncedPayloadSize)); err == nil {
		t.Fatal("the disk acknowledged a write after it had lost a payload")
	}
	f.waitForNextBoot(damaged)
	f.startVoting()
	f.requireSuccess(f.tryWrite(newSizedWrite("c", 3, 4*minSyncedPayloadSize)))
	f.restart()
	f.requireQueuedForRepair(newWrite("a", record.KindObject, 1))
}

// A start would discard an index without its identity, perhaps on all disks of a set at once.
func TestDeletedIdentityFilesAreWrittenAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		stored := f.write("a", record.KindObject, 1)
		f.requireSuccess(errors.Join(memory.Remove("/disk/"+identity.FileName), memory.Remove("/disk/"+identity.BackupFileName)))
		time.Sleep(10 * time.Second)
		f.restart()
		f.requireStored(stored)
	})
}

// The copy keeps every inode, and the journal keeps its size.
func TestCopyOverARunningDiskEndsItsBoot(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	path := t.TempDir()
	f := newHostFixture(t, vfs.Default, path)
	f.openHost()
	f.startVoting()
	overwritten, contents := f.getDisk(), map[string][]byte{}
	for _, name := range append(f.listIndexFiles("journal"), filepath.Join(path, identity.FileName)) {
		content, err := os.ReadFile(name)
		f.requireSuccess(err)
		contents[name] = content
	}
	f.write("a", record.KindTombstone, 1)
	// A file system's timestamps advance in ticks.
	time.Sleep(20 * time.Millisecond)
	for name, content := range contents {
		f.requireSuccess(os.WriteFile(name, content, 0o600))
	}
	f.waitForNextBoot(overwritten)
}
