package rpc

import "slices"

const (
	// maxInlineFlushBytes is the most that a sender encrypts and writes on its own goroutine.
	maxInlineFlushBytes = 64 << 10
	// maxBatchedBytes is the queue size at which waiting for more frames gains nothing.
	maxBatchedBytes = 32 << 10
	// sharedBufferBytes is the size of a buffer in which queued frames are concatenated.
	sharedBufferBytes = 4 << 10
)

// enqueueFrame takes ownership of a frame that has been charged to sendAccount.
func (c *connection) enqueueFrame(frame *buffer, isUrgent bool) {
	c.enqueueFrameParts(frame, nil, isUrgent)
}

// enqueueFrameParts is enqueueFrame for a frame that continues in payload, unless that is nil.
func (c *connection) enqueueFrameParts(frame, payload *buffer, isUrgent bool) {
	c.sendMutex.Lock()
	if c.isClosed {
		c.sendMutex.Unlock()
		if c.releaseFrames(frame); payload != nil {
			c.releaseFrames(payload)
		}
		return
	}
	c.queuedBytes += len(frame.data)
	c.queuedFrameCount++
	if c.appendFrameLocked(frame); payload != nil {
		c.queue, c.queuedBytes = append(c.queue, payload), c.queuedBytes+len(payload.data)
	}
	c.hasUrgentFrame = c.hasUrgentFrame || isUrgent
	c.frameGaps.recordFrame(c.endpoint.getUptime())
	c.unlockAndFlush(true)
}

// appendFrameLocked copies a small frame behind the previous one. Its own buffer is then reused while it is in the CPU's cache.
func (c *connection) appendFrameLocked(frame *buffer) {
	if len(c.queue) == 0 || len(c.queue[len(c.queue)-1].data)+len(frame.data) > sharedBufferBytes {
		c.queue = append(c.queue, frame)
		return
	}
	last := c.queue[len(c.queue)-1]
	if cap(last.data) < len(last.data)+len(frame.data) {
		shared := acquireBuffer(sharedBufferBytes)
		shared.data = append(shared.data, last.data...)
		c.sendAccount.charge(cap(shared.data))
		c.releaseFrames(last)
		last, c.queue[len(c.queue)-1] = shared, shared
	}
	last.data = append(last.data, frame.data...)
	c.releaseFrames(frame)
}

func (c *connection) releaseFrames(frames ...*buffer) {
	for _, frame := range frames {
		c.sendAccount.refund(cap(frame.data))
		frame.release()
	}
}

func (c *connection) setCorked(isCorked bool) {
	c.sendMutex.Lock()
	c.isCorked = isCorked
	c.unlockAndFlush(true)
}

// flushBatch is the batcher's callback.
func (c *connection) flushBatch() {
	c.sendMutex.Lock()
	c.isBatched = false
	c.unlockAndFlush(false)
}

// unlockAndFlush releases sendMutex and ensures that some goroutine writes the queue.
func (c *connection) unlockAndFlush(mayDelay bool) {
	shouldFlush := len(c.queue) > 0 && !c.isFlushing && (!c.isCorked || !mayDelay)
	if shouldFlush && mayDelay && c.lane == LaneControl && !c.hasUrgentFrame && c.queuedBytes < maxBatchedBytes && c.frameGaps.isDense() {
		c.isBatched = c.isBatched || c.endpoint.batcher.tryAdd(c)
		shouldFlush = !c.isBatched
	}
	c.isFlushing = c.isFlushing || shouldFlush
	c.sendMutex.Unlock()
	if shouldFlush {
		c.flushQueue(false)
	}
}

// flushQueue writes the queue until it is empty, then clears isFlushing. Unless mayBlock is set, it
// makes one non-blocking write of a small queue and leaves anything more to a new goroutine.
func (c *connection) flushQueue(mayBlock bool) {
	var frames []*buffer
	for {
		c.sendMutex.Lock()
		hasWritten := frames != nil
		if hasWritten {
			clear(frames)
			c.spareQueue = frames[:0]
		}
		if len(c.queue) == 0 {
			c.isFlushing = false
			c.sendMutex.Unlock()
			return
		}
		if !mayBlock && (hasWritten || c.queuedBytes > maxInlineFlushBytes) {
			c.sendMutex.Unlock()
			go c.flushQueue(true)
			return
		}
		frames, c.queue, c.spareQueue, c.queuedBytes = c.queue, c.spareQueue, nil, 0
		c.endpoint.metrics.sentFrames.Add(float64(c.queuedFrameCount))
		c.hasUrgentFrame, c.queuedFrameCount = false, 0
		c.sendMutex.Unlock()

		opened := c.stream.Load()
		ciphertext := c.encryptFrames(opened, frames)
		if ciphertext == nil {
			continue
		}
		remainder := opened.socket.tryWrite(ciphertext.data)
		if len(remainder) > 0 && !mayBlock {
			go func() {
				c.writeRemainder(opened, ciphertext, remainder)
				c.flushQueue(true)
			}()
			return
		}
		c.writeRemainder(opened, ciphertext, remainder)
	}
}

// encryptFrames releases frames and returns the end of their ciphertext, or nil. It blocks to write the
// beginning only if they exceed socketWriteBytes, which an inline flush never does.
func (c *connection) encryptFrames(opened *stream, frames []*buffer) *buffer {
	unwrittenSize := 0
	encrypt := func(plaintext []byte) {
		for chunk := range slices.Chunk(plaintext, socketWriteBytes) {
			if unwrittenSize += len(chunk); unwrittenSize > socketWriteBytes {
				if ciphertext := opened.socket.takeOutput(); ciphertext != nil {
					c.writeRemainder(opened, ciphertext, opened.socket.tryWrite(ciphertext.data))
				}
				unwrittenSize = len(chunk)
			}
			if _, err := opened.tls.Write(chunk); err != nil {
				c.fail(err)
			}
		}
	}
	if len(frames) == 1 {
		encrypt(frames[0].data)
		c.releaseFrames(frames[0])
		return opened.socket.takeOutput()
	}
	// Small frames are concatenated, so that they share TLS records.
	shared := acquireBuffer(tlsRecordBytes)
	defer shared.release()
	for _, frame := range frames {
		if len(shared.data)+len(frame.data) > tlsRecordBytes {
			encrypt(shared.data)
			shared.data = shared.data[:0]
		}
		if len(frame.data) > tlsRecordBytes {
			encrypt(frame.data)
		} else {
			shared.data = append(shared.data, frame.data...)
		}
		c.releaseFrames(frame)
	}
	encrypt(shared.data)
	return opened.socket.takeOutput()
}

// writeRemainder blocks until remainder, a possibly empty suffix of ciphertext, is written, and releases ciphertext.
func (c *connection) writeRemainder(opened *stream, ciphertext *buffer, remainder []byte) {
	defer ciphertext.release()
	c.endpoint.metrics.socketWrites.Inc()
	c.endpoint.metrics.sentBytes.Add(float64(len(ciphertext.data)))
	if len(remainder) > 0 {
		c.endpoint.monitor.scheduleCheck()
		if _, err := opened.socket.Conn.Write(remainder); err != nil {
			c.fail(err)
		}
	}
}
