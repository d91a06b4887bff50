package rpc

import (
	"errors"
	"time"
)

const (
	tlsRecordBytes = 16 << 10
	// servingOverheadBytes is charged for each incoming call, besides its payload, for its handler's state.
	servingOverheadBytes = 2 << 10
	// progressBytes is the input after which a pong is volunteered, at most once in a checkInterval.
	// The peer's own ping waits behind its data, so a long transfer would otherwise look like silence.
	progressBytes = 32 << 10
)

var errPartitioned = errors.New("an injected partition outlasted the connection")

// receiver is the state of a connection's reader goroutine. It implements frameSink.
type receiver struct {
	connection *connection
	parser     frameParser
	// readTime is the uptime at the latest socket read.
	readTime         time.Duration
	lastProgressTime time.Duration
	unreportedBytes  int
}

// receiveFrames returns when the connection fails.
func (r *receiver) receiveFrames(opened *stream) error {
	consume := func() error { return r.consumeInput(opened) }
	// crypto/tls may have read frames together with the end of the handshake.
	err := consume()
	if err == nil {
		err = opened.socket.receiveLoop(consume)
	}
	if r.parser.isAdmitted && r.parser.header.kind == frameRequest {
		r.connection.serveAccount.refund(getServingCost(r.parser.header))
	}
	return err
}

func (r *receiver) consumeInput(opened *stream) error {
	c := r.connection
	if err := r.waitForPartitionEnd(); err != nil {
		return err
	}
	r.readTime = c.endpoint.getUptime()
	if c.hasReceivedFrame.Load() {
		c.retireIfClosedByPeer(r.readTime)
	}
	c.lastReadTime.Store(int64(r.readTime))
	c.setCorked(true)
	defer c.setCorked(false)
	if inputSize := len(opened.socket.input); inputSize > 0 {
		r.recordInput(inputSize)
	}
	plaintext := acquireBuffer(tlsRecordBytes)
	defer plaintext.release()
	for {
		destination, missing := plaintext.data[:tlsRecordBytes], r.parser.getMissingPayload()
		if missing != nil {
			destination = missing
		}
		size, readErr := opened.tls.Read(destination)
		if missing != nil {
			r.parser.extendPayload(size, r)
		} else if err := r.parser.parse(destination[:size], r); err != nil {
			c.endpoint.logger.Error("closing an RPC connection", "peer", c.peer.node, "error", err)
			return err
		}
		if errors.Is(readErr, errInputExhausted) {
			return c.ctx.Err()
		} else if readErr != nil {
			return readErr
		}
	}
}

func (r *receiver) waitForPartitionEnd() error {
	for checkCount := 0; r.connection.peer.isPartitioned.Load(); checkCount++ {
		if checkCount >= closeCheckCount || r.connection.ctx.Err() != nil {
			return errPartitioned
		}
		time.Sleep(checkInterval)
	}
	return nil
}

func (r *receiver) recordInput(size int) {
	c := r.connection
	c.endpoint.metrics.receivedBytes.Add(float64(size))
	c.hasReceived.Store(true)
	r.unreportedBytes += size
	if r.unreportedBytes >= progressBytes && r.readTime-r.lastProgressTime >= checkInterval {
		r.unreportedBytes, r.lastProgressTime = 0, r.readTime
		c.sendSignal(framePong)
	}
}

func getServingCost(header frameHeader) int { return header.payloadSize + servingOverheadBytes }

func (r *receiver) admitFrame(header frameHeader) bool {
	c := r.connection
	c.hasReceivedFrame.Store(true)
	c.isPongExpected.Store(false)
	c.peer.clearSuspicion()
	if header.kind != frameRequest || c.serveAccount.tryCharge(getServingCost(header)) {
		return true
	}
	c.endpoint.metrics.rejectedCalls.Inc()
	c.sendReply(header, nil, c.serveAccount.describeRefusal(ErrOverloaded, c.endpoint.node, "memory for incoming calls"))
	return false
}

func (r *receiver) handleFrame(header frameHeader, payload []byte) {
	c := r.connection
	switch header.kind {
	case frameRequest:
		c.markUsed()
		if c.endpoint.batcher.recordRequest(header.batchLevel); header.batchLevel > 0 {
			c.endpoint.monitor.scheduleCheck()
		}
		timeout := time.Duration(header.timeoutMillis) * time.Millisecond
		c.endpoint.dispatch(MethodID(header.methodOrCode), timeout, payload, func(reply Message, err error) {
			c.serveAccount.refund(getServingCost(header))
			c.sendReply(header, reply, err)
		})
	case frameReply, frameError:
		if call, found := c.calls.take(header.callID); found {
			c.endpoint.batcher.recordLatency(r.readTime - call.startTime)
			if bulk, isBulk := call.reply.(BulkReply); isBulk && header.kind == frameReply && r.parser.detachPayload() {
				bulk.SwapEncoding(payload)
				call.done(nil)
				return
			}
			call.complete(header, payload)
		}
	case framePing:
		c.sendSignal(framePong)
	case framePong:
	case frameDrain:
		c.receiveDrain()
	}
}
