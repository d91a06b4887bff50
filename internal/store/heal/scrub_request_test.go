package heal

import (
	"testing"
	"time"
)

// startSlowScrub returns once a scrub of node 0 has passed the first 20 of 100 objects, and needs over a minute for the others.
func (c *testCluster) startSlowScrub() (sizes []int) {
	for index := range 100 {
		sizes = append(sizes, 100+index)
	}
	c.putObjects(sizes...)
	c.check(c.services[0].StartScrub(c.t.Context(), getDiskID(0)))
	time.Sleep(30 * time.Second)
	if status := c.services[0].GetStatus()[0].Scrub; !status.IsRunning {
		c.t.Fatalf("expected a running scrub, actual %+v", status)
	}
	return sizes
}

func newSlowScrubOptions() testOptions {
	return testOptions{settings: Settings{ScrubBytesPerSecond: minScrubCost}}
}

func TestScrubRequestDuringAScrubSurvivesARestart(t *testing.T) {
	t.Parallel()
	runCluster(t, newSlowScrubOptions(), func(c *testCluster) {
		sizes := c.startSlowScrub()
		time.Sleep(40 * time.Second) // The scrub saves its progress.
		c.damageInlineShard(0, sizes[0])
		c.check(c.services[0].StartScrub(c.t.Context(), getDiskID(0)))
		c.stopNode(0)
		c.StartNode(0)
		time.Sleep(5 * time.Minute)
		c.expectIntactPayloads(sizes[0])
		if status := c.services[0].GetStatus()[0].Scrub; status.IsRunning {
			c.t.Errorf("expected only one further scrub, actual %+v", status)
		}
	})
}

// No read reports the first object.
func TestDamageBehindARunningScrubRequestsAnother(t *testing.T) {
	t.Parallel()
	for _, isBehind := range []bool{false, true} {
		delay, options := newSlowPayloadOptions()
		options.settings = newSlowScrubOptions().settings
		runCluster(t, options, func(c *testCluster) {
			sizes := c.startSlowScrub()
			damaged := sizes[80:]
			if isBehind {
				damaged = sizes[:20]
			}
			var reports []func()
			for _, size := range damaged {
				c.damageInlineShard(0, size)
				key, held := c.readObjectRecord(size)
				reports = append(reports, func() { c.services[1].ReportDamage(getDiskID(0), key, held) })
			}
			time.Sleep(time.Second)
			delay.Store(int64(50 * time.Millisecond))
			for _, sendReport := range reports[1:] {
				sendReport()
			}
			time.Sleep(2 * time.Second)
			delay.Store(0)
			time.Sleep(2 * time.Minute)
			c.expectIntactPayloads(damaged...)
			if status := c.services[0].GetStatus()[0].Scrub; status.IsRunning != isBehind {
				c.t.Errorf("isBehind=%t: expected another scrub only for damage behind the first, actual %+v", isBehind, status)
			}
		})
	}
}
