package token

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"hash"
	"sync"
	"time"

	"shardwalk/internal/record"
)

// The first byte of the content under the cluster's key says what it is. Low values are token versions.
const (
	grantTag    = 0xff
	positionTag = 0xfe
)

// GrantID names an epoch of one incarnation of a bucket.
type GrantID struct {
	Bucket record.BucketID
	Epoch  uint64
}

// Grant proves that the cluster issued an epoch, and lets its holder sign and verify the tokens of that epoch.
// Nodes raise their block epochs to any epoch that they accept, so a forged one would make other clients' listings
// stale. The other fields of a token affect only the listing that uses it, and a token confers no permission (I14).
type Grant struct {
	GrantID
	// Key is the cluster's MAC of the GrantID.
	Key [MACSize]byte
}

// IssueGrant returns the grant of id, whose epoch is zero or was written to the bucket's marker.
func (c *Codec) IssueGrant(id GrantID) Grant {
	content := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{grantTag}, uint64(id.Bucket)), id.Epoch)
	return Grant{id, [MACSize]byte(c.computeMAC(content))}
}

// IsIssued reports whether grant is a result of IssueGrant.
func (c *Codec) IsIssued(grant Grant) bool {
	expected := c.IssueGrant(grant.GrantID)
	return hmac.Equal(expected.Key[:], grant.Key[:])
}

// ComputePositionMAC returns the cluster's MAC of other state that a client holds for the nodes. It is valid for no token or grant.
func (c *Codec) ComputePositionMAC(content []byte) []byte {
	return c.computeMAC(append([]byte{positionTag}, content...))
}

// grantMAC is an HMAC under key, and the buffer of its result.
type grantMAC struct {
	key [MACSize]byte
	mac hash.Hash
	sum [sha256.Size]byte
}

// grantMACs has a pool for each first byte of a key, because a new HMAC costs several times as much as its use.
var grantMACs [256]sync.Pool

func (g *Grant) computeMAC(content []byte) [MACSize]byte {
	pool := &grantMACs[g.Key[0]]
	pooled, _ := pool.Get().(*grantMAC)
	if pooled == nil || !hmac.Equal(pooled.key[:], g.Key[:]) {
		pooled = &grantMAC{key: g.Key}
		pooled.mac = hmac.New(sha256.New, pooled.key[:])
	}
	defer pool.Put(pooled)
	pooled.mac.Reset()
	pooled.mac.Write(content)
	return [MACSize]byte(pooled.mac.Sum(pooled.sum[:0]))
}

// Encode returns the text of a token issued at now, with the bucket and the epoch of the grant.
func (g *Grant) Encode(listing Listing, token Token, now time.Time) string {
	content := append(make([]byte, 0, headerSize+len(token.Position)+MACSize), formatVersion)
	content = binary.BigEndian.AppendUint32(content, token.PageCount)
	for _, field := range [...]uint64{uint64(g.Bucket), listing.hash(), g.Epoch, uint64(now.UnixMilli())} {
		content = binary.BigEndian.AppendUint64(content, field)
	}
	content = append(binary.BigEndian.AppendUint32(content, token.PassID), token.Position...)
	mac := g.computeMAC(content)
	return base64.RawURLEncoding.EncodeToString(append(content, mac[:]...))
}

// Verify returns the token if it was signed under the grant, belongs to listing and is within lifetime or MinLifetime.
func (g *Grant) Verify(listing Listing, signed Signed, now time.Time, lifetime time.Duration) (Token, error) {
	expectedMAC := g.computeMAC(signed.content)
	if id, hasGrant := signed.GetGrantID(); !hasGrant || id != g.GrantID || !hmac.Equal(signed.mac, expectedMAC[:]) {
		return Token{}, ErrCorrupted
	}
	return decodeFields(listing, signed.content, now, lifetime)
}
