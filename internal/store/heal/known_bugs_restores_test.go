//go:build reproductions

package heal

import (
	"fmt"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/testkit/knownbug"
)

// All disks are lost twice, with their nodes' sync marks. A disk from before the first recovery is present at the second.
func TestKnownBugSecondRecoveryTrustsAnExcludedDisk(t *testing.T) {
	t.Parallel()
	var violation error
	runCluster(t, testOptions{}, func(c *testCluster) {
		wipeAllNodes := func() {
			for index := range layout.NodeIndex(4) {
				c.wipeNode(index)
			}
			for index := range layout.NodeIndex(4) {
				c.StartNode(index)
			}
		}
		c.writeValue("key", "old")
		time.Sleep(5 * time.Second)
		original := c.copyNode(0)
		wipeAllNodes()
		_, err := c.services[2].RecoverSet(c.t.Context(), 0, RecoverOptions{})
		c.check(err)
		c.deleteKey("key")
		time.Sleep(5 * time.Second)

		wipeAllNodes()
		c.restoreNode(0, original)
		time.Sleep(5 * time.Second)
		report, err := c.services[2].RecoverSet(c.t.Context(), 0, RecoverOptions{})
		c.check(err)
		result, err := c.client.Read(c.t.Context(), 0, newKey("key"), diskapi.DetailRecord)
		if c.check(err); len(result.Record.Value) > 0 {
			violation = fmt.Errorf("a deleted key has the value %q after a recovery with survivors=%v", result.Record.Value, report.Survivors)
		}
	})
	knownbug.ReportOutcome(t, "admin-11", violation)
}
