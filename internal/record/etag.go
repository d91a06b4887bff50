package record

import (
	"encoding/binary"
	"strconv"
)

// AppendETag appends an object's ETag without quotes. partCount is 0 unless the object was uploaded in parts.
func AppendETag(text []byte, digest *[16]byte, partCount uint16) []byte {
	var digits [32]byte
	for offset := 0; offset < len(digest); offset += 4 {
		PutHex((*[8]byte)(digits[2*offset:]), (*[4]byte)(digest[offset:]))
	}
	text = append(text, digits[:]...)
	if partCount > 0 {
		text = strconv.AppendUint(append(text, '-'), uint64(partCount), 10)
	}
	return text
}

// PutHex writes the 8 lower-case hexadecimal digits of 4 bytes, using one 64-bit word as 8 lanes.
func PutHex(destination *[8]byte, source *[4]byte) {
	word := uint64(binary.LittleEndian.Uint32(source[:]))
	word = (word | word<<16) & 0x0000ffff0000ffff
	word = (word | word<<8) & 0x00ff00ff00ff00ff
	nibbles := (word>>4 | word<<8) & 0x0f0f0f0f0f0f0f0f
	letters := (nibbles + 0x0606060606060606) >> 4 & 0x0101010101010101
	binary.LittleEndian.PutUint64(destination[:], nibbles+0x3030303030303030+letters*('a'-'0'-10))
}
