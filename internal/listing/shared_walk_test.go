package listing_test

import (
	"sync"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/s3/s3client"
)

// deliveryTime is simulated time in which all messages that are not held arrive, and no call is hedged.
const deliveryTime = 50 * time.Millisecond

// startHeldWalk starts a listing of one page whose disks are all scanned. Those of the second group do not answer until release is called.
func (c *testCluster) startHeldWalk(request s3client.ListRequest) (release func()) {
	c.network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
		if message.Method == diskapi.Scan.ID && message.IsReply && message.From >= nodeCount/2 {
			return rpctest.Hold
		}
		return rpctest.Deliver
	})
	result := make(chan error)
	go func() {
		_, err := c.newPass(request).readPage(0)
		result <- err
	}()
	time.Sleep(deliveryTime)
	return func() {
		time.Sleep(deliveryTime)
		c.network.SetFilter(nil)
		c.network.ReleaseHeld()
		requireNoError(c.t, <-result)
	}
}

func TestConcurrentPagesShareOnlyALaterWalk(t *testing.T) {
	for name, test := range map[string]struct {
		delimiter   string
		startsAfter [nodeCount]string
	}{
		"first pages":               {},
		"starts within a directory": {"/", [nodeCount]string{"d5", "", "d0/k0007", "d2", "d3/", "d1", "d6/", "e"}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithObjects(t, 40, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
				release := cluster.startHeldWalk(s3client.ListRequest{Delimiter: test.delimiter})
				reference.put("d7/new")
				var listers sync.WaitGroup
				for node, startAfter := range test.startsAfter {
					listers.Go(func() {
						reference.requireExactPass(s3client.ListRequest{Delimiter: test.delimiter, StartAfter: startAfter}, func() int { return node / 2 })
					})
				}
				release()
				listers.Wait()
				if walkCount := cluster.sumMetric("shardwalk_list_shared_walks_total"); walkCount != 2 {
					t.Fatalf("walkCount=%d, expected the held walk and one more", walkCount)
				}
			})
		})
	}
}
