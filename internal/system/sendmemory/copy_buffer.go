package sendmemory

// CopyBufferBytes is the capacity of a CopyBuffer. SetLimit does not count it.
const CopyBufferBytes = 128 << 10

// CopyBuffer holds copies of small data that changes later, such as headers, so that one call can send them with the
// buffers of Allocate. Like those, it only appends, and replaces its mapping when that is full. The zero value is ready.
type CopyBuffer struct{ mapping []byte }

// Reserve makes the earlier results of AppendCopy invalid, and reports whether there is room for byteCount bytes.
func (b *CopyBuffer) Reserve(byteCount int) bool {
	if cap(b.mapping)-len(b.mapping) < byteCount && byteCount <= CopyBufferBytes {
		b.Free()
		b.mapping = mapPopulatedMemory(CopyBufferBytes)[:0]
	}
	return cap(b.mapping)-len(b.mapping) >= byteCount
}

// AppendCopy returns a copy of data, for which Reserve must have found room.
func (b *CopyBuffer) AppendCopy(data []byte) []byte {
	startIndex := len(b.mapping)
	b.mapping = b.mapping[:startIndex+len(data)]
	copy(b.mapping[startIndex:], data)
	return b.mapping[startIndex:]
}

// Free makes the results of AppendCopy invalid. Bytes that were sent from them still reach their receivers.
func (b *CopyBuffer) Free() {
	if b.mapping != nil {
		unmapMemory(b.mapping[:cap(b.mapping)])
	}
	b.mapping = nil
}
