package rpc

import (
	"errors"
	"iter"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/layout"
)

const (
	// A probe pings up to maxProbedPeers and ends when half have answered, so 4 paused ones do not delay it.
	// With fewer than minConnectedPeers, the slow peer could be its own reference.
	maxProbedPeers    = 8
	minConnectedPeers = 3
	// Probes are half a round trip apart, within these bounds.
	minProbeInterval, maxProbeInterval = 50 * time.Millisecond, 500 * time.Millisecond
	// Among more than maxUnpacedPeers, probes are always maxProbeInterval apart. All nodes of such a cluster wait at the
	// same time, and their pings were up to half of all calls (I24).
	maxUnpacedPeers = 64
	// roundTripLifetime is how long a measurement stays valid while nobody asks for it.
	roundTripLifetime = 2 * maxProbeInterval
)

// PingMethod has no handler. Its refusal is the answer, for which only the network and the peer's reader run.
var PingMethod = Method[JSONMessage[struct{}], JSONMessage[struct{}]]{ID: 0, Timeout: 10 * time.Second, IsUrgent: true}

// RoundTripMeter implements Transport.GetRoundTrip. It sends pings only while that is being called.
type RoundTripMeter struct {
	Transport Transport
	// ConnectedPeers yields the peers that need no new connection, in a stable order.
	ConnectedPeers iter.Seq[layout.NodeIndex]
	// AllPeers yields every other node of the cluster.
	AllPeers iter.Seq[layout.NodeIndex]

	mutex sync.Mutex // guards the fields below
	// measured is the duration of the probe that started at measuredTime, the latest one to have ended.
	measured                    time.Duration
	measuredTime, lastProbeTime time.Time
	// pendingSince is zero, or the start of a later probe that has not ended.
	pendingSince time.Time
	// isPaced is set if the cluster had over maxUnpacedPeers at the last probe.
	isPaced bool
}

// GetRoundTrip returns the last measurement, or the age of an unanswered probe if that is higher. A sudden
// rise of the latency therefore shows before any reply has arrived.
func (m *RoundTripMeter) GetRoundTrip() time.Duration {
	now := time.Now()
	m.mutex.Lock()
	if now.Sub(m.lastProbeTime) > roundTripLifetime {
		m.measured, m.measuredTime, m.pendingSince = 0, now, time.Time{}
	}
	roundTrip := m.measured
	if !m.pendingSince.IsZero() {
		roundTrip = max(roundTrip, now.Sub(m.pendingSince))
	}
	interval := maxProbeInterval
	if !m.isPaced {
		interval = min(max(roundTrip/2, minProbeInterval), maxProbeInterval)
	}
	isProbeDue := now.Sub(m.lastProbeTime) >= interval
	if isProbeDue {
		if m.lastProbeTime = now; m.pendingSince.IsZero() {
			m.pendingSince = now
		}
	}
	m.mutex.Unlock()
	if isProbeDue {
		m.startProbe(now)
	}
	return roundTrip
}

// getMeasured returns the duration of the last probe that has ended, or zero if that has expired.
func (m *RoundTripMeter) getMeasured() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.lastProbeTime) > roundTripLifetime {
		return 0
	}
	return m.measured
}

// startProbe skips suspect peers, so that a node that is cut off from most of its peers measures the rest.
func (m *RoundTripMeter) startProbe(startTime time.Time) {
	m.updatePacing()
	peers, connectedCount := m.samplePeers(m.ConnectedPeers)
	if connectedCount < minConnectedPeers {
		m.finishProbe(startTime)
		return
	}
	// A few peers may all be paused, which says nothing about the others. The first reply of one of those ends the probe.
	requiredCount, needsReply := (len(peers)+1)/2, len(peers) == 0 && connectedCount <= maxProbedPeers/2
	if needsReply {
		peers, _ = m.samplePeers(m.AllPeers)
		requiredCount = 1
	}
	var answerCount atomic.Int64
	for _, node := range peers {
		PingMethod.Start(m.Transport, node, new(JSONMessage[struct{}]), func(_ *JSONMessage[struct{}], err error) {
			if needsReply && errors.Is(err, ErrUnreachable) {
				return
			}
			if int(answerCount.Add(1)) == requiredCount {
				m.finishProbe(startTime)
			}
		})
	}
}

func (m *RoundTripMeter) updatePacing() {
	peerCount := 0
	for range m.AllPeers {
		peerCount++
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isPaced = peerCount > maxUnpacedPeers
}

// samplePeers returns up to maxProbedPeers of the candidates that are not suspect, and the number of all candidates.
func (m *RoundTripMeter) samplePeers(candidates iter.Seq[layout.NodeIndex]) (peers []layout.NodeIndex, candidateCount int) {
	for node := range candidates {
		if candidateCount++; !m.Transport.IsSuspect(node) {
			peers = append(peers, node)
		}
	}
	// Neighbors often share a host or a rack, and pause together. So the sample is spread evenly over all peers.
	if len(peers) > maxProbedPeers {
		offset := rand.IntN(len(peers))
		for index := range maxProbedPeers {
			peers[index] = peers[(index*len(peers)+offset)/maxProbedPeers]
		}
		peers = peers[:maxProbedPeers]
	}
	return peers, candidateCount
}

func (m *RoundTripMeter) finishProbe(startTime time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if startTime.Before(m.measuredTime) {
		return
	}
	m.measured, m.measuredTime, m.pendingSince = time.Since(startTime), startTime, time.Time{}
	if m.lastProbeTime.After(startTime) {
		m.pendingSince = m.lastProbeTime
	}
}
