package rpc

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"
)

// frameRecorder admits frames with an even call id and a small payload, and encodes them again.
type frameRecorder struct {
	headers []frameHeader
	frames  [][]byte
}

func (r *frameRecorder) admitFrame(header frameHeader) bool {
	r.headers = append(r.headers, header)
	return header.callID%2 == 0 && header.payloadSize < 1<<20
}

func (r *frameRecorder) handleFrame(header frameHeader, payload []byte) {
	r.frames = append(r.frames, encodeTextFrame(header, string(payload)).data)
}

func parseInChunks(input []byte, chunkSize int) (*frameRecorder, error) {
	var parser frameParser
	recorder := &frameRecorder{}
	for chunk := range slices.Chunk(input, chunkSize) {
		if err := parser.parse(chunk, recorder); err != nil {
			return recorder, err
		}
	}
	return recorder, nil
}

func newTestFrames() [][]byte {
	return [][]byte{
		encodeTextFrame(frameHeader{kind: frameRequest, methodOrCode: 9, timeoutMillis: 1000, callID: 2}, "request").data,
		encodeTextFrame(frameHeader{kind: frameRequest, callID: 3}, "skipped").data,
		encodeReply(4, nil, ErrOverloaded).data,
		encodeTextFrame(frameHeader{kind: framePing}, "").data,
	}
}

func TestParserRecoversFramesAtEveryChunkSize(t *testing.T) {
	input, expected := slices.Concat(newTestFrames()...), slices.Delete(newTestFrames(), 1, 2)
	for chunkSize := 1; chunkSize <= len(input); chunkSize++ {
		if actual, err := parseInChunks(input, chunkSize); err != nil || !reflect.DeepEqual(actual.frames, expected) {
			t.Fatalf("chunkSize=%d: expected frames %q, actual %q, error %v", chunkSize, expected, actual.frames, err)
		}
	}
}

func TestParserRejectsMalformedHeaders(t *testing.T) {
	for field, offset := range map[string]int{"version": 0, "kind": 1, "payload size": 7} {
		input := newTestFrames()[0]
		input[offset] = 0xff
		if recorder, err := parseInChunks(input, 5); !errors.Is(err, errMalformedFrame) || len(recorder.headers) != 0 {
			t.Errorf("bad %s: expected errMalformedFrame and no frame, actual %v and %v", field, err, recorder.headers)
		}
	}
}

// FuzzFrameParser checks that the result is independent of how the input is cut, and that every frame
// encodes back to bytes of the input.
func FuzzFrameParser(f *testing.F) {
	f.Add(slices.Concat(newTestFrames()...), uint8(3))
	f.Fuzz(func(t *testing.T, input []byte, chunkSize uint8) {
		expected, expectedErr := parseInChunks(input, len(input)+1)
		actual, actualErr := parseInChunks(input, int(chunkSize)+1)
		if !reflect.DeepEqual(actual, expected) || !reflect.DeepEqual(actualErr, expectedErr) {
			t.Fatalf("chunkSize=%d: expected %v and error %v, actual %v and error %v", int(chunkSize)+1, expected, expectedErr, actual, actualErr)
		}
		for _, frame := range actual.frames {
			if !bytes.Contains(input, frame) {
				t.Fatalf("frame %q is not in the input", frame)
			}
		}
	})
}
