package diskapi

import (
	"github.com/tinylib/msgp/msgp"

	"shardwalk/internal/cluster/rpc"
)

// Block is a span of a shard file in a pooled buffer. Allocating one for each call made the garbage collector
// take half of a large download's CPU time (journal/decisions/writes/large-objects.md).
type Block []byte

// NewBlock returns a block of size bytes with arbitrary content.
func NewBlock(size int) Block { return rpc.AcquireBytes(size) }

// Release lets NewBlock reuse the buffer. It is optional, and the caller must hold the only reference.
func (b Block) Release() { rpc.ReleaseBytes(b) }

// MarshalMsg implements msgp.Marshaler.
func (b Block) MarshalMsg(buffer []byte) ([]byte, error) { return msgp.AppendBytes(buffer, b), nil }

// UnmarshalMsg implements msgp.Unmarshaler.
func (b *Block) UnmarshalMsg(data []byte) ([]byte, error) {
	content, rest, err := msgp.ReadBytesZC(data)
	if err != nil {
		return data, err
	}
	*b = cloneBlock(content)
	return rest, nil
}

// Msgsize implements msgp.Sizer.
func (b Block) Msgsize() int { return msgp.BytesPrefixSize + len(b) }

func cloneBlock(content []byte) Block { return append(NewBlock(len(content))[:0], content...) }

// ReadSegmentReply holds the bytes read, which are also its whole encoding. It implements rpc.BulkReply.
type ReadSegmentReply struct{ Data Block }

// MarshalMsg implements rpc.Message.
func (r *ReadSegmentReply) MarshalMsg(buffer []byte) ([]byte, error) {
	return append(buffer, r.Data...), nil
}

// UnmarshalMsg implements rpc.Message.
func (r *ReadSegmentReply) UnmarshalMsg(data []byte) ([]byte, error) {
	r.Data = cloneBlock(data)
	return nil, nil
}

// Msgsize implements msgp.Sizer.
func (r *ReadSegmentReply) Msgsize() int { return len(r.Data) }

// SwapEncoding implements rpc.BulkReply.
func (r *ReadSegmentReply) SwapEncoding(encoding []byte) (previous []byte) {
	previous, r.Data = r.Data, encoding
	return previous
}
