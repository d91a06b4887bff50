package s3client

import (
	"context"
	"net/http"
)

// Condition is the precondition of a write. The zero value is none.
type Condition struct {
	// ETag, if set, is that of the object that the write must replace.
	ETag string
	// IsAbsent requires that the key has no object.
	IsAbsent bool
}

// DeleteTarget is a key of DeleteObjectsIf. Unless ETag is empty, an object with another one is not deleted.
type DeleteTarget struct {
	Key  string
	ETag string `xml:",omitempty"`
	// VersionID, if set, names the version to remove for good.
	VersionID string `xml:"VersionId,omitempty"`
}

// DeleteObjectInBatch deletes one key with DeleteObjects, and returns the failure of that key as an Error with status 200.
func (c *Client) DeleteObjectInBatch(ctx context.Context, bucket string, target DeleteTarget) error {
	failures, err := c.DeleteObjectsIf(ctx, bucket, []DeleteTarget{target})
	if err == nil && len(failures) > 0 {
		return &Error{StatusCode: http.StatusOK, Code: failures[0].Code, Message: failures[0].Message}
	}
	return err
}

func (c Condition) buildHeader() http.Header {
	if c == (Condition{}) {
		return nil
	}
	header := http.Header{}
	if c.ETag != "" {
		header.Set("If-Match", `"`+c.ETag+`"`)
	}
	if c.IsAbsent {
		header.Set("If-None-Match", "*")
	}
	return header
}

// GetRejectionStatus returns 404, 409 or 412 if code is the error code of a conditional write that never takes
// effect, and otherwise zero. The code also serves where the response has status 200, as for a key of DeleteObjects.
func GetRejectionStatus(code string) int {
	switch code {
	case "NoSuchKey":
		return http.StatusNotFound
	case "ConditionalRequestConflict":
		return http.StatusConflict
	case "PreconditionFailed":
		return http.StatusPreconditionFailed
	}
	return 0
}
