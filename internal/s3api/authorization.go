package s3api

import (
	"fmt"
	"net/http"

	"shardwalk/internal/s3/sigv4"
)

// permission is what an operation requires of the request's access key before it runs.
type permission struct {
	access sigv4.Access
	extent extent
}

// extent is the part of the bucket on which a permission is required.
type extent uint8

const (
	// targetExtent is the request's key, or the whole bucket if the request names no key.
	targetExtent extent = iota
	// prefixExtent is every key under the parameter "prefix". A wider listing is refused and never filtered,
	// because a sync client would take the filtered listing for the whole bucket.
	prefixExtent
	// anyExtent is any part of the bucket. The operation itself authorizes each key that it touches.
	anyExtent
)

var (
	readPermission      = permission{sigv4.ReadOnly, targetExtent}
	writePermission     = permission{sigv4.ReadWrite, targetExtent}
	deletePermission    = permission{sigv4.ReadWriteDelete, targetExtent}
	listPermission      = permission{sigv4.ReadOnly, prefixExtent}
	anyReadPermission   = permission{sigv4.ReadOnly, anyExtent}
	anyWritePermission  = permission{sigv4.ReadWrite, anyExtent}
	anyDeletePermission = permission{sigv4.ReadWriteDelete, anyExtent}

	manageVersionsPermission = permission{sigv4.ManageVersions, targetExtent}
)

var accessVerbs = map[sigv4.Access]string{
	sigv4.ReadOnly: "read", sigv4.ReadWrite: "write", sigv4.ReadWriteDelete: "delete",
	sigv4.ManageVersions: "delete versions or change versioning or lifecycle (--manage-versions)",
}

func (r *request) checkPermission(required permission) error {
	switch {
	case required.extent == prefixExtent:
		return r.authorize(r.bucket, r.query.Get("prefix"), required.access)
	case required.extent == anyExtent && r.identity.Permissions.AllowsAnyPrefix(r.bucket, required.access):
		return nil
	}
	return r.authorize(r.bucket, r.key, required.access)
}

// authorize requires access on every key of the bucket that starts with prefix.
func (r *request) authorize(bucketName, prefix string, access sigv4.Access) error {
	permissions := r.identity.Permissions
	if permissions.Allows(bucketName, prefix, access) {
		return nil
	}
	allowedPrefixes := permissions.ListPrefixes(bucketName, access)
	if allowedPrefixes == nil {
		return newError(http.StatusForbidden, "AccessDenied", "The access key may not %s in the bucket %.80q.", accessVerbs[access], bucketName)
	}
	// DeleteObjects repeats the message for each of its keys.
	return newError(http.StatusForbidden, "AccessDenied", "In the bucket %q, the access key may %s only under the prefixes %.200s, and the request is for %.200q.",
		bucketName, accessVerbs[access], fmt.Sprintf("%q", allowedPrefixes), prefix)
}
