// Package sendmemory allocates buffers that a socket can send without a copy. The kernel refers to their pages until
// the receiver has read them, which may be long after the send has returned. No page is therefore ever reused: each
// buffer is a new mapping, its holder only appends to it, and Free unmaps it (journal/decisions/listing/shared-pages.md).
package sendmemory

import (
	"sync"
	"unsafe"
)

// BufferBytes is the capacity of a buffer. It is the size of a huge page, which takes one page fault instead of 512.
const BufferBytes = 2 << 20

var (
	mutex sync.RWMutex // guards the variables below
	// mappings has the mapping around each buffer, by the buffer's address divided by BufferBytes.
	mappings       = map[uintptr][]byte{}
	maxBufferCount int
)

// SetLimit bounds the buffers of the process, which the Go runtime does not count. The initial limit is zero.
func SetLimit(byteCount int64) {
	mutex.Lock()
	defer mutex.Unlock()
	maxBufferCount = int(byteCount / BufferBytes)
}

func getAddress(data []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(data))) }

// Allocate returns an empty buffer, or nil at the limit and on systems other than Linux.
func Allocate() []byte {
	mutex.Lock()
	defer mutex.Unlock()
	if len(mappings) >= maxBufferCount {
		return nil
	}
	// A huge page must be aligned. The rest of the mapping is never touched.
	mapping := mapMemory(2*BufferBytes - 1<<12)
	if mapping == nil {
		return nil
	}
	buffer := mapping[-getAddress(mapping)%BufferBytes:][:0:BufferBytes]
	mappings[getAddress(buffer)/BufferBytes] = mapping
	return buffer
}

// Free makes a result of Allocate invalid. Bytes that were sent from it still reach their receivers.
func Free(buffer []byte) {
	mutex.Lock()
	mapping := mappings[getAddress(buffer)/BufferBytes]
	delete(mappings, getAddress(buffer)/BufferBytes)
	mutex.Unlock()
	unmapMemory(mapping)
}

// Contains reports whether data, whose capacity is not zero, is a part of a result of Allocate.
func Contains(data []byte) bool {
	mutex.RLock()
	defer mutex.RUnlock()
	return mappings[getAddress(data)/BufferBytes] != nil
}
