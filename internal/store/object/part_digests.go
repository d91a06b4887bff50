package object

import "encoding/base64"

// partDigests is the concatenation of the checksums of a multipart object's parts, without base64. All have the
// algorithm of the object's own checksum, and so the same size.
type partDigests string

// joinPartDigests returns no digests unless every part has a checksum of algorithm.
func joinPartDigests(parts []Part, algorithm string) partDigests {
	var digests []byte
	for _, part := range parts {
		var err error
		if digests, err = base64.StdEncoding.AppendDecode(digests, []byte(part.Checksum.Value)); err != nil || part.Checksum.Algorithm != algorithm {
			return ""
		}
	}
	return partDigests(digests)
}

// GetPartChecksum returns the checksum of a part whose number GetPartRange accepts. It is zero if the object has no
// checksum, or was completed by release 0.3.2 or earlier.
func (i *Info) GetPartChecksum(number int) Checksum {
	if i.PartCount == 0 {
		return i.Checksum
	}
	size := len(i.partDigests) / int(i.PartCount)
	if size == 0 {
		return Checksum{}
	}
	return Checksum{i.Checksum.Algorithm, base64.StdEncoding.EncodeToString([]byte(i.partDigests[(number-1)*size : number*size]))}
}
