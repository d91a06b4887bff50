package s3api

import (
	"errors"
	"math"
	"net/http"
	"net/mail"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"shardwalk/internal/record"
	"shardwalk/internal/store/object"
)

var (
	errPreconditionFailed = newError(http.StatusPreconditionFailed, "PreconditionFailed", "At least one of the preconditions does not hold.")
	errNotModified        = newError(http.StatusNotModified, "NotModified", "The object has not been modified.")
)

// conditionElement names, in an error document, the header whose condition does not hold.
const conditionElement = "Condition"

// checkCopySourceConditions evaluates x-amz-copy-source-if-*. Every failure is errPreconditionFailed.
func checkCopySourceConditions(header http.Header, source *object.Info) error {
	failure, hasFailed := errors.AsType[*apiError](checkConditions(header, copySourceHeader+"-", source))
	if !hasFailed {
		return nil
	}
	return errPreconditionFailed.WithDetail(conditionElement, strings.Replace(failure.Details[0].Value, copySourceHeader, strings.ToLower(copySourceHeader), 1))
}

// checkConditions evaluates the headers prefix+"If-Match" and so on, with the precedence of RFC 9110.
// It returns nil, or errPreconditionFailed or errNotModified with the header's name. A malformed date is ignored.
func checkConditions(header http.Header, prefix string, info *object.Info) error {
	summary := &info.Summary
	if etags := header[prefix+"If-Match"]; etags != nil {
		if !containsETag(etags, summary, strongComparison) {
			return errPreconditionFailed.WithDetail(conditionElement, prefix+"If-Match")
		}
	} else if since, found := parseHeaderTime(header, prefix+"If-Unmodified-Since"); found && isModifiedSince(info, since) {
		return errPreconditionFailed.WithDetail(conditionElement, prefix+"If-Unmodified-Since")
	}
	if etags := header[prefix+"If-None-Match"]; etags != nil {
		if containsETag(etags, summary, weakComparison) {
			return errNotModified.WithDetail(conditionElement, prefix+"If-None-Match")
		}
	} else if since, found := parseHeaderTime(header, prefix+"If-Modified-Since"); found && !isModifiedSince(info, since) {
		return errNotModified.WithDetail(conditionElement, prefix+"If-Modified-Since")
	}
	return nil
}

// isModifiedSince also holds for a date during the object's upload, which may be that of an object that was deleted since.
func isModifiedSince(info *object.Info, unixSeconds int64) bool {
	modified := info.ModifiedMillis / 1000
	return modified > unixSeconds || modified < unixSeconds && unixSeconds < info.EndMillis/1000
}

func parseHeaderTime(header http.Header, name string) (unixSeconds int64, found bool) {
	if header[name] == nil {
		return 0, false
	}
	parsed, err := http.ParseTime(header[name][0])
	if err != nil {
		parsed, err = mail.ParseDate(header[name][0]) // RFC 1123 also allows a day of one digit and a numeric zone.
	}
	return parsed.Unix(), err == nil
}

// etagComparison is one of the two comparisons of RFC 9110. In the strong one, which If-Match uses, a weak ETag matches nothing.
type etagComparison bool

const strongComparison, weakComparison etagComparison = false, true

// listedETag is an element of a list of ETags. A comma inside quotes does not end it.
var listedETag = regexp.MustCompile(`(?:W/)?"[^"]*"|[^, \t]+`)

// containsETag reports whether lists have the wildcard or the ETag of summary. As in S3, the quotes may be omitted.
func containsETag(lists []string, summary *record.Summary, comparison etagComparison) bool {
	actual := formatETag(summary)
	if len(lists) == 1 && lists[0] == actual { // Every range of an SDK's download has this form.
		return true
	}
	return slices.ContainsFunc(listedETag.FindAllString(strings.Join(lists, ","), -1), func(candidate string) bool {
		opaqueTag, isWeak := strings.CutPrefix(candidate, "W/")
		return candidate == "*" || (!isWeak || comparison == weakComparison) && strings.Trim(opaqueTag, `"`) == strings.Trim(actual, `"`)
	})
}

// isRangeCurrent reports whether If-Range is absent or names this version of the object. A weak ETag never does, nor
// does a date that two versions may share.
func isRangeCurrent(header http.Header, info *object.Info) bool {
	if modified, isTime := parseHeaderTime(header, "If-Range"); isTime {
		return modified == info.ModifiedMillis/1000 && info.HasUniqueDate()
	}
	return header["If-Range"] == nil || strings.Trim(header.Get("If-Range"), `"`) == strings.Trim(formatETag(&info.Summary), `"`)
}

// byteRange is "bytes=first-last". An omitted position is -1.
type byteRange struct{ first, last int64 }

// parseByteRange rejects malformed syntax and multiple ranges.
func parseByteRange(text string) (parsed byteRange, isValid bool) {
	positions, hasUnit := strings.CutPrefix(text, "bytes=")
	firstText, lastText, hasHyphen := strings.Cut(positions, "-")
	isValid = hasUnit && hasHyphen && positions != "-"
	parsePosition := func(text string) int64 {
		if text == "" {
			return -1
		}
		position, err := strconv.ParseUint(text, 10, 63)
		if errors.Is(err, strconv.ErrRange) {
			return math.MaxInt64
		}
		isValid = isValid && err == nil
		return int64(position)
	}
	parsed = byteRange{parsePosition(firstText), parsePosition(lastText)}
	return parsed, isValid && (parsed.last < 0 || parsed.first <= parsed.last)
}

// resolve clamps the range to an object of size bytes. It is unsatisfiable if no byte remains.
func (b byteRange) resolve(size int64) (resolved object.Range, isSatisfiable bool) {
	first, last := b.first, size-1
	if b.first < 0 {
		first = max(size-b.last, 0)
	} else if b.last >= 0 {
		last = min(b.last, last)
	}
	return object.Range{Offset: first, Length: last - first + 1}, first <= last
}
