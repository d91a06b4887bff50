package node

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/background"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk"
	"shardwalk/internal/disk/diskapi"
)

const (
	// A node has clients for clientTimeout after minClientCallCount calls within that time. Its own periodic reads are fewer.
	clientTimeout, minClientCallCount = time.Second, 8
	// A node has requests for requestTimeout after a single one. Random polls almost always find one such node among 16 within that time.
	requestTimeout = 5 * time.Second
	// Each sample of the load polls pollsPerSample peers. The delay is the median of the last maxPollCount polls, so one slow peer has no effect.
	pollsPerSample, maxPollCount = 2, 5
	// The lowest latency within the last one or two baselineWindows counts as that of the idle hardware.
	baselineWindow = 5 * time.Minute
	// These multiples of that latency are not yet a queue, because the latency of a long link and of a drive varies.
	networkSlack, driveSlack = 1.25, 2
)

// clientsMethod describes the callee's own clients. A node that a move fills has none, and yet competes with those of its sources.
var clientsMethod = rpc.Method[rpc.JSONMessage[struct{}], rpc.JSONMessage[clientsReply]]{ID: 55, Timeout: time.Second, IsUrgent: true}

// clientsReply has the results of hasOwnClients and hasOwnRequests.
type clientsReply struct{ HasClients, HasRequests bool }

// loadMeter measures the load to which background work yields. It is safe for concurrent use.
type loadMeter struct {
	node      layout.NodeIndex
	layout    *layout.Layout
	transport rpc.Transport
	// disks is nil until the node serves calls.
	disks atomic.Pointer[disk.Host]
	// clientCallCount counts the S3 requests of the node's gateway, and the calls that the requests of any gateway cause.
	clientCallCount atomic.Int64
	// ownRequestTime is when the node's gateway last received an S3 request, in Unix nanoseconds.
	ownRequestTime atomic.Int64

	mutex sync.Mutex // guards the fields below, and those of polls
	// countStartTime is when clientCallCount last passed a multiple of minClientCallCount. ownClientTime and peerClientTime are the last signs of clients.
	countStartTime, ownClientTime, peerClientTime time.Time
	// peerRequestTime is when a peer last replied with HasRequests.
	peerRequestTime time.Time
	// polls are the recent ones, oldest first.
	polls           []*loadPoll
	network, drives latencyBaseline
}

// loadPoll is one call of clientsMethod. endTime is zero until it has ended.
type loadPoll struct {
	startTime, endTime time.Time
	hasFailed          bool
}

// latencyBaseline has the lowest positive latencies of two windows.
type latencyBaseline struct {
	current, previous time.Duration
	windowStart       time.Time
}

func (b *latencyBaseline) addSample(latency time.Duration) {
	if latency == 0 {
		return
	}
	if time.Since(b.windowStart) > baselineWindow {
		*b = latencyBaseline{current: latency, previous: cmp.Or(b.current, latency), windowStart: time.Now()}
	}
	b.current = min(b.current, latency)
}

// computeQueueDelay returns the part of latency that was spent in queues.
func (b *latencyBaseline) computeQueueDelay(latency time.Duration, slack float64) time.Duration {
	return max(latency-time.Duration(slack*float64(min(b.current, b.previous))), 0)
}

// register answers the polls of peers, and counts the leases, each of which stands for a whole transfer.
func (m *loadMeter) register(mux *rpc.Mux) {
	clientsMethod.HandleInline(mux, func(_ *rpc.JSONMessage[struct{}], respond func(*rpc.JSONMessage[clientsReply], error)) {
		respond(&rpc.JSONMessage[clientsReply]{Value: clientsReply{HasClients: m.hasOwnClients(), HasRequests: m.hasOwnRequests()}}, nil)
	})
	admit := mux.Admit
	mux.Admit = func(method rpc.MethodID, payload []byte) ([]byte, error) {
		if method == diskapi.Lease.ID {
			m.addClientCalls(minClientCallCount)
		}
		return admit(method, payload)
	}
}

func (m *loadMeter) addRequest() {
	m.ownRequestTime.Store(time.Now().UnixNano())
	m.addClientCall()
}

