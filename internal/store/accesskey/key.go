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
	"time"
)

const (
	formatVersion = 1
	// MaxKeyCount bounds the keys of a cluster, because every node reads them all.
	MaxKeyCount = 1000
)

// Errors that the operator can act on. Any other error means that the keys' set is unavailable.
var (
	ErrNotFound = errors.New("no such access key")
	ErrInvalid  = errors.New("invalid access key request")
)

// Key is an access key. Secret is empty in a listing.
type Key struct {
	ID      string    `json:"access_key"`
	Secret  string    `json:"secret_key,omitempty"`
	Created time.Time `json:"created"`
	// IsDisabled is set from a restore, or the recovery of the keys' set, until the key is rotated. A disabled key is refused like an unknown one.
	IsDisabled bool `json:"disabled,omitempty"`
	// LastUsed is the time of the last authenticated request, or zero if none is known. Only a listing has it.
	LastUsed time.Time `json:"last_used,omitzero"`
	Grant
	// replacedSecrets has the hashSecret of the secrets that the last rotations have replaced.
	replacedSecrets []uint64
	// epoch is the result of Store.GetEpoch when the secret was issued.
	epoch uint64
}

// storedKey adds the fields of a Key that no client sees.
type storedKey struct {
	*Key
	ReplacedSecrets *[]uint64 `json:"replaced_secrets"`
	Epoch           *uint64   `json:"epoch"`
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
	plaintext, err := json.Marshal(storedKey{key, &key.replacedSecrets, &key.epoch})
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
	return key, json.Unmarshal(plaintext, &storedKey{key, &key.replacedSecrets, &key.epoch})
}
