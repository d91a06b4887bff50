package disk

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/record"
)

// The tables of an open index vanish, so that each compaction fails before it creates a file.
func TestFailedCompactionIsRetriedAfterADelay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const maxAttemptCount = 1000
		requireNoError := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		files := vfs.NewMem()
		options := newPebbleOptions(newGuardedFS(files), slog.New(slog.DiscardHandler))
		options.DisableTableStats = true // They would keep the tables open.
		var attemptCount atomic.Int64
		options.EventListener.CompactionBegin = func(pebble.CompactionInfo) {
			if attemptCount.Add(1) > maxAttemptCount {
				panic("compactions are retried without a delay, so simulated time cannot advance")
			}
		}
		database, err := pebble.Open("/", options)
		requireNoError(err)
		for attemptCount.Load() == 0 {
			names, err := files.List("/")
			requireNoError(err)
			for _, name := range names {
				if strings.HasSuffix(name, tableSuffix) {
					requireNoError(files.Remove(name))
				}
			}
			requireNoError(database.Set([]byte("key"), nil, pebble.NoSync))
			requireNoError(database.Flush())
			synctest.Wait()
		}
		time.Sleep(time.Second)
		if actual := attemptCount.Load(); actual < 2 {
			t.Errorf("expected a repeated compaction, actual %d attempts", actual)
		}
		_ = database.Close() // The index has failed.
	})
}

// fullCompactionFS has no space for the output of a compaction.
type fullCompactionFS struct{ vfs.FS }

func (f fullCompactionFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionWriteCategory {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name, category)
}

func TestCompactionWithoutSpaceIsRetriedRarely(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newHostFixture(t, fullCompactionFS{vfs.NewMem()}, "/disk")
		f.openHost()
		f.startVoting()
		d := f.getDisk()
		for counter := uint64(1); d.database.Metrics().Compact.FailedCount == 0; counter++ {
			f.write("a", record.KindValue, counter)
			f.requireSuccess(d.database.Flush())
			synctest.Wait()
		}
		time.Sleep(time.Minute)
		if failedCount := d.database.Metrics().Compact.FailedCount; failedCount < 2 || failedCount > 10 {
			t.Errorf("expected a few refused compactions in a minute, actual %d", failedCount)
		}
		f.requireSuccess(d.guard.getFailure())
	})
}
