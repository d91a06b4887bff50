package sigv4

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

// Error is a rejected request, with the status and code that S3 answers.
// Its message never contains a secret or an expected signature.
type Error struct {
	StatusCode int
	Code       string
	Message    string
	// Details are the further elements that S3 has in the error document of this code.
	Details []Detail

	// origin is the error to which WithDetail first added an element, or nil.
	origin *Error
}

// Detail is an element of an error document, such as ActualObjectSize.
type Detail struct{ Name, Value string }

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// Is makes a result of WithDetail match the error that it was made from.
func (e *Error) Is(target error) bool { return e.origin != nil && target == e.origin }

// WithDetail returns a copy of e with one more element. value is formatted by fmt.Sprint.
func (e *Error) WithDetail(name string, value any) *Error {
	detailed := *e
	detailed.Details, detailed.origin = append(slices.Clip(e.Details), Detail{name, fmt.Sprint(value)}), cmp.Or(e.origin, e)
	return &detailed
}

// WithArgument is WithDetail for the two elements of InvalidArgument.
func (e *Error) WithArgument(name, value string) *Error {
	return e.WithDetail("ArgumentName", name).WithDetail("ArgumentValue", value)
}

// Rejections whose message has no parameters.
var (
	ErrUnknownAccessKey    = newForbidden("InvalidAccessKeyId", "The access key ID does not exist, was revoked, or was disabled by a restore or a recovery.")
	ErrSignatureMismatch   = newForbidden("SignatureDoesNotMatch", "The request signature does not match; check the secret key and the signing method.")
	ErrAnonymous           = newForbidden("AccessDenied", "The request is not signed; anonymous access is not permitted.")
	ErrExpired             = newForbidden("AccessDenied", "Request has expired.")
	ErrPayloadHashMismatch = newBadRequest("XAmzContentSHA256Mismatch", "The SHA-256 of the request body does not match x-amz-content-sha256.")
	ErrIncompleteBody      = newBadRequest("IncompleteBody", "The request body ended before its declared length.")
	ErrRequestTimeout      = newBadRequest("RequestTimeout", "The request body was not received within the timeout.")
)

func newBadRequest(code, format string, args ...any) *Error {
	return &Error{StatusCode: http.StatusBadRequest, Code: code, Message: fmt.Sprintf(format, args...)}
}

func newForbidden(code, format string, args ...any) *Error {
	return &Error{StatusCode: http.StatusForbidden, Code: code, Message: fmt.Sprintf(format, args...)}
}

// newMismatchError returns ErrSignatureMismatch with what the server signed, which the client can compare with its own log.
func newMismatchError(request *http.Request, claimed *authorization) error {
	canonical, err := appendCanonicalRequest(nil, request, "", claimed.signedHeaders, claimed.payloadHash)
	if err != nil {
		return err
	}
	stringToSign := string(appendStringToSign(nil, "", claimed.timestamp, claimed.scope, nil, sha256.Sum256(canonical)))
	mismatch := describeMismatch(claimed.accessKeyID, stringToSign, claimed.signature).WithDetail("CanonicalRequest", string(canonical))
	for name := range strings.SplitSeq(claimed.signedHeaders, ";") {
		if request.Header[toHeaderKey(name)] == nil && len(appendHeaderValue(nil, request, name)) == 0 {
			mismatch.Message = fmt.Sprintf("The request signature does not match: the signed header %.80q did not arrive. Check whether a proxy or load balancer removes it.", name)
			break
		}
	}
	return mismatch
}

func describeMismatch(accessKeyID, stringToSign, providedSignature string) *Error {
	return ErrSignatureMismatch.WithDetail("AWSAccessKeyId", accessKeyID).WithDetail("StringToSign", stringToSign).WithDetail("SignatureProvided", providedSignature)
}

// newExpiredError returns ErrExpired for a presigned URL that was valid until expiry.
func newExpiredError(expiry, now time.Time) *Error {
	return ErrExpired.WithDetail("Expires", expiry.UTC().Format(time.RFC3339)).WithDetail("ServerTime", now.UTC().Format(time.RFC3339))
}
