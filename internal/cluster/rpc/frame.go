package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

// MaxMessageBytes is the limit on the encoded size of a request or a reply.
const MaxMessageBytes = 64 << 20

// A frame is a little-endian header and a payload:
//
//	offset 0  uint8   frameVersion
//	offset 1  uint8   frameKind
//	offset 2  uint16  MethodID of a request, Code of an error
//	offset 4  uint32  payload size
//	offset 8  uint24  timeout of a request, in milliseconds
//	offset 11 uint8   batch level that the caller's latency justifies (batcher.go)
//	offset 12 uint64  call id, unique among the caller's calls on this connection
const (
	frameVersion     = 1
	frameHeaderBytes = 20
	maxTimeoutMillis = 1<<24 - 1
)

type frameKind uint8

const (
	frameRequest frameKind = iota + 1
	frameReply
	// frameError is a reply whose payload is the error's text.
	frameError
	framePing
	framePong
	// frameDrain says that its sender has no pending call on the connection, and will start none.
	frameDrain
)

var errMalformedFrame = errors.New("malformed frame")

type frameHeader struct {
	kind          frameKind
	methodOrCode  uint16
	payloadSize   int
	timeoutMillis uint32
	batchLevel    uint8
	callID        uint64
}

func (h frameHeader) encode(destination []byte) {
	destination[0], destination[1] = frameVersion, byte(h.kind)
	binary.LittleEndian.PutUint16(destination[2:], h.methodOrCode)
	binary.LittleEndian.PutUint32(destination[4:], uint32(h.payloadSize))
	binary.LittleEndian.PutUint32(destination[8:], h.timeoutMillis)
	destination[11] = h.batchLevel
	binary.LittleEndian.PutUint64(destination[12:], h.callID)
}

func decodeFrameHeader(source []byte) (frameHeader, error) {
	kind, payloadSize := frameKind(source[1]), binary.LittleEndian.Uint32(source[4:])
	switch {
	case source[0] != frameVersion:
		return frameHeader{}, fmt.Errorf("%w: version=%d, expected %d", errMalformedFrame, source[0], frameVersion)
	case kind < frameRequest || kind > frameDrain:
		return frameHeader{}, fmt.Errorf("%w: unknown kind=%d", errMalformedFrame, kind)
	case payloadSize > MaxMessageBytes:
		return frameHeader{}, fmt.Errorf("%w: payloadSize=%d exceeds %d", errMalformedFrame, payloadSize, MaxMessageBytes)
	}
	return frameHeader{
		kind: kind, methodOrCode: binary.LittleEndian.Uint16(source[2:]), payloadSize: int(payloadSize),
		timeoutMillis: binary.LittleEndian.Uint32(source[8:]) & maxTimeoutMillis, batchLevel: source[11],
		callID: binary.LittleEndian.Uint64(source[12:]),
	}, nil
}

func encodeTimeout(timeout time.Duration) uint32 {
	return uint32(min(max(timeout.Milliseconds(), 1), maxTimeoutMillis))
}

// encodeMessage returns a frame that holds message, with its header still to be set.
func encodeMessage(message Message) (*buffer, error) {
	capacity := frameHeaderBytes
	if sizer, isSizer := message.(interface{ Msgsize() int }); isSizer {
		capacity += sizer.Msgsize()
	}
	frame := acquireBuffer(capacity)
	data, err := message.MarshalMsg(frame.data[:frameHeaderBytes])
	if err == nil && len(data)-frameHeaderBytes > MaxMessageBytes {
		err = fmt.Errorf("message size=%d exceeds the limit of %d bytes", len(data)-frameHeaderBytes, MaxMessageBytes)
	}
	if err != nil {
		frame.release()
		return nil, err
	}
	frame.data = data
	return frame, nil
}

// encodeReply returns the frame that answers callID with reply or, if err is not nil, with err.
func encodeReply(callID uint64, reply Message, err error) *buffer {
	if err == nil {
		var frame *buffer
		if frame, err = encodeMessage(reply); err == nil {
			frame.setHeader(frameHeader{kind: frameReply, callID: callID})
			return frame
		}
		err = fmt.Errorf("encode reply: %w", err)
	}
	wireError := ToWireError(err)
	text := wireError.Message[:min(len(wireError.Message), maxErrorTextBytes)]
	return encodeTextFrame(frameHeader{kind: frameError, methodOrCode: uint16(wireError.Code), callID: callID}, text)
}

