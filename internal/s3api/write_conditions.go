package s3api

import (
	"net/http"
	"regexp"
	"slices"
	"strings"

	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/object"
)

// checkWriteConditionHeaders refuses a condition that the write would ignore, and an empty one, such as an unset variable of a script.
func checkWriteConditionHeaders(selected *operation, header http.Header) error {
	if selected.isRead() {
		return nil
	} else if err := checkSelectingHeaders(header); err != nil {
		return err
	}
	for _, name := range [...]string{"If-Match", "If-None-Match"} {
		switch values := header[name]; {
		case values == nil:
		case !selected.storesObject() && (selected.name != "DeleteObject" || name != "If-Match"):
			return newNotImplemented("%s with the header %s", selected.name, strings.ToLower(name))
		case !slices.ContainsFunc(values, listedETag.MatchString):
			return newEmptyConditionError(name)
		case name == "If-None-Match":
			return checkExcludedETags(name, values)
		}
	}
	return nil
}

// isSelectingHeader reports whether a header decides if a write takes effect, what it stores, or how that is protected. Its
// empty value has no meaning, unlike that of an attribute such as x-amz-tagging, which requests none.
func isSelectingHeader(name string) bool {
	switch name {
	case "If-Modified-Since", "If-Unmodified-Since", "Content-Range", "X-Amz-Write-Offset-Bytes", "X-Amz-Metadata-Directive",
		"X-Amz-Mp-Object-Size", "X-Amz-Expected-Bucket-Owner", "X-Amz-Source-Expected-Bucket-Owner":
		return true
	}
	return strings.HasPrefix(name, copySourceHeader) || strings.HasPrefix(name, "X-Amz-If-Match-") ||
		strings.HasPrefix(name, "X-Amz-Object-Lock-") || name == "X-Amz-Server-Side-Encryption-Customer-Key"
}

// checkSelectingHeaders refuses a value that a write would take for an absent header.
func checkSelectingHeaders(header http.Header) error {
	for name, values := range header {
		if !isSelectingHeader(name) {
			continue
		}
		isETagList, lowerName := strings.HasSuffix(name, "-Match"), strings.ToLower(name)
		switch _, isDate := parseHeaderTime(header, name); {
		case isETagList && !slices.ContainsFunc(values, listedETag.MatchString):
			return newEmptyConditionError(lowerName)
		case strings.HasSuffix(name, "-If-None-Match"):
			if err := checkExcludedETags(lowerName, values); err != nil {
				return err
			}
		case isETagList:
		case slices.Contains(values, ""):
			return newArgumentError(lowerName, "", "%s is empty. Give it a value, or omit it.", lowerName)
		case slices.Min(values) != slices.Max(values):
			return newArgumentError(lowerName, values[0], "%s has %d different values; expected 1.", lowerName, len(values))
		case strings.HasPrefix(name, copySourceHeader) && strings.HasSuffix(name, "-Since") && !isDate:
			return newArgumentError(lowerName, values[0], "%s must be a date such as %q, not %.80q.", lowerName, http.TimeFormat, values[0])
		}
	}
	return nil
}

// wellFormedETag is the wildcard, or an ETag that is not empty and has no asterisk.
var wellFormedETag = regexp.MustCompile(`^(?:\*|(?:W/)?(?:"[^"*]+"|[\w-]+))$`)

// checkExcludedETags refuses an If-None-Match whose wildcard a client has quoted or a shell has expanded. It would
// match no object, and so let the write replace any.
func checkExcludedETags(name string, values []string) error {
	for _, element := range listedETag.FindAllString(strings.Join(values, ","), -1) {
		if !wellFormedETag.MatchString(element) {
			return newArgumentError(name, element, "%s has %.80s, which is neither an ETag nor the single character *. Check its quoting.", name, element)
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
