package disk

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

func TestReadOfASalvagedPayloadDelaysNoOtherWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const readTime = 200 * time.Millisecond
		f, memory := startVotingFixture(t)
		salvaged := f.writeObjects(1, minSyncedPayloadSize)[0]
		f.removeManifest()
		var isSlow atomic.Bool
		f.options.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "payloads") && isSlow.Swap(false) {
				time.Sleep(readTime)
			}
			return nil
		}))
		f.openHost()
		f.startVoting()
		f.writeBack(salvaged, 1)
		isSlow.Store(true)
		rebuilt := make(chan error)
		go func() {
			request := salvaged.newPrepare()
			request.IsRebuild = true
			_, err := call(f, diskapi.StorePayload, request)
			rebuilt <- err
		}()
		time.Sleep(readTime / 4)
		startTime := time.Now()
		err := f.tryWrite(newWrite("other", record.KindTombstone, 100))
		latency := time.Since(startTime)
		if f.requireSuccess(errors.Join(err, <-rebuilt)); latency > readTime/2 {
			t.Errorf("a delete of another key took %v beside a read of %v", latency, readTime)
		}
		requireEqual(t, "the salvaged payload was read", isSlow.Load(), false)
	})
}
