package sigv4

import "context"

// Access is a level of access to one bucket. Each level includes the lower ones.
type Access uint8

// Access levels, in ascending order.
const (
	NoAccess Access = iota
	ReadOnly
	ReadWrite
)

// Permissions is what an access key may do. The zero value permits nothing.
type Permissions struct {
	// Admin permits every operation on every bucket, and the admin API.
	Admin bool
	// Buckets maps a bucket name to its access level. It is shared between
	// requests and must not be modified after LookupKey has returned it.
	Buckets map[string]Access
}

// Allows reports whether the permissions grant at least access on bucket.
func (p Permissions) Allows(bucket string, access Access) bool {
	return p.Admin || p.Buckets[bucket] >= access
}

// Key is the server's record of an access key.
type Key struct {
	Secret      string
	Permissions Permissions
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
