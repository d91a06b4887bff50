package s3api

import (
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"

	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/s3/listxml"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/store/object"
)

// apiError is an error response of S3.
type apiError = sigv4.Error

// statusClientClosed appears only in logs and metrics.
const statusClientClosed = 499

var (
	errSlowDown     = newError(http.StatusServiceUnavailable, "SlowDown", "The node is overloaded; reduce the request rate.")
	errClientClosed = newError(statusClientClosed, "ClientClosedRequest", "The client disconnected or stalled.")
)

func newError(statusCode int, code, format string, args ...any) *apiError {
	return &apiError{StatusCode: statusCode, Code: code, Message: fmt.Sprintf(format, args...)}
}

func newBadRequest(code, format string, args ...any) *apiError {
	return newError(http.StatusBadRequest, code, format, args...)
}

func newInvalidArgument(format string, args ...any) *apiError {
	return newBadRequest("InvalidArgument", format, args...)
}

// newArgumentError is newInvalidArgument for the value of a header or a query parameter.
func newArgumentError(name, value, format string, args ...any) *apiError {
	return newInvalidArgument(format, args...).WithArgument(name, value)
}

func newNotImplemented(format string, args ...any) *apiError {
	return newError(http.StatusNotImplemented, "NotImplemented", format+" is not implemented.", args...)
}

// storeErrors maps the errors of lower packages. An empty message stands for the error's own text.
var storeErrors = []struct {
	cause      error
	statusCode int
	code       string
	message    string
}{
	{object.ErrNotFound, http.StatusNotFound, "NoSuchKey", "The specified key does not exist."},
	{object.ErrNoSuchVersion, http.StatusNotFound, "NoSuchVersion", "The specified version does not exist."},
	{bucket.ErrNotFound, http.StatusNotFound, "NoSuchBucket", "The specified bucket does not exist."},
	{object.ErrNoSuchUpload, http.StatusNotFound, "NoSuchUpload", "The upload does not exist; it may have been completed, aborted or expired."},
	{bucket.ErrNotEmpty, http.StatusConflict, "BucketNotEmpty", "The bucket is not empty."},
	{object.ErrInvalidPart, http.StatusBadRequest, "InvalidPart", ""},
	{object.ErrInvalidPartOrder, http.StatusBadRequest, "InvalidPartOrder", ""},
	{object.ErrPartTooSmall, http.StatusBadRequest, "EntityTooSmall", ""},
	{object.ErrTooLarge, http.StatusBadRequest, "EntityTooLarge", ""},
	{object.ErrBodySize, http.StatusBadRequest, "IncompleteBody", ""},
	{object.ErrInvalidRange, http.StatusRequestedRangeNotSatisfiable, "InvalidRange", ""},
	{object.ErrCopyConflict, http.StatusConflict, "ConditionalRequestConflict", "This upload copies the object onto itself, and the object has been deleted or replaced since. Abort the upload and start again."},
	{quorum.ErrConditionConflict, http.StatusConflict, "ConditionalRequestConflict", "Concurrent requests are writing this key. This one was not applied; read the object again, or retry the request."},
	{object.ErrCompletionPending, http.StatusServiceUnavailable, "SlowDown", "Other requests are completing or aborting this upload; retry the request."},
	{object.ErrBusy, http.StatusServiceUnavailable, "SlowDown", "All transfer buffers of this node are in use; reduce the number of concurrent transfers."},
	{bucket.ErrConflict, http.StatusServiceUnavailable, "SlowDown", "Other requests keep changing this bucket; retry the request."},
	{bucket.ErrTooManyLookups, http.StatusServiceUnavailable, "SlowDown", "Unsigned requests are asking this node for the CORS rules of too many buckets; retry the request."},
	{diskapi.ErrBucketFenced, http.StatusServiceUnavailable, "ServiceUnavailable", "A concurrent DeleteBucket, a change of versioning or lifecycle rules, or a recovery interrupted the request. Retry it; a write may or may not have been applied."},
	{rpc.ErrOverloaded, http.StatusServiceUnavailable, "SlowDown", "The storage nodes are overloaded; reduce the request rate."},
	{quorum.ErrOvertaken, http.StatusServiceUnavailable, "SlowDown", "The request was delayed, and a newer write of the same name may exist. It was not applied; retry it if it still applies."},
	{quorum.ErrSourceChanged, http.StatusServiceUnavailable, "SlowDown", "The object kept changing while it was copied onto itself; retry the request."},
	{diskapi.ErrFull, http.StatusInsufficientStorage, "InsufficientStorage", "The disks that store this object are full; delete objects or add capacity."},
	{diskapi.ErrCommitTooLate, http.StatusServiceUnavailable, "ServiceUnavailable", "The write was delayed, and a concurrent write of its key or a clean-up has passed it. Retry the request; it may or may not have been applied."},
	{object.ErrShardsLost, http.StatusServiceUnavailable, "ServiceUnavailable", "Too few intact shards of this object remain. Ask the operator to run `shardwalk status`."},
}

