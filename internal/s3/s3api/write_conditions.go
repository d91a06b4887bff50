package s3api

import (
	"net/http"
	"slices"
	"strings"

	"shardwalk/internal/disk/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/object"
)

// checkWriteConditionHeaders refuses a condition that the write would ignore, and an empty one, such as an unset variable of a script.
func checkWriteConditionHeaders(selected *operation, header http.Header) error {
	for _, name := range [...]string{"If-Match", "If-None-Match"} {
		switch values := header[name]; {
		case values == nil || selected.isRead():
		case !selected.storesObject() && (selected.name != "DeleteObject" || name != "If-Match"):
			return newNotImplemented("%s with the header %s", selected.name, strings.ToLower(name))
		case !slices.ContainsFunc(values, listedETag.MatchString):
			return newEmptyConditionError(name)
		}
	}
	return nil
}

func newEmptyConditionError(name string) error {
	return newInvalidArgument("%s is empty. Give it an ETag or *, or omit it for an unconditional request.", name)
}

// getWriteCondition returns nil for an unconditional request.
func (r *request) getWriteCondition() quorum.Condition {
	return newWriteCondition(r.http.Header["If-Match"], r.http.Header["If-None-Match"])
}

// newWriteCondition returns the condition of these values of If-Match and If-None-Match, or nil if both are nil.
// As on S3, If-Match fails with object.ErrNotFound for an absent key.
func newWriteCondition(ifMatch, ifNoneMatch []string) quorum.Condition {
	if ifMatch == nil && ifNoneMatch == nil {
		return nil
	}
	return func(source *record.Record) error {
		switch exists := source.Kind == record.KindObject; {
		case ifMatch != nil && !exists:
			return object.ErrNotFound
		case ifMatch != nil && !containsETag(ifMatch, &source.Summary, strongComparison):
			return errPreconditionFailed.WithDetail(conditionElement, "If-Match")
		case exists && containsETag(ifNoneMatch, &source.Summary, weakComparison):
			return errPreconditionFailed.WithDetail(conditionElement, "If-None-Match")
		}
		return nil
	}
}
