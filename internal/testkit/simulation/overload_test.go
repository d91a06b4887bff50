package simulation

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/listing/changefeed"
)

// I19. Each barrier would otherwise wait behind the writes of all gateways.
func TestFeedServerRelaysNoWrites(t *testing.T) {
	t.Parallel()
	const nodeCount, relayMethod = 8, 74
	runScript(t, newQuietScenario(topology{nodeCount: nodeCount, disksPerNode: 1, setSize: nodeCount, parity: 2}), func(s *script) {
		var relayedCounts, feedCallCounts [nodeCount + 1]atomic.Int64
		s.setRules(func(envelope rpctest.Envelope) rpctest.Action {
			switch {
			case envelope.IsReply:
			case envelope.Method == relayMethod:
				relayedCounts[envelope.To].Add(1)
			case envelope.Method == changefeed.ChangesMethod.ID || envelope.Method == changefeed.PositionMethod.ID:
				feedCallCounts[envelope.To].Add(1)
			}
			return rpctest.Deliver
		})
		for index := range 8 {
			s.strict.putContent(scriptKey, fmt.Append(nil, index))
			s.strict.listObjects(newListing(1))
		}
		var relays, feedServers []int
		for node := range nodeCount {
			if relayedCounts[node].Load() > 0 {
				relays = append(relays, node)
			}
			if feedCallCounts[node].Load() > 0 {
				feedServers = append(feedServers, node)
			}
		}
		if len(relays) != 1 || len(feedServers) != 2 || slices.Contains(feedServers, relays[0]) {
			t.Errorf("expected one relay and two other feed servers, actual relays=%v, feed servers=%v", relays, feedServers)
		}
	})
}

// I19. The second page of each pass would otherwise wait behind the writes of all gateways.
func TestMarkerAvoidsTheRelayOfTheWrites(t *testing.T) {
	t.Parallel()
	const nodeCount, relayMethod = 8, 74
	runScript(t, newQuietScenario(topology{nodeCount: nodeCount, disksPerNode: 1, setSize: nodeCount, parity: 2}), func(s *script) {
		var relayedCount atomic.Int64
		// Node 0 holds the feed, so it is the last to become a relay.
		feedServer := s.newStrictClient(s.machines[0])
		s.setRules(matchRequests(rpctest.Deliver, relayMethod, func(envelope rpctest.Envelope) bool {
			if envelope.From != envelope.To {
				relayedCount.Add(1)
			}
			return false
		}))
		for index := range 8 {
			feedServer.putContent(fmt.Sprint(scriptKey, index), fmt.Append(nil, index))
		}
		writeCallCount := relayedCount.Swap(0)
		feedServer.listObjects(newListing(1))
		if writeCallCount == 0 || relayedCount.Load() != 0 {
			t.Errorf("another node relayed %d calls of writes, and %d of the pass", writeCallCount, relayedCount.Load())
		}
	})
}