// classifyError returns the response for err. An unknown error is a 503, so that a lost quorum never looks like absence.
func classifyError(r *request, err error) *apiError {
	if r.statusCode == 0 && r.stream.isInterrupted.Load() {
		return errSlowDown
	}
	if failure, found := errors.AsType[*apiError](err); found {
		return failure
	}
	if errors.Is(err, quorum.ErrClientClosed) {
		return errClientClosed
	}
	for _, known := range storeErrors {
		if errors.Is(err, known.cause) {
			if known.message == "" {
				known.message = err.Error()
			}
			return &apiError{StatusCode: known.statusCode, Code: known.code, Message: known.message}
		}
	}
	if r.ctx.Err() != nil {
		// A failed read of the body also cancels the context, and the client may still be listening.
		if failure, found := errors.AsType[*apiError](r.stream.readErr); found {
			return failure
		}
		return errClientClosed
	}
	if r.operation == &preflightOperation {
		return newError(http.StatusServiceUnavailable, "ServiceUnavailable", "The CORS rules of the bucket cannot be read at the moment.")
	}
	if r.identity.AccessKeyID == "" {
		return newError(http.StatusServiceUnavailable, "ServiceUnavailable", "The access key cannot be looked up at the moment.")
	}
	return newError(http.StatusServiceUnavailable, "ServiceUnavailable",
		"Too few disks answered. Retry the request; a write may or may not have been applied. The node's log has the cause under this request id.")
}

type errorDocument struct {
	XMLName   xml.Name `xml:"Error"`
	Code      string
	Message   string
	Details   []textElement
	Resource  string
	RequestID string `xml:"RequestId"`

	// LastModified is set only inside a 200, and is not a time. minio-go 7.0.90, and so mc, takes any document
	// that it can decode for the result of a copy, and a move then deletes its source.
	LastModified string `xml:",omitempty"`
}

// slowDownPrefix is the errorDocument of errSlowDown, up to the text of its Resource.
var slowDownPrefix = xml.Header + "<Error><Code>" + errSlowDown.Code + "</Code><Message>" + errSlowDown.Message + "</Message><Resource>"

// writeError returns an error if the client cannot be answered.
func (r *request) writeError(failure *apiError) error {
	defer func() { r.statusCode = failure.StatusCode }()
	if failure == errClientClosed {
		return failure
	}
	if failure.StatusCode == http.StatusNotModified {
		r.writeStatus(failure.StatusCode)
		return nil
	}
	if failure.StatusCode == http.StatusServiceUnavailable {
		r.header.Set("Retry-After", "1")
	}
	if failure == errSlowDown && !r.isKeptAlive {
		// encoding/xml would be a tenth of the cost of a refusal.
		body := append(make([]byte, 0, 512), slowDownPrefix...)
		body = listxml.AppendEscaped(body, r.http.URL.EscapedPath())
		return r.writeBody(failure.StatusCode, append(body, "</Resource><RequestId>"+r.id+"</RequestId></Error>"...))
	}
	document := errorDocument{Code: failure.Code, Message: failure.Message, Resource: r.http.URL.EscapedPath(), RequestID: r.id}
	for _, detail := range failure.Details {
		document.Details = append(document.Details, textElement{xml.Name{Local: detail.Name}, detail.Value})
	}
	if r.isKeptAlive {
		document.LastModified = "error: " + failure.Code
	}
	return r.writeDocument(failure.StatusCode, document)
}
