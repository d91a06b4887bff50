package diskapi

import (
	"bytes"
	"testing"
)

func TestBlockRoundTripReusesNoLiveBuffer(t *testing.T) {
	for _, size := range []int{0, 1, 4096, 4097, 128<<10 + 8, 3 << 20} {
		expected := bytes.Repeat([]byte{7}, size)
		encoded, _ := Block(expected).MarshalMsg(nil)
		var released, decoded Block
		_, _ = released.UnmarshalMsg(encoded)
		released.Release()
		if _, err := decoded.UnmarshalMsg(encoded); err != nil {
			t.Fatal(err)
		}
		clear(encoded)
		clear(NewBlock(size))
		if !bytes.Equal(decoded, expected) {
			t.Errorf("size=%d: the decoded block differs from the encoded one", size)
		}
	}
}
