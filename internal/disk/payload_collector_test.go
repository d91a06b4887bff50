package disk

import (
	"io/fs"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"
)

// A batch has sealed a file of the payload log and waits for the journal, so the index has no location in that file yet.
func TestCollectorKeepsTheFileOfABatchInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delaysNextAppend atomic.Bool
		f := newHostFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, "journal") && delaysNextAppend.Swap(false) {
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		})), "/disk")
		f.openHost()
		f.startVoting()
		written := newSizedWrite("a", 1, minPayloadFileSize+100)
		delaysNextAppend.Store(true)
		var writes errgroup.Group
		writes.Go(func() error { return f.tryWrite(written) })
		synctest.Wait()
		requireEqual(t, "file count", len(f.getDisk().payloads.listFiles()), 2)
		f.requireSuccess((&payloadCollector{disk: f.getDisk()}).runRound(0, minGarbageBytes))
		f.requireSuccess(writes.Wait())
		if size := f.measureFiles("payloads"); size < minPayloadFileSize {
			t.Fatalf("the payload log has %d bytes, expected the acknowledged shard of %d", size, minPayloadFileSize)
		}
		f.requireStored(written)
	})
}

// The numbers of a small log reach seven digits after a terabyte of overwrites.
func TestOpenRemovesUnlistedPayloadFiles(t *testing.T) {
	f, memory := startVotingFixture(t)
	path := f.getDisk().payloads.getPath(1_000_000)
	f.writeFile(path, []byte("garbage"))
	f.restart()
	_, err := memory.Stat(path)
	f.requireError(err, fs.ErrNotExist)
}

// A reader opens a file between the collector's eviction and its deletion. An open file would keep its space.
func TestLateReadKeepsNoCollectedFileOpen(t *testing.T) {
	f, _ := startVotingFixture(t)
	f.requireSuccess(f.tryWrite(newSizedWrite("a", 1, minPayloadFileSize+100)))
	payloads := &f.getDisk().payloads
	payloads.forgetFile(1)
	_, err := payloads.read(payloadLocation{fileNumber: 1, headerSize: 1})
	f.requireError(err, fs.ErrNotExist)
	requireEqual(t, "open file count", payloads.readers.files.Len(), 0)
}
