package sigv4

import (
	"cmp"
	"net/http"
	"net/textproto"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// AppendEscapedPath appends path in S3's percent-encoding, which leaves only
// unreserved characters and "/" unchanged.
func AppendEscapedPath(dst []byte, path string) []byte { return appendEscaped(dst, path, true) }

// AppendEscapedQuery appends a query name or value in S3's percent-encoding, which
// leaves only unreserved characters unchanged.
func AppendEscapedQuery(dst []byte, value string) []byte { return appendEscaped(dst, value, false) }

func appendEscaped(dst []byte, text string, keepSlash bool) []byte {
	const upperHex = "0123456789ABCDEF"
	for index := range len(text) {
		if char := text[index]; isUnreserved(char) || keepSlash && char == '/' {
			dst = append(dst, char)
		} else {
			dst = append(dst, '%', upperHex[char>>4], upperHex[char&15])
		}
	}
	return dst
}

func isUnreserved(char byte) bool { return unreservedBytes[char] }

// unreservedBytes replaces comparisons, which are unpredictable for random text, such as a token.
var unreservedBytes = func() (table [256]bool) {
	for _, char := range []byte("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_.~") {
		table[char] = true
	}
	return table
}()

// ParseQuery returns the parameters that a signature covers. As in S3, a semicolon is ordinary text, whereas
// url.URL.Query silently omits a parameter that has one, or a malformed escape.
func ParseQuery(rawQuery string) (url.Values, error) {
	query, err := url.ParseQuery(strings.ReplaceAll(rawQuery, ";", "%3B"))
	if err != nil {
		return nil, newMalformedQuery(err)
	}
	return query, nil
}

func newMalformedQuery(cause error) error {
	return newBadRequest("InvalidURI", "The query string is malformed: %v.", cause)
}

// canonicalizeQueryComponent re-encodes a name or value of a raw query.
func canonicalizeQueryComponent(raw string) (string, error) {
	for index := range len(raw) {
		if isUnreserved(raw[index]) {
			continue
		}
		decoded, err := url.QueryUnescape(raw)
		if err != nil {
			return "", newMalformedQuery(err)
		}
		var buffer [256]byte
		return string(AppendEscapedQuery(buffer[:0], decoded)), nil
	}
	return raw, nil
}

// appendCanonicalQuery appends the sorted, re-encoded parameters of rawQuery, except the signature.
func appendCanonicalQuery(dst []byte, rawQuery string) ([]byte, error) {
	type parameter struct{ name, value string }
	parameters := make([]parameter, 0, 16)
	for pair := range strings.SplitSeq(rawQuery, "&") {
		if pair == "" {
			continue
		}
		rawName, rawValue, _ := strings.Cut(pair, "=")
		name, nameErr := canonicalizeQueryComponent(rawName)
		value, valueErr := canonicalizeQueryComponent(rawValue)
		if err := cmp.Or(nameErr, valueErr); err != nil {
			return dst, err
		}
		if name != signatureParameter {
			parameters = append(parameters, parameter{name, value})
		}
	}
	slices.SortFunc(parameters, func(left, right parameter) int {
		return cmp.Or(strings.Compare(left.name, right.name), strings.Compare(left.value, right.value))
	})
	for index, current := range parameters {
		if index > 0 {
			dst = append(dst, '&')
		}
		dst = append(dst, current.name...)
		dst = append(dst, '=')
		dst = append(dst, current.value...)
	}
	return dst, nil
}

// toHeaderKey returns the http.Header key of a lower-case name, without
// allocating for the names that every request signs.
func toHeaderKey(name string) string {
	switch name {
	case "x-amz-date":
		return dateHeader
	case "x-amz-content-sha256":
		return payloadHashHeader
	}
	return textproto.CanonicalMIMEHeaderKey(name)
}

// appendHeaderValue appends the canonical value of the lower-case header name,
// restoring the headers that net/http moves out of request.Header.
func appendHeaderValue(dst []byte, request *http.Request, name string) []byte {
	if name == "host" {
		return append(dst, cmp.Or(request.Host, request.URL.Host)...)
	}
	values := request.Header[toHeaderKey(name)]
	if len(values) == 0 {
		switch name {
		case "content-length":
			return strconv.AppendInt(dst, request.ContentLength, 10)
		case "expect":
			return append(dst, "100-continue"...)
		case "transfer-encoding":
			values = request.TransferEncoding
		}
	}
	for index, value := range values {
		if index > 0 {
			dst = append(dst, ',')
		}
		start := len(dst)
		for word := range strings.FieldsFuncSeq(value, func(char rune) bool { return char == ' ' || char == '\t' }) {
			if len(dst) > start {
				dst = append(dst, ' ')
			}
			dst = append(dst, word...)
		}
	}
	return dst
}

// appendCanonicalRequest appends the canonical request. A non-empty rawPath
// replaces the canonical encoding of the path.
func appendCanonicalRequest(dst []byte, request *http.Request, rawPath, signedHeaders, payloadHash string) ([]byte, error) {
	dst = append(append(dst, request.Method...), '\n')
	if rawPath != "" {
		dst = append(dst, rawPath...)
	} else {
		dst = AppendEscapedPath(dst, cmp.Or(request.URL.Path, "/"))
	}
	dst, err := appendCanonicalQuery(append(dst, '\n'), request.URL.RawQuery)
	if err != nil {
		return dst, err
	}
	dst = append(dst, '\n')
	for name := range strings.SplitSeq(signedHeaders, ";") {
		dst = append(append(dst, name...), ':')
		dst = append(appendHeaderValue(dst, request, name), '\n')
	}
	dst = append(append(dst, '\n'), signedHeaders...)
	return append(append(dst, '\n'), payloadHash...), nil
}

// getRawPath returns the path as the client sent it.
func getRawPath(request *http.Request) string {
	return cmp.Or(request.URL.RawPath, request.URL.EscapedPath(), "/")
}