// encodeReplyParts is encodeReply, except that the buffer of a BulkReply becomes payload, and frame has only the header.
func encodeReplyParts(callID uint64, reply Message, err error) (frame, payload *buffer) {
	if bulk, isBulk := reply.(BulkReply); isBulk && err == nil {
		encoding := bulk.SwapEncoding(nil)
		if len(encoding) > tlsRecordBytes && len(encoding) <= MaxMessageBytes {
			frame = acquireBuffer(frameHeaderBytes)
			frame.data = frame.data[:frameHeaderBytes]
			frameHeader{kind: frameReply, callID: callID, payloadSize: len(encoding)}.encode(frame.data)
			return frame, &buffer{encoding}
		}
		bulk.SwapEncoding(encoding)
	}
	return encodeReply(callID, reply, err), nil
}

const maxErrorTextBytes = 16 << 10

func encodeTextFrame(header frameHeader, text string) *buffer {
	frame := acquireBuffer(frameHeaderBytes + len(text))
	frame.data = append(frame.data[:frameHeaderBytes], text...)
	frame.setHeader(header)
	return frame
}

func (b *buffer) setHeader(header frameHeader) {
	header.payloadSize = len(b.data) - frameHeaderBytes
	header.encode(b.data)
}

// frameSink receives the output of a frameParser.
type frameSink interface {
	// admitFrame runs before any memory is allocated for the payload. If it returns false, the payload is skipped.
	admitFrame(header frameHeader) bool
	// handleFrame must not retain payload, unless frameParser.detachPayload returns true.
	handleFrame(header frameHeader, payload []byte)
}

// frameParser splits a byte stream into frames, wherever the stream is cut. It copies only a
// payload that spans several inputs.
type frameParser struct {
	headerBytes [frameHeaderBytes]byte
	headerSize  int
	// The fields below are valid while headerSize == frameHeaderBytes.
	header        frameHeader
	isAdmitted    bool
	remainingSize int
	payload       *buffer
}

// parse consumes input. After an error the stream is unusable.
func (p *frameParser) parse(input []byte, sink frameSink) error {
	for len(input) > 0 {
		if p.headerSize < frameHeaderBytes {
			copiedSize := copy(p.headerBytes[p.headerSize:], input)
			p.headerSize, input = p.headerSize+copiedSize, input[copiedSize:]
			if p.headerSize < frameHeaderBytes {
				return nil
			}
			var err error
			if p.header, err = decodeFrameHeader(p.headerBytes[:]); err != nil {
				return err
			}
			p.isAdmitted, p.remainingSize = sink.admitFrame(p.header), p.header.payloadSize
		}
		chunk := input[:min(len(input), p.remainingSize)]
		input, p.remainingSize = input[len(chunk):], p.remainingSize-len(chunk)
		if p.isAdmitted {
			p.consumePayload(chunk, sink)
		}
		if p.remainingSize == 0 {
			p.headerSize, p.isAdmitted = 0, false
		}
	}
	return nil
}

func (p *frameParser) consumePayload(chunk []byte, sink frameSink) {
	if len(chunk) == p.header.payloadSize {
		sink.handleFrame(p.header, chunk)
		return
	}
	if p.payload == nil {
		p.payload = acquireBuffer(p.header.payloadSize)
	}
	p.payload.data = append(p.payload.data, chunk...)
	p.finishPayload(sink)
}

func (p *frameParser) finishPayload(sink frameSink) {
	if p.remainingSize > 0 {
		return
	}
	if sink.handleFrame(p.header, p.payload.data); p.payload != nil {
		p.payload.release()
		p.payload = nil
	}
}

// detachPayload, during handleFrame, reports whether the payload has a buffer of its own. The sink then owns it.
func (p *frameParser) detachPayload() bool {
	isBuffered := p.payload != nil
	p.payload = nil
	return isBuffered
}

// getMissingPayload returns the space for the rest of an incomplete payload, or nil. A read into it saves the copy of parse.
func (p *frameParser) getMissingPayload() []byte {
	if p.payload == nil {
		return nil
	}
	return p.payload.data[len(p.payload.data):p.header.payloadSize]
}

// extendPayload replaces parse for the first size bytes of the result of getMissingPayload.
func (p *frameParser) extendPayload(size int, sink frameSink) {
	p.payload.data, p.remainingSize = p.payload.data[:len(p.payload.data)+size], p.remainingSize-size
	if p.finishPayload(sink); p.remainingSize == 0 {
		p.headerSize, p.isAdmitted = 0, false
	}
}
