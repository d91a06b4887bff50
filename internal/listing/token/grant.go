package token

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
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

func (g *Grant) computeMAC(content []byte) []byte {
	mac := hmac.New(sha256.New, g.Key[:])
	mac.Write(content)
	return mac.Sum(nil)[:MACSize]
}

// Encode returns the text of a token issued at now, with the bucket and the epoch of the grant.
func (g *Grant) Encode(listing Listing, token Token, now time.Time) string {
	content := append(make([]byte, 0, headerSize+len(token.Position)+MACSize), formatVersion)
	content = binary.BigEndian.AppendUint32(content, token.PageCount)
	for _, field := range [...]uint64{uint64(g.Bucket), listing.hash(), g.Epoch, uint64(now.UnixMilli())} {
		content = binary.BigEndian.AppendUint64(content, field)
	}
	content = append(binary.BigEndian.AppendUint32(content, token.PassID), token.Position...)
	return base64.RawURLEncoding.EncodeToString(append(content, g.computeMAC(content)...))
}

// Verify returns the token if it was signed under the grant, belongs to listing and is within lifetime or MinLifetime.
func (g *Grant) Verify(listing Listing, signed Signed, now time.Time, lifetime time.Duration) (Token, error) {
	if id, hasGrant := signed.GetGrantID(); !hasGrant || id != g.GrantID || !hmac.Equal(signed.mac, g.computeMAC(signed.content)) {
		return Token{}, ErrCorrupted
	}
	return decodeFields(listing, signed.content, now, lifetime)
}
