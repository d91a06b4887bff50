package sigv4

import (
	"slices"
	"strings"
)

// Access is a level of access to objects. Each level includes the lower ones.
type Access uint8

// Access levels, in ascending order.
const (
	NoAccess Access = iota
	// ReadOnly permits listing and reading.
	ReadOnly
	// ReadWrite also permits storing objects, which replaces existing ones, and aborting uploads.
	ReadWrite
	// ReadWriteDelete also permits deleting.
	ReadWriteDelete
	// ManageVersions also permits deleting a version by its id, and changing a bucket's versioning and lifecycle.
	ManageVersions
)

// Scope grants access to the keys of a bucket that start with Prefix. An empty Prefix covers the bucket itself too.
type Scope struct {
	Prefix string
	Access Access
}

// Permissions is what an access key may do. The zero value permits nothing.
type Permissions struct {
	// Admin permits every operation on every bucket, and the admin API.
	Admin bool
	// Buckets maps a bucket name to its scopes, whose grants add up. It is shared between
	// requests and must not be modified after LookupKey has returned it.
	Buckets map[string][]Scope
}

// Allows reports whether the permissions grant at least access on every key of bucket that starts with prefix.
// prefix is the key of an object, the prefix of a listing, or empty for the whole bucket.
func (p Permissions) Allows(bucket, prefix string, access Access) bool {
	return p.Admin || slices.ContainsFunc(p.Buckets[bucket], func(scope Scope) bool {
		return scope.Access >= access && strings.HasPrefix(prefix, scope.Prefix)
	})
}

// AllowsAnyPrefix reports whether the permissions grant at least access on some part of bucket.
func (p Permissions) AllowsAnyPrefix(bucket string, access Access) bool {
	return p.Admin || slices.ContainsFunc(p.Buckets[bucket], func(scope Scope) bool { return scope.Access >= access })
}

// ListPrefixes returns the prefixes of bucket on which the permissions grant at least access.
func (p Permissions) ListPrefixes(bucket string, access Access) (prefixes []string) {
	if p.Admin {
		return []string{""}
	}
	for _, scope := range p.Buckets[bucket] {
		if scope.Access >= access {
			prefixes = append(prefixes, scope.Prefix)
		}
	}
	return prefixes
}
