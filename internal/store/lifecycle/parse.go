package lifecycle

import (
	"encoding/xml"
	"fmt"
	"math"
	"time"
	"unicode/utf8"

	"shardwalk/internal/store/bucket"
)

// The limits of S3.
const (
	maxRuleCount, maxIDLength, maxPrefixBytes = 1000, 255, 1024
	maxDayCount, maxNewerVersionCount         = math.MaxInt32, 100
)

// ParseRules returns the rules of a LifecycleConfiguration document. Anything that it does not understand is an error.
func ParseRules(document []byte) (Rules, error) {
	top, err := parseElements(document)
	if err != nil {
		return nil, err
	}
	var reader elementReader
	root := reader.readChildren(top, "LifecycleConfiguration")["LifecycleConfiguration"]
	if root == nil || len(root.children) == 0 || len(root.children) > maxRuleCount {
		reader.recordError(ErrMalformed, "expected a LifecycleConfiguration with 1 to %d rules", maxRuleCount)
		return nil, reader.err
	}
	if reader.checkNoText(root); reader.err != nil {
		return nil, reader.err
	}
	rules, isUsedID := make(Rules, len(root.children)), map[string]bool{}
	for index, child := range root.children {
		if child.name != "Rule" {
			reader.recordError(ErrMalformed, "the element is %.80q, expected Rule", child.name)
		}
		rules[index] = reader.readRule(child)
		id := rules[index].ID
		if id != "" && isUsedID[id] {
			reader.recordError(ErrInvalidArgument, "the ID %q is not unique", id)
		}
		if isUsedID[id] = true; reader.err != nil {
			return nil, fmt.Errorf("%w (rule %d)", reader.err, index+1)
		}
	}
	// The log names each rule by its ID.
	for index := range rules {
		for number := index + 1; rules[index].ID == ""; number += len(rules) {
			if id := fmt.Sprintf("rule-%d", number); !isUsedID[id] {
				rules[index].ID = id
			}
		}
	}
	return rules, nil
}

// NormalizeDocument returns the value of bucket.SettingLifecycle for a client's document.
func NormalizeDocument(document []byte) (string, error) {
	rules, err := ParseRules(document)
	if err != nil {
		return "", err
	}
	encoded, err := xml.Marshal(struct {
		XMLName xml.Name
		Rules   Rules `xml:"Rule"`
	}{xml.Name{Space: xmlNamespace, Local: "LifecycleConfiguration"}, rules})
	if len(encoded) > bucket.MaxSettingSize {
		return "", fmt.Errorf("%w: the rules take %d bytes, expected at most %d", ErrInvalidArgument, len(encoded), bucket.MaxSettingSize)
	}
	return string(encoded), err
}

func (r *elementReader) readRule(parent *element) Rule {
	children := r.readChildren(parent, "ID", "Status", "Prefix", "Filter", "Expiration", "NoncurrentVersionExpiration", "AbortIncompleteMultipartUpload")
	rule := Rule{
		ID: r.readText(children["ID"]), Status: r.readTrimmedText(children["Status"]), Prefix: r.readPrefix(children["Prefix"]),
		Filter: r.readFilter(children["Filter"]), Expiration: r.readExpiration(children["Expiration"]),
		Noncurrent: r.readNoncurrentExpiration(children["NoncurrentVersionExpiration"]), AbortUpload: r.readUploadAbort(children["AbortIncompleteMultipartUpload"]),
	}
	switch {
	case utf8.RuneCountInString(rule.ID) > maxIDLength:
		r.recordError(ErrInvalidArgument, "the ID has more than %d characters", maxIDLength)
	case rule.Status != statusEnabled && rule.Status != statusDisabled:
		r.recordError(ErrMalformed, "Status is %.40q, expected %s or %s", rule.Status, statusEnabled, statusDisabled)
	case (rule.Prefix == nil) == (rule.Filter == nil):
		r.recordError(ErrMalformed, "expected either Filter or Prefix; an empty Filter selects the whole bucket")
	case rule.Expiration == nil && rule.Noncurrent == nil && rule.AbortUpload == nil:
		r.recordError(ErrInvalidArgument, "expected Expiration, NoncurrentVersionExpiration or AbortIncompleteMultipartUpload")
	case rule.getPredicates().hasSizeBound() && (rule.AbortUpload != nil || rule.Expiration.removesMarkers()):
		r.recordError(ErrInvalidArgument, "a size filter cannot be combined with AbortIncompleteMultipartUpload or ExpiredObjectDeleteMarker")
	}
	return rule
}

