package simulation

import (
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/listing/changefeed"
)

var _ = registerMutations([]mutation{
	{"a proxy asks one group for all", "TestDirectBarriersReflectEachWrite", []sourceEdit{
		{"listing/blockclient/barrier.go", "newChangesRequest(bucketID, queries, groupIndex, len(endpointIndexes))", "newChangesRequest(bucketID, queries, 0, len(endpointIndexes))"},
	}},
	{"a proxy ignores a group without known changes", "TestDirectBarrierNeedsEveryGroup", []sourceEdit{
		{"listing/blockclient/barrier.go", "*whole = BlockChanges{}\n\t\t\t\tbreak", "continue"},
	}},
	{"a standby answers a duplicate without a round", "TestStandbyPollsForARacedBarrier", []sourceEdit{
		{"listing/changefeed/feed_server.go", "if !opensWatch {", "if request.Queries[0].IsDuplicate {\nfinish(0, nil)\nreturn\n}\nif !opensWatch {"},
	}},
})

// listEveryKey lists one page without a token, whose keys are in all groups.
func (s *proxyScript) listEveryKey() {
	request := newListing(1000)
	request.V1 = true
	s.lister.listObjects(request)
}

// runWithDirectBarriers runs body on two groups, once the proxy sends its barriers to their feed servers and standbys.
// body gets those two nodes of the first group.
func runWithDirectBarriers(t *testing.T, keyCount int, body func(s *proxyScript, feedNodes []layout.NodeIndex)) {
	settings := newQuietScenario(topologyTwoGroups)
	settings.sampleSpacing, settings.keyCount = 1<<24, keyCount
	runProxyScenario(t, settings, func(s *proxyScript) {
		for range 2 * warmUpRequestCount {
			s.listEveryKey()
		}
		group := s.readClusterFile(s.machines[0]).GetPlacement().Groups()[0]
		body(s, layout.RankNodes(group.Nodes, group.ID, 2))
	})
}

func TestDirectBarriersReflectEachWrite(t *testing.T) {
	t.Parallel()
	// So many keys change that the standbys refuse their duplicates.
	runWithDirectBarriers(t, 10*smallKeyCount, func(s *proxyScript, _ []layout.NodeIndex) {
		var forwardedCount atomic.Int64
		s.setRules(matchRequests(rpctest.Deliver, changefeed.ChangesMethod.ID, func(envelope rpctest.Envelope) bool {
			if envelope.From != envelope.To {
				forwardedCount.Add(1)
			}
			return false
		}))
		for range 3 {
			s.overwriteKeys()
			s.listEveryKey()
		}
		if forwardedCount.Load() > 0 {
			t.Errorf("%d barriers were forwarded to a feed server", forwardedCount.Load())
		}
	})
}

// Both feeds of one group restart, and so do not know the writes before that.
func TestDirectBarrierNeedsEveryGroup(t *testing.T) {
	t.Parallel()
	runWithDirectBarriers(t, smallKeyCount, func(s *proxyScript, feedNodes []layout.NodeIndex) {
		s.overwriteKeys()
		for _, node := range feedNodes {
			s.kill(s.machines[node])
			s.start(s.machines[node])
			s.waitUntilReady(s.machines[node])
		}
		time.Sleep(5 * time.Second)
		s.listEveryKey()
	})
}

// The polls of one feed are held, so the other must answer. The block then moves to that feed, and the first becomes its standby.
func TestStandbyPollsForARacedBarrier(t *testing.T) {
	t.Parallel()
	runWithDirectBarriers(t, smallKeyCount, func(s *proxyScript, feedNodes []layout.NodeIndex) {
		for round := range 4 {
			slowNode := feedNodes[round%2]
			s.setRules(matchRequests(rpctest.Hold, diskapi.Changes.ID, func(envelope rpctest.Envelope) bool { return envelope.From == slowNode }))
			s.overwriteKeys()
			startTime := time.Now()
			// Simulated time shows that the page has not waited for a node's hedge.
			if s.listEveryKey(); time.Since(startTime) > 50*time.Millisecond {
				t.Errorf("the page waited %v for the feed of node %d", time.Since(startTime), slowNode)
			}
		}
	})
}
