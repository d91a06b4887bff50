package inventory

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strings"
)

// maxDeletionsPerCommonObject applies if the scope records agree on the bucket's name, but not provably on its store.
const maxDeletionsPerCommonObject = 10

// scopeChecker decides whether the keys that the newer listing lacks were deleted.
type scopeChecker struct {
	older, newer Listing
	options      DiffOptions

	hasNewerKeys                  bool
	deletionCount, commonKeyCount int
	// commonObjectCount is the only evidence that a manifest of unknown origin lists the other side's bucket.
	commonObjectCount int
	// ambiguousAddedKey and ambiguousDeletedKey are keys of one side that a conversion from or to CSV can misspell.
	ambiguousAddedKey, ambiguousDeletedKey string
	keyBuffer                              []byte
	// deletionErr does not stop the comparison, because a later error, such as an unsorted key, would be its cause.
	deletionErr error
}

// isSameObject reports whether two entries of one name stem from one write. A copy in another bucket has another time.
// Milliseconds count only if both entries have them.
func isSameObject(older, newer *Entry) bool {
	isChanged, err := hasChanged(older, newer, true)
	return !isChanged && err == nil && (older.ModifiedMillis == newer.ModifiedMillis || older.ModifiedMillis%1000 == 0 || newer.ModifiedMillis%1000 == 0)
}

// noteAmbiguousKey takes the entries of one name.
func (c *scopeChecker) noteAmbiguousKey(older, newer *Entry) {
	// A key with an escape is ambiguous in more cases than one with a line end, so it is kept.
	if older == nil && !hasCSVEscape(c.ambiguousAddedKey) && isAlteredByCSVDecoding(newer.Key) {
		c.ambiguousAddedKey = string(newer.Key)
	} else if newer == nil && !hasCSVEscape(c.ambiguousDeletedKey) && isAlteredByCSVDecoding(older.Key) {
		c.ambiguousDeletedKey = string(older.Key)
	}
}

// checkAmbiguousKey fails if key, which only holder has, may be in both listings under two spellings.
func checkAmbiguousKey(key string, holder, other Listing) error {
	switch {
	case key == "":
	case holder.getKeySpelling() == mayKeepCSVEscapes && hasCSVEscape(key):
		return fmt.Errorf("a manifest has no valid scope record, and %w", newCSVEscapeError([]byte(key)))
	case other.getKeySpelling() == mayLackCSVEscapes:
		return fmt.Errorf(`a CSV manifest has no valid scope record, and may have key %.120q without the escape of "ls"; compare the original manifest`, key)
	}
	return nil
}

// admitDeletion reports whether a name that the newer listing lacks may be reported as deleted.
func (c *scopeChecker) admitDeletion(name []byte) bool {
	if c.deletionCount++; c.deletionErr == nil {
		c.keyBuffer = append(append(c.keyBuffer[:0], c.newer.GetPrefix()[:getNameOffset(c.newer)]...), name...)
		if err := c.checkCoverage(c.keyBuffer); err != nil {
			c.deletionErr = fmt.Errorf("key %q of OLD may still exist: %w", c.keyBuffer, err)
		}
	}
	return c.deletionErr == nil
}

// checkCoverage returns nil if the newer listing would contain key whenever an object has it.
func (c *scopeChecker) checkCoverage(key []byte) error {
	var restriction string
	switch scope := c.newer.getScope(); {
	case scope == nil && c.options.AssumesComplete:
		return nil
	case scope == nil:
		return errors.New(`NEW has no scope record, so it may be truncated or filtered; write it with "ls --output" ` +
			"and keep any .NAME.scope file beside it, or pass --assume-complete to report deletions anyway")
	case !bytes.HasPrefix(key, []byte(scope.Prefix)):
		restriction = fmt.Sprintf("the prefix %q", scope.Prefix)
	case !scope.Filter.SelectsKey(key):
		restriction = fmt.Sprintf("the filter --include %q --exclude %q", scope.Filter.Include, scope.Filter.Exclude)
	case scope.Filter.hasSizeOrTimeBound(): // Even if OLD has the same filter.
		restriction = "a filter by size or time, which can omit an overwritten object"
	default:
		return nil
	}
	return fmt.Errorf("NEW was listed with %s; list it without that restriction, or request only --added and --changed", restriction)
}

