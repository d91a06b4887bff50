package sigv4

import (
	"cmp"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	maxPresignedLifetime = 7 * 24 * time.Hour
	maxScopeLength       = 128
)

// authorization is what a request claims about its Version 4 signature.
type authorization struct {
	accessKeyID   string
	scope         string
	signedHeaders string
	signature     string
	payloadHash   string
	timestamp     string
	signedAt      time.Time
	// lifetime is the validity of a presigned URL, and zero for a signature in the header.
	lifetime time.Duration
}

func parseAuthorizationHeader(request *http.Request, header string) (authorization, error) {
	fields, found := strings.CutPrefix(header, algorithm+" ")
	if !found {
		return authorization{}, newBadRequest("InvalidRequest",
			"The authorization mechanism you have provided is not supported. Please use %s.", algorithm)
	}
	parsed := authorization{timestamp: request.Header.Get(dateHeader), payloadHash: request.Header.Get(payloadHashHeader)}
	var credential string
	for field := range strings.SplitSeq(fields, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(field), "="); name {
		case "Credential":
			credential = value
		case "SignedHeaders":
			parsed.signedHeaders = value
		case "Signature":
			parsed.signature = value
		}
	}
	if parsed.timestamp == "" {
		if date, err := http.ParseTime(request.Header.Get("Date")); err == nil {
			parsed.timestamp = date.UTC().Format(timestampLayout)
		}
	}
	if parsed.payloadHash == "" {
		if request.ContentLength != 0 {
			return parsed, newBadRequest("InvalidRequest", "A request with a body requires the header x-amz-content-sha256.")
		}
		parsed.payloadHash = EmptyPayloadHash
	}
	err := parsed.parseCredential(credential, "AuthorizationHeaderMalformed")
	return parsed, err
}

func parsePresignedQuery(request *http.Request, query url.Values) (authorization, error) {
	const errorCode = "AuthorizationQueryParametersError"
	if query.Get("X-Amz-Algorithm") != algorithm {
		return authorization{}, newBadRequest(errorCode, "X-Amz-Algorithm must be %s.", algorithm)
	}
	seconds, err := strconv.ParseUint(query.Get("X-Amz-Expires"), 10, 31)
	parsed := authorization{
		signedHeaders: query.Get("X-Amz-SignedHeaders"),
		signature:     query.Get(signatureParameter),
		payloadHash:   cmp.Or(query.Get(payloadHashHeader), UnsignedPayload),
		timestamp:     query.Get(dateHeader),
		lifetime:      time.Duration(seconds) * time.Second,
	}
	if err != nil || parsed.lifetime == 0 || parsed.lifetime > maxPresignedLifetime {
		return parsed, newBadRequest(errorCode, "X-Amz-Expires must be from 1 to %.0f seconds.", maxPresignedLifetime.Seconds())
	}
	if strings.Contains(parsed.signedHeaders, "x-amz-content-sha256") {
		parsed.payloadHash = cmp.Or(request.Header.Get(payloadHashHeader), parsed.payloadHash)
	}
	err = parsed.parseCredential(query.Get("X-Amz-Credential"), errorCode)
	return parsed, err
}

// parseCredential sets accessKeyID, scope and signedAt, and validates them against the other fields.
func (a *authorization) parseCredential(credential, errorCode string) error {
	if credential == "" || a.signedHeaders == "" || a.signature == "" {
		return newBadRequest(errorCode, "Credential, SignedHeaders and Signature are all required.")
	}
	a.accessKeyID, a.scope, _ = strings.Cut(credential, "/")
	if strings.Count(a.scope, "/") != 3 || !strings.HasSuffix(a.scope, scopeSuffix) || len(a.scope) > maxScopeLength {
		return newBadRequest(errorCode, "Credential must have the form <access key ID>/<date>/<region>%s.", scopeSuffix)
	}
	var err error
	if a.signedAt, err = time.Parse(timestampLayout, a.timestamp); err != nil {
		return newForbidden("AccessDenied", "Authentication requires a valid Date or X-Amz-Date.")
	}
	if date, _, _ := strings.Cut(a.scope, "/"); date != a.timestamp[:dateLength] {
		return newBadRequest(errorCode, "The credential date %q differs from X-Amz-Date %s.", date, a.timestamp)
	}
	return nil
}

// checkTime rejects a signature from outside its period of validity.
func (a *authorization) checkTime(now time.Time, maxSkew time.Duration) error {
	age := now.Sub(a.signedAt)
	if a.lifetime > 0 && age > a.lifetime {
		return newExpiredError(a.signedAt.Add(a.lifetime), now).WithDetail("X-Amz-Expires", int64(a.lifetime.Seconds()))
	}
	if age < -maxSkew || a.lifetime == 0 && age > maxSkew {
		return newForbidden("RequestTimeTooSkewed", "The request time %s differs from the server time %s by more than %s.",
			a.timestamp, now.UTC().Format(timestampLayout), maxSkew).
			WithDetail("RequestTime", a.timestamp).WithDetail("ServerTime", now.UTC().Format(time.RFC3339)).WithDetail("MaxAllowedSkewMilliseconds", maxSkew.Milliseconds())
	}
	return nil
}

// checkSignedHeaders requires the host and every x-amz-* header to be signed. Otherwise
// the holder of a presigned PUT could add x-amz-copy-source and read another object.
func (a *authorization) checkSignedHeaders(header http.Header) error {
	unsignedCount := 0
	for key := range header {
		if mustBeSigned(key) {
			unsignedCount++
		}
	}
	previous, hasHost := "", false
	for name := range strings.SplitSeq(a.signedHeaders, ";") {
		if name <= previous || name != strings.ToLower(name) {
			return newBadRequest("AuthorizationHeaderMalformed", "SignedHeaders must be lower-case, sorted and unique.")
		}
		previous, hasHost = name, hasHost || name == "host"
		if strings.HasPrefix(name, "x-amz-") && name != "x-amz-content-sha256" {
			if key := toHeaderKey(name); strings.HasPrefix(key, amzHeaderPrefix) && header[key] != nil {
				unsignedCount--
			}
		}
	}
	if unsignedCount > 0 || !hasHost {
		return newForbidden("AccessDenied", "SignedHeaders must include host and every x-amz-* header of the request.").
			WithDetail("HeadersNotSigned", strings.Join(a.listUnsignedHeaders(header), ", "))
	}
	return nil
}

// listUnsignedHeaders returns the lower-case names of the headers that must be signed and are not.
func (a *authorization) listUnsignedHeaders(header http.Header) []string {
	required := map[string]bool{"host": true}
	for key := range header {
		if mustBeSigned(key) {
			required[strings.ToLower(key)] = true
		}
	}
	for name := range strings.SplitSeq(a.signedHeaders, ";") {
		delete(required, name)
	}
	return slices.Sorted(maps.Keys(required))
}

func mustBeSigned(key string) bool {
	return strings.HasPrefix(key, amzHeaderPrefix) && key != payloadHashHeader
}
