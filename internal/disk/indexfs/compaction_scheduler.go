package indexfs

import (
	"strings"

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
