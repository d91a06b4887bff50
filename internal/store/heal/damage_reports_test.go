package heal

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/store/object"
	"shardwalk/internal/testkit/knownbug"
	"shardwalk/internal/testkit/slowtest"
)

// newSlowPayloadOptions delays the reads of the payload log of node 0 by *delay.
func newSlowPayloadOptions() (delay *atomic.Int64, options testOptions) {
	delay = new(atomic.Int64)
	options.WrapFS = func(node *disktest.Node) vfs.FS {
		return errorfs.Wrap(node.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if node.Index == 0 && operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "payloads-") {
				time.Sleep(time.Duration(delay.Load()))
			}
			return nil
		}))
	}
	return delay, options
}

// prepareReports stores objects, damages the shards of the first and the last on node 0, and returns a function that reports all.
func (c *testCluster) prepareReports(count int) (sizes []int, sendReports func()) {
	for index := range count {
		sizes = append(sizes, 100+index)
	}
	c.putObjects(sizes...)
	for _, size := range slices.Compact([]int{sizes[0], sizes[count-1]}) {
		c.damageInlineShard(0, size)
	}
	// The reopened disk reads the payloads from their file.
	time.Sleep(time.Second)
	c.GetDisk(getDiskID(0)).Reopen(errKilled)
	time.Sleep(5 * time.Second)
	c.waitUntilReady()
	var reports []func()
	for _, size := range sizes {
		key, held := c.readObjectRecord(size)
		reports = append(reports, func() { c.services[1].ReportDamage(getDiskID(0), key, held) })
	}
	return sizes, func() {
		for _, sendReport := range reports {
			sendReport()
			time.Sleep(time.Millisecond)
		}
	}
}

// The rebuild of the first damaged shard ends long before the check of the last report.
func TestDiskWithDamageAndUncheckedReportsIsNotHealthy(t *testing.T) {
	t.Parallel()
	delay, options := newSlowPayloadOptions()
	runCluster(t, options, func(c *testCluster) {
		sizes, sendReports := c.prepareReports(200)
		delay.Store(int64(200 * time.Millisecond))
		sendReports()
		time.Sleep(time.Second)
		c.waitUntilReady()
		delay.Store(0)
		c.expectIntactPayloads(sizes[len(sizes)-1])
	})
}

// The scrub that the backlog starts is too slow to find the last shard again.
func TestBacklogOfDamageIsCheckedAfterARestart(t *testing.T) {
	t.Parallel()
	for _, reportCount := range []int{100, maxDamageReports + 100} {
		delay, options := newSlowPayloadOptions()
		options.settings.ScrubBytesPerSecond = 1 << 10
		runCluster(t, options, func(c *testCluster) {
			sizes, sendReports := c.prepareReports(reportCount)
			delay.Store(int64(200 * time.Millisecond))
			sendReports()
			time.Sleep(time.Second)
			c.stopNode(0)
			delay.Store(0)
			c.StartNode(0)
			c.waitUntilReady()
			c.expectIntactPayloads(sizes...)
			time.Sleep(time.Second)
			if storedIDs, err := c.Nodes[0].Host.LoadDamageBacklog(getDiskID(0)); err != nil || len(storedIDs) > 0 {
				c.t.Errorf("expected no stored report after the checks, actual %d, error %v", len(storedIDs), err)
			}
		})
	}
}

func TestFalseReportsLeaveADiskHealthy(t *testing.T) {
	t.Parallel()
	delay, options := newSlowPayloadOptions()
	runCluster(t, options, func(c *testCluster) {
		_, sendReports := c.prepareReports(20)
		sendReports()
		time.Sleep(10 * time.Second)
		c.waitUntilReady()
		delay.Store(int64(200 * time.Millisecond))
		sendReports()
		if status := c.services[0].GetStatus()[0]; status.Phase != PhaseHealthy {
			c.t.Errorf("expected a healthy disk, actual %+v", status)
		}
		time.Sleep(10 * time.Second)
	})
}

