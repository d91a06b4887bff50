package storage

import (
	"crypto/md5"
	"encoding/hex"
	"hash"
	"strconv"
	"strings"
)

// Limits of S3.
const (
	MaxKeyBytes  = 1024
	MaxPartCount = 10_000
	MinPartBytes = 5 << 20
	// MaxPutBytes bounds one PUT, copy or part.
	MaxPutBytes = 5 << 30
)

// Digest is an MD5.
type Digest = [md5.Size]byte

// Checksum is an expected value of any hash function.
type Checksum struct {
	// Name is for error messages.
	Name    string
	NewHash func() hash.Hash
	Sum     []byte
}

// ETag is an ETag that has the form of an MD5, or of the MD5 of its parts' MD5s.
type ETag struct {
	Digest Digest
	// PartCount is zero for an object that was written whole.
	PartCount int
}

// ParseETag returns false, and the zero ETag, for any other form.
func ParseETag(text string) (etag ETag, isValid bool) {
	digits, suffix, isMultipart := strings.Cut(text, "-")
	if len(digits) != hex.EncodedLen(md5.Size) {
		return ETag{}, false
	}
	_, err := hex.Decode(etag.Digest[:], []byte(digits))
	if isMultipart && err == nil {
		etag.PartCount, err = strconv.Atoi(suffix)
	}
	if err != nil || isMultipart && (etag.PartCount < 1 || etag.PartCount > MaxPartCount) {
		return ETag{}, false
	}
	return etag, true
}

// ComposeETag returns the ETag of a multipart object whose parts have these digests.
func ComposeETag(digests []Digest) ETag {
	composite := md5.New()
	for _, digest := range digests {
		composite.Write(digest[:])
	}
	return ETag{Digest(composite.Sum(nil)), len(digests)}
}

func (e ETag) String() string {
	if e.PartCount == 0 {
		return hex.EncodeToString(e.Digest[:])
	}
	return hex.EncodeToString(e.Digest[:]) + "-" + strconv.Itoa(e.PartCount)
}
