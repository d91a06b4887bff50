package record

import (
	"encoding/hex"
	"strconv"
)

// AppendETag appends an object's ETag without quotes. partCount is 0 unless the object was uploaded in parts.
func AppendETag(text []byte, digest *[16]byte, partCount uint16) []byte {
	text = hex.AppendEncode(text, digest[:])
	if partCount > 0 {
		text = strconv.AppendUint(append(text, '-'), uint64(partCount), 10)
	}
	return text
}