func (r *elementReader) readPrefix(leaf *element) *string {
	if leaf == nil {
		return nil
	}
	prefix := r.readText(leaf)
	if len(prefix) > maxPrefixBytes {
		r.recordError(ErrInvalidArgument, "Prefix has %d bytes, expected at most %d", len(prefix), maxPrefixBytes)
	}
	return &prefix
}

func (r *elementReader) readFilter(parent *element) *Filter {
	if parent == nil {
		return nil
	}
	children := r.readChildren(parent, "Prefix", "ObjectSizeGreaterThan", "ObjectSizeLessThan", "And")
	if len(children) > 1 {
		r.recordError(ErrMalformed, "Filter has %d elements, expected at most 1; combine them with And", len(children))
	}
	if children["And"] == nil {
		return &Filter{Predicates: r.readPredicates(children)}
	}
	if children = r.readChildren(children["And"], "Prefix", "ObjectSizeGreaterThan", "ObjectSizeLessThan"); len(children) == 0 {
		r.recordError(ErrMalformed, "And is empty")
	}
	return &Filter{And: new(r.readPredicates(children))}
}

func (r *elementReader) readPredicates(children map[string]*element) Predicates {
	predicates, minUpperBound := Predicates{Prefix: r.readPrefix(children["Prefix"])}, int64(1)
	if leaf := children["ObjectSizeGreaterThan"]; leaf != nil {
		predicates.SizeGreaterThan = new(r.readInteger(leaf, 0, math.MaxInt64-1))
		minUpperBound = *predicates.SizeGreaterThan + 1
	}
	if leaf := children["ObjectSizeLessThan"]; leaf != nil {
		predicates.SizeLessThan = new(r.readInteger(leaf, minUpperBound, math.MaxInt64))
	}
	return predicates
}

func (r *elementReader) readExpiration(parent *element) *Expiration {
	if parent == nil {
		return nil
	}
	children := r.readChildren(parent, "Days", "Date", "ExpiredObjectDeleteMarker")
	expiration := &Expiration{Days: r.readInteger(children["Days"], 1, maxDayCount), Date: r.readDate(children["Date"])}
	actionCount := len(children)
	if leaf := children["ExpiredObjectDeleteMarker"]; leaf != nil {
		text := r.readTrimmedText(leaf)
		if expiration.RemovesMarkers = new(text == "true"); text != "true" && text != "false" {
			r.recordError(ErrMalformed, "%s is %.40q, expected true or false", leaf.name, text)
		} else if text == "false" && actionCount > 1 {
			actionCount--
		}
	}
	if actionCount != 1 {
		r.recordError(ErrMalformed, "Expiration has %d of Days, Date and ExpiredObjectDeleteMarker, expected 1", actionCount)
	}
	return expiration
}

// readDate refuses the zero times of clients' languages, which would expire every object at once.
func (r *elementReader) readDate(leaf *element) *time.Time {
	if leaf == nil {
		return nil
	}
	text := r.readTrimmedText(leaf)
	date, err := time.Parse(time.RFC3339, text)
	if err != nil || date.Unix() <= 0 || !date.Equal(date.Truncate(day)) {
		r.recordError(ErrInvalidArgument, "Date is %.40q, expected midnight UTC after 1970-01-01, such as 2030-01-01T00:00:00Z", text)
	}
	return new(date.UTC())
}

func (r *elementReader) readNoncurrentExpiration(parent *element) *NoncurrentExpiration {
	if parent == nil {
		return nil
	}
	children := r.readChildren(parent, "NoncurrentDays", "NewerNoncurrentVersions")
	if children["NoncurrentDays"] == nil {
		r.recordError(ErrMalformed, "%s lacks NoncurrentDays", parent.name)
	}
	return &NoncurrentExpiration{
		Days: r.readInteger(children["NoncurrentDays"], 1, maxDayCount), NewerVersionCount: int(r.readInteger(children["NewerNoncurrentVersions"], 1, maxNewerVersionCount)),
	}
}

func (r *elementReader) readUploadAbort(parent *element) *UploadAbort {
	if parent == nil {
		return nil
	}
	days := r.readChildren(parent, "DaysAfterInitiation")["DaysAfterInitiation"]
	if days == nil {
		r.recordError(ErrMalformed, "%s lacks DaysAfterInitiation", parent.name)
	}
	return &UploadAbort{Days: r.readInteger(days, 1, maxDayCount)}
}
