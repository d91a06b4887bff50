package rpc

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"testing"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/testkit/slowtest"
)

// pooledReply is a BulkReply that records whether it was copied.
type pooledReply struct {
	data     []byte
	isCopied bool
}

func (r *pooledReply) MarshalMsg(buffer []byte) ([]byte, error) {
	return append(buffer, r.data...), nil
}

func (r *pooledReply) UnmarshalMsg(data []byte) ([]byte, error) {
	r.data, r.isCopied = AcquireBytes(len(data)), true
	copy(r.data, data)
	return nil, nil
}

func (r *pooledReply) SwapEncoding(encoding []byte) (previous []byte) {
	previous, r.data = r.data, encoding
	return previous
}

var pooledEchoMethod = Method[rawMessage, pooledReply]{ID: 39, Lane: LaneBulk}

// Each caller keeps its previous reply during the next call, so a buffer with two owners would change.
func TestBulkRepliesChangeOwnerWithoutCopies(t *testing.T) {
	slowtest.SkipIfShort(t)
	nodes := startCluster(t, 2)
	for _, node := range nodes {
		mux := new(Mux)
		pooledEchoMethod.Handle(mux, func(_ context.Context, request *rawMessage) (*pooledReply, error) {
			return &pooledReply{data: append(AcquireBytes(len(*request))[:0], *request...)}, nil
		})
		node.dispatcher.Store(new(Dispatcher(mux)))
	}
	sizes := []int{0, 1, tlsRecordBytes - frameHeaderBytes, tlsRecordBytes, tlsRecordBytes + 1, 128<<10 + 8, socketWriteBytes, 1<<20 + 1}
	var callers sync.WaitGroup
	for callerIndex := range 8 {
		callers.Go(func() {
			var held, expectedHeld []byte
			for step := range 4 * len(sizes) {
				request, node := newPayload(sizes[(callerIndex+step)%len(sizes)]), layout.NodeIndex(rand.IntN(2))
				reply, err := pooledEchoMethod.Call(t.Context(), nodes[0], node, request)
				if err != nil || !bytes.Equal(reply.data, *request) || !bytes.Equal(held, expectedHeld) {
					t.Errorf("size=%d, node=%d: the reply or its predecessor differs from its request, error=%v", len(*request), node, err)
					return
				}
				if len(*request) > tlsRecordBytes && reply.isCopied {
					t.Errorf("size=%d, node=%d: the reply was decoded with UnmarshalMsg", len(*request), node)
				}
				ReleaseBytes(held)
				held, expectedHeld = reply.data, *request
			}
		})
	}
	callers.Wait()
	waitUntilMemoryIsReleased(t, nodes...)
}
