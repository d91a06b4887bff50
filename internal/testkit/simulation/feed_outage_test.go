package simulation

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/listing/changefeed"
	"shardwalk/internal/listing/listcache"
	"shardwalk/internal/testkit/slowtest"
)

var _ = registerMutations([]mutation{
	{"each block waits for an unavailable feed", "TestTokenPassDoesNotWaitForTheFeed", []sourceEdit{
		{"listing/revalidation/barrier.go", "if b.IsUnavailable() {", "if false {"},
	}},
})

// A pass of outageKeyCount keys has 100 pages and about 35 blocks, and its client pauses for outagePagePause after each page.
const (
	outageKeyCount  = 300
	outagePageSize  = 3
	outagePagePause = 200 * time.Millisecond
)

// maxCallsPerPage bounds the calls of each counted method, by all nodes together.
const maxCallsPerPage = 3

// passCost is the simulated duration of a pass, and its requests between nodes by method.
type passCost struct {
	duration   time.Duration
	callCounts map[rpc.MethodID]*atomic.Int64
}

// measurePass overwrites every key, so that each cached block is stale, and follows tokens through gateway under fault.
func (s *proxyScript) measurePass(gateway *machine, injectFault func() rule) passCost {
	s.overwriteKeys()
	cost := passCost{callCounts: map[rpc.MethodID]*atomic.Int64{}}
	for _, method := range []rpc.MethodID{changefeed.ChangesMethod.ID, changefeed.PositionMethod.ID, changefeed.ReportMethod.ID, listcache.FetchMethod.ID} {
		cost.callCounts[method] = new(atomic.Int64)
	}
	s.setRules(func(envelope rpctest.Envelope) rpctest.Action {
		if count := cost.callCounts[envelope.Method]; count != nil && !envelope.IsReply {
			count.Add(1)
		}
		return rpctest.Deliver
	}, injectFault())
	lister, request, startTime := s.newStrictClient(gateway), newListing(outagePageSize), time.Now()
	pass := newPass(&request)
	for !pass.Complete && !s.test.Failed() {
		lister.listPage(gateway, &request, &pass)
		time.Sleep(outagePagePause)
	}
	s.recorder.AddPass(pass)
	cost.duration = time.Since(startTime)
	return cost
}

func deliverAll(rpctest.Envelope) rpctest.Action { return rpctest.Deliver }

// compareFaultyPass requires a pass under a fault to take at most 1.3 times as long as one without (I20), through
// the gateway and through the proxy. injectFault receives the nodes in the order in which they hold the feed.
func compareFaultyPass(t *testing.T, hardware topology, injectFault func(s *proxyScript, feedServers []layout.NodeIndex) rule) {
	for _, isProxied := range []bool{false, true} {
		t.Run(fmt.Sprint("isProxied=", isProxied), func(t *testing.T) {
			settings := newQuietScenario(hardware)
			settings.keyCount = outageKeyCount
			runProxyScenario(t, settings, func(s *proxyScript) {
				gateway := s.strict.gateways[0]
				if s.lister.listObjects(newListing(outagePageSize)); isProxied {
					gateway = s.proxy
				}
				healthy := s.measurePass(gateway, func() rule { return deliverAll })
				group := s.layout.GetPlacement().Groups()[0]
				faulty := s.measurePass(gateway, func() rule { return injectFault(s, layout.RankNodes(group.Nodes, group.ID, hardware.parity+1)) })
				s.test.Logf("the pass took %v, and %v without the fault", faulty.duration, healthy.duration)
				if faulty.duration > healthy.duration*13/10 {
					s.test.Error("expected at most 1.3 times as long")
				}
				for method, count := range faulty.callCounts {
					s.test.Logf("method %d: %d calls, and %d without the fault", method, count.Load(), healthy.callCounts[method].Load())
					if maxCount := int64(maxCallsPerPage * outageKeyCount / outagePageSize); count.Load() > maxCount {
						s.test.Errorf("method %d: expected at most %d calls", method, maxCount)
					}
				}
				s.network.Heal()
				s.setRules()
			})
		})
	}
}

func TestTokenPassDoesNotWaitForTheFeed(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, action := range map[string]rpctest.Action{"dropped": rpctest.Drop, "held": rpctest.Hold} {
		t.Run("calls "+name, func(t *testing.T) {
			compareFaultyPass(t, topology3Plus1, func(_ *proxyScript, feedServers []layout.NodeIndex) rule {
				return combineFilters([]rule{
					matchRequestsTo(action, changefeed.ChangesMethod.ID, feedServers...), matchRequestsTo(action, changefeed.PositionMethod.ID, feedServers...),
				})
			})
		})
		t.Run("polls "+name, func(t *testing.T) {
			compareFaultyPass(t, topology3Plus1, func(_ *proxyScript, feedServers []layout.NodeIndex) rule {
				return matchRequests(action, diskapi.Changes.ID, func(envelope rpctest.Envelope) bool { return slices.Contains(feedServers, envelope.From) })
			})
		})
	}
}

// The four nodes are the feed server, its standby, and the first two reporters.
func TestTokenPassSurvivesThePartitionOfFourFeedNodes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	compareFaultyPass(t, topology{nodeCount: 16, disksPerNode: 1, setSize: 16, parity: 4}, func(s *proxyScript, feedServers []layout.NodeIndex) rule {
		var others []layout.NodeIndex
		for _, m := range s.machines {
			if !slices.Contains(feedServers[:4], m.index) {
				others = append(others, m.index)
			}
		}
		s.network.Partition(feedServers[:4], others)
		return deliverAll
	})
}
