package diskapi

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func TestCutKeepsEveryDamageDetectable(t *testing.T) {
	const addressHash = 12345
	block, slice := []byte("0123456789abcdef"), Slice{Start: 3, End: 7}
	stored := binary.LittleEndian.AppendUint64(bytes.Clone(block), Slice{}.ComputeChecksum(block, addressHash))
	isValid := func(cut []byte, claimed Slice) bool {
		size := len(cut) - ChecksumSize
		return binary.LittleEndian.Uint64(cut[size:]) == claimed.ComputeChecksum(cut[:size], addressHash)
	}
	cut := slice.Cut(bytes.Clone(stored))
	if string(cut[:len(cut)-ChecksumSize]) != "3456" || !isValid(cut, slice) || isValid(cut, Slice{Start: 4, End: 8}) {
		t.Errorf("cut=%q, expected 3456 with a checksum that is valid for %v alone", cut, slice)
	}
	for bit := range 8 * len(stored) {
		damaged := bytes.Clone(stored)
		if damaged[bit/8] ^= 1 << (bit % 8); isValid(slice.Cut(damaged), slice) {
			t.Errorf("the slice is valid although bit %d of its stored block is flipped", bit)
		}
	}
}
