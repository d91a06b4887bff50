package sigv4

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
)

// Error is a rejected request, with the status and code that S3 answers.
// Its message never contains a secret or an expected signature.
type Error struct {
	StatusCode int
	Code       string
	Message    string
	// CanonicalRequest and StringToSign are what the server signed. Only SignatureDoesNotMatch has them.
	CanonicalRequest, StringToSign string
}

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// Is makes every SignatureDoesNotMatch, whatever its details, match ErrSignatureMismatch.
func (e *Error) Is(target error) bool {
	return target == ErrSignatureMismatch && e.Code == ErrSignatureMismatch.Code
}

// Rejections whose message has no parameters.
var (
	ErrUnknownAccessKey    = newForbidden("InvalidAccessKeyId", "The access key ID does not exist or was revoked.")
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
	mismatch := *ErrSignatureMismatch
	mismatch.CanonicalRequest = string(canonical)
	mismatch.StringToSign = string(appendStringToSign(nil, "", claimed.timestamp, claimed.scope, nil, sha256.Sum256(canonical)))
	for name := range strings.SplitSeq(claimed.signedHeaders, ";") {
		if request.Header[toHeaderKey(name)] == nil && len(appendHeaderValue(nil, request, name)) == 0 {
			mismatch.Message = fmt.Sprintf("The request signature does not match: the signed header %.80q did not arrive. Check whether a proxy or load balancer removes it.", name)
			break
		}
	}
	return &mismatch
}
