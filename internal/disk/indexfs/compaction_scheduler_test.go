package indexfs

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// refusingScheduler grants nothing, as if another compaction were running, and calls onRequest instead.
type refusingScheduler struct {
	pebble.CompactionScheduler
	database  pebble.DBForCompaction
	onRequest func()
}

func (s *refusingScheduler) Register(goroutineCount int, database pebble.DBForCompaction) {
	s.database = database
	s.CompactionScheduler.Register(goroutineCount, database)
}

func (s *refusingScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.onRequest()
	return false, nil
}

func TestGrantAfterACancelledManualCompactionStartsNothing(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	scheduler := &refusingScheduler{CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), onRequest: cancel}
	options := &pebble.Options{FS: vfs.NewMem(), DisableAutomaticCompactions: true}
	options.Experimental.CompactionScheduler = repickingScheduler{scheduler}
	database, err := pebble.Open("", options)
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close()
	if err := errors.Join(database.Set([]byte("key"), nil, nil), database.Flush()); err != nil {
		t.Fatal(err)
	}
	if err := database.Compact(ctx, []byte("a"), []byte("z"), true); !errors.Is(err, context.Canceled) {
		t.Fatalf("expected a cancelled compaction, actual error=%v", err)
	}
	if scheduler.database.Schedule(nil) {
		t.Error("expected no compaction to start")
	}
}
