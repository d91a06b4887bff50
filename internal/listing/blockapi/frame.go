// Package blockapi defines the messages of the block API, the signed extension of the S3 port through which
// proxies and listing tools read whole blocks (docs/reference/block-api.md). It performs no I/O.
package blockapi

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/tinylib/msgp/msgp"
)

const (
	// VersionParameter is the query parameter that selects the API. Its value is Version.
	VersionParameter = "shardwalk-blocks"
	// Version changes with any message that an older client would misread.
	Version = "1"
	// OperationParameter is the query parameter that holds the Operation.
	OperationParameter = "operation"
	// ContentType marks a reply. A store without the API may answer 200 with another type.
	ContentType = "application/vnd.shardwalk.blocks"

	magic        = "SWB" + Version
	checksumSize = 4

	// A request has at most maxRequestDepth levels, and freeValueCount values plus one for every minValueBytes.
	// A value of one byte takes 16 or more when it is decoded, and each level a stack frame.
	maxRequestDepth = 32
	freeValueCount  = 4096
	minValueBytes   = 4
)

// Operation names a request.
type Operation string

// The operations.
const (
	OperationDescribe Operation = "describe"
	OperationReport   Operation = "report"
	OperationGrant    Operation = "grant"
	OperationRanges   Operation = "ranges"
	OperationBlock    Operation = "block"
	OperationChanges  Operation = "changes"
	OperationWatch    Operation = "watch"
	OperationRemovals Operation = "removals"
	OperationSum      Operation = "sum"
)

// ErrInvalidMessage marks a message that is malformed, or that has a field which the cluster did not issue.
var ErrInvalidMessage = errors.New("the block API message is invalid")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// AppendFrame appends the encoding of message, with its version and checksum.
func AppendFrame(buffer []byte, message msgp.Marshaler) ([]byte, error) {
	start := len(buffer)
	buffer, err := message.MarshalMsg(append(buffer, magic...))
	if err != nil {
		return nil, err
	}
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], checksumTable)), nil
}

// DecodeFrame verifies frame and decodes it into message, which may retain it.
func DecodeFrame(frame []byte, message msgp.Unmarshaler) error {
	contentSize := len(frame) - checksumSize
	if contentSize < len(magic) || !bytes.HasPrefix(frame, []byte(magic)) {
		return fmt.Errorf("%w: it does not start with %q", ErrInvalidMessage, magic)
	}
	if crc32.Checksum(frame[:contentSize], checksumTable) != binary.LittleEndian.Uint32(frame[contentSize:]) {
		return fmt.Errorf("%w: its checksum does not match", ErrInvalidMessage)
	}
	rest, err := message.UnmarshalMsg(frame[len(magic):contentSize])
	if err != nil {
		return fmt.Errorf("%w: %.200v", ErrInvalidMessage, err)
	}
	if len(rest) > 0 {
		return fmt.Errorf("%w: %d bytes follow its end", ErrInvalidMessage, len(rest))
	}
	return nil
}

// DecodeRequest is DecodeFrame for the frame of a client. It allocates at most a few times the size of frame.
func DecodeRequest(frame []byte, message msgp.Unmarshaler) error {
	return DecodeFrame(frame, &boundedRequest{message, freeValueCount + len(frame)/minValueBytes})
}

// boundedRequest checks the shape of a value before it decodes it into message.
type boundedRequest struct {
	message        msgp.Unmarshaler
	remainingCount int
}

func (b *boundedRequest) UnmarshalMsg(content []byte) ([]byte, error) {
	if _, err := b.skipValue(content, 1); err != nil {
		return nil, err
	}
	return b.message.UnmarshalMsg(content)
}

func (b *boundedRequest) skipValue(content []byte, depth int) (rest []byte, err error) {
	if b.remainingCount--; b.remainingCount < 0 || depth > maxRequestDepth {
		return nil, fmt.Errorf("it has more than %d levels, or more than %d values plus one for every %d bytes", maxRequestDepth, freeValueCount, minValueBytes)
	}
	var elementCount, pairCount uint32
	switch msgp.NextType(content) {
	case msgp.ArrayType:
		elementCount, rest, err = msgp.ReadArrayHeaderBytes(content)
	case msgp.MapType:
		pairCount, rest, err = msgp.ReadMapHeaderBytes(content)
	default:
		return msgp.Skip(content)
	}
	for count := uint64(elementCount) + 2*uint64(pairCount); count > 0 && err == nil; count-- {
		rest, err = b.skipValue(rest, depth+1)
	}
	return rest, err
}
