package heal

import (
	"slices"
	"sync"
	"testing"

	"shardwalk/internal/cluster/background"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
)

func TestRebuildDecodesSingleStripesBesideClients(t *testing.T) {
	t.Parallel()
	const size = 7 << 20 // Five stripes of a 3+1 set, whose runs have two.
	for name, testCase := range map[string]struct {
		load                 background.Load
		expectedStripeCounts []int
	}{
		"idle":         {background.Load{}, []int{1, 2, 2}},
		"few requests": {background.Load{HasRequests: true}, []int{1, 1, 1, 1, 1}},
		"clients":      {background.Load{HasClients: true}, []int{1, 1, 1, 1, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			newScheduler := func() *background.Scheduler {
				return background.NewScheduler(func() background.Load { return testCase.load }, nil)
			}
			runCluster(t, testOptions{newScheduler: newScheduler}, func(c *testCluster) {
				c.putObjects(size)
				c.wipeNode(0)
				var mutex sync.Mutex
				var stripeCounts []int
				c.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
					if !message.IsReply && message.Method == diskapi.DecodeBlock.ID {
						var request diskapi.DecodeBlockRequest
						if _, err := request.UnmarshalMsg(message.Payload); err != nil {
							t.Error(err)
						}
						mutex.Lock()
						defer mutex.Unlock()
						stripeCounts = append(stripeCounts, request.StripeCount)
					}
					return rpctest.Deliver
				})
				c.StartNode(0)
				c.waitUntilReady()
				c.expectIntactPayloads(size)
				mutex.Lock()
				defer mutex.Unlock()
				if slices.Sort(stripeCounts); !slices.Equal(stripeCounts, testCase.expectedStripeCounts) {
					t.Errorf("expected calls of DecodeBlock for %v stripes, actual %v", testCase.expectedStripeCounts, stripeCounts)
				}
			})
		})
	}
}
