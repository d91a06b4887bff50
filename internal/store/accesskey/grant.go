package accesskey

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"shardwalk/internal/s3/addressing"
	"shardwalk/internal/s3/sigv4"
)

const (
	maxScopeCount = 100
	// maxScopeBytes bounds all scopes of a key together, because every node reads every key.
	maxScopeBytes        = 8 << 10
	maxDescriptionLength = 200
)

// Grant is what a key may do.
type Grant struct {
	Description string `json:"description,omitempty"`
	// IsAdmin permits everything, as the root key does.
	IsAdmin bool `json:"admin,omitempty"`
	// A scope is "BUCKET" or "BUCKET/PREFIX/".
	ReadOnlyScopes  []string `json:"read_only,omitempty"`
	ReadWriteScopes []string `json:"read_write,omitempty"`
	// DeniesDelete removes the deletion of objects and buckets from ReadWriteScopes.
	DeniesDelete bool `json:"no_delete,omitempty"`
	// ManagesVersions raises ReadWriteScopes to sigv4.ManageVersions.
	ManagesVersions bool `json:"manage_versions,omitempty"`
}

func (g *Grant) validate() error {
	scopes := slices.Concat(g.ReadOnlyScopes, g.ReadWriteScopes)
	switch {
	case g.IsAdmin && len(scopes) > 0:
		return fmt.Errorf("%w: an admin key can write every bucket, so it takes no bucket names", ErrInvalid)
	case !g.IsAdmin && len(scopes) == 0:
		return fmt.Errorf("%w: name at least one read-only or read-write bucket", ErrInvalid)
	case g.DeniesDelete && len(g.ReadWriteScopes) == 0:
		return fmt.Errorf("%w: no-delete applies only to a key with a read-write bucket or prefix", ErrInvalid)
	case g.ManagesVersions && (len(g.ReadWriteScopes) == 0 || g.DeniesDelete):
		return fmt.Errorf("%w: manage-versions applies only to a key with a read-write bucket or prefix, and excludes no-delete", ErrInvalid)
	case len(scopes) > maxScopeCount:
		return fmt.Errorf("%w: %d buckets and prefixes exceed the limit of %d", ErrInvalid, len(scopes), maxScopeCount)
	case len(strings.Join(scopes, "")) > maxScopeBytes:
		return fmt.Errorf("%w: the buckets and prefixes together exceed the limit of %d bytes", ErrInvalid, maxScopeBytes)
	case len(g.Description) > maxDescriptionLength || strings.ContainsFunc(g.Description, func(char rune) bool { return unicode.In(char, unicode.Cc, unicode.Bidi_Control) }):
		return fmt.Errorf("%w: the description must be one line of at most %d bytes, without control characters", ErrInvalid, maxDescriptionLength)
	}
	isNamed := map[[2]string]bool{}
	for _, scope := range scopes {
		bucket, prefix, _ := strings.Cut(scope, "/")
		switch {
		case !addressing.IsValidBucketName(bucket):
			return fmt.Errorf("%w: %q is not a bucket name or BUCKET/PREFIX/; patterns and s3:// are not accepted", ErrInvalid, scope)
		case strings.Contains(prefix, "*") || !utf8.ValidString(prefix) || strings.ContainsFunc(prefix, func(char rune) bool { return !unicode.IsGraphic(char) }):
			return fmt.Errorf("%w: the prefix of %q must be printable UTF-8 without \"*\"; patterns are not accepted", ErrInvalid, scope)
		case prefix != "" && !strings.HasSuffix(prefix, "/"):
			return fmt.Errorf("%w: %q would also cover %q: write %q", ErrInvalid, scope, scope+"0/", scope+"/")
		case isNamed[[2]string{bucket, prefix}]:
			return fmt.Errorf("%w: %q is named twice", ErrInvalid, scope)
		}
		isNamed[[2]string{bucket, prefix}] = true
	}
	return nil
}

func (g *Grant) buildPermissions() sigv4.Permissions {
	permissions := sigv4.Permissions{Admin: g.IsAdmin, Buckets: map[string][]sigv4.Scope{}}
	addScopes := func(scopes []string, access sigv4.Access) {
		for _, scope := range scopes {
			bucket, prefix, _ := strings.Cut(scope, "/")
			permissions.Buckets[bucket] = append(permissions.Buckets[bucket], sigv4.Scope{Prefix: prefix, Access: access})
		}
	}
	addScopes(g.ReadOnlyScopes, sigv4.ReadOnly)
	switch {
	case g.DeniesDelete:
		addScopes(g.ReadWriteScopes, sigv4.ReadWrite)
	case g.ManagesVersions:
		addScopes(g.ReadWriteScopes, sigv4.ManageVersions)
	default:
		addScopes(g.ReadWriteScopes, sigv4.ReadWriteDelete)
	}
	return permissions
}
