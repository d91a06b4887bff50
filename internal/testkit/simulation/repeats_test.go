package simulation

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/testkit/slowtest"
)

const (
	// A batch has batchSize requests, which start batchInterval apart on the gateway without disks.
	batchSize     = 24
	batchInterval = 5 * time.Millisecond
	// batchKeyCount keys give each page of a batch its own block.
	batchKeyCount = 10 * batchSize
	batchPageSize = 4
)

// batchKind is one kind of request. prepare runs on a fast network, and returns the request itself.
type batchKind struct {
	name string
	// maxBypassTime is the latency with one paused node: a hedge delay, or for pages the time until the node is suspect.
	maxBypassTime time.Duration
	prepare       func(c *client, key string) (send func())
}

func listBatchKinds() []batchKind {
	preparePage := func(isV1 bool, priorPageCount int) func(*client, string) func() {
		return func(c *client, key string) func() {
			request := newListing(batchPageSize)
			request.V1, request.StartAfter = isV1, key
			pass := newPass(&request)
			for range priorPageCount {
				c.listPage(c.drawGateway(), &request, &pass)
			}
			return func() {
				c.listPage(c.drawGateway(), &request, &pass)
				c.recorder.AddPass(pass)
			}
		}
	}
	return []batchKind{
		{"PUT", 130 * time.Millisecond, func(c *client, key string) func() { return func() { c.putObject(key) } }},
		{"DELETE", 130 * time.Millisecond, func(c *client, key string) func() { return func() { c.deleteObject(key) } }},
		{"GET", 10 * time.Millisecond, func(c *client, key string) func() { return func() { c.getObject(key) } }},
		{"cold page", rpctest.SuspicionDelay + 100*time.Millisecond, preparePage(false, 1)},
		{"V1 page", rpctest.SuspicionDelay + 100*time.Millisecond, preparePage(true, 0)},
	}
}

// batchRunner sends batches of one kind to two groups of 12+4.
type batchRunner struct {
	*workload
	kind batchKind
	// keys has one key for each request of a batch.
	keys []string
}

func runBatchTests(t *testing.T, body func(*testing.T, *batchRunner)) {
	for _, kind := range listBatchKinds() {
		t.Run(kind.name, func(t *testing.T) {
			s := newQuietScenario(topology{nodeCount: 32, disksPerNode: 1, setSize: 16, parity: 4})
			s.keyCount, s.settings.Listing.ReadaheadBlocks, s.settings.Listing.Rewalk = batchKeyCount, 0, kind.name == "cold page"
			runWorkload(t, &s, func(w *workload) {
				runConcurrently(w.keys, w.newStrictClient(w.cluster.machines[s.nodeCount]), func(c *client, key string) { c.putObject(key) })
				runner := &batchRunner{workload: w, kind: kind}
				for keys := range slices.Chunk(slices.Sorted(slices.Values(w.keys)), batchKeyCount/batchSize) {
					runner.keys = append(runner.keys, keys[0])
				}
				body(t, runner)
			})
		})
	}
}

// prepareBatch returns a function that sends the batch and returns the latency of its slowest request.
func (r *batchRunner) prepareBatch(isStrict bool) (sendBatch func() time.Duration) {
	var requests []func()
	for _, key := range r.keys {
		sender := r.newStrictClient(r.cluster.machines[r.cluster.scenario.nodeCount])
		requests = append(requests, r.kind.prepare(sender, key))
		sender.isStrict, sender.timeout = isStrict, time.Minute
	}
	return func() time.Duration {
		var senders sync.WaitGroup
		latencies := make([]time.Duration, len(requests))
		for index, send := range requests {
			senders.Go(func() {
				startTime := time.Now()
				send()
				latencies[index] = time.Since(startTime)
			})
			time.Sleep(batchInterval)
		}
		senders.Wait()
		return slices.Max(latencies)
	}
}

