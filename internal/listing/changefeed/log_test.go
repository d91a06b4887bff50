package changefeed

import (
	"fmt"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
)

// Each of the first long keys must evict many short ones.
func TestEvictionBoundsTheBytesOfLongKeys(t *testing.T) {
	const keysPerLength = 20_000
	holder, reported := &Holder{log: newChangeLog(1)}, newRecord(1)
	log, first := holder.log, holder.getPositionLocked()
	for _, keyLength := range []int{10, 1024} {
		for index := range keysPerLength {
			log.addReport(layout.DiskID{}, newObjectKey(fmt.Sprintf("%0*d", keyLength, index)), &reported, 0, time.Time{})
		}
	}
	keyBytes := 0
	for key := range log.byKey {
		keyBytes += len(key)
	}
	if keyBytes > 16<<20 || keyBytes < 15<<20 {
		t.Errorf("expected 15 to 16 MiB of keys, actual %d bytes", keyBytes)
	}
	if log.covers(diskapi.KeyRange{}, &first, 0) {
		t.Error("the first position is still covered")
	}
	if coveredCount := int(log.clock - log.evictedClock); coveredCount != log.ordered.Len() {
		t.Errorf("the log covers %d changes, and has %d", coveredCount, log.ordered.Len())
	}
}
