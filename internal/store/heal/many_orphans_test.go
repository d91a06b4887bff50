package heal

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

// leaveOrphans prepares count writes on one disk, as a gateway does that reaches no other. Their names have nameSize bytes.
func (c *testCluster) leaveOrphans(index layout.NodeIndex, count, nameSize int) {
	c.t.Helper()
	names := generateBody(count * nameSize)
	var prepares errgroup.Group
	prepares.SetLimit(64)
	for offset := range count {
		prepares.Go(func() error {
			request := &diskapi.PrepareRequest{
				Disk: getDiskID(index), Key: newKey(fmt.Sprint(index, string(names[offset*nameSize:][:nameSize]))),
				WriteID: record.NewWriteID(time.Now()), Payload: diskapi.Payload{Header: []byte("m")},
			}
			_, err := diskapi.Prepare.Call(c.t.Context(), c.Client, index, request)
			return err
		})
	}
	c.check(prepares.Wait())
}

func (c *testCluster) hasOrphans(index layout.NodeIndex) bool {
	c.t.Helper()
	listed, err := diskapi.ListOrphans.Call(c.t.Context(), c.Client, index, &diskapi.OrphansRequest{Disk: getDiskID(index), Limit: 1})
	c.check(err)
	return len(listed.Marks) != 0
}

func TestSetWithMoreOrphansThanOneCallListsRetiresADeadDisk(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runCluster(t, testOptions{settings: Settings{RetireAfter: 10 * time.Second}}, func(c *testCluster) {
		c.stopNode(3)
		c.stopNode(2)
		c.leaveOrphans(0, maxPrepareCount+1, 8)
		c.StartNode(2)
		c.waitUntilReady()
		c.waitUntil("disk 3 is retired", time.Minute, func() bool { return len(c.services[0].GetStatus()[0].RetiredPeers) == 1 })
		if time.Sleep(2 * time.Minute); c.hasOrphans(0) {
			c.t.Error("expected no orphan after two intervals")
		}
	})
}
