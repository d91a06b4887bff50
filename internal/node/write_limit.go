package node

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/s3/s3api"
	"shardwalk/internal/system/timing"
)

// While listings run, a gateway limits its small uploads so that the nodes' cores have short queues: each step of a
// walk would otherwise wait behind hundreds of writes (journal/import-beside-wave.md).

const (
	targetQueueDelay   = 2 * time.Millisecond
	writeLimitInterval = 100 * time.Millisecond
	// The gateways' lowest limits add up to minClusterWriteLimit, which is 3,000 writes a second at a latency of 170 ms.
	minClusterWriteLimit, minWriteLimit = 512, 24
	// A gateway asks polledNodeCount nodes in each interval, and uses the last delaySampleCount answers.
	polledNodeCount, delaySampleCount = 3, 9
	// listingTimeout is how long after a node's report of listings the limit lasts.
	listingTimeout = 2 * time.Second
	noWriteLimit   = math.MaxInt32
)

// pressure is a node's answer to a poll.
type pressure struct {
	// QueueDelay is the mean time for which its goroutines have recently waited for a core.
	QueueDelay  time.Duration
	HasListings bool
}

var pressureMethod = rpc.Method[rpc.JSONMessage[struct{}], rpc.JSONMessage[pressure]]{ID: 110, Timeout: time.Second, IsUrgent: true}

// writeLimitPolicy computes a gateway's limit. It uses the median delay of several nodes, so all gateways have about
// the same limit. With its own delay, a slow node would have the lowest, and hold up each client that uses the nodes in turn.
type writeLimitPolicy struct {
	mutex       sync.Mutex // guards the fields below
	delays      []time.Duration
	listingTime time.Time
}

func (p *writeLimitPolicy) addPressure(reported pressure) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.delays = append(p.delays[max(len(p.delays)+1-delaySampleCount, 0):], reported.QueueDelay)
	if reported.HasListings {
		p.listingTime = time.Now()
	}
}

// computeLimit returns the successor of limit, for a gateway with writeCount running and waiting writes.
func (p *writeLimitPolicy) computeLimit(limit, writeCount, lowestLimit int) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.listingTime) > listingTimeout {
		return noWriteLimit
	}
	if slices.Sorted(slices.Values(p.delays))[len(p.delays)/2] > targetQueueDelay {
		return max(min(limit, writeCount)*2/3, lowestLimit)
	}
	return min(limit+lowestLimit/2, noWriteLimit)
}

// registerPressure answers the polls of limitWrites.
func registerPressure(mux *rpc.Mux, handler *s3api.Handler) {
	var meter queueDelayMeter
	pressureMethod.Handle(mux, func(context.Context, *rpc.JSONMessage[struct{}]) (*rpc.JSONMessage[pressure], error) {
		return &rpc.JSONMessage[pressure]{Value: pressure{meter.getMeanDelay(writeLimitInterval), handler.HasListings()}}, nil
	})
}

// limitWrites runs until Close. It polls only while the gateway has more writes than its lowest limit, and only one
// group, to whose nodes a member is connected anyway.
func (c *Core) limitWrites(handler *s3api.Handler, registerer prometheus.Registerer) {
	gauge := promauto.With(registerer).NewGauge(prometheus.GaugeOpts{Name: "shardwalk_s3_write_limit", Help: "Small uploads that this node lets run beside listings, or 0 without a limit."})
	var policy writeLimitPolicy
	for limit, writeCount := noWriteLimit, 0; timing.Sleep(c.lifetime, writeLimitInterval); {
		placement := c.Client.Layout.GetPlacement()
		lowestLimit := max(minClusterWriteLimit/len(placement.StorageNodes()), minWriteLimit)
		limit = policy.computeLimit(limit, writeCount, lowestLimit)
		gauge.Set(float64(limit % noWriteLimit))
		if writeCount = handler.SetWriteLimit(limit); writeCount <= lowestLimit {
			continue
		}
		group := placement.FindGroup(c.node)
		if group == nil {
			group = &placement.Groups()[int(c.node)%len(placement.Groups())]
		}
		for range polledNodeCount {
			pressureMethod.Start(c.Client.Transport, group.Nodes[rand.IntN(len(group.Nodes))], new(rpc.JSONMessage[struct{}]), func(reply *rpc.JSONMessage[pressure], err error) {
				if err == nil {
					policy.addPressure(reply.Value)
				}
			})
		}
	}
}
