package heal

import (
	"testing"
	"time"

	"shardwalk/internal/testkit/slowtest"
)

// Each sync of disk 6 takes 8 s, so a write-back to it takes longer than its usual timeout.
func TestSlowDriveStopsNeitherHealingNorPurges(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	options := testOptions{}
	options.SetSize, options.Parity = 7, 2
	runCluster(t, options, func(c *testCluster) {
		c.check(c.Nodes[6].Host.SetSlowdown("/disk0", 80_000))
		writeUntil := func(description string, timeout time.Duration, condition func() bool) {
			c.t.Helper()
			c.waitUntil(description, timeout, func() bool {
				c.writeValue("key", "value")
				time.Sleep(300 * time.Millisecond)
				return condition()
			})
		}
		writeUntil("disk 6 is slow", time.Minute, func() bool { return isSlow(c.inspectDisk(6)) })
		c.wipeNode(2)
		c.StartNode(2)
		writeUntil("the new disk is ready", 15*time.Second, c.services[2].IsReady)
		highest := c.inspectDisk(0).State.Highest
		writeUntil("a purge has ended", 10*time.Minute, func() bool {
			if c.services[0].IsBehind() {
				c.t.Fatal("expected that a slow drive does not limit the gateways")
			}
			return c.inspectDisk(6).State.Floor >= highest
		})
	})
}
