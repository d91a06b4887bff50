package indexfs

import (
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble 2.1.7 caches the compaction that waits for its turn. If that is a manual one whose DB.Compact then fails or is
// cancelled, DB.Schedule panics with stalePickMessage. It has by then emptied the cache, and changed nothing else.
const stalePickMessage = "did not find manual compaction"

// repickingScheduler keeps that panic from ending the process.
type repickingScheduler struct{ pebble.CompactionScheduler }

func (s repickingScheduler) Register(goroutineCount int, database pebble.DBForCompaction) {
	s.CompactionScheduler.Register(goroutineCount, repickingDatabase{database})
}

type repickingDatabase struct{ pebble.DBForCompaction }

func (d repickingDatabase) Schedule(grant pebble.CompactionGrantHandle) (isStarted bool) {
	defer func() {
		cause := recover()
		if err, isError := cause.(error); isError && strings.Contains(err.Error(), stalePickMessage) {
			// Pebble asks for no further grant while it waits for this one.
			isStarted = d.Schedule(grant)
		} else if cause != nil {
			panic(cause)
		}
	}()
	return d.DBForCompaction.Schedule(grant)
}

// CompactionGate is a scheduler that starts no compaction while it is closed, not even a manual one. It is safe for concurrent use.
type CompactionGate struct {
	pebble.CompactionScheduler
	isClosed atomic.Bool
}

// AddCompactionGate puts an open gate before the scheduler of options.
func AddCompactionGate(options *pebble.Options) *CompactionGate {
	gate := &CompactionGate{CompactionScheduler: options.Experimental.CompactionScheduler}
	options.Experimental.CompactionScheduler = gate
	return gate
}

// SetClosed closes or opens the gate. The database must be open, and the caller must not be one of its callbacks.
func (g *CompactionGate) SetClosed(isClosed bool) {
	if wasClosed := g.isClosed.Swap(isClosed); isClosed || !wasClosed {
		return
	}
	// Pebble asks for no further grant after a refusal. The end of any grant starts the compaction that waits.
	if isGranted, grant := g.CompactionScheduler.TrySchedule(); isGranted {
		grant.Done()
	}
}

// Register implements pebble.CompactionScheduler.
func (g *CompactionGate) Register(goroutineCount int, database pebble.DBForCompaction) {
	g.CompactionScheduler.Register(goroutineCount, gatedDatabase{database, g})
}

// TrySchedule implements pebble.CompactionScheduler.
func (g *CompactionGate) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if g.isClosed.Load() {
		return false, nil
	}
	return g.CompactionScheduler.TrySchedule()
}

type gatedDatabase struct {
	pebble.DBForCompaction
	gate *CompactionGate
}

func (d gatedDatabase) Schedule(grant pebble.CompactionGrantHandle) bool {
	return !d.gate.isClosed.Load() && d.DBForCompaction.Schedule(grant)
}
