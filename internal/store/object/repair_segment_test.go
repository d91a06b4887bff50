package object

import (
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/erasure"
)

const (
	// A 6+2 set has runs of four stripes.
	testDataShards, testRunStripes = 6, 4
	testStripeSize                 = testDataShards * erasure.StripeBufferSize / 8
)

// observedTransport passes each call, and then its result, through observe.
type observedTransport struct {
	rpc.Transport
	observe func(call rpc.Call) (onReply func())
}

func (t *observedTransport) Start(call rpc.Call) {
	if onReply, done := t.observe(call), call.Done; onReply != nil {
		call.Done = func(err error) {
			if err == nil {
				onReply()
			}
			done(err)
		}
	}
	t.Transport.Start(call)
}

func newObservedStore(cluster *layout.Layout, transport rpc.Transport, node layout.NodeIndex, observe func(rpc.Call) func()) *Store {
	client := quorum.NewClient(cluster, &observedTransport{transport, observe}, time.Now)
	client.Node = node
	return New(Options{Quorum: client})
}

// runDecodingFixture uses a 6+2 set whose nodes decode, and make their calls through observe.
func runDecodingFixture(t *testing.T, observe func(rpc.Call) func(), test func(*fixture)) {
	register := func(node *disktest.Node) {
		newObservedStore(node.Layout, node.Transport, node.Index, observe).Register(node.Mux)
	}
	runFixture(t, disktest.Options{SetSize: 8, Parity: 2, OnStart: register}, Options{}, test)
}

func ignoreCall(rpc.Call) func() { return nil }

// rebuildAndVerify rebuilds the object "key" on targets through observe. It returns the number of requests for each method.
func (f *fixture) rebuildAndVerify(targets layout.DiskMask, observe func(rpc.Call) func()) func(rpc.MethodID) int {
	f.Helper()
	time.Sleep(time.Second)
	target, stored := f.readStored()
	var counts [256]atomic.Int32
	f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
		if !envelope.IsReply {
			counts[envelope.Method].Add(1)
		}
		return rpctest.Deliver
	})
	healer := newObservedStore(f.Layout, f.Client, layout.NodeIndex(len(f.Nodes)), observe)
	_, err := healer.RebuildPayload(f.Context(), target.Set, target.Key, stored, targets, nil, nil)
	f.check(err)
	f.Network.SetFilter(nil)
	for index := range targets.All() {
		f.check(f.store.VerifyPayload(f.Context(), layout.DiskID{Set: target.Set, Index: index}, stored, nil))
	}
	if time.Sleep(time.Minute); !healer.delegatedStripes.TryAcquire(maxDelegatedStripes) {
		f.Error("expected no delegated stripe after the rebuild")
	}
	return func(method rpc.MethodID) int { return int(counts[method].Load()) }
}

func TestRebuildReadsEachSourceOnceForARun(t *testing.T) {
	t.Parallel()
	for _, targets := range []layout.DiskMask{1, 1 << 7, 1<<2 | 1<<6} {
		var readCount atomic.Int32
		countReads := func(call rpc.Call) func() {
			if call.Method == diskapi.ReadSegment.ID {
				readCount.Add(1)
			}
			return nil
		}
		runDecodingFixture(t, countReads, func(f *fixture) {
			const runCount = 2 // The second ends with a short stripe.
			f.put("key", newData((runCount*testRunStripes-1)*testStripeSize+1))
			countRequests := f.rebuildAndVerify(targets, ignoreCall)
			for method, expected := range map[rpc.MethodID]int{
				diskapi.DecodeBlock.ID: runCount, diskapi.WriteSegment.ID: runCount * targets.Count(),
				diskapi.ReadPayloadHeaders.ID: 1, diskapi.ReadPayload.ID: 0,
			} {
				if actual := countRequests(method); actual != expected {
					f.Errorf("targets=%#x, method=%d: expected %d requests, actual %d", targets, method, expected, actual)
				}
			}
			if readCount.Load() != runCount*testDataShards {
				f.Errorf("targets=%#x: expected %d reads of the decoders, actual %d", targets, runCount*testDataShards, readCount.Load())
			}
		})
	}
}

func TestRebuildDecodesSeveralPartsAtOnce(t *testing.T) {
	t.Parallel()
	runDecodingFixture(t, ignoreCall, func(f *fixture) {
		uploadID := f.createUpload("key")
		_, err := f.store.CompleteUpload(f.Context(), testBucket, "key", uploadID, f.putParts("key", uploadID, newData(5<<20), newData(5<<20+1), newData(1)))
		f.check(err)
		var startedCount, startedBeforeWrite atomic.Int32
		f.rebuildAndVerify(1, func(call rpc.Call) func() {
			switch call.Method {
			case diskapi.DecodeBlock.ID:
				startedCount.Add(1)
			case diskapi.WriteSegment.ID:
				startedBeforeWrite.CompareAndSwap(0, startedCount.Load())
			}
			return nil
		})
		if startedBeforeWrite.Load() != 3 {
			f.Errorf("expected the runs of 3 parts before the first write, actual %d", startedBeforeWrite.Load())
		}
	})
}

// A checksum of the rebuilt shard is computed from the decoded bytes, so only a read that needs it can show a wrong one.
func TestRebuildStoresNoCorruptBlock(t *testing.T) {
	t.Parallel()
	corruptDecodedRun := func(call rpc.Call) func() {
		if reply, isDecoded := call.Reply.(*diskapi.DecodeBlockReply); isDecoded {
			return func() { reply.Runs[0][len(reply.Runs[0])-erasure.ChecksumSize-1] ^= 1 }
		}
		return nil
	}
	// Each of the first testRunStripes sources has one corrupt stripe, so no k runs are intact.
	corruptSources := func(call rpc.Call) func() {
		const storedBlockSize = testStripeSize/testDataShards + erasure.ChecksumSize
		request, isRead := call.Request.(*diskapi.ReadSegmentRequest)
		if !isRead {
			return nil
		}
		offset := int64(request.Disk.Index-1)*storedBlockSize - request.Offset
		return func() {
			if data := call.Reply.(*diskapi.ReadSegmentReply).Data; offset >= 0 && offset < int64(len(data)) {
				data[offset] ^= 1
			}
		}
	}
	for _, test := range []struct{ observeDecoders, observeHealer func(rpc.Call) func() }{{ignoreCall, corruptDecodedRun}, {corruptSources, ignoreCall}} {
		runDecodingFixture(t, test.observeDecoders, func(f *fixture) {
			data := newData(testRunStripes*testStripeSize - 100)
			f.put("key", data)
			f.rebuildAndVerify(1, test.observeHealer)
			f.StopNode(6)
			f.StopNode(7)
			f.expectContent("key", data)
		})
	}
}

func TestRebuildNeedsNoHeaderFromASingleDisk(t *testing.T) {
	t.Parallel()
	runDecodingFixture(t, ignoreCall, func(f *fixture) {
		f.put("key", newData(testStripeSize))
		for _, damage := range []func(*[][]byte){
			func(headers *[][]byte) { *headers = nil },
			func(headers *[][]byte) { (*headers)[0] = nil },
			func(headers *[][]byte) { (*headers)[0][1] ^= 1 },
		} {
			countRequests := f.rebuildAndVerify(1, func(call rpc.Call) func() {
				if reply, hasHeaders := call.Reply.(*diskapi.ReadPayloadHeadersReply); hasHeaders {
					return func() { damage(&reply.Headers) }
				}
				return nil
			})
			if countRequests(diskapi.ReadPayload.ID) == 0 {
				f.Error("expected requests for the header on the other disks")
			}
		}
	})
}
