// Package token encodes continuation tokens. A token alone is enough to continue a listing (I9): any node
// of the cluster accepts it, any number of times, and decoding never depends on cache state.
package token

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/disk/record"
)

const (
	// Lifetime is how long a token stays valid after the page that returned it.
	Lifetime = 15 * time.Minute
	// clockTolerance is added for the skew between the issuing and the accepting node.
	clockTolerance = 30 * time.Second

	formatVersion = 1
	// The fields are version, page count, bucket id, listing hash, epoch, issue time, position and MAC.
	headerSize = 1 + 4 + 8 + 8 + 8 + 8
	macSize    = 16
)

// The reasons for which a token is refused. Each matches ErrInvalid.
var (
	ErrInvalid        = errors.New("the continuation token is invalid")
	ErrCorrupted      = fmt.Errorf("%w: it is corrupted, or was not issued by this cluster", ErrInvalid)
	ErrExpired        = fmt.Errorf("%w: it has expired", ErrInvalid)
	ErrUnknownVersion = fmt.Errorf("%w: it has an unknown version", ErrInvalid)
	ErrWrongListing   = fmt.Errorf("%w: wrong listing: it was issued for another bucket, prefix or delimiter", ErrInvalid)
)

// Listing names the listing that a token belongs to.
type Listing struct {
	BucketName, Prefix, Delimiter string
}

func (l Listing) hash() uint64 {
	return xxh3.HashStringSeed(l.Delimiter, xxh3.HashStringSeed(l.Prefix, xxh3.HashString(l.BucketName)))
}

// Token is the state of a pass between two pages.
type Token struct {
	Bucket record.BucketID
	// Position is the smallest name that the pass has not covered.
	Position string
	// Epoch is zero until the pass's second page.
	Epoch uint64
	// PageCount is the number of pages that the pass has been served.
	PageCount uint32
}

// Codec signs and verifies tokens. It is safe for concurrent use.
type Codec struct {
	macs sync.Pool
}

// NewCodec returns a codec for the cluster's token key.
func NewCodec(key []byte) *Codec {
	return &Codec{macs: sync.Pool{New: func() any { return hmac.New(sha256.New, key) }}}
}

func (c *Codec) computeMAC(content []byte) []byte {
	mac := c.macs.Get().(hash.Hash)
	defer c.macs.Put(mac)
	mac.Reset()
	mac.Write(content)
	return mac.Sum(nil)[:macSize]
}

// Encode returns the text of a token issued at now.
func (c *Codec) Encode(listing Listing, token Token, now time.Time) string {
	content := append(make([]byte, 0, headerSize+len(token.Position)+macSize), formatVersion)
	content = binary.BigEndian.AppendUint32(content, token.PageCount)
	for _, field := range [...]uint64{uint64(token.Bucket), listing.hash(), token.Epoch, uint64(now.UnixMilli())} {
		content = binary.BigEndian.AppendUint64(content, field)
	}
	content = append(content, token.Position...)
	return base64.RawURLEncoding.EncodeToString(append(content, c.computeMAC(content)...))
}

// Decode verifies text and returns its token.
func (c *Codec) Decode(listing Listing, text string, now time.Time) (Token, error) {
	// Strict decoding and the length check leave each token exactly one spelling: the decoder skips line breaks.
	signed, err := base64.RawURLEncoding.Strict().DecodeString(text)
	if err != nil || len(signed) <= macSize || base64.RawURLEncoding.EncodedLen(len(signed)) != len(text) {
		return Token{}, ErrCorrupted
	}
	content := signed[:len(signed)-macSize]
	switch {
	case !hmac.Equal(signed[len(content):], c.computeMAC(content)):
		return Token{}, ErrCorrupted
	case content[0] != formatVersion:
		return Token{}, fmt.Errorf("%w: version=%d, expected %d", ErrUnknownVersion, content[0], formatVersion)
	case len(content) < headerSize:
		return Token{}, ErrCorrupted
	case binary.BigEndian.Uint64(content[13:]) != listing.hash():
		return Token{}, ErrWrongListing
	}
	if age := now.Sub(time.UnixMilli(int64(binary.BigEndian.Uint64(content[29:])))); age > Lifetime+clockTolerance {
		return Token{}, fmt.Errorf("%w: age=%v, lifetime=%v", ErrExpired, age.Round(time.Second), Lifetime)
	}
	return Token{
		PageCount: binary.BigEndian.Uint32(content[1:]), Bucket: record.BucketID(binary.BigEndian.Uint64(content[5:])),
		Epoch: binary.BigEndian.Uint64(content[21:]), Position: string(content[headerSize:]),
	}, nil
}
