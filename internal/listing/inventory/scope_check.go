package inventory

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strings"
)

// scopeChecker decides whether the keys that the newer listing lacks were deleted.
type scopeChecker struct {
	older, newer Listing
	options      DiffOptions

	hasNewerKeys, hasDeletions bool
	// hasCommonObject is the only evidence that a manifest without a scope record lists the other side's bucket.
	hasCommonObject bool
	keyBuffer       []byte
	// deletionErr does not stop the comparison, because a later error, such as an unsorted key, would be its cause.
	deletionErr error
}

// isSameObject reports whether two entries of one name stem from one write. A copy in another bucket has another time.
func isSameObject(older, newer *Entry) bool {
	isChanged, err := hasChanged(older, newer, true)
	return !isChanged && err == nil && (older.ModifiedMillis == newer.ModifiedMillis || older.ModifiedMillis%1000 == 0)
}

// admitDeletion reports whether a name that the newer listing lacks may be reported as deleted.
func (c *scopeChecker) admitDeletion(name []byte) bool {
	if c.hasDeletions = true; c.deletionErr == nil {
		c.keyBuffer = append(append(c.keyBuffer[:0], c.newer.getPrefix()[:getNameOffset(c.newer)]...), name...)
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
	case !scope.Filter.selectsKey(key):
		restriction = fmt.Sprintf("the filter --include %q --exclude %q", scope.Filter.Include, scope.Filter.Exclude)
	case scope.Filter.hasSizeOrTimeBound(): // Even if OLD has the same filter.
		restriction = "a filter by size or time, which can omit an overwritten object"
	default:
		return nil
	}
	return fmt.Errorf("NEW was listed with %s; list it without that restriction, or request only --added and --changed", restriction)
}

// checkResult returns nil if the reports of a comparison that has read both listings are valid.
func (c *scopeChecker) checkResult() error {
	older, newer := c.older.getScope(), c.newer.getScope()
	if err := cmp.Or(c.newer.GetScopeError(), c.deletionErr); err != nil || newer == nil {
		return err
	}
	const overrideHint = "pass --allow-other-location to report the keys that NEW lacks"
	if older == nil {
		if c.hasDeletions && !c.hasCommonObject && !c.options.AllowsOtherLocation {
			return fmt.Errorf("OLD has no valid scope record, and none of its objects is in %q with the same ETag and time, so it may list another bucket; %s", newer.Location, overrideHint)
		}
		return nil
	}
	_, isOlderManifest := c.older.(*ManifestFile)
	_, isNewerManifest := c.newer.(*ManifestFile)
	// A copy has another location on purpose. But a manifest's bucket is not visible in the command, and a mistyped prefix has no keys.
	switch hasManifest := isOlderManifest || isNewerManifest; {
	case hasManifest && !strings.HasPrefix(older.Prefix, newer.Prefix) && !strings.HasPrefix(newer.Prefix, older.Prefix):
		return fmt.Errorf("OLD lists the prefix %q and NEW the prefix %q, so no keys could match", older.Prefix, newer.Prefix)
	case !c.hasDeletions || c.options.AllowsOtherLocation:
	case hasManifest && older.Bucket != newer.Bucket:
		return fmt.Errorf("OLD lists the bucket %q and NEW the bucket %q; %s", older.Bucket, newer.Bucket, overrideHint)
	case !hasManifest && !c.hasNewerKeys && older.Location != newer.Location:
		return fmt.Errorf("%q has no keys, so it may be mistyped; %s", newer.Location, overrideHint)
	case !hasManifest && older.Bucket == newer.Bucket && older.Prefix != newer.Prefix && strings.HasPrefix(newer.Prefix, older.Prefix):
		return fmt.Errorf("%q is only a part of %q; %s", newer.Location, older.Location, overrideHint)
	}
	return nil
}
