package s3api

import (
	"net/http"
	"strings"
	"unicode/utf8"

	"shardwalk/internal/s3/addressing"
)

const maxKeyBytes = 1024

// ValidateBucketName returns the S3 error for a name that no bucket can have.
func ValidateBucketName(name string) error {
	if !addressing.IsValidBucketName(name) {
		return newBadRequest("InvalidBucketName", "The bucket name %.80q is invalid: use 3 to 63 lower-case letters, digits, "+
			"hyphens and single dots, begin and end with a letter or digit, and do not use an IP address.", name).WithDetail("BucketName", name)
	}
	return nil
}

// validateNewBucketName refuses a name that cannot be used in a host name. Existing buckets may have one.
func validateNewBucketName(name string, hosts *addressing.Resolver) error {
	if strings.Contains(name, ".-") || strings.Contains(name, "-.") || strings.HasPrefix(name, "xn--") {
		return newBadRequest("InvalidBucketName", `The bucket name %q is invalid: it must not contain ".-" or "-.", or start with "xn--".`, name).WithDetail("BucketName", name)
	}
	if host := hosts.FindShadowingHost(name); host != "" {
		return newBadRequest("InvalidBucketName", "The bucket name %q is reserved, because its host name %s conflicts with a name of the cluster.", name, host).WithDetail("BucketName", name)
	}
	return nil
}

func validateObjectName(key string) error {
	switch {
	case len(key) > maxKeyBytes:
		return newSizeLimitError("KeyTooLongError", "the key", len(key), maxKeyBytes)
	case key == "":
		return newInvalidArgument("The key is empty.")
	case !utf8.ValidString(key):
		return newBadRequest("InvalidURI", "The key %q is not valid UTF-8.", key)
	}
	return nil
}

// checkExpectedOwner enforces the headers with which a client guards against addressing the wrong bucket.
func checkExpectedOwner(header http.Header) error {
	for _, name := range [...]string{"X-Amz-Expected-Bucket-Owner", "X-Amz-Source-Expected-Bucket-Owner"} {
		if expected, actual := header.Get(name), getOwner().ID; expected != "" && expected != actual {
			return newError(http.StatusForbidden, "AccessDenied", "%s is %.80q, but every bucket is owned by %q.", strings.ToLower(name), expected, actual)
		}
	}
	return nil
}

// checkUnsupportedHeaders refuses headers that ask for a guarantee or a feature that is not implemented.
func checkUnsupportedHeaders(header http.Header, isWrite bool) error {
	for name, values := range header {
		if value := values[0]; value != "" &&
			(strings.Contains(name, "-Server-Side-Encryption") || isWrite && isUnsupportedWriteHeader(name, value)) {
			return newNotImplemented("The feature that the header %s requests", strings.ToLower(name)).WithDetail("Header", strings.ToLower(name))
		}
	}
	return nil
}

func isUnsupportedWriteHeader(name, value string) bool {
	switch name {
	case "If-Modified-Since", "If-Unmodified-Since", "Content-Range",
		"X-Amz-Tagging", "X-Amz-Website-Redirect-Location", "X-Amz-Write-Offset-Bytes":
		return true
	case "X-Amz-Acl":
		return value != "private" && value != "bucket-owner-full-control"
	case "X-Amz-Storage-Class":
		return value != "STANDARD"
	case "X-Amz-Bucket-Object-Lock-Enabled":
		return !strings.EqualFold(value, "false")
	}
	return strings.HasPrefix(name, "X-Amz-Object-Lock-") || strings.HasPrefix(name, "X-Amz-Grant-") ||
		strings.HasPrefix(name, "X-Amz-If-Match-")
}
