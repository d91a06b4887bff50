package disk

import (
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
