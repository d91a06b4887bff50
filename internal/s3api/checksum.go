package s3api

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"encoding/xml"
	"hash"
	"hash/crc32"
	"net/http"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/crc64nvme"
	"github.com/zeebo/xxh3"

	"shardwalk/internal/store/object"
)

const (
	checksumHeaderPrefix    = "X-Amz-Checksum-"
	checksumAlgorithmHeader = "X-Amz-Checksum-Algorithm"
	checksumTypeHeader      = "X-Amz-Checksum-Type"
	checksumModeHeader      = "X-Amz-Checksum-Mode"

	// A composite checksum is the checksum of the part checksums, then "-N".
	compositeChecksum  = "COMPOSITE"
	fullObjectChecksum = "FULL_OBJECT"
)

// checksumAlgorithm is one of S3's x-amz-checksum-* algorithms.
type checksumAlgorithm struct {
	name    string
	size    int
	newHash func() hash.Hash
	// polynomial is the reflected polynomial of a CRC, and zero for other algorithms.
	polynomial uint64
}

var checksumAlgorithms = []checksumAlgorithm{
	{"CRC32", crc32.Size, func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
	{"CRC32C", crc32.Size, func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }, crc32.Castagnoli},
	{"CRC64NVME", crc64nvme.Size, func() hash.Hash { return crc64nvme.New() }, crc64nvme.NVME},
	{"SHA1", sha1.Size, sha1.New, 0},
	{"SHA256", sha256.Size, sha256.New, 0},
	{"SHA512", sha512.Size, sha512.New, 0},
	{"MD5", md5.Size, md5.New, 0},
	{"XXHASH64", 8, func() hash.Hash { return xxhash.New() }, 0},
	{"XXHASH3", 8, func() hash.Hash { return xxh3.New() }, 0},
	{"XXHASH128", 16, func() hash.Hash { return xxh3.New128() }, 0},
}

// findChecksumAlgorithm returns nil without an error for an empty name.
func findChecksumAlgorithm(name string) (*checksumAlgorithm, error) {
	if name == "" {
		return nil, nil
	}
	for index := range checksumAlgorithms {
		if strings.EqualFold(name, checksumAlgorithms[index].name) {
			return &checksumAlgorithms[index], nil
		}
	}
	return nil, newNotImplemented("The checksum algorithm %.32q", name)
}

func (a *checksumAlgorithm) newChecksum(sum []byte) object.Checksum {
	return object.Checksum{Algorithm: a.name, Value: base64.StdEncoding.EncodeToString(sum)}
}

func (a *checksumAlgorithm) decodeValue(value string) ([]byte, error) {
	sum, err := base64.StdEncoding.DecodeString(value)
	if err != nil || len(sum) != a.size {
		return nil, newBadRequest("InvalidRequest", "The %s checksum %.80q is not the base64 of %d bytes.", a.name, value, a.size)
	}
	return sum, nil
}

// checksumClaim is the checksum that a request asks for. The zero value means none.
type checksumClaim struct {
	algorithm *checksumAlgorithm
	// value is the header's value. It is empty if the value is in the trailer, or is only to be computed.
	value       string
	isInTrailer bool
}

// parseChecksumClaim reads the x-amz-checksum-* and x-amz-trailer headers.
func parseChecksumClaim(header http.Header) (claim checksumClaim, err error) {
	var algorithmName string
	for name, values := range header {
		isTrailer := name == "X-Amz-Trailer"
		if isTrailer {
			name = http.CanonicalHeaderKey(values[0])
		}
		suffix, isChecksum := strings.CutPrefix(name, checksumHeaderPrefix)
		if !isChecksum || name == checksumAlgorithmHeader || name == checksumTypeHeader || name == checksumModeHeader {
			continue
		}
		if algorithmName != "" || values[0] == "" {
			return claim, newBadRequest("InvalidRequest", "Expected a single, non-empty x-amz-checksum-* header or trailer.")
		}
		if algorithmName, claim.isInTrailer = suffix, isTrailer; !isTrailer {
			claim.value = values[0]
		}
	}
	if algorithmName == "" {
		algorithmName = header.Get(checksumAlgorithmHeader)
	}
	claim.algorithm, err = findChecksumAlgorithm(algorithmName)
	return claim, err
}

