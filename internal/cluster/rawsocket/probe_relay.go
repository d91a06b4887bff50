package rawsocket

import (
	"context"
	"time"

	"shardwalk/internal/cluster/presence"
)

// This file is the node's side of presence.ProbeRelayHeader.

// relayedProbe is a probe that a proxy passes on to its client.
type relayedProbe struct {
	sendTime time.Time
	// answered is closed once isOpen is set.
	answered chan struct{}
	isOpen   bool
}

// EnableProbeRelay makes ProbeClient send token for the current request, which must have been read to its end.
func (c *Connection) EnableProbeRelay(token string) {
	c.probe.mutex.Lock()
	defer c.probe.mutex.Unlock()
	c.probe.relayToken = token
}

// sendRelayedProbe returns the current request's latest relayed probe, which it repeats if that was answered and sent before minSendTime.
// It is nil if the request has no token, or its response began before the first call, because the token could then interrupt a write.
func (c *Connection) sendRelayedProbe(minSendTime time.Time) *relayedProbe {
	probe := &c.probe
	probe.mutex.Lock()
	defer probe.mutex.Unlock()
	needsProbe := probe.relayed == nil || probe.relayed.isOpen && probe.relayed.sendTime.Before(minSendTime)
	if !needsProbe || probe.relayToken == "" || probe.sentSize > 0 || probe.hasResponseBegunLocked() {
		return probe.relayed
	}
	probe.relayed = &relayedProbe{sendTime: time.Now(), answered: make(chan struct{})}
	sentSize := 0
	_ = c.raw.Control(func(descriptor uintptr) { // It fails only if the server has closed the connection.
		sentSize, _ = Write(descriptor, []byte(probe.relayToken)) // sentSize shows a failure.
	})
	if sentSize == len(probe.relayToken) {
		probe.unanswered = probe.relayed
	} else {
		close(probe.relayed.answered)
	}
	return probe.relayed
}

// waitForAnswer reports whether the proxy has found its client open within probeTimeout.
func (p *relayedProbe) waitForAnswer(ctx context.Context) (isOpen bool) {
	select {
	case <-p.answered:
		return p.isOpen
	case <-ctx.Done():
	case <-time.After(probeTimeout):
	}
	return false
}

// readAfterProbeAnswer is silenceTracker.readSocket, but first removes the answer to a relayed probe from the stream.
func (c *Connection) readAfterProbeAnswer(descriptor uintptr, buffer []byte) (int, error) {
	probe := &c.probe
	probe.mutex.Lock() // No probe may be sent and answered between the check and the read.
	defer probe.mutex.Unlock()
	if relayed := probe.unanswered; relayed != nil {
		var answer [1]byte
		if size, err := Read(descriptor, answer[:]); size <= 0 {
			return size, err
		}
		relayed.isOpen, probe.unanswered = answer[0] == presence.ProbeAnswerOpen, nil
		close(relayed.answered)
	}
	return c.silence.readSocket(descriptor, buffer)
}
