package heal

import (
	"testing"
	"time"

	"shardwalk/internal/testkit/slowtest"
)

func TestDeleteOnAFullSetDoesNotWaitForAnAbsentDisk(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runCluster(t, testOptions{settings: Settings{PurgeInterval: time.Hour}}, func(c *testCluster) {
		c.writeValue("a", "1")
		c.fillWithTombstones()
		c.stopNode(3)
		time.Sleep(time.Minute)
		if retired := c.services[0].GetStatus()[0].RetiredPeers; len(retired) != 0 {
			c.t.Fatalf("expected no retirement while no delete waits, actual %v", retired)
		}
		c.deleteKey("a")
		c.StartNode(3)
		c.waitUntilReady()
		c.expectValue("a", "")
	})
}