func arePrefixesDisjoint(first, second string) bool {
	return !strings.HasPrefix(first, second) && !strings.HasPrefix(second, first)
}

// checkResult returns nil if the reports of a comparison that has read both listings are valid.
func (c *scopeChecker) checkResult() error {
	older, newer := c.older.getScope(), c.newer.getScope()
	spellingErr := cmp.Or(checkAmbiguousKey(c.ambiguousAddedKey, c.newer, c.older), checkAmbiguousKey(c.ambiguousDeletedKey, c.older, c.newer))
	if err := cmp.Or(c.newer.GetScopeError(), spellingErr, c.deletionErr); err != nil {
		return err
	}
	const overrideHint = "pass --allow-other-location to report the keys that NEW lacks"
	if newer == nil {
		// For an empty manifest, AssumesComplete has already consented to the deletion of all keys.
		isRelated := c.commonObjectCount > 0 || older != nil && c.commonKeyCount > 0
		if c.deletionCount > 0 && c.hasNewerKeys && !isRelated && !c.options.AllowsOtherLocation {
			return fmt.Errorf("NEW has no scope record and shares no object with OLD, so it may list another bucket; %s", overrideHint)
		}
		return nil
	}
	if prefix := c.newer.GetPrefix(); arePrefixesDisjoint(prefix, newer.Prefix) {
		return fmt.Errorf("NEW lists the prefix %q, so it has no keys under the compared prefix %q", newer.Prefix, prefix)
	}
	if older == nil {
		// A few common objects prove nothing: one client may write a marker into two buckets within a second.
		if c.deletionCount > c.commonObjectCount && !c.options.AllowsOtherLocation {
			return fmt.Errorf("OLD has no valid scope record, and NEW lacks %d of its objects and has only %d with the same ETag and time, so OLD may list another bucket; %s",
				c.deletionCount, c.commonObjectCount, overrideHint)
		}
		return nil
	}
	_, isOlderManifest := c.older.(*ManifestFile)
	_, isNewerManifest := c.newer.(*ManifestFile)
	// A copy has another location on purpose. But a manifest's bucket is not visible in the command, and a mistyped prefix has no keys.
	switch hasManifest := isOlderManifest || isNewerManifest; {
	case hasManifest && arePrefixesDisjoint(older.Prefix, newer.Prefix):
		return fmt.Errorf("OLD lists the prefix %q and NEW the prefix %q, so no keys could match", older.Prefix, newer.Prefix)
	case c.deletionCount == 0 || c.options.AllowsOtherLocation:
	case hasManifest && older.Bucket != newer.Bucket:
		return fmt.Errorf("OLD lists the bucket %q and NEW the bucket %q; %s", older.Bucket, newer.Bucket, overrideHint)
	case hasManifest && older.isProvenDifferent(newer.bucketOrigin):
		return fmt.Errorf("OLD lists %s and NEW %s, so they are on different stores or the bucket was created again; %s", older.formatDescription(), newer.formatDescription(), overrideHint)
	case hasManifest && !older.isProvenEqual(newer.bucketOrigin) && c.deletionCount > maxDeletionsPerCommonObject*c.commonObjectCount:
		return fmt.Errorf("OLD and NEW have only %d objects with the same ETag and time, and their scope records do not show that they list the same store; %s", c.commonObjectCount, overrideHint)
	case !hasManifest && !c.hasNewerKeys && older.Location == newer.Location && !older.isProvenEqual(newer.bucketOrigin):
		return fmt.Errorf("%q has no keys on the store of NEW, which is not that of OLD; %s", newer.Location, overrideHint)
	case !hasManifest && !c.hasNewerKeys && older.Location != newer.Location:
		return fmt.Errorf("%q has no keys, so it may be mistyped; %s", newer.Location, overrideHint)
	case !hasManifest && older.Bucket == newer.Bucket && older.Prefix != newer.Prefix && strings.HasPrefix(newer.Prefix, older.Prefix):
		return fmt.Errorf("%q is only a part of %q; %s", newer.Location, older.Location, overrideHint)
	case !hasManifest && older.Bucket == newer.Bucket && older.Prefix != newer.Prefix && strings.HasPrefix(older.Prefix, newer.Prefix):
		return fmt.Errorf("%q contains %q, whose keys have other names there; %s", newer.Location, older.Location, overrideHint)
	}
	return nil
}
