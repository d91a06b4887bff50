package simulation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/cluster/grid"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/listing/changefeed"
	"shardwalk/internal/listing/listcache"
	"shardwalk/internal/testkit/slowtest"
)

var _ = registerMutations([]mutation{
	{"an intermediary merges nothing", "TestGridSurvivesTheLossOfEachRack", []sourceEdit{
		{"cluster/grid/merged_call.go", "c.asIntermediary.Do(ctx, *request, func() (*Reply, error) { return c.callOwner(request) })", "c.callOwner(request)"},
	}},
})

// groupWalkMethodID is that of a call to a group walker. One walk makes one for each other group.
const groupWalkMethodID rpc.MethodID = 70

// backgroundPeerCount bounds the peers outside the grid that background work adds. Each node exchanges tables with a
// random one now and then, and one node of a bucket's home set scans the two sets that hold the copies of its record.
const backgroundPeerCount = 8 + 2*16

// callCounter counts the requests between different nodes. It omits pings, because the simulated transport takes every node for connected.
type callCounter struct {
	placement *layout.Placement

	mutex sync.Mutex // guards the fields below
	// offGridMethods has the methods of each pair of nodes that share no row or column.
	offGridMethods map[[2]layout.NodeIndex]map[rpc.MethodID]bool
	servedCounts   map[rpc.MethodID]map[layout.NodeIndex]int
	// pendingWalks counts the unanswered shared walks from one node to another, and maxPendingWalks has each callee's highest count.
	pendingWalks    map[[2]layout.NodeIndex]int
	maxPendingWalks map[layout.NodeIndex]int
}

func (c *callCounter) isOnGrid(first, second layout.NodeIndex) bool {
	a, b := grid.Router{Self: first}, grid.Router{Self: second}
	return a.GetRow(c.placement) == b.GetRow(c.placement) || a.GetColumn(c.placement) == b.GetColumn(c.placement)
}

func (c *callCounter) countPendingWalk(envelope rpctest.Envelope) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if envelope.IsReply {
		c.pendingWalks[[2]layout.NodeIndex{envelope.To, envelope.From}]--
		return
	}
	link := [2]layout.NodeIndex{envelope.From, envelope.To}
	c.pendingWalks[link]++
	c.maxPendingWalks[envelope.To] = max(c.maxPendingWalks[envelope.To], c.pendingWalks[link])
}

func (c *callCounter) countRequest(envelope rpctest.Envelope) rpctest.Action {
	if envelope.Method == listcache.WalkMethod.ID {
		c.countPendingWalk(envelope)
	}
	if envelope.IsReply || envelope.From == envelope.To || envelope.Method == rpc.PingMethod.ID {
		return rpctest.Deliver
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.servedCounts[envelope.Method] == nil {
		c.servedCounts[envelope.Method] = map[layout.NodeIndex]int{}
	}
	c.servedCounts[envelope.Method][envelope.To]++
	if pair := [2]layout.NodeIndex{min(envelope.From, envelope.To), max(envelope.From, envelope.To)}; !c.isOnGrid(pair[0], pair[1]) {
		if c.offGridMethods[pair] == nil {
			c.offGridMethods[pair] = map[rpc.MethodID]bool{}
		}
		c.offGridMethods[pair][envelope.Method] = true
	}
	return rpctest.Deliver
}

// takeCounts returns the counts since its last call.
func (c *callCounter) takeCounts() *callCounter {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	taken := &callCounter{placement: c.placement, offGridMethods: c.offGridMethods, servedCounts: c.servedCounts, maxPendingWalks: c.maxPendingWalks}
	c.pendingWalks, c.maxPendingWalks = map[[2]layout.NodeIndex]int{}, map[layout.NodeIndex]int{}
	c.offGridMethods, c.servedCounts = map[[2]layout.NodeIndex]map[rpc.MethodID]bool{}, map[rpc.MethodID]map[layout.NodeIndex]int{}
	return taken
}

// getMaxOffGridPeers returns the most peers of any node outside its row and column, and the pairs by method.
func (c *callCounter) getMaxOffGridPeers() (maxCount int, pairCounts map[rpc.MethodID]int) {
	peerCounts, pairCounts := map[layout.NodeIndex]int{}, map[rpc.MethodID]int{}
	for pair, methods := range c.offGridMethods {
		for _, node := range pair {
			peerCounts[node]++
			maxCount = max(maxCount, peerCounts[node])
		}
		for method := range methods {
			pairCounts[method]++
		}
	}
	return maxCount, pairCounts
}

func (c *callCounter) getServedCounts(method rpc.MethodID) (total, busiest int) {
	for _, count := range c.servedCounts[method] {
		total, busiest = total+count, max(busiest, count)
	}
	return total, busiest
}

func (c *callCounter) String() (text string) {
	for _, method := range slices.Sorted(maps.Keys(c.servedCounts)) {
		total, busiest := c.getServedCounts(method)
		text += fmt.Sprintf(" %d:%d/%d", method, total, busiest)
	}
	maxCount, pairCounts := c.getMaxOffGridPeers()
	return fmt.Sprintf("calls by method, total/busiest node:%s; pairs outside the grid by method: %v, at most %d for a node", text, pairCounts, maxCount)
}

// gridWorkload sends requests from all running nodes at the same moment.
type gridWorkload struct {
	*cluster
	test    *testing.T
	counter *callCounter
	// keys are those that have been written, in ascending order.
	keys []string
}

func getGridKey(node layout.NodeIndex) string { return fmt.Sprintf("key%04d", node) }

func (w *gridWorkload) runOnNodes(machines []*machine, request func(context.Context, layout.NodeIndex, *process) error) {
	var requests sync.WaitGroup
	for _, m := range machines {
		requests.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), strictTimeout)
			defer cancel()
			if err := request(ctx, m.index, m.process.Load()); err != nil {
				w.test.Errorf("node=%d: %v", m.index, err)
			}
		})
	}
	requests.Wait()
}