// hasOwnRequests takes the absolute value because the wall clock may have been set back.
func (m *loadMeter) hasOwnRequests() bool {
	return time.Since(time.Unix(0, m.ownRequestTime.Load())).Abs() < requestTimeout
}

func (m *loadMeter) addClientCall() { m.addClientCalls(1) }

// addClientCalls reads the clock once for each minClientCallCount calls.
func (m *loadMeter) addClientCalls(count int64) {
	if m.clientCallCount.Add(count)%minClientCallCount >= count {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if count >= minClientCallCount || now.Sub(m.countStartTime) < clientTimeout {
		m.ownClientTime = now
	}
	m.countStartTime = now
}

func (m *loadMeter) hasOwnClients() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Since(m.ownClientTime) < clientTimeout
}

// listPeers returns the nodes that the node's background work calls: those of its sets, and the sources of its moves.
func (m *loadMeter) listPeers() (peers []layout.NodeIndex) {
	placement := m.layout.GetPlacement()
	if group := placement.FindGroup(m.node); group != nil {
		peers = slices.Clone(group.Nodes)
	}
	for _, move := range placement.Moves {
		for _, child := range move.Children {
			for index, location := range child.Disks {
				if location.Node == m.node {
					peers = append(peers, move.Parent.Disks[index].Node)
				}
			}
		}
	}
	return slices.DeleteFunc(peers, func(peer layout.NodeIndex) bool { return peer == m.node || m.transport.IsSuspect(peer) })
}

func (m *loadMeter) startPoll(peer layout.NodeIndex) {
	poll := &loadPoll{startTime: time.Now()}
	m.mutex.Lock()
	m.polls = append(m.polls[max(len(m.polls)-maxPollCount+1, 0):], poll)
	m.mutex.Unlock()
	clientsMethod.Start(m.transport, peer, new(rpc.JSONMessage[struct{}]), func(reply *rpc.JSONMessage[clientsReply], err error) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if poll.endTime, poll.hasFailed = time.Now(), err != nil && !errors.Is(err, rpc.ErrTimeout); err == nil {
			if m.network.addSample(poll.endTime.Sub(poll.startTime)); reply.Value.HasClients {
				m.peerClientTime = poll.endTime
			}
			if reply.Value.HasRequests {
				m.peerRequestTime = poll.endTime
			}
		}
	})
}

// getLoad describes the polls of its earlier calls, and starts further ones.
func (m *loadMeter) getLoad() background.Load {
	disks := m.disks.Load()
	if disks == nil {
		return background.Load{}
	}
	load := m.summarizePolls(m.hasOwnClients(), disks.GetMeanSyncLatency())
	load.CoreCount = runtime.GOMAXPROCS(0)
	if peers := m.listPeers(); len(peers) > 0 {
		for range pollsPerSample {
			m.startPoll(peers[rand.IntN(len(peers))])
		}
	} else {
		load.HasClients = m.hasOwnClients()
	}
	return load
}

// summarizePolls assumes clients while no poll is recent, so that work which begins does not start with a burst.
func (m *loadMeter) summarizePolls(hasOwnClients bool, syncLatency time.Duration) background.Load {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var roundTrips []time.Duration
	isKnown := false
	for _, poll := range m.polls {
		endTime := cmp.Or(poll.endTime, time.Now())
		if time.Since(endTime) < clientTimeout {
			if isKnown = isKnown || !poll.endTime.IsZero(); !poll.hasFailed {
				roundTrips = append(roundTrips, endTime.Sub(poll.startTime))
			}
		}
	}
	m.drives.addSample(syncLatency)
	load := background.Load{HasClients: hasOwnClients || !isKnown || time.Since(m.peerClientTime) < clientTimeout, QueueDelay: m.drives.computeQueueDelay(syncLatency, driveSlack)}
	load.HasRequests = m.hasOwnRequests() || time.Since(m.peerRequestTime) < requestTimeout
	if slices.Sort(roundTrips); len(roundTrips) > 0 {
		load.QueueDelay = max(load.QueueDelay, m.network.computeQueueDelay(roundTrips[len(roundTrips)/2], networkSlack))
	}
	return load
}