func newBadDigest(algorithmName, claimed, actual string) *apiError {
	return newBadRequest("BadDigest", "The %s of the content is %s, but the request specifies %.80s.", algorithmName, actual, claimed).
		WithDetail("ExpectedDigest", claimed).WithDetail("CalculatedDigest", actual)
}

// combineParts returns the checksum of an object from the checksums of its parts.
func (a *checksumAlgorithm) combineParts(parts []object.Part, checksumType string) (object.Checksum, error) {
	composite := a.newHash()
	var crc uint64
	for _, part := range parts {
		if part.Checksum.Algorithm != a.name {
			return object.Checksum{}, newBadRequest("InvalidRequest", "Part %d was uploaded without a %s checksum.", part.Number, a.name)
		}
		sum, err := a.decodeValue(part.Checksum.Value)
		if err != nil {
			return object.Checksum{}, err
		}
		composite.Write(sum)
		if checksumType == fullObjectChecksum {
			crc = a.shiftCRC(crc, part.Size) ^ binary.BigEndian.Uint64(append(make([]byte, 8-a.size, 8), sum...))
		}
	}
	if checksumType == fullObjectChecksum {
		return a.newChecksum(binary.BigEndian.AppendUint64(nil, crc)[8-a.size:]), nil
	}
	checksum := a.newChecksum(composite.Sum(nil))
	checksum.Value += "-" + strconv.Itoa(len(parts))
	return checksum, nil
}

// shiftCRC multiplies crc by x^(8*byteCount) modulo the polynomial: CRC(a+b) = shiftCRC(CRC(a), len(b)) xor CRC(b).
func (a *checksumAlgorithm) shiftCRC(crc uint64, byteCount int64) uint64 {
	one := uint64(1) << (8*a.size - 1) // Reflected: the highest bit is the coefficient of x^0.
	multiply := func(left, right uint64) (product uint64) {
		for bit := one; bit != 0; bit >>= 1 {
			if left&bit != 0 {
				product ^= right
			}
			right = right>>1 ^ a.polynomial*(right&1)
		}
		return product
	}
	for power := one >> 8; byteCount > 0; byteCount >>= 1 {
		if byteCount&1 != 0 {
			crc = multiply(crc, power)
		}
		power = multiply(power, power)
	}
	return crc
}

// resolveChecksumType applies S3's defaults and restrictions to the type that a request specifies.
func (a *checksumAlgorithm) resolveChecksumType(requested string) (string, error) {
	isFullObjectOnly := a.name == "CRC64NVME"
	switch {
	case requested == "" && isFullObjectOnly, requested == fullObjectChecksum && a.polynomial != 0:
		return fullObjectChecksum, nil
	case requested == "", requested == compositeChecksum && !isFullObjectOnly:
		return compositeChecksum, nil
	}
	return "", newBadRequest("InvalidRequest", "The checksum type %.32q cannot be used with %s.", requested, a.name)
}

func getChecksumType(checksum object.Checksum) string {
	switch {
	case checksum.Algorithm == "":
		return ""
	case strings.Contains(checksum.Value, "-"):
		return compositeChecksum
	}
	return fullObjectChecksum
}

// setChecksumHeaders takes the checksum of an object or a part. checksumType is that of the object, or empty if there is none yet.
func setChecksumHeaders(header http.Header, checksum object.Checksum, checksumType string) {
	if checksum.Algorithm == "" {
		return
	}
	header.Set(checksumHeaderPrefix+checksum.Algorithm, checksum.Value)
	if checksumType != "" {
		header.Set(checksumTypeHeader, checksumType)
	}
}

// checksumElement is an element such as ChecksumCRC32.
type checksumElement textElement

// MarshalXML implements xml.Marshaler. By default, encoding/xml would add xmlns="", and so take the element out of S3's namespace.
func (c *checksumElement) MarshalXML(encoder *xml.Encoder, _ xml.StartElement) error {
	return encoder.EncodeElement(c.Value, xml.StartElement{Name: c.XMLName})
}

// newChecksumElement returns nil, which is not encoded, for the zero checksum.
func newChecksumElement(checksum object.Checksum) *checksumElement {
	if checksum.Algorithm == "" {
		return nil
	}
	return &checksumElement{xml.Name{Local: "Checksum" + checksum.Algorithm}, checksum.Value}
}
