package sigv4

import (
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// This file makes a signature bind the request that is served. Both versions map several requests to one canonical form.
// Of those, a request is either rewritten to the form that was signed, or refused.

const (
	algorithmParameter = "X-Amz-Algorithm"
	contentMD5Header   = "Content-Md5"
	copySourceHeader   = "X-Amz-Copy-Source"
)

// HeaderNamePattern is the token of RFC 9110, which includes the wildcard.
var HeaderNamePattern = regexp.MustCompile("^[-!#$%&'*+.^_`|~0-9A-Za-z]+$")

// checkSingleMechanism refuses a presigned URL with an Authorization header. Its canonical request is also that of a
// signature in the header, under which X-Amz-Expires and the x-amz-* parameters would have no effect.
func checkSingleMechanism(rawQuery string) error {
	for pair := range strings.SplitSeq(rawQuery, "&") {
		rawName, _, _ := strings.Cut(pair, "=")
		if name, _ := url.QueryUnescape(rawName); name == algorithmParameter { // The canonical request reports a malformed name.
			return newBadRequest("InvalidArgument", "Only one authentication mechanism is allowed: the Authorization header or the parameter %s.", algorithmParameter)
		}
	}
	return nil
}

// copyQueryHeaders copies the x-amz-* parameters and Content-MD5 of a presigned URL into header, since SDKs move headers into
// the query when they presign. Their order is not signed, so those of one name must agree.
func copyQueryHeaders(header http.Header, query url.Values) error {
	copied := map[string]string{}
	for name, values := range query {
		key := http.CanonicalHeaderKey(name)
		if !strings.HasPrefix(key, amzHeaderPrefix) && key != contentMD5Header {
			continue
		}
		if previous, isRepeated := copied[key]; isRepeated && previous != values[0] || HasDifferentValues(values) {
			return newBadRequest("InvalidArgument", "The query has different values for %.80q.", name)
		}
		copied[key] = values[0]
	}
	for key, value := range copied {
		if header[key] == nil {
			header[key] = []string{value}
		} else if key == contentMD5Header && header.Get(key) != value {
			return newBadRequest("InvalidDigest", "The header Content-MD5 differs from the one in the presigned URL.")
		}
	}
	return nil
}

// HasDifferentValues reports whether a repeated parameter has values whose order matters.
func HasDifferentValues(values []string) bool {
	return slices.ContainsFunc(values[1:], func(value string) bool { return value != values[0] })
}

// joinHeaderLines gives the header key one value. Its canonical form is that of a single line with commas, so a
// reader of only the first line would see a part of what was signed. It refuses several lines of an x-amz-* header that is no list.
func joinHeaderLines(header http.Header, key string) error {
	values := header[key]
	if len(values) < 2 {
		return nil
	}
	if isList := strings.HasPrefix(key, "X-Amz-Meta-") || strings.HasSuffix(key, "-Match") || strings.HasSuffix(key, "-Attributes"); !isList && strings.HasPrefix(key, amzHeaderPrefix) {
		return newBadRequest("InvalidArgument", "The header %.80q has %d lines; expected 1.", strings.ToLower(key), len(values))
	}
	header[key] = []string{strings.Join(values, ",")}
	return nil
}

// bindSignedHeaders follows the verification of a Version 4 signature.
func bindSignedHeaders(header http.Header, signedHeaders string) error {
	for name := range strings.SplitSeq(signedHeaders, ";") {
		if name == "host" {
			continue
		}
		key := toHeaderKey(name)
		if err := joinHeaderLines(header, key); err != nil {
			return err
		}
		if header[key] == nil && strings.HasPrefix(name, "x-amz-meta-") {
			header[key] = []string{""} // An absent header has the canonical form of an empty one.
		}
	}
	// The canonical form has one space for any white space, which would name another object.
	if values := header[copySourceHeader]; values != nil && (strings.Contains(values[0], "  ") || strings.Contains(values[0], "\t")) {
		return newBadRequest("InvalidArgument", "A signature does not cover the tab or the repeated spaces of x-amz-copy-source; percent-encode them.")
	}
	return nil
}

// checkVersion2Fields refuses a request whose string to sign is also that of a request with more fields. That string
// has decoded text, with line feeds between the headers and ampersands between the subresources.
func checkVersion2Fields(header http.Header, query url.Values) error {
	for key, values := range header {
		if isVersion2Header(key) && (!HeaderNamePattern.MatchString(key) || strings.Contains(values[0], "\n")) {
			return newVersion2Refusal("the line feed or the name of the header", key)
		}
	}
	for name, values := range query {
		if isVersion2Subresource(name) && (HasDifferentValues(values) || containsSubresource(values[0])) {
			return newVersion2Refusal("the value of the parameter", name)
		} else if !isVersion2Subresource(name) && strings.HasPrefix(name, "response-") {
			return newVersion2Refusal("the parameter", name)
		}
	}
	return nil
}

// containsSubresource reports whether an ampersand in value seems to start another subresource.
func containsSubresource(value string) bool {
	return slices.ContainsFunc(strings.Split(value, "&")[1:], func(pair string) bool {
		name, _, _ := strings.Cut(pair, "=")
		return isVersion2Subresource(name)
	})
}

func newVersion2Refusal(subject, name string) error {
	return newForbidden("AccessDenied", "Signature Version 2 does not cover %s %.80q. "+version4Advice, subject, name)
}

// CheckParameterIsSigned must precede the use of the query parameter name, unless a presigner adds it.
func (i *Identity) CheckParameterIsSigned(name string) error {
	if i.key == nil && !isVersion2Subresource(name) {
		return newVersion2Refusal("the parameter", name)
	}
	return nil
}
