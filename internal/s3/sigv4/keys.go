package sigv4

import (
	"context"
	"time"
)

// Key is the server's record of an access key.
type Key struct {
	Secret      string
	Permissions Permissions
	// ValidUntil is when the record must be read again, on the monotonic clock. It is zero for a key that never changes.
	ValidUntil time.Time
	// Reload, if not nil, is LookupKey with a read that begins after the call. Later lookups return its result or a newer one.
	Reload func(ctx context.Context, accessKeyID string) (Key, error)
}

// isRotated reports whether the key has a newer secret, with which a request that k does not verify may be signed.
func (k *Key) isRotated(ctx context.Context, accessKeyID string) (bool, error) {
	if k.Reload == nil {
		return false, nil
	}
	current, err := k.Reload(ctx, accessKeyID)
	return current.Secret != k.Secret, err
}

// KeyStore resolves access key IDs. It is called concurrently, once for each request.
type KeyStore interface {
	// LookupKey returns ErrUnknownAccessKey for an ID that does not exist or was
	// revoked. Any other error means that the answer is unavailable.
	LookupKey(ctx context.Context, accessKeyID string) (Key, error)
}

// StaticKeys is a KeyStore with a fixed set of keys, indexed by access key ID.
type StaticKeys map[string]Key

// LookupKey implements KeyStore.
func (s StaticKeys) LookupKey(_ context.Context, accessKeyID string) (Key, error) {
	key, found := s[accessKeyID]
	if !found {
		return Key{}, ErrUnknownAccessKey
	}
	return key, nil
}
