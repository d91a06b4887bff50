package node

import (
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/background"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk"
	"shardwalk/internal/disk/diskapi"
)

const (
	// A node has clients for clientTimeout after minClientCallCount calls within that time. Its own periodic reads are fewer.
	clientTimeout, minClientCallCount = time.Second, 8
	// The lowest latency within the last one or two baselineWindows counts as that of the idle hardware.
	baselineWindow = 5 * time.Minute
	// baselineSlack is the multiple of that latency which is not yet a queue. The latency of a drive or a long link varies.
	baselineSlack = 2
)

// loadMeter measures the load to which background work yields. It is safe for concurrent use.
type loadMeter struct {
	transport rpc.Transport
	disks     *disk.Host
	// clientCallCount counts the S3 requests of the node's gateway, and the calls that the requests of any gateway cause.
	clientCallCount atomic.Int64

	mutex sync.Mutex // guards the fields below
	// countStartTime is when clientCallCount was last reset, and lastClientTime when it last showed clients.
	countStartTime, lastClientTime time.Time
	network, drives                latencyBaseline
}

// latencyBaseline has the lowest positive latencies of two windows.
type latencyBaseline struct {
	current, previous time.Duration
	windowStart       time.Time
}

// computeQueueDelay records latency, and returns the part of it that was spent in queues.
func (b *latencyBaseline) computeQueueDelay(latency time.Duration) time.Duration {
	if latency == 0 {
		return 0
	}
	if b.current == 0 {
		b.current = latency
	}
	if time.Since(b.windowStart) > baselineWindow {
		*b = latencyBaseline{current: latency, previous: b.current, windowStart: time.Now()}
	}
	b.current = min(b.current, latency)
	return max(latency-baselineSlack*min(b.current, b.previous), 0)
}

// countClientCalls makes mux count the calls that a client's request causes. A lease stands for a whole transfer.
func (m *loadMeter) countClientCalls(mux *rpc.Mux) {
	admit := mux.Admit
	mux.Admit = func(method rpc.MethodID, payload []byte) ([]byte, error) {
		switch method {
		case diskapi.Commit.ID, diskapi.Read.ID:
			m.clientCallCount.Add(1)
		case diskapi.Lease.ID:
			m.clientCallCount.Add(minClientCallCount)
		}
		return admit(method, payload)
	}
}

func (m *loadMeter) hasClients() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	elapsed, callCount := time.Since(m.countStartTime), m.clientCallCount.Load()
	isBusy := float64(callCount) >= minClientCallCount*max(float64(elapsed)/float64(clientTimeout), 1)
	if isBusy {
		m.lastClientTime = time.Now()
	}
	if isBusy || elapsed > clientTimeout {
		m.clientCallCount.Add(-callCount)
		m.countStartTime = time.Now()
	}
	return time.Since(m.lastClientTime) < clientTimeout
}

// getLoad sends pings only while the node has clients.
func (m *loadMeter) getLoad() background.Load {
	if !m.hasClients() {
		return background.Load{}
	}
	roundTrip, syncLatency := m.transport.GetRoundTrip(), m.disks.GetMeanSyncLatency()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return background.Load{HasClients: true, QueueDelay: max(m.network.computeQueueDelay(roundTrip), m.drives.computeQueueDelay(syncLatency))}
}
