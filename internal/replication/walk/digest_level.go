package walk

import (
	"sync"
	"time"
)

// digestLevelLifetime is how long a walker requests a digest level after a disk has last reported it.
const digestLevelLifetime = time.Minute

// digestLevel is the highest level of range digests that a disk has recently reported. The disks of a set raise their
// levels at different times, and match only if all answer at the highest. It is safe for concurrent use.
type digestLevel struct {
	mutex      sync.Mutex // guards the fields below
	level      int8
	reportTime time.Time
}

func (l *digestLevel) getLevel() int8 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.level > 0 && time.Since(l.reportTime) > digestLevelLifetime {
		l.level = 0
	}
	return l.level
}

func (l *digestLevel) recordLevel(reported int8) {
	if reported == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if reported >= l.level {
		l.level, l.reportTime = reported, time.Now()
	}
}
