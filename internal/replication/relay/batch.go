package relay

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
)

// batchMethodID carries the requests that a relay has collected for one node during one batch delay.
const batchMethodID rpc.MethodID = 89

// itemHeaderBytes precede each item of a batch: the method of a request or the index of a reply, and the size.
const itemHeaderBytes = 6

var errMalformedBatch = errors.New("a batch ends inside an item")

func appendItemHeader(buffer []byte, tag uint16, size int) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(buffer, tag), uint32(size))
}

func visitItems(encoded []byte, visit func(tag uint16, item []byte)) error {
	for len(encoded) > 0 {
		if len(encoded) < itemHeaderBytes {
			return errMalformedBatch
		}
		end := itemHeaderBytes + int(binary.LittleEndian.Uint32(encoded[2:]))
		if end > len(encoded) {
			return errMalformedBatch
		}
		visit(binary.LittleEndian.Uint16(encoded), encoded[itemHeaderBytes:end])
		encoded = encoded[end:]
	}
	return nil
}

// Forwarder sends one call for all the requests that the relay has for a node.
type Forwarder struct {
	Transport rpc.Transport
	// GetBatchDelay and FlushBatch are those of the transport, or both nil.
	GetBatchDelay func() time.Duration
	FlushBatch    func()

	mutex   sync.Mutex // guards the fields below
	batches map[layout.NodeIndex]*nodeBatch
	timer   *time.Timer
}

// nodeBatch is both messages of one batch call.
type nodeBatch struct {
	requests []byte
	calls    []*forwardedCall
}

var batchPool = sync.Pool{New: func() any { return new(nodeBatch) }}

func (b *nodeBatch) Msgsize() int { return len(b.requests) }

func (b *nodeBatch) MarshalMsg(buffer []byte) ([]byte, error) {
	return append(buffer, b.requests...), nil
}

func (b *nodeBatch) UnmarshalMsg(encoded []byte) ([]byte, error) {
	return nil, visitItems(encoded, func(index uint16, reply []byte) {
		if int(index) < len(b.calls) {
			_, _ = b.calls[index].UnmarshalMsg(reply) // An empty reply does not count.
		}
	})
}

func (b *nodeBatch) finish(error) {
	for _, call := range b.calls {
		call.fanOut.finishCalls(1)
	}
	clear(b.calls)
	b.requests, b.calls = b.requests[:0], b.calls[:0]
	batchPool.Put(b)
}

// tryAdd reports whether call is sent with the next batch.
func (f *Forwarder) tryAdd(node layout.NodeIndex, method rpc.MethodID, call *forwardedCall) bool {
	if f.GetBatchDelay == nil {
		return false
	}
	delay := f.GetBatchDelay()
	if delay == 0 {
		return false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.batches == nil {
		f.batches, f.timer = map[layout.NodeIndex]*nodeBatch{}, time.AfterFunc(delay+delay/4, f.Flush)
	}
	batch := f.batches[node]
	if batch == nil {
		batch = batchPool.Get().(*nodeBatch)
		f.batches[node] = batch
	}
	batch.requests = append(appendItemHeader(batch.requests, uint16(method), len(call.request)), call.request...)
	batch.calls = append(batch.calls, call)
	return true
}

// Flush sends the batches, and then flushes the transport.
func (f *Forwarder) Flush() {
	f.mutex.Lock()
	batches := f.batches
	if f.batches = nil; batches != nil {
		f.timer.Stop()
	}
	f.mutex.Unlock()
	for node, batch := range batches {
		f.Transport.Start(rpc.Call{Node: node, Method: batchMethodID, Timeout: fanOutMethod.Timeout, Request: batch, Reply: batch, Done: batch.finish})
	}
	if f.FlushBatch != nil {
		f.FlushBatch()
	}
}

// encodedBatch refers to the frame when it is decoded.
type encodedBatch struct{ items []byte }

func (b *encodedBatch) Msgsize() int { return len(b.items) }

func (b *encodedBatch) MarshalMsg(buffer []byte) ([]byte, error) {
	return append(buffer, b.items...), nil
}

func (b *encodedBatch) UnmarshalMsg(encoded []byte) ([]byte, error) {
	b.items = encoded
	return nil, nil
}

func registerBatches(mux *rpc.Mux) {
	rpc.Method[encodedBatch, encodedBatch]{ID: batchMethodID}.HandleInline(mux, func(request *encodedBatch, respond func(*encodedBatch, error)) {
		count := 0
		if err := visitItems(request.items, func(uint16, []byte) { count++ }); err != nil || count == 0 {
			respond(nil, rpc.ErrBadRequest)
			return
		}
		var mutex sync.Mutex
		reply, pendingCount, nextIndex := &encodedBatch{make([]byte, 0, 80*count)}, count, uint16(0)
		_ = visitItems(request.items, func(method uint16, item []byte) { // The items were checked above.
			index := nextIndex
			nextIndex++
			mux.DispatchAdmitted(context.Background(), rpc.MethodID(method), fanOutMethod.Timeout, item, func(message rpc.Message, err error) {
				mutex.Lock()
				if start := len(reply.items); err == nil {
					if encoded, err := message.MarshalMsg(appendItemHeader(reply.items, index, 0)); err == nil {
						appendItemHeader(encoded[:start], index, len(encoded)-start-itemHeaderBytes)
						reply.items = encoded
					}
				}
				pendingCount--
				isLast := pendingCount == 0
				mutex.Unlock()
				if isLast {
					respond(reply, nil)
				}
			})
		})
	})
}
