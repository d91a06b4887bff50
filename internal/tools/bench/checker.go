package bench

import (
	"bytes"
	"fmt"
	"slices"

	"shardwalk/internal/s3/s3client"
)

// ViolationKind names a way in which an answer broke a guarantee.
type ViolationKind string

// The kinds of violation, each with the guarantee that it breaks.
const (
	MissingKey    ViolationKind = "missing_key"    // G2, G4
	RepeatedKey   ViolationKind = "repeated_key"   // G2, G3: listed twice or out of order
	UnknownKey    ViolationKind = "unknown_key"    // Nobody wrote the key or prefix.
	DeletedKey    ViolationKind = "deleted_key"    // G4
	WrongContent  ViolationKind = "wrong_content"  // G1, G4: a wrong size, ETag or body
	EmptyPrefix   ViolationKind = "empty_prefix"   // G4
	RejectedToken ViolationKind = "rejected_token" // G5
)

// ViolationError is one wrong answer.
type ViolationError struct {
	Kind   ViolationKind `json:"kind"`
	Detail string        `json:"detail"`
}

// Error implements the error interface.
func (v *ViolationError) Error() string {
	return fmt.Sprintf("%s: %s", v.Kind, v.Detail)
}

func newViolation(kind ViolationKind, format string, arguments ...any) *ViolationError {
	return &ViolationError{Kind: kind, Detail: fmt.Sprintf(format, arguments...)}
}

// passChecker checks the pages of one pass as they arrive. A dataset key costs
// two comparisons with generated values; only transient keys consult the ledger.
type passChecker struct {
	ledger *ledger
	report func(*ViolationError)
	// startTime is the ledger time before the pass's first request.
	startTime int64
	// expected is the next dataset key.
	expected keyCursor
	// endIndex is the first dataset key after the listing.
	endIndex int
	// anchor is the dataset key that the last transient key followed.
	anchor           keyCursor
	lastTransientKey []byte
	// pending holds the transient keys, not yet passed, that existed before the pass.
	pending []keyPosition
	// freshnessCheckCount counts the transient keys checked against the ledger.
	freshnessCheckCount int
}

// newPassChecker prepares a pass from the dataset key at startIndex to the end.
func newPassChecker(ledger *ledger, startIndex int, report func(*ViolationError)) *passChecker {
	pending := ledger.listUndeleted()
	skipCount, _ := slices.BinarySearch(pending, makePosition(startIndex, 0))
	return &passChecker{
		ledger:   ledger,
		report:   report,
		expected: ledger.dataset.newCursor(startIndex),
		endIndex: ledger.dataset.ObjectCount,
		anchor:   ledger.dataset.newCursor(0),
		pending:  pending[skipCount:],
	}
}

// begin must be called before the first request is sent.
func (c *passChecker) begin() {
	c.startTime = c.ledger.getTime()
}

// checkPage reports the violations in entries. It returns false if the listing
// went backwards, in which case it might never end.
func (c *passChecker) checkPage(entries []s3client.ListEntry) bool {
	fingerprints := c.ledger.dataset.getFingerprints()
	for index := range entries {
		entry := &entries[index]
		if !bytes.Equal(entry.Key, c.expected.key) {
			if len(c.expected.key) > 0 && bytes.Compare(entry.Key, c.expected.key) > 0 {
				c.skipTo(c.ledger.dataset.findIndex(string(entry.Key)))
			}
			if !bytes.Equal(entry.Key, c.expected.key) {
				if !c.checkOtherEntry(entry) {
					return false
				}
				continue
			}
		}
		if entry.Size != int64(c.expected.size) || len(entry.ETag) != len(etagText{}) || fingerprintETag((*etagText)(entry.ETag)) != fingerprints[c.expected.index] {
			c.report(newViolation(WrongContent, "key %q has size %d and ETag %s, expected %d and %s",
				entry.Key, entry.Size, entry.ETag, c.expected.size, c.ledger.dataset.contents.getETag(c.expected.content)))
		}
		c.expected.advance()
	}
	c.checkAbsentBefore(makePosition(max(c.expected.index-1, 0), 0))
	return true
}

// finish reports the keys that should have followed the last page.
func (c *passChecker) finish() {
	c.skipTo(c.endIndex)
	c.checkAbsentBefore(makePosition(c.endIndex, 0))
}

func (c *passChecker) skipTo(index int) {
	if index > c.expected.index {
		c.report(newViolation(MissingKey, "%d keys are missing, starting at %q", index-c.expected.index, c.expected.key))
		c.expected.seek(index)
	}
}

// checkOtherEntry checks an entry that sorts before the expected dataset key, or after the last one.
// An imported key is checked only for its order.
func (c *passChecker) checkOtherEntry(entry *s3client.ListEntry) bool {
	if c.expected.index > 0 {
		if c.anchor.index != c.expected.index-1 {
			c.anchor.seek(c.expected.index - 1)
		}
		if bytes.Compare(entry.Key, c.anchor.key) <= 0 || bytes.Compare(entry.Key, c.lastTransientKey) <= 0 {
			c.report(newViolation(RepeatedKey, "key %q follows %q", entry.Key, max(string(c.anchor.key), string(c.lastTransientKey))))
			return false
		}
	}
	c.lastTransientKey = append(c.lastTransientKey[:0], entry.Key...)
	if bytes.HasPrefix(entry.Key, []byte(ImportPrefix)) {
		return true
	}
	anchorKey, suffix, _ := bytes.Cut(entry.Key, []byte{transientSeparator})
	if c.expected.index == 0 || !bytes.Equal(anchorKey, c.anchor.key) {
		c.report(newViolation(UnknownKey, "key %q is not in the dataset", entry.Key))
	} else if sequence, isOwn := c.ledger.parseSuffix(suffix); isOwn { // Other runs check their own keys.
		c.checkTransientEntry(entry, makePosition(c.anchor.index, sequence))
	}
	return true
}

func (c *passChecker) checkTransientEntry(entry *s3client.ListEntry, position keyPosition) {
	c.checkAbsentBefore(position)
	if len(c.pending) > 0 && c.pending[0] == position {
		c.pending = c.pending[1:]
	}
	c.freshnessCheckCount++
	key, size := c.ledger.getKey(position), int(entry.Size)
	switch {
	case key == nil:
		c.report(newViolation(UnknownKey, "key %q was never written", entry.Key))
	case size < minObjectBytes || size > maxObjectBytes || !c.ledger.dataset.contents.matchesEntry(entry, key.getContent(size)):
		c.report(newViolation(WrongContent, "key %q has size %d and ETag %s, which were never written", entry.Key, size, entry.ETag))
	case key.allowsSize(size, c.startTime):
	case key.wasDeletedBefore(c.startTime):
		c.report(newViolation(DeletedKey, "key %q was deleted before the pass began", entry.Key))
	default:
		c.report(newViolation(WrongContent, "key %q has size %d, which was overwritten before the pass began", entry.Key, size))
	}
}

// checkAbsentBefore checks the pending keys before limit, which the listing has passed without returning.
func (c *passChecker) checkAbsentBefore(limit keyPosition) {
	for ; len(c.pending) > 0 && c.pending[0] < limit; c.pending = c.pending[1:] {
		c.freshnessCheckCount++
		if !c.ledger.getKey(c.pending[0]).allowsSize(absentSize, c.startTime) {
			c.report(newViolation(MissingKey, "key %q was acknowledged before the pass began", c.ledger.formatKey(c.pending[0])))
		}
	}
}
