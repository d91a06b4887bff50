package rpc

import (
	"context"
	"sync/atomic"
	"testing"

	"shardwalk/internal/cluster/layout"
)

// BenchmarkBlockReads measures the rate at which the cores send and receive blocks of 128 KiB over TLS, within one process
// and without any file, checksum or decoding. Divided by k, it is the limit of a rebuild that those cores bound.
func BenchmarkBlockReads(b *testing.B) {
	const blockSize, nodeCount, callersPerCore = 128 << 10, 4, 4
	nodes := startCluster(b, nodeCount)
	for _, node := range nodes {
		mux := new(Mux)
		pooledEchoMethod.Handle(mux, func(context.Context, *rawMessage) (*pooledReply, error) {
			return &pooledReply{data: AcquireBytes(blockSize)}, nil
		})
		node.dispatcher.Store(new(Dispatcher(mux)))
	}
	var callerCount atomic.Int32
	b.SetBytes(blockSize)
	b.SetParallelism(callersPerCore)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		callee := layout.NodeIndex(1 + callerCount.Add(1)%(nodeCount-1))
		for iterations.Next() {
			reply, err := pooledEchoMethod.Call(b.Context(), nodes[0], callee, new(rawMessage))
			if err != nil || len(reply.data) != blockSize {
				b.Errorf("expected a reply of %d bytes, error=%v", blockSize, err)
				return
			}
			ReleaseBytes(reply.data)
		}
	})
}
