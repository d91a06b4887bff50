package indexfs

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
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
		options := NewPebbleOptions(NewGuard(files), slog.New(slog.DiscardHandler))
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
				if strings.HasSuffix(name, TableSuffix) {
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
