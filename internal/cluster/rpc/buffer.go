package rpc

import (
	"math/bits"
	"sync"
)

// Buffers are pooled in power-of-two size classes from 256 B to 8 MiB.
const (
	minBufferShift = 8
	maxBufferShift = 23
	// The classes from slackShift on have bufferSlack more, so that the header of a shard block does not double its frame.
	slackShift  = 16
	bufferSlack = 4 << 10
)

var bufferPools [maxBufferShift + 1]sync.Pool

type buffer struct{ data []byte }

func getClassCapacity(shift int) int {
	if shift >= slackShift {
		return 1<<shift + bufferSlack
	}
	return 1 << shift
}

// acquireBuffer returns an empty buffer of at least the given capacity.
func acquireBuffer(capacity int) *buffer {
	shift := bits.Len(uint(max(capacity, 1<<minBufferShift) - 1))
	if shift > slackShift && capacity <= getClassCapacity(shift-1) {
		shift--
	}
	if shift > maxBufferShift {
		return &buffer{make([]byte, 0, capacity)}
	}
	if pooled, found := bufferPools[shift].Get().(*buffer); found {
		return pooled
	}
	return &buffer{make([]byte, 0, getClassCapacity(shift))}
}

// AcquireBytes returns size bytes with arbitrary content, from the pools of the transport.
func AcquireBytes(size int) []byte { return acquireBuffer(size).data[:size] }

// ReleaseBytes recycles data if it has the capacity of a result of AcquireBytes. The caller must hold the only reference.
func ReleaseBytes(data []byte) {
	if shift := bits.Len(uint(cap(data))) - 1; shift >= minBufferShift && cap(data) == getClassCapacity(shift) {
		(&buffer{data}).release()
	}
}

func (b *buffer) release() {
	if shift := bits.Len(uint(cap(b.data))) - 1; shift >= minBufferShift && shift <= maxBufferShift && cap(b.data) >= getClassCapacity(shift) {
		b.data = b.data[:0]
		bufferPools[shift].Put(b)
	}
}