func (w *gridWorkload) putObjects(machines []*machine) {
	w.runOnNodes(machines, func(ctx context.Context, node layout.NodeIndex, gateway *process) error {
		_, err := gateway.s3.PutObject(ctx, mainBucket, getGridKey(node), []byte(getGridKey(node)))
		return err
	})
	for _, m := range machines {
		w.keys = append(w.keys, getGridKey(m.index))
	}
	slices.Sort(w.keys)
	w.keys = slices.Compact(w.keys)
}

func (w *gridWorkload) readObjects(machines []*machine) {
	w.runOnNodes(machines, func(ctx context.Context, node layout.NodeIndex, gateway *process) error {
		key := w.keys[(7*int(node)+1)%len(w.keys)]
		if node%2 == 0 {
			_, err := gateway.s3.HeadObject(ctx, mainBucket, key)
			return err
		}
		content, _, err := gateway.s3.GetObject(ctx, mainBucket, key)
		if err == nil && string(content) != key {
			err = fmt.Errorf("key=%q: unexpected content %q", key, content)
		}
		return err
	})
}

// runWave lists the bucket in 4 pages on each node. Only the first page may come from a walk.
func (w *gridWorkload) runWave(machines []*machine) {
	w.runOnNodes(machines, func(ctx context.Context, _ layout.NodeIndex, gateway *process) error {
		var listed []string
		for request := newListing(len(w.keys)/4 + 1); len(listed) == 0 || request.ContinuationToken != ""; {
			page, err := gateway.s3.ListObjects(ctx, request)
			if err != nil {
				return err
			}
			if len(listed) > 0 && page.Source != "cache" || len(page.Objects) == 0 {
				return fmt.Errorf("after %d keys: source=%q, keyCount=%d", len(listed), page.Source, len(page.Objects))
			}
			for _, object := range page.Objects {
				listed = append(listed, string(object.Key))
			}
			request.ContinuationToken = page.NextContinuationToken
			page.Release()
		}
		if !slices.Equal(listed, w.keys) {
			return fmt.Errorf("expected %d keys, actual %v", len(w.keys), listed)
		}
		return nil
	})
}

// requireBounds runs step, and checks the peers of each node outside its row and column.
func (w *gridWorkload) requireBounds(name string, step func()) *callCounter {
	w.test.Helper()
	startTime := time.Now()
	w.counter.takeCounts()
	step()
	return w.checkPeers(fmt.Sprint(name, " in ", time.Since(startTime)))
}

// checkPeers checks and returns the counts since those of the previous step.
func (w *gridWorkload) checkPeers(name string) *callCounter {
	w.test.Helper()
	counter := w.counter.takeCounts()
	w.test.Logf("%s: %v", name, counter)
	if actual, _ := counter.getMaxOffGridPeers(); actual > backgroundPeerCount {
		w.test.Errorf("%s: a node has %d peers outside its row and column, expected at most %d", name, actual, backgroundPeerCount)
	}
	return counter
}

func (w *gridWorkload) requireServedBound(counter *callCounter, method rpc.MethodID, limit int) {
	w.test.Helper()
	if _, busiest := counter.getServedCounts(method); busiest > limit {
		w.test.Errorf("method=%d: one node served %d calls, expected at most %d", method, busiest, limit)
	}
}

// requireMergedWalks checks that each intermediary has sent the first pages of its row to owners one at a time (I22). A second call
// may follow one that a hedge has answered. The total is no bound after a failure, because the gateways notice that at different times.
func (w *gridWorkload) requireMergedWalks(counter *callCounter, owners []*machine) {
	w.test.Helper()
	for _, m := range owners {
		if actual := counter.maxPendingWalks[m.index]; actual > 2 {
			w.test.Errorf("node=%d had %d concurrent shared walks from one intermediary, expected at most 2", m.index, actual)
		}
	}
}

