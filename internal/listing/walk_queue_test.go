package listing

import (
	"errors"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"shardwalk/internal/cluster/rpc"
)

func TestWalksOfOnePageShareTheQueueTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		service := &Service{walkSlots: semaphore.NewWeighted(1)}
		reader, startTime := &pageReader{service: service}, time.Now()
		time.AfterFunc(walkQueueTimeout*3/4, func() { service.walkSlots.Release(1) })
		for range 2 {
			if err := reader.acquireWalkSlot(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		err := reader.acquireWalkSlot(t.Context())
		if elapsed := time.Since(startTime); !errors.Is(err, rpc.ErrOverloaded) || elapsed != walkQueueTimeout {
			t.Errorf("expected ErrOverloaded after %v, actual %v after %v", walkQueueTimeout, err, elapsed)
		}
	})
}

func TestSlowWalksOfOneKeyDoNotDelayOtherKeys(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		service := &Service{walkSlots: semaphore.NewWeighted(maxConcurrentWalks)}
		for range 2 { // The second round needs the slots of the first.
			var releases []func()
			for index, expectedCount := range []int{maxConcurrentWalks, reservedWalksPerKey, reservedWalksPerKey, 0} {
				admittedCount := 0
				for range 2 * maxConcurrentWalks {
					reader := &pageReader{service: service, accessKeyID: strconv.Itoa(index)}
					if release, err := reader.admitWalk(t.Context()); err == nil {
						releases, admittedCount = append(releases, release), admittedCount+1
					}
				}
				if admittedCount != expectedCount {
					t.Errorf("key %d: expected %d walks, actual %d", index, expectedCount, admittedCount)
				}
			}
			for _, release := range releases {
				release()
			}
		}
	})
}

func TestWalkLimitLowersTheWalksOfAFloodOnly(t *testing.T) {
	t.Parallel()
	for walkLimit, expectedCount := range map[int]int{1: reservedWalksPerKey, 8: 8, 512: maxConcurrentWalks} {
		synctest.Test(t, func(t *testing.T) {
			service := &Service{walkSlots: semaphore.NewWeighted(maxConcurrentWalks)}
			countAdmitted := func(accessKeyID string) (admittedCount int) {
				for range 2 * maxConcurrentWalks {
					reader := &pageReader{service: service, accessKeyID: accessKeyID, walkLimit: walkLimit}
					if _, err := reader.admitWalk(t.Context()); err == nil {
						admittedCount++
					}
				}
				return admittedCount
			}
			if floodCount, otherCount := countAdmitted("flood"), countAdmitted("other"); floodCount != expectedCount || otherCount != reservedWalksPerKey {
				t.Errorf("walkLimit=%d: expected %d and %d walks, actual %d and %d", walkLimit, expectedCount, reservedWalksPerKey, floodCount, otherCount)
			}
		})
	}
}
