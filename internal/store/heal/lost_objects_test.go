package heal

import (
	"fmt"
	"testing"
	"time"
)

// loseLargeObject leaves disk 1 ready, with one unrecoverable object and an intact one of 10 bytes.
func (c *testCluster) loseLargeObject() {
	c.t.Helper()
	c.putObjects(10, largeSize)
	c.damageFiles(0, shardDirectory)
	c.wipeNode(1)
	c.StartNode(1)
	c.waitUntilReady()
	time.Sleep(10 * time.Second)
	if status := c.services[1].GetStatus()[0]; status.UnrecoverableCount != 1 {
		c.t.Fatalf("expected 1 unrecoverable object, actual status %+v", status)
	}
}

func TestDeleteOfALostObjectClearsItsCount(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.loseLargeObject()
		c.check(c.objects.Delete(c.t.Context(), bucketName, fmt.Sprint(largeSize)))
		c.waitUntil("disk 1 counts no unrecoverable object", 5*time.Second, func() bool { return c.services[1].GetStatus()[0].UnrecoverableCount == 0 })
	})
}

// The number of missing payloads is the same before and after.
func TestPayloadThatFollowsALostObjectIsRebuilt(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.loseLargeObject()
		key, held := c.readObjectRecord(10)
		c.check(c.objects.Delete(c.t.Context(), bucketName, fmt.Sprint(largeSize)))
		_, err := c.Nodes[1].Host.MarkPayloadMissing(c.t.Context(), getDiskID(1), key, held.Version.WriteID)
		c.check(err)
		c.waitUntil("disk 1 lacks no payload", 5*time.Second, func() bool { return c.inspectDisk(1).MissingPayloadCount == 0 })
	})
}
