package sigv4

import (
	"fmt"
	"net/http"
)

// Error is a rejected request, with the status and code that S3 answers.
// Its message never contains a secret or an expected signature.
type Error struct {
	StatusCode int
	Code       string
	Message    string
}

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// Rejections whose message has no parameters.
var (
	ErrUnknownAccessKey = &Error{http.StatusForbidden, "InvalidAccessKeyId",
		"The access key ID does not exist or was revoked."}
	ErrSignatureMismatch = &Error{http.StatusForbidden, "SignatureDoesNotMatch",
		"The request signature does not match; check the secret key and the signing method."}
	ErrAnonymous = &Error{http.StatusForbidden, "AccessDenied",
		"The request is not signed; anonymous access is not permitted."}
	ErrExpired = &Error{http.StatusForbidden, "AccessDenied",
		"Request has expired."}
	ErrPayloadHashMismatch = &Error{http.StatusBadRequest, "XAmzContentSHA256Mismatch",
		"The SHA-256 of the request body does not match x-amz-content-sha256."}
	ErrIncompleteBody = &Error{http.StatusBadRequest, "IncompleteBody",
		"The request body ended before its declared length."}
)

func newBadRequest(code, format string, args ...any) *Error {
	return &Error{http.StatusBadRequest, code, fmt.Sprintf(format, args...)}
}

func newForbidden(code, format string, args ...any) *Error {
	return &Error{http.StatusForbidden, code, fmt.Sprintf(format, args...)}
}
