package object

import (
	"bytes"
	"crypto/sha512"
	"encoding/base64"
	"testing"

	"shardwalk/internal/record"
)

func TestPartChecksumsOfTheLargestHeader(t *testing.T) {
	const maxPayloadFrameSize = 1 << 20
	header, parts := payloadHeader{checksum: Checksum{"SHA512", "composite"}}, make([]Part, MaxPartNumber)
	for index := range parts {
		parts[index].Checksum = Checksum{"SHA512", base64.StdEncoding.EncodeToString(bytes.Repeat([]byte{byte(index), byte(index >> 8)}, sha512.Size/2))}
		header.segments = append(header.segments, segment{size: MaxPutSize, dataShards: 3})
	}
	stored := &record.Record{Summary: record.Summary{Size: MaxPartNumber * MaxPutSize, PartCount: MaxPartNumber}}
	for _, hasDigests := range []bool{false, true} {
		if hasDigests {
			header.partDigests = joinPartDigests(parts, "SHA512")
		}
		encoded := header.encode(record.WriteID{})
		decoded, err := decodeHeader(encoded, stored, 4)
		if err != nil || len(encoded) > maxPayloadFrameSize-(16<<10) {
			t.Fatalf("hasDigests=%t: the header has %d bytes, error=%v", hasDigests, len(encoded), err)
		}
		for index, part := range parts {
			if !hasDigests {
				part.Checksum = Checksum{}
			}
			if actual := newInfo(stored.Summary, &decoded).GetPartChecksum(index + 1); actual != part.Checksum {
				t.Fatalf("hasDigests=%t, part %d: expected %v, actual %v", hasDigests, index+1, part.Checksum, actual)
			}
		}
	}
}
