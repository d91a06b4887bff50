package changefeed

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
)

// Each of the first long keys must evict many short ones.
func TestEvictionBoundsTheBytesOfLongKeys(t *testing.T) {
	const keysPerLength = 20_000
	feedServer, reported := &FeedServer{log: newChangeLog(1)}, newRecord(1)
	log, first := feedServer.log, feedServer.getPositionLocked()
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

// A range under churn collects up to maxStableEntries old entries, which each barrier would otherwise pass.
func TestRangeScanIsBoundedByTheRecentChanges(t *testing.T) {
	const recentCount = 4 * maxScannedRecentEntries
	for oldCount, expectsRangeScan := range map[int]bool{0: true, recentCount / rangeScanCost: true, 20 * recentCount: false} {
		log, reported := newChangeLog(1), newRecord(1)
		addKeys := func(format string, count int) {
			for index := range count {
				log.addReport(layout.DiskID{}, newObjectKey(fmt.Sprintf(format, index)), &reported, 0, time.Time{})
			}
		}
		addKeys("inside/%d-old", oldCount)
		since := log.clock
		addKeys("inside/%d-new", recentCount/2)
		addKeys("outside/%d", recentCount/2)
		start, end := newObjectKey("inside/"), newObjectKey("inside0")
		if _, isComplete := log.scanRange(start, end, since, recentCount); isComplete != expectsRangeScan {
			t.Errorf("oldCount=%d: expected isComplete=%t", oldCount, expectsRangeScan)
		}
		visitCount := 0
		log.visitChanges(start, end, since, func(changed *entry) bool {
			if visitCount++; !strings.HasSuffix(changed.key.Name(), "-new") {
				t.Errorf("oldCount=%d: visited %v", oldCount, changed.key)
			}
			return true
		})
		if visitCount != recentCount/2 {
			t.Errorf("oldCount=%d: expected %d changes, actual %d", oldCount, recentCount/2, visitCount)
		}
	}
}
