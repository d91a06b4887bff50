// Package accesskey stores access keys in the cluster. A new key works at once on every node. A rotation or
// revocation takes effect everywhere within MaxStaleness: a node that cannot refresh its copy of the keys
// for that long refuses them all. The root key comes from the secrets file and needs no quorum.
package accesskey

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"shardwalk/internal/s3/s3api"
	"shardwalk/internal/s3/sigv4"
)

const (
	formatVersion = 1
	// MaxKeyCount bounds the keys of a cluster, because every node reads them all.
	MaxKeyCount          = 1000
	maxBucketCount       = 100
	maxDescriptionLength = 200
)

// Errors that the operator can act on. Any other error means that the keys' set is unavailable.
var (
	ErrNotFound = errors.New("no such access key")
	ErrInvalid  = errors.New("invalid access key request")
)

// Grant is what a key may do.
type Grant struct {
	Description string `json:"description,omitempty"`
	// IsAdmin permits everything, as the root key does.
	IsAdmin          bool     `json:"admin,omitempty"`
	ReadOnlyBuckets  []string `json:"read_only,omitempty"`
	ReadWriteBuckets []string `json:"read_write,omitempty"`
}

// Key is an access key. Secret is empty in a listing.
type Key struct {
	ID      string    `json:"access_key"`
	Secret  string    `json:"secret_key,omitempty"`
	Created time.Time `json:"created"`
	Grant
}

func (g *Grant) validate() error {
	buckets := slices.Concat(g.ReadOnlyBuckets, g.ReadWriteBuckets)
	switch {
	case g.IsAdmin && len(buckets) > 0:
		return fmt.Errorf("%w: an admin key can write every bucket, so it takes no bucket names", ErrInvalid)
	case !g.IsAdmin && len(buckets) == 0:
		return fmt.Errorf("%w: name at least one read-only or read-write bucket", ErrInvalid)
	case len(buckets) > maxBucketCount:
		return fmt.Errorf("%w: %d buckets exceed the limit of %d", ErrInvalid, len(buckets), maxBucketCount)
	case len(g.Description) > maxDescriptionLength || strings.ContainsFunc(g.Description, unicode.IsControl):
		return fmt.Errorf("%w: the description must be one line of at most %d bytes", ErrInvalid, maxDescriptionLength)
	}
	for index, name := range buckets {
		if s3api.ValidateBucketName(name) != nil {
			return fmt.Errorf("%w: %q is not a bucket name; patterns and s3:// prefixes are not accepted", ErrInvalid, name)
		}
		if slices.Contains(buckets[:index], name) {
			return fmt.Errorf("%w: bucket %q is named twice", ErrInvalid, name)
		}
	}
	return nil
}

func (g *Grant) buildPermissions() sigv4.Permissions {
	permissions := sigv4.Permissions{Admin: g.IsAdmin, Buckets: map[string]sigv4.Access{}}
	for _, name := range g.ReadOnlyBuckets {
		permissions.Buckets[name] = sigv4.ReadOnly
	}
	for _, name := range g.ReadWriteBuckets {
		permissions.Buckets[name] = sigv4.ReadWrite
	}
	return permissions
}

// codec converts between a key and its stored value: the format version, then the key's JSON under
// AES-256-GCM with a random nonce. The key id is the associated data, so a value cannot be moved to another id.
type codec struct{ aead cipher.AEAD }

func newCodec(encryptionKey [32]byte) (codec, error) {
	block, err := aes.NewCipher(encryptionKey[:])
	if err != nil {
		return codec{}, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return codec{aead}, err
}

func (c codec) encodeKey(key *Key) ([]byte, error) {
	plaintext, err := json.Marshal(key)
	if err != nil {
		return nil, err
	}
	return c.aead.Seal([]byte{formatVersion}, nil, plaintext, []byte(key.ID)), nil
}

func (c codec) decodeKey(id string, value []byte) (*Key, error) {
	if len(value) == 0 || value[0] != formatVersion {
		return nil, fmt.Errorf("access key %s is not in format version %d", id, formatVersion)
	}
	plaintext, err := c.aead.Open(nil, nil, value[1:], []byte(id))
	if err != nil {
		return nil, fmt.Errorf("decrypt access key %s (has cluster_secret changed?): %w", id, err)
	}
	key := new(Key)
	return key, json.Unmarshal(plaintext, key)
}
