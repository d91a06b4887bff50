// Package lifecycle parses the lifecycle rules of buckets, and expires what they select. It deletes only the record that
// it has examined, by the clocks of several nodes, and under a bucket generation that a change of the rules fences (I28).
package lifecycle

import (
	"slices"
	"strings"
	"time"

	"shardwalk/internal/replication/quorum"
)

const (
	day                           = 24 * time.Hour
	statusEnabled, statusDisabled = "Enabled", "Disabled"
)

// Rules are the rules of one bucket. The types below have the XML form of S3, in which a nil pointer is an absent element.
type Rules []Rule

// Rule has either Prefix or Filter, and at least one action.
type Rule struct {
	ID          string
	Prefix      *string
	Filter      *Filter
	Status      string
	Expiration  *Expiration
	Noncurrent  *NoncurrentExpiration `xml:"NoncurrentVersionExpiration"`
	AbortUpload *UploadAbort          `xml:"AbortIncompleteMultipartUpload"`
}

// Filter has at most one predicate, or And.
type Filter struct {
	Predicates
	And *Predicates
}

// Predicates must all hold.
type Predicates struct {
	Prefix          *string
	SizeGreaterThan *int64 `xml:"ObjectSizeGreaterThan"`
	SizeLessThan    *int64 `xml:"ObjectSizeLessThan"`
}

// Expiration is the action for current objects, and for delete markers that hide no version.
type Expiration struct {
	Days           int64 `xml:",omitempty"`
	Date           *time.Time
	RemovesMarkers *bool `xml:"ExpiredObjectDeleteMarker"`
}

// NoncurrentExpiration is the action for noncurrent versions and markers.
type NoncurrentExpiration struct {
	Days              int64 `xml:"NoncurrentDays"`
	NewerVersionCount int   `xml:"NewerNoncurrentVersions,omitempty"`
}

// UploadAbort is the action for incomplete multipart uploads.
type UploadAbort struct {
	Days int64 `xml:"DaysAfterInitiation"`
}

func (e *Expiration) removesMarkers() bool {
	return e != nil && e.RemovesMarkers != nil && *e.RemovesMarkers
}

func (r *Rule) getPredicates() Predicates {
	switch {
	case r.Filter == nil:
		return Predicates{Prefix: r.Prefix}
	case r.Filter.And != nil:
		return *r.Filter.And
	}
	return r.Filter.Predicates
}

func (p Predicates) getPrefix() string {
	if p.Prefix == nil {
		return ""
	}
	return *p.Prefix
}

func (p Predicates) hasSizeBound() bool { return p.SizeGreaterThan != nil || p.SizeLessThan != nil }

// action is what happens to a candidate. Its value is a label in metrics and logs.
type action string

const (
	expireCurrent    action = "expire_current"
	removeNoncurrent action = "remove_noncurrent"
	removeMarker     action = "remove_marker"
	abortUpload      action = "abort_upload"
)

// candidate is an object, a version, a marker or an upload that may be due.
type candidate struct {
	action action
	key    string
	// size is noSize for a marker or an upload, which no size filter selects.
	size int64
	// startMillis is the time from which the age counts.
	startMillis int64
	// newerVersionCount is the number of newer noncurrent versions of key, without markers.
	newerVersionCount int
}

const noSize = -1

// hasAction reports whether the rule is enabled, and has an element for kind.
func (r *Rule) hasAction(kind action) bool {
	switch {
	case r.Status != statusEnabled:
		return false
	case kind == removeNoncurrent:
		return r.Noncurrent != nil
	case kind == abortUpload:
		return r.AbortUpload != nil
	case r.Expiration == nil:
		return false
	case kind == removeMarker:
		return r.Expiration.Days != 0 || r.Expiration.removesMarkers()
	}
	return r.Expiration.Days != 0 || r.Expiration.Date != nil
}

func (p Predicates) matchesCandidate(subject candidate) bool {
	if subject.size == noSize && p.hasSizeBound() {
		return false
	}
	return strings.HasPrefix(subject.key, p.getPrefix()) &&
		(p.SizeGreaterThan == nil || subject.size > *p.SizeGreaterThan) && (p.SizeLessThan == nil || subject.size < *p.SizeLessThan)
}

// computeDueMillis returns the first midnight UTC at which dayCount days have certainly passed. It uses milliseconds,
// because maxDayCount days overflow a time.Duration.
func computeDueMillis(startMillis, dayCount int64) int64 {
	dayMillis := day.Milliseconds()
	return ((startMillis+quorum.MaxClockLag.Milliseconds())/dayMillis + 1 + dayCount) * dayMillis
}

// isOldEnough requires hasAction.
func (r *Rule) isOldEnough(subject candidate, nowMillis int64) bool {
	switch {
	case subject.action == removeNoncurrent:
		return subject.newerVersionCount >= r.Noncurrent.NewerVersionCount && nowMillis >= computeDueMillis(subject.startMillis, r.Noncurrent.Days)
	case subject.action == abortUpload:
		return nowMillis >= computeDueMillis(subject.startMillis, r.AbortUpload.Days)
	case r.Expiration.Date != nil:
		return nowMillis >= r.Expiration.Date.UnixMilli()
	}
	return nowMillis >= computeDueMillis(subject.startMillis, r.Expiration.Days)
}

// findDueRule returns the first rule that makes subject due, or nil.
func (rules Rules) findDueRule(subject candidate, now time.Time) *Rule {
	for index := range rules {
		if rule := &rules[index]; rule.hasAction(subject.action) && rule.getPredicates().matchesCandidate(subject) && rule.isOldEnough(subject, now.UnixMilli()) {
			return rule
		}
	}
	return nil
}

// listPrefixes returns the prefixes of the rules that have one of kinds, in ascending order. None starts with another.
func (rules Rules) listPrefixes(kinds ...action) (prefixes []string) {
	var all []string
	for index := range rules {
		if slices.ContainsFunc(kinds, rules[index].hasAction) {
			all = append(all, rules[index].getPredicates().getPrefix())
		}
	}
	slices.Sort(all)
	for _, prefix := range all {
		if len(prefixes) == 0 || !strings.HasPrefix(prefix, prefixes[len(prefixes)-1]) {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}
