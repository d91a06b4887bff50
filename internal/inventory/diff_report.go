package inventory

import (
	"bytes"
	"fmt"
	"strings"
)

// reportChanges merges the differences of the rows with the keys that changed during either pass.
func (c *comparison) reportChanges(report func(change Change, name []byte) error) error {
	c.revertedNames = c.listRevertedNames()
	sides, err := c.openChanges()
	if err != nil {
		return err
	}
	for err = c.differences.readNext(); err == nil; {
		var name []byte
		hasName := !c.differences.isAtEnd
		if hasName {
			name = c.differences.row.name
		}
		for _, side := range sides {
			if side.change != nil && (!hasName || bytes.Compare(side.getName(), name) < 0) {
				name, hasName = side.getName(), true
			}
		}
		if len(c.revertedNames) > 0 && (!hasName || c.revertedNames[0] < string(name)) {
			name, hasName = []byte(c.revertedNames[0]), true
		}
		if !hasName {
			return nil
		}
		c.row.name = append(c.row.name[:0], name...)
		var change Change
		if change, err = c.consumeName(sides); err == nil && change != "" {
			err = c.reportName(change, c.row.name, report)
		}
	}
	return err
}

// openChanges returns the changes of the older and the newer listing.
func (c *comparison) openChanges() (sides [2]*nameChanges, err error) {
	commonErr := c.common.finishWriting()
	if commonErr != nil && len(c.revertedNames) > 0 {
		return sides, fmt.Errorf("compare the keys with removed versions: %w", commonErr)
	}
	for index, listing := range [2]Listing{c.older, c.newer} {
		end := listing.GetPassEnd()
		if commonErr != nil && end.ChangeCount > 0 {
			// Another comparison with the same manifest would apply the changes, and count them as reported.
			if manifest, isManifest := listing.(*ManifestFile); isManifest {
				return sides, fmt.Errorf("apply the changes of manifest %s: %w", manifest.Path, commonErr)
			}
			end.markInexact(commonErr.Error())
		}
		sides[index] = &nameChanges{reader: newChangeReader(end.changes.NewReader()), prefix: []byte(listing.GetPrefix()), nameOffset: getNameOffset(listing)}
		if err := sides[index].readNext(); err != nil {
			return sides, err
		}
	}
	return sides, nil
}

// consumeName returns the change of c.row.name, or "", and advances all streams beyond that name.
func (c *comparison) consumeName(sides [2]*nameChanges) (change Change, err error) {
	row := &c.row
	isDifferent := !c.differences.isAtEnd && bytes.Equal(c.differences.row.name, row.name)
	listed := c.differences.row.fingerprints
	if !isDifferent {
		if listed[0], err = c.common.findFingerprint(row.name); err != nil {
			return "", err
		}
		listed[1] = listed[0]
	}
	isReplaced, isReverted := false, len(c.revertedNames) > 0 && c.revertedNames[0] == string(row.name)
	if isReverted {
		c.revertedNames = c.revertedNames[1:]
	}
	for index, side := range sides {
		row.fingerprints[index] = append(row.fingerprints[index][:0], listed[index]...)
		if side.change == nil || !bytes.Equal(side.getName(), row.name) {
			continue
		}
		if side.change.State != KeyAsListed {
			isReplaced, row.fingerprints[index] = true, row.fingerprints[index][:0]
		}
		if side.change.State == KeyPresent {
			row.fingerprints[index] = appendFingerprint(row.fingerprints[index], &side.change.Entry)
		}
		if err := side.readNext(); err != nil {
			return "", err
		}
	}
	if isDifferent {
		err = c.differences.readNext()
	}
	c.hasNewerKeys = c.hasNewerKeys || len(row.fingerprints[1]) > 0
	switch older, newer := row.fingerprints[0], row.fingerprints[1]; {
	case len(older) == 0 && len(newer) == 0:
	case len(older) == 0:
		change = Added
	case len(newer) == 0:
		change = Deleted
	case isReverted || !isReplaced && isDifferent:
		change = Changed
	case !bytes.Equal(older[:hashBytes], newer[:hashBytes]) || c.hasChangedTime(getFingerprintMillis(older), getFingerprintMillis(newer)):
		change = Changed
	}
	return change, err
}

func (c *comparison) reportName(change Change, name []byte, report func(change Change, name []byte) error) error {
	if change == Deleted && (c.options.OmitsDeletions || !c.admitDeletion(name)) {
		return nil
	}
	relativeName, isInside := bytes.CutPrefix(name, c.directory)
	if !isInside {
		// An error that explains the key, such as that of a stale scope record, takes precedence.
		if c.outsideErr == nil {
			c.outsideErr = fmt.Errorf("key %q is outside the recorded prefix %q, to which the keys are relative; pass --prefix with the prefix to compare, or --prefix '' for whole keys", name, c.directory)
		}
		return nil
	}
	return report(change, relativeName)
}

// GetRecordedDirectory returns, once both manifests have been read, the part of the keys that their names omit. A manifest
// stands for the location that it lists, so a comparison with it names the keys as one with that location does.
func GetRecordedDirectory(older, newer Listing) string {
	scope := newer.getScope()
	if scope == nil {
		scope = older.getScope()
	}
	if scope == nil {
		return ""
	}
	return scope.Prefix[:strings.LastIndexByte(scope.Prefix, '/')+1]
}
