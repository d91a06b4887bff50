package object

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/disk/disktest"
)

// The store has one buffer, which each slow upload would hold for a minute. From write maxWriteCount on, the spill files are full.
func TestSlowUploadsDoNotExcludeOthers(t *testing.T) {
	t.Parallel()
	const unlimitedCount = 1 << 30
	for maxWriteCount, slowCount := range map[int32]int{unlimitedCount: 4, 0: 1, 5: 1} {
		var writeCount atomic.Int32
		fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && writeCount.Add(1) > maxWriteCount {
				return errorfs.ErrInjected
			}
			return nil
		}))
		options := Options{BufferBytes: 4 << 20, FileSystem: fileSystem, SpillDirectory: "cache"}
		runFixture(t, disktest.Options{SetSize: 4, Parity: 1}, options, func(f *fixture) {
			data := newData(1<<20 + 300_000)
			var uploads sync.WaitGroup
			for index := range slowCount {
				uploads.Go(func() {
					body := Body{Reader: slowBuffer{bytes.NewBuffer(data[index:])}, Size: int64(len(data) - index), InterruptIfStalled: func() bool { return false }}
					if _, err := f.store.Put(f.Context(), testBucket, fmt.Sprint(index), nil, body); err != nil {
						f.Errorf("maxWriteCount=%d, slow upload %d: %v", maxWriteCount, index, err)
					}
				})
			}
			time.Sleep(5 * time.Second)
			if _, err := f.store.Put(f.Context(), testBucket, "fast", nil, newBody(data)); err != nil && maxWriteCount == unlimitedCount {
				f.Errorf("fast upload: %v", err)
			}
			uploads.Wait()
			for index := range slowCount {
				f.expectContent(fmt.Sprint(index), data[index:])
			}
			if names, _ := fileSystem.List("cache"); len(names) > 0 || writeCount.Load() == 0 {
				f.Errorf("writeCount=%d, remaining spill files: %q", writeCount.Load(), names)
			}
		})
	}
}