// requireWaveBounds checks that no node sends a block more than a few times to each row or column peer, and bounds the walks.
func (w *gridWorkload) requireWaveBounds(gateway *process, counter *callCounter) {
	w.test.Helper()
	groupCount, columnCount := len(counter.placement.Groups()), counter.placement.ColumnCount()
	// The blocks depend on the bucket's random id, and several may have one owner.
	ctx, cancel := context.WithTimeout(w.test.Context(), strictTimeout)
	defer cancel()
	current, err := gateway.Buckets.Get(ctx, mainBucket)
	w.requireNoError(err)
	spans, err := gateway.Cache.ListSpans(ctx, current.ID, "", block.EndOfBucket, len(w.keys))
	w.requireNoError(err)
	maxWalkCount := 12 + 4*len(spans)
	w.requireServedBound(counter, listcache.FetchMethod.ID, 4*len(spans)*(groupCount+columnCount))
	if total, _ := counter.getServedCounts(groupWalkMethodID); total > maxWalkCount*(groupCount-1) {
		w.test.Errorf("group walkers served %d calls, expected those of at most %d walks", total, maxWalkCount)
	}
}

// runGridWorkload counts the calls from the start of the nodes on. The trace has only their times, which the watchdog needs.
func runGridWorkload(t *testing.T, hardware topology, script func(*gridWorkload)) {
	settings := newQuietScenario(hardware)
	settings.settings.S3.MaxRequests = 16 // The default slots take 800 KB on each node.
	var recorded atomic.Pointer[trace]
	defer startWatchdog(t.Name(), &settings, &recorded)()
	synctest.Test(t, func(t *testing.T) {
		recorded.Store(newTrace())
		c := newCluster(t, &settings, recorded.Load())
		w := &gridWorkload{cluster: c, test: t, counter: &callCounter{placement: c.layout.GetPlacement()}}
		w.counter.takeCounts()
		var lastMillis atomic.Int64
		c.network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
			if now := time.Now().UnixMilli(); lastMillis.Swap(now) != now {
				c.trace.addEvent("messages are omitted")
			}
			return w.counter.countRequest(envelope)
		})
		c.waitUntilReady(c.machines...)
		for _, name := range []string{mainBucket, copyBucket} {
			c.requireNoError(c.getProcess(0).s3.CreateBucket(t.Context(), name))
		}
		script(w)
	})
}

// I21 and I22. A node has 76 peers in its row and column, so 992 nodes that each called all others would fail every bound.
// The test needs 3 GB, and so does not run in parallel with others.
func TestPeersAndCallsStayBoundedAmong992Nodes(t *testing.T) {
	slowtest.SkipIfShort(t)
	runGridWorkload(t, topology{nodeCount: 992, disksPerNode: 1, setSize: 16, parity: 4}, func(w *gridWorkload) {
		w.checkPeers("start")
		w.requireBounds("first writes", func() { w.putObjects(w.machines) })
		counter := w.requireBounds("wave", func() { w.runWave(w.machines) })
		w.requireWaveBounds(w.getProcess(0), counter)
		w.requireServedBound(counter, listcache.WalkMethod.ID, 3*len(counter.placement.Groups()))
		w.requireBounds("HEAD and GET", func() { w.readObjects(w.machines) })
		w.requireBounds("ListBuckets", func() {
			w.runOnNodes(w.machines[100:104], func(ctx context.Context, _ layout.NodeIndex, gateway *process) error {
				names, err := gateway.s3.ListBuckets(ctx)
				if err == nil && !slices.Equal(names, []string{copyBucket, mainBucket}) {
					err = fmt.Errorf("unexpected buckets %q", names)
				}
				return err
			})
		})
	})
}

// With racks in rotation, a rack holds whole columns. Each loses power in turn, so its nodes refuse nothing.
func TestGridSurvivesTheLossOfEachRack(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const rackCount = 4
	hardware := topology{nodeCount: 80, disksPerNode: 1, setSize: 8, parity: 2}
	runGridWorkload(t, hardware, func(w *gridWorkload) {
		w.putObjects(w.machines)
		for rack := range rackCount {
			var survivors []*machine
			for _, m := range w.machines {
				if m.process.Load().Listing.DropCache(); int(m.index)%rackCount == rack {
					w.pause(m)
				} else {
					survivors = append(survivors, m)
				}
			}
			counter := w.requireBounds(fmt.Sprint("wave without rack ", rack), func() { w.runWave(survivors) })
			w.requireWaveBounds(survivors[0].process.Load(), counter)
			w.requireMergedWalks(counter, survivors)
			// A barrier must reach the feed that its positions name, which an earlier failure may have moved to another column.
			_, pairCounts := counter.getMaxOffGridPeers()
			for method := range pairCounts {
				if !slices.Contains([]rpc.MethodID{changefeed.ChangesMethod.ID, tableExchangeMethod, diskapi.Scan.ID}, method) {
					t.Errorf("rack=%d: method %d left the grid", rack, method)
				}
			}
			w.putObjects(survivors)
			w.readObjects(survivors)
			for _, m := range w.machines {
				w.resume(m)
			}
			w.waitUntilReady(w.machines...)
		}
	})
}
