package s3client

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
)

// maxErrorBodyBytes bounds how much of an error response is read.
const maxErrorBodyBytes = 64 << 10

// ErrMalformedResponse marks a successful response whose body is not the
// document that S3 specifies.
var ErrMalformedResponse = errors.New("malformed S3 response")

// ErrNoSplitPoints means that the store does not implement split points.
var ErrNoSplitPoints = errors.New("the store does not implement split points")

// Error is an error response from the store. Any other error from a Client
// means that no complete response arrived, so a write may or may not have
// taken effect.
type Error struct {
	StatusCode int `xml:"-"`
	// Code is the S3 error code, such as NoSuchKey. It is empty when the
	// response has no XML body, as for HEAD.
	Code      string `xml:"Code"`
	Message   string `xml:"Message"`
	RequestID string `xml:"RequestId"`
}

// Error implements the error interface.
func (e *Error) Error() string {
	if e.Code == "" {
		return fmt.Sprintf("HTTP %d %s", e.StatusCode, e.Message)
	}
	return fmt.Sprintf("HTTP %d %s: %s", e.StatusCode, e.Code, e.Message)
}

// GetErrorCode returns the S3 error code in err, or "" if it has none.
func GetErrorCode(err error) string {
	if responseError, ok := errors.AsType[*Error](err); ok {
		return responseError.Code
	}
	return ""
}

// GetStatusCode returns the HTTP status in err, or 0 if no response arrived.
func GetStatusCode(err error) int {
	if responseError, ok := errors.AsType[*Error](err); ok {
		return responseError.StatusCode
	}
	return 0
}

// IsNotFound reports whether err is a 404 response.
func IsNotFound(err error) bool {
	return GetStatusCode(err) == http.StatusNotFound
}

// IsNotSent reports whether err is a failure to connect, which proves that the
// request had no effect.
func IsNotSent(err error) bool {
	networkError, ok := errors.AsType[*net.OpError](err)
	return ok && networkError.Op == "dial"
}

// IsTransient reports whether the request may succeed if it is sent again,
// possibly to another endpoint: a network failure, a timeout, 429 or a 5xx
// other than 501.
func IsTransient(err error) bool {
	switch status := GetStatusCode(err); status {
	case 0:
		return err != nil && !errors.Is(err, ErrMalformedResponse)
	case http.StatusNotImplemented:
		return false
	default:
		return status == http.StatusTooManyRequests || status >= http.StatusInternalServerError
	}
}

// mayBeEndpointSpecific reports whether another endpoint of the store may accept a request that one
// has refused for good, because their settings or clocks differ.
func mayBeEndpointSpecific(err error) bool {
	return GetStatusCode(err) == http.StatusNotImplemented || GetErrorCode(err) == "RequestTimeTooSkewed"
}

// readError consumes and closes the body of an error response.
func readError(response *http.Response) *Error {
	defer closeBody(response)
	// The status is the answer even if the body is cut off.
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	return parseError(response, body)
}

func parseError(response *http.Response, body []byte) *Error {
	result := &Error{StatusCode: response.StatusCode, RequestID: response.Header.Get("X-Amz-Request-Id")}
	if xml.Unmarshal(body, result) != nil || result.Code == "" {
		result.Message = http.StatusText(response.StatusCode)
		if len(body) > 0 {
			result.Message = fmt.Sprintf("%s: %.200q", result.Message, body)
		}
	}
	return result
}
