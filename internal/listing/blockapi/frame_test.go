package blockapi

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"reflect"
	"slices"
	"testing"

	"github.com/tinylib/msgp/msgp"
)

type message interface {
	msgp.Marshaler
	msgp.Unmarshaler
}

var exampleMessages = []message{
	&Description{TimeMillis: 1, MaxSkewMillis: 2, EndpointNames: []string{"a"}},
	&Report{ValidityMillis: 1, Prefixes: []string{""}, Grant: Grant{Bucket: 3}},
	&GrantRequest{Token: "a", Delimiter: "/"},
	&RangeRequest{Start: "a", End: "\xff", Depth: 2},
	&RangesReply{Ranges: []Range{{"a", []uint16{1, 2}}}},
	&BlockReply{End: "a", SignedPosition: []byte{1}, Entries: []byte{2}},
	&SumReply{Sums: []Usage{{"a/", 1, 2}}},
	&ChangesRequest{Queries: []ChangesQuery{{"a", "b", []byte{1}, []string{"a"}}}},
	&ChangesReply{Results: []ChangesResult{{[]byte{1}, []Change{{Name: "a", Size: 3}}, []string{"b"}}}},
}

func newMessageLike(example message) message {
	return reflect.New(reflect.TypeOf(example).Elem()).Interface().(message)
}

func TestFrameRoundTripsAndDetectsEveryChangedByte(t *testing.T) {
	for _, expected := range exampleMessages {
		frame, err := AppendFrame(nil, expected)
		if actual := newMessageLike(expected); err != nil || DecodeFrame(frame, actual) != nil || !reflect.DeepEqual(expected, actual) {
			t.Fatalf("expected %+v, actual %+v, error %v", expected, actual, err)
		}
		for index := range frame {
			changed := slices.Clone(frame)
			changed[index]++
			for _, damaged := range [][]byte{changed, frame[:index]} {
				if err := DecodeFrame(damaged, newMessageLike(expected)); !errors.Is(err, ErrInvalidMessage) {
					t.Fatalf("%T damaged at byte %d: expected ErrInvalidMessage, actual %v", expected, index, err)
				}
			}
		}
	}
}

func TestEntriesMayExceedTheLimitOnArrays(t *testing.T) {
	frame, err := AppendFrame(nil, &BlockReply{Entries: make([]byte, 16*MaxArraySize)})
	if err := errors.Join(err, DecodeFrame(frame, new(BlockReply))); err != nil {
		t.Fatal(err)
	}
}

func TestLargestRequestOfAProxyIsDecoded(t *testing.T) {
	query := ChangesQuery{Start: "a", End: "b", SignedPosition: make([]byte, 40), Resolve: slices.Repeat([]string{"a/1"}, 128)}
	frame, err := AppendFrame(nil, &ChangesRequest{Queries: slices.Repeat([]ChangesQuery{query}, 256)})
	if err := errors.Join(err, DecodeRequest(frame, new(ChangesRequest))); err != nil {
		t.Fatal(err)
	}
}

// The input gets a valid checksum, so that it reaches the parsers of the messages.
func FuzzDecodeFrame(f *testing.F) {
	for index, example := range exampleMessages {
		content, _ := example.MarshalMsg(nil)
		f.Add(uint8(index), content)
	}
	f.Fuzz(func(t *testing.T, typeIndex uint8, content []byte) {
		frame := append([]byte(magic), content...)
		frame = binary.LittleEndian.AppendUint32(frame, crc32.Checksum(frame, checksumTable))
		for _, decode := range []func([]byte, msgp.Unmarshaler) error{DecodeFrame, DecodeRequest} {
			err := decode(frame, newMessageLike(exampleMessages[int(typeIndex)%len(exampleMessages)]))
			if err != nil && !errors.Is(err, ErrInvalidMessage) {
				t.Fatalf("unclassified error %v", err)
			}
		}
	})
}