func TestKnownBugRestartDropsAFewReportsOfDamage(t *testing.T) {
	t.Parallel()
	var violation error
	delay, options := newSlowPayloadOptions()
	runCluster(t, options, func(c *testCluster) {
		sizes, sendReports := c.prepareReports(1)
		delay.Store(int64(time.Second))
		sendReports()
		time.Sleep(100 * time.Millisecond)
		c.stopNode(0)
		delay.Store(0)
		c.StartNode(0)
		time.Sleep(time.Minute)
		c.waitUntilReady()
		_, held := c.readObjectRecord(sizes[0])
		violation = c.objects.VerifyPayload(c.t.Context(), getDiskID(0), &held, nil)
	})
	knownbug.ReportOutcome(t, "sectors-7b", violation)
}

func TestReportWithASlowCheckSurvivesARestart(t *testing.T) {
	t.Parallel()
	delay, options := newSlowPayloadOptions()
	runCluster(t, options, func(c *testCluster) {
		sizes, sendReports := c.prepareReports(1)
		delay.Store(int64(2 * time.Second))
		sendReports()
		time.Sleep(time.Second)
		c.stopNode(0)
		delay.Store(0)
		c.StartNode(0)
		c.waitUntilReady()
		c.expectIntactPayloads(sizes...)
	})
}

func TestReadSucceedsSoonAfterASlowFaultHasPassed(t *testing.T) {
	t.Parallel()
	expectReadAfterSlowFault(t, largeSize, "shardwalk-shards/*/*")
}

func TestInlineReadSucceedsSoonAfterASlowFaultHasPassed(t *testing.T) {
	t.Parallel()
	expectReadAfterSlowFault(t, 200_000, "shardwalk-index/payloads-*")
}

// expectReadAfterSlowFault has a sector of the first file that matches pattern fail for a minute, while another node is down.
func expectReadAfterSlowFault(t *testing.T, size int, pattern string) {
	const readDelay = 12 * time.Second
	faulty, options := newBadSectorOptions(readDelay)
	runCluster(t, options, func(c *testCluster) {
		c.objects = object.New(object.Options{Quorum: c.client, Buckets: c.buckets, OnDamage: c.services[2].ReportDamage})
		c.putObjects(size)
		if size != largeSize {
			// The reopened disk reads the payload from its file.
			time.Sleep(time.Second)
			c.GetDisk(getDiskID(0)).Reopen(errKilled)
			time.Sleep(5 * time.Second)
			c.waitUntilReady()
		}
		c.stopNode(1)
		faulty.damageFirstFile(pattern)
		if _, err := c.getObject(size); err == nil {
			c.t.Fatal("the GET did not need the sector")
		}
		time.Sleep(time.Minute)
		faulty.path.Store("")
		c.waitUntil("the object is readable", 2*readDelay, func() bool {
			time.Sleep(time.Second)
			_, err := c.getObject(size)
			return err == nil
		})
	})
}

func TestRetriedReadDoesNotKeepADriveOnASlowSector(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const readDelay, measuredDuration = 8 * time.Second, 5 * time.Minute
	faulty, options := newBadSectorOptions(readDelay)
	runCluster(t, options, func(c *testCluster) {
		c.objects = object.New(object.Options{Quorum: c.client, Buckets: c.buckets, OnDamage: c.services[2].ReportDamage})
		c.putObjects(largeSize)
		c.stopNode(1)
		faulty.damageFirstFile("shardwalk-shards/*/*")
		for startTime := time.Now(); time.Since(startTime) < measuredDuration; time.Sleep(time.Second) {
			if _, err := c.getObject(largeSize); err == nil {
				c.t.Fatal("the GET did not need the sector")
			}
		}
		if busy := time.Duration(faulty.failureCount.Load()) * readDelay; busy > measuredDuration*2/5 {
			c.t.Errorf("expected reads of the sector in at most 2/5 of %v, actual %v", measuredDuration, busy)
		}
		faulty.path.Store("")
		c.waitUntil("the object is readable", 6*readDelay, func() bool {
			time.Sleep(time.Second)
			_, err := c.getObject(largeSize)
			return err == nil
		})
	})
}
