// Package token encodes continuation tokens. A token alone is enough to continue a listing (I9): any node
// or proxy of the cluster accepts it, any number of times, and decoding never depends on cache state.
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

	"shardwalk/internal/record"
)

const (
	// MinLifetime is the least time for which a token stays valid after the page that returned it (G5).
	// The lifetime is not part of a token: its verifier chooses it.
	MinLifetime = 15 * time.Minute
	// clockTolerance is added for the skew between the issuing and the accepting node.
	clockTolerance = 30 * time.Second

	formatVersion = 2
	// The fields are version, page count, bucket id, listing hash, epoch, issue time, pass id, position and MAC.
	headerSize = 1 + 4 + 8 + 8 + 8 + 8 + 4

	// MACSize is the size of a truncated HMAC-SHA256.
	MACSize = 16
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
	// PassID lets a proxy tell its listers apart, for readahead and eviction. It is zero until a proxy sets it.
	PassID uint32
}

// Codec signs and verifies tokens. It is safe for concurrent use.
type Codec struct {
	macs     sync.Pool
	lifetime time.Duration
}

// NewCodec returns a codec for the cluster's token key. It accepts a token for lifetime, and at least for MinLifetime.
func NewCodec(key []byte, lifetime time.Duration) *Codec {
	return &Codec{lifetime: lifetime, macs: sync.Pool{New: func() any { return hmac.New(sha256.New, key) }}}
}

func (c *Codec) computeMAC(content []byte) []byte {
	mac := c.macs.Get().(hash.Hash)
	defer c.macs.Put(mac)
	mac.Reset()
	mac.Write(content)
	return mac.Sum(nil)[:MACSize]
}

// Encode returns the text of a token issued at now.
func (c *Codec) Encode(listing Listing, token Token, now time.Time) string {
	grant := c.IssueGrant(GrantID{token.Bucket, token.Epoch})
	return grant.Encode(listing, token, now)
}

// Decode verifies text and returns its token.
func (c *Codec) Decode(listing Listing, text string, now time.Time) (Token, error) {
	signed, err := Parse(text)
	if err != nil {
		return Token{}, err
	}
	if id, hasGrant := signed.GetGrantID(); hasGrant {
		grant := c.IssueGrant(id)
		return grant.Verify(listing, signed, now, c.lifetime)
	}
	// A token of version 1 is signed directly with the cluster's key.
	if version := signed.content[0]; version != formatVersion && hmac.Equal(signed.mac, c.computeMAC(signed.content)) {
		return Token{}, fmt.Errorf("%w: version=%d, expected %d", ErrUnknownVersion, version, formatVersion)
	}
	return Token{}, ErrCorrupted
}

// DecodeByClock is Decode at the time now. In place of ErrExpired it returns any error of checkClock, which may be nil.
func (c *Codec) DecodeByClock(listing Listing, text string, now func() time.Time, checkClock func() error) (Token, error) {
	decoded, err := c.Decode(listing, text, now())
	if !errors.Is(err, ErrExpired) || checkClock == nil {
		return decoded, err
	}
	if err := checkClock(); err != nil {
		return Token{}, err
	}
	// The check may have corrected the clock.
	return c.Decode(listing, text, now())
}

// Signed is a token whose MAC has not been verified.
type Signed struct{ content, mac []byte }

// Parse separates the text of a token into its content and its MAC.
func Parse(text string) (Signed, error) {
	// Strict decoding and the length check leave each token exactly one spelling: the decoder skips line breaks.
	signed, err := base64.RawURLEncoding.Strict().DecodeString(text)
	if err != nil || len(signed) <= MACSize || base64.RawURLEncoding.EncodedLen(len(signed)) != len(text) {
		return Signed{}, ErrCorrupted
	}
	return Signed{signed[:len(signed)-MACSize], signed[len(signed)-MACSize:]}, nil
}

// GetGrantID returns the grant under which the token claims to be signed. Only the current version has one.
func (s Signed) GetGrantID() (id GrantID, hasGrant bool) {
	if len(s.content) < headerSize || s.content[0] != formatVersion {
		return GrantID{}, false
	}
	return decodeGrantID(s.content), true
}

func decodeGrantID(content []byte) GrantID {
	return GrantID{record.BucketID(binary.BigEndian.Uint64(content[5:])), binary.BigEndian.Uint64(content[21:])}
}

// decodeFields takes content whose MAC, version and size have been checked.
func decodeFields(listing Listing, content []byte, now time.Time, lifetime time.Duration) (Token, error) {
	if binary.BigEndian.Uint64(content[13:]) != listing.hash() {
		return Token{}, ErrWrongListing
	}
	lifetime = max(lifetime, MinLifetime)
	if age := now.Sub(time.UnixMilli(int64(binary.BigEndian.Uint64(content[29:])))); age > lifetime && age-lifetime > clockTolerance {
		return Token{}, fmt.Errorf("%w: age=%v, listing.token_lifetime=%v", ErrExpired, age.Round(time.Second), lifetime)
	}
	id := decodeGrantID(content)
	token := Token{PageCount: binary.BigEndian.Uint32(content[1:]), Bucket: id.Bucket, Epoch: id.Epoch, PassID: binary.BigEndian.Uint32(content[37:])}
	// The holder of a grant can sign any position, and its access key is authorized only for the prefix (I14).
	if token.Position = string(content[headerSize:]); token.Position < listing.Prefix {
		return Token{}, ErrWrongListing
	}
	return token, nil
}