func (r *batchRunner) setRoundTrip(roundTrip time.Duration) {
	r.cluster.network.SetConditions(rpctest.Conditions{MinDelay: roundTrip * 4 / 10, MaxDelay: roundTrip * 6 / 10})
}

// restoreFastNetwork lets the calls in flight end, and the nodes learn the low latency again.
func (r *batchRunner) restoreFastNetwork() {
	r.setRoundTrip(time.Millisecond)
	time.Sleep(20 * time.Second)
	r.cluster.waitUntilReady(r.cluster.machines...)
	for range 2 {
		r.prepareBatch(true)()
	}
}

// isBackground reports whether the calls of method follow the time and not the requests: pings, healing and the exchange of tables.
func isBackground(method rpc.MethodID) bool {
	const firstListingMethod = 60
	return method == rpc.PingMethod.ID || method >= diskapi.Inspect.ID && method < firstListingMethod || method >= diskapi.ExportRecords.ID
}

// countCalls returns the mean calls for each request of a batch. The disks answer none during the first stallDuration.
func (r *batchRunner) countCalls(sendBatch func() time.Duration, stallDuration time.Duration) int {
	var callCount atomic.Int64
	stallEnd := time.Now().Add(stallDuration)
	r.cluster.setFilter(func(envelope rpctest.Envelope) rpctest.Action {
		if envelope.IsReply || isBackground(envelope.Method) {
			return rpctest.Deliver
		}
		if envelope.Method < diskapi.Changes.ID && time.Now().Before(stallEnd) {
			return rpctest.Hold
		}
		callCount.Add(1)
		return rpctest.Deliver
	})
	time.AfterFunc(stallDuration, r.cluster.network.ReleaseHeld)
	sendBatch()
	time.Sleep(3 * time.Second) // The requests in flight arrive.
	r.cluster.setFilter(nil)
	return int(callCount.Load()) / batchSize
}

// I19. At a round trip of 5 s the relay times out, so a write is also sent directly, and then retried.
func TestCallsDoNotMultiplyWithLatency(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runBatchTests(t, func(t *testing.T, r *batchRunner) {
		r.restoreFastNetwork()
		baseline := r.countCalls(r.prepareBatch(true), 0)
		expectBound := func(condition string, callCount, maxFactor int) {
			if t.Logf("%s: %d calls for each request, and %d at 1 ms", condition, callCount, baseline); callCount > maxFactor*baseline {
				t.Errorf("%s: expected at most %d calls", condition, maxFactor*baseline)
			}
		}
		for _, test := range []struct {
			roundTrip time.Duration
			maxFactor int
		}{{200 * time.Millisecond, 2}, {time.Second, 2}, {5 * time.Second, 4}} {
			first, second := r.prepareBatch(false), r.prepareBatch(false)
			r.setRoundTrip(test.roundTrip)
			expectBound(fmt.Sprint("sudden round trip of ", test.roundTrip), r.countCalls(first, 0), test.maxFactor)
			expectBound(fmt.Sprint("lasting round trip of ", test.roundTrip), r.countCalls(second, 0), test.maxFactor)
			r.restoreFastNetwork()
		}
		expectBound("stalled disks", r.countCalls(r.prepareBatch(false), 1500*time.Millisecond), 2)
	})
}

// I7. The nodes include a relay, block owners and walkers. The bounds are in simulated time.
func TestPausedNodeIsBypassed(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runBatchTests(t, func(t *testing.T, r *batchRunner) {
		r.restoreFastNetwork()
		for _, paused := range r.cluster.machines[:8] {
			sendBatch := r.prepareBatch(true)
			r.cluster.pause(paused)
			if latency := sendBatch(); latency > r.kind.maxBypassTime {
				t.Errorf("node %d is paused: latency=%v, expected at most %v", paused.index, latency, r.kind.maxBypassTime)
			}
			r.cluster.resume(paused)
			time.Sleep(2 * time.Second)
		}
	})
}
