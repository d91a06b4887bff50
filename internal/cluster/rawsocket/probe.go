package rawsocket

import (
	"bytes"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/system/timing"
)

// A kernel retransmits a request after its client has closed the socket, and sends the close only once the request is
// acknowledged. After packet loss, an abandoned request therefore looks new. But a closed socket answers data with a
// reset, so a probe sends the first bytes of the response early, and waits for their acknowledgement (I10).
const (
	// Every response starts with one of these. A Linux peer delays the acknowledgement of one small segment by
	// 40 ms, and acknowledges two as soon as it has read them, so a probe sends each byte in a segment of its own.
	// The bytes after probeSize are for RepeatProbe.
	plainResponsePrefix, tlsResponsePrefix = "HTTP/1", "\x17\x03\x03"
	probeSize                              = 2
	tlsHandshakeRecordType                 = 0x16

	probeTimeout                         = 2 * time.Second
	minProbePollDelay, maxProbePollDelay = 50 * time.Microsecond, 10 * time.Millisecond
)

var errPrefixMismatch = errors.New("the data does not start with the bytes that ProbeClient has sent")

// probeState is the state of Connection.ProbeClient.
type probeState struct {
	mutex sync.Mutex // guards the fields below, and orders a probe before the next write
	// responsePrefix is set by the first read. The next write omits its first sentSize bytes.
	responsePrefix string
	sentSize       int
	// lastWrite is the start of the last write or probe, and writeBeforeRead was its value at the last read.
	lastWrite, writeBeforeRead time.Time
	// confirmedTime is the latest time at which the client cannot yet have abandoned the current request, or zero.
	confirmedTime time.Time
}

func (p *probeState) noteRead(data []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.writeBeforeRead = p.lastWrite
	if p.responsePrefix == "" {
		if p.responsePrefix = plainResponsePrefix; data[0] == tlsHandshakeRecordType {
			p.responsePrefix = tlsResponsePrefix
		}
	}
}

// beginRequest relies on a client sending a request only after the previous response, or after the TLS handshake.
func (p *probeState) beginRequest() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.confirmLocked(p.writeBeforeRead)
}

func (p *probeState) confirmLocked(instant time.Time) {
	if instant.After(p.confirmedTime) {
		p.confirmedTime = instant
	}
}

// getUnconfirmedTime returns the value of liveness.Status.UnconfirmedTime.
func (p *probeState) getUnconfirmedTime() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.confirmedTime.IsZero() {
		return math.MaxInt64
	}
	return time.Since(p.confirmedTime)
}

// EndInterimResponse follows the first read of a body, before which net/http sends 100 Continue. If it had buffered the
// whole body, no read of the socket follows, and that would pass for the start of the response, which permits no probe.
func (c *Connection) EndInterimResponse() {
	c.probe.mutex.Lock()
	defer c.probe.mutex.Unlock()
	c.probe.writeBeforeRead = c.probe.lastWrite
}

// beginWrite returns the number of bytes of data that a probe has already sent.
func (p *probeState) beginWrite(data []byte) (sentSize int, err error) {
	if len(data) == 0 {
		return 0, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !bytes.HasPrefix(data, []byte(p.responsePrefix[:p.sentSize])) {
		return 0, errPrefixMismatch
	}
	sentSize, p.sentSize, p.lastWrite = p.sentSize, 0, time.Now()
	return sentSize, nil
}

// A Connection with other signatures would silently get no probes.
var _ interface {
	liveness.Prober
	liveness.ProbeRepeater
} = (*Connection)(nil)

// ProbeClient implements liveness.Prober. Once the response has begun, if only by an earlier probe, it sends nothing,
// and waits for the acknowledgement of that data.
func (c *Connection) ProbeClient(ctx context.Context) (sendTime time.Time, isOpen bool) {
	return c.runProbe(ctx, time.Time{})
}

// RepeatProbe implements liveness.ProbeRepeater. The response prefix suffices for three probes, and for two with TLS.
func (c *Connection) RepeatProbe(ctx context.Context, minSendTime time.Time) (isOpen bool) {
	sendTime, isOpen := c.runProbe(ctx, minSendTime)
	return isOpen && !sendTime.Before(minSendTime)
}

// runProbe is sendProbe, and waits for the acknowledgement.
func (c *Connection) runProbe(ctx context.Context, minSendTime time.Time) (sendTime time.Time, isOpen bool) {
	sendTime, isSent := c.sendProbe(minSendTime)
	if isOpen = isSent && c.waitForAcknowledgement(ctx); isOpen {
		c.probe.mutex.Lock()
		defer c.probe.mutex.Unlock()
		c.probe.confirmLocked(sendTime)
	}
	return sendTime, isOpen
}

// hasResponseBegunLocked reports whether other data than a probe has been sent since the last read.
func (p *probeState) hasResponseBegunLocked() bool {
	return p.sentSize == 0 && !p.lastWrite.Equal(p.writeBeforeRead)
}

// sendProbe sends a probe, unless one was sent at minSendTime or later, or the response has begun. It returns the time of that data.
func (c *Connection) sendProbe(minSendTime time.Time) (sendTime time.Time, isSent bool) {
	probe := &c.probe
	probe.mutex.Lock()
	defer probe.mutex.Unlock()
	if probe.sentSize > 0 && !probe.lastWrite.Before(minSendTime) || probe.hasResponseBegunLocked() {
		return probe.lastWrite, true
	}
	start, prefixSize := time.Now(), min(probe.sentSize+probeSize, len(probe.responsePrefix))
	_ = c.raw.Control(func(descriptor uintptr) { // It fails only if the server has closed the connection.
		for _, next := range []byte(probe.responsePrefix[probe.sentSize:prefixSize]) {
			if _, err := Write(descriptor, []byte{next}); err != nil {
				return
			}
			probe.sentSize, probe.lastWrite = probe.sentSize+1, start
		}
	})
	return start, probe.lastWrite.Equal(start)
}

// waitForAcknowledgement reports whether the peer acknowledges all data within probeTimeout, and has not closed by then.
func (c *Connection) waitForAcknowledgement(ctx context.Context) bool {
	for start := time.Now(); ; {
		elapsed, isAcknowledged, isClosed := time.Since(start), false, true
		_ = c.raw.Control(func(descriptor uintptr) { // It fails only if the server has closed the connection.
			// A reset also empties the send queue, so the close is checked second.
			isAcknowledged, isClosed = isSendQueueEmpty(descriptor), IsClosedByPeer(descriptor)
		})
		if isAcknowledged || isClosed || elapsed >= probeTimeout || !timing.Sleep(ctx, min(max(elapsed/2, minProbePollDelay), maxProbePollDelay)) {
			return isAcknowledged && !isClosed
		}
	}
}
