package s3api

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"shardwalk/internal/store/bucket"
	"shardwalk/internal/store/object"
)

// addErrorDetails adds the elements of S3's error document that come from the request, or from cause, the error of a lower package.
func (r *request) addErrorDetails(failure *apiError, cause error) *apiError {
	if invalid, isPartError := errors.AsType[*object.PartError](cause); isPartError {
		if failure = describePart(failure, invalid.Number, hex.EncodeToString(invalid.ETag[:])); errors.Is(cause, object.ErrPartTooSmall) {
			return failure.WithDetail("ProposedSize", invalid.Size).WithDetail("MinSizeAllowed", object.MinPartSize)
		}
	}
	if tooLarge, isSizeError := errors.AsType[*object.SizeError](cause); isSizeError {
		return failure.WithDetail("ProposedSize", tooLarge.Size).WithDetail("MaxSizeAllowed", int64(object.MaxPutSize))
	}
	if missing, isVersionError := errors.AsType[*object.NoSuchVersionError](cause); isVersionError {
		return failure.WithDetail("Key", missing.Key).WithDetail("VersionId", missing.VersionID.String())
	}
	switch failure.Code {
	case "NoSuchKey":
		if missing, isNamed := errors.AsType[*object.NotFoundError](cause); isNamed {
			return failure.WithDetail("Key", missing.Key)
		}
		return failure.WithDetail("Key", r.key)
	case "NoSuchBucket", "BucketNotEmpty":
		if missing, isNamed := errors.AsType[*bucket.NotFoundError](cause); isNamed {
			return failure.WithDetail("BucketName", missing.Name)
		}
		return failure.WithDetail("BucketName", r.bucket)
	case "NoSuchUpload", "InvalidPart", "InvalidPartOrder":
		if r.query.Has("uploadId") {
			return failure.WithDetail("UploadId", r.getUploadID())
		}
	case "InvalidURI":
		return failure.WithDetail("URI", r.http.URL.EscapedPath())
	}
	return failure
}

// describePart names an element of a completion's list of parts.
func describePart(failure *apiError, number int, etag string) *apiError {
	return failure.WithDetail("PartNumber", number).WithDetail("ETag", fmt.Sprintf("%.80s", strings.Trim(etag, `"`)))
}

// newSizeLimitError returns KeyTooLongError or MetadataTooLarge for subject, which has size bytes.
func newSizeLimitError(code, subject string, size, limit int) *apiError {
	return newBadRequest(code, "The size of %s is %d bytes; the limit is %d.", subject, size, limit).WithDetail("Size", size).WithDetail("MaxSizeAllowed", limit)
}

// newMessageLengthError returns the error for a request document of more than limit bytes.
func newMessageLengthError(limit int) *apiError {
	return newBadRequest("MaxMessageLengthExceeded", "The body is larger than %d bytes.", limit).WithDetail("MaxMessageLengthBytes", limit)
}
