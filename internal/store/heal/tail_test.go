package heal

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

// Each read of the logs takes a second, and no session outlasts three of them, as on nodes whose heartbeats are late.
func TestShortSessionsWorkOffABacklog(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const pageCount, maxReadCount = 6 * logPageSize / pageSize, 3
	var readCount atomic.Int32
	var isArmed atomic.Bool
	options := testOptions{wrapTransport: func(transport rpc.Transport) rpc.Transport {
		return interceptingTransport{transport, func(call rpc.Call) bool {
			request, isRead := call.Request.(*diskapi.ChangesRequest)
			if !isRead || !isArmed.Load() || request.Limit == 1 || call.Node != 1 {
				return false
			}
			if readCount.Add(1)%(maxReadCount+1) == 0 {
				call.Done(rpc.ErrTimeout)
			} else {
				time.AfterFunc(time.Second, func() { transport.Start(call) })
			}
			return true
		}}
	}}
	runCluster(t, options, func(c *testCluster) {
		c.stallCoordinator()
		c.storePages(pageCount)
		c.waitUntil("the nodes report the lag", time.Minute, c.services[2].IsBehind)
		head := c.inspectDisk(0).Head
		isArmed.Store(true)
		c.Network.SetFilter(nil)
		c.waitUntil("the cursors have passed the backlog", 2*time.Minute, func() bool { return c.inspectDisk(2).SyncCursors[0].Sequence >= head.Sequence })
		c.expectEqualDisks(pageCount * pageSize)
		c.waitUntil("the nodes report no lag", time.Minute, func() bool { return !c.services[2].IsBehind() })
	})
}

func TestCoordinatorThatKeepsUpIsNotBehind(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		for round := range 400 {
			if c.writeValue("key", "value"); round == 100 {
				c.stopNode(3)
			}
			if time.Sleep(50 * time.Millisecond); c.services[1].IsBehind() {
				c.t.Fatalf("round %d: expected no lag", round)
			}
		}
	})
}

// Each page of the comparison takes a checkpointInterval, and clients meanwhile write a quarter of the log.
func TestWritesDoNotOverrunTheLogsDuringAFullSync(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	options := testOptions{}
	options.ChangeLogBytes = 512 << 10
	runCluster(t, options, func(c *testCluster) {
		c.fillWithoutHealing()
		client := c.services[0].newSetClient(0)
		statuses, err := client.inspectDisks(c.t.Context(), c.Layout.AllDisks(), 4, nil)
		c.check(err)
		client.transport = interceptingTransport{client.transport, func(call rpc.Call) bool {
			if call.Method == diskapi.Scan.ID && call.Node == 0 {
				for range 16 {
					c.writeValue("", string(generateBody(8<<10)))
				}
				time.Sleep(checkpointInterval)
			}
			return false
		}}
		current := newMembership(client, statuses)
		opened, err := openTail(c.t.Context(), current, newMetrics(nil), &syncHistory{isLogBroken: true})
		c.check(err)
		heads, err := current.inspectMembers(c.t.Context())
		c.check(err)
		c.check(opened.drain(c.t.Context(), heads, nil))
	})
}

// The retirement takes several heartbeats, and a checkpoint within its sync would name outdated boots. Neither may end the session.
func TestDiskIsRetiredBehindABacklog(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runCluster(t, testOptions{settings: Settings{RetireAfter: 5 * time.Second}}, func(c *testCluster) {
		c.stopNode(3)
		c.stallCoordinator()
		for page := range 3 * logPageSize / pageSize {
			keys := make([]record.Key, pageSize)
			for index := range keys {
				keys[index] = newNumberedKey(page*pageSize + index)
			}
			c.storeOnDisks(c.Layout.AllDisks().Without(layout.DiskIndex(3)), keys)
		}
		time.Sleep(10 * time.Second)
		c.Network.SetConditions(rpctest.Conditions{MinDelay: 100 * time.Millisecond})
		c.Network.SetFilter(nil)
		c.waitUntil("the disk is retired", time.Minute, func() bool {
			return c.sumCounter(func(m *metrics) prometheus.Counter { return m.retirements }) > 0
		})
	})
}

// The logs of the new drives start at zero, below the heads that their peers have stored.
func TestReplacedDrivesLeaveNoLagAndNoHeads(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.stallCoordinator()
		for range 4 * minBacklogEntries {
			c.writeValue("key", "value")
		}
		time.Sleep(2 * time.Second)
		c.Network.SetFilter(nil)
		time.Sleep(20 * time.Second)
		for _, index := range []layout.NodeIndex{2, 3} {
			c.wipeNode(index)
			c.StartNode(index)
			c.waitUntilReady()
		}
		time.Sleep(20 * time.Second)
		if head := c.inspectDisk(1).PeerHeads[2]; c.services[1].IsBehind() || head != (diskapi.Cursor{}) {
			c.t.Errorf("expected no lag and no head of disk 2, actual isBehind=%t, head=%v", c.services[1].IsBehind(), head)
		}
	})
}
