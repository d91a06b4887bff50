package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// I26 is that a version stays until its removal is requested, never returns once that is acknowledged, and the newest is current.
const I26 Guarantee = "I26"

// NullVersion is the id of an object that was written before versioning was enabled.
const NullVersion = "null"

// VersionKind is the effect of a VersionOperation.
type VersionKind string

// The kinds of VersionOperation.
const (
	// AddObject stores Version. Its ID is empty if the request failed, or if its response lacked the id.
	AddObject VersionKind = "add-object"
	// AddMarker is a delete without an id, and otherwise like AddObject.
	AddMarker VersionKind = "add-marker"
	// RemoveVersion deletes Version.ID.
	RemoveVersion VersionKind = "remove"
	// ReadCurrent has the key's object in Seen, or nothing.
	ReadCurrent VersionKind = "read-current"
	// ReadVersion asks for Version.ID, and has it in Seen if it exists.
	ReadVersion VersionKind = "read-version"
	// ListVersions has all that a complete pass returned for the key in Seen.
	ListVersions VersionKind = "list"
)

// Version is a version of an object, or a delete marker if Value is absent.
type Version struct {
	ID    string `json:"id,omitempty"`
	Value Value  `json:"value,omitzero"`
}

// VersionOperation is one request for one key of the versioned bucket. A failed one may take effect at any later time, or never.
type VersionOperation struct {
	Request
	Kind    VersionKind `json:"kind"`
	Key     string      `json:"key"`
	Version Version     `json:"version,omitzero"`
	Seen    []Version   `json:"seen,omitempty"`
	// IsRejected marks a write that must never take effect.
	IsRejected bool `json:"is_rejected,omitempty"`
}

func (o *VersionOperation) isAcknowledged() bool { return o.Succeeded() && !o.IsRejected }

func (o *VersionOperation) String() string {
	return fmt.Sprintf("%s of %q from %v to %v on endpoint %d", o.Kind, o.Key, o.Call, o.Return, o.Endpoint)
}

// compareVersionIDs relies on Shardwalk's ids, whose text rises with each version of a key.
func compareVersionIDs(first, second string) int {
	return strings.Compare(strings.TrimPrefix(first, NullVersion), strings.TrimPrefix(second, NullVersion))
}

// versionLife has what the clients know of one version id.
type versionLife struct {
	Version
	// confirmed is the earliest return that proves the version, removalCall the earliest call of a removal, and
	// removalReturn the earliest acknowledgement of one.
	confirmed, removalCall, removalReturn time.Duration
}

func (l *versionLife) mustExistDuring(read *VersionOperation) bool {
	return l.confirmed < read.Call && l.removalCall > read.Return
}

// versionChecker checks the operations of one key.
type versionChecker struct {
	report *Report
	writes []*VersionOperation
	lives  map[string]*versionLife
}

func (c *checker) checkVersions() {
	byKey := map[string][]*VersionOperation{}
	for index := range c.history.Versions {
		operation := &c.history.Versions[index]
		byKey[operation.Key] = append(byKey[operation.Key], operation)
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		versions := versionChecker{report: c.report, lives: map[string]*versionLife{}}
		for _, operation := range byKey[key] {
			if operation.Kind == AddObject && operation.isAcknowledged() && operation.Version.ID == "" {
				operation = versions.resolveVersionID(operation, byKey[key])
			}
			versions.addOperation(operation)
		}
		versions.checkWrites(key)
		for _, operation := range byKey[key] {
			if operation.Succeeded() && (operation.Kind == ReadCurrent || operation.Kind == ReadVersion || operation.Kind == ListVersions) {
				versions.checkRead(operation)
			}
		}
	}
}

// resolveVersionID returns a copy of write, whose response lacked the id, with the id under which a read has seen its value.
// If no read has, no client can have removed the version, so each later listing is a violation. The copy then counts as failed.
func (c *versionChecker) resolveVersionID(write *VersionOperation, operations []*VersionOperation) *VersionOperation {
	resolved := *write
	for _, read := range operations {
		if index := slices.IndexFunc(read.Seen, func(seen Version) bool { return seen.Value == write.Version.Value }); index >= 0 {
			resolved.Version = read.Seen[index]
			return &resolved
		}
	}
	for _, read := range operations {
		if read.Kind == ListVersions && read.Succeeded() && read.Call > write.Return {
			c.report.addViolation(I26, "%v lacks the version of %v, with %v", read, write, write.Version.Value)
		}
	}
	resolved.Error = "the version id is unknown"
	return &resolved
}

func (c *versionChecker) getLife(operation *VersionOperation, version Version) *versionLife {
	life := c.lives[version.ID]
	if life == nil {
		life = &versionLife{Version: version, confirmed: never, removalCall: never, removalReturn: never}
		c.lives[version.ID] = life
	} else if life.Version != version {
		c.report.addViolation(I26, "%v: version %s has %v, and elsewhere %v", operation, version.ID, version.Value, life.Value)
	}
	return life
}

func (c *versionChecker) addOperation(operation *VersionOperation) {
	switch operation.Kind {
	case AddObject, AddMarker:
		if !operation.IsRejected {
			c.writes = append(c.writes, operation)
		}
		if operation.isAcknowledged() {
			life := c.getLife(operation, operation.Version)
			life.confirmed = min(life.confirmed, operation.Return)
		}
	case RemoveVersion:
		life := c.getLife(operation, operation.Version)
		if life.removalCall = min(life.removalCall, operation.Call); operation.Succeeded() {
			life.removalReturn = min(life.removalReturn, operation.Return)
		}
	default:
		for _, seen := range operation.Seen {
			// The marker of a failed delete can be hidden again.
			if life := c.getLife(operation, seen); !seen.Value.IsAbsent() {
				life.confirmed = min(life.confirmed, operation.Return)
			}
		}
	}
}

// checkWrites requires that ids are unique and rise, and that each write has added at most one.
func (c *versionChecker) checkWrites(key string) {
	surplus := map[Value]int{}
	for _, life := range c.lives {
		surplus[life.Value]++
	}
	for _, later := range c.writes {
		surplus[later.Version.Value]--
		for _, earlier := range c.writes {
			if earlier == later || !earlier.Succeeded() || !later.Succeeded() {
				continue
			}
			if order := compareVersionIDs(earlier.Version.ID, later.Version.ID); order == 0 || order > 0 && earlier.Return < later.Call {
				c.report.addViolation(I26, "%v has id %s, which does not exceed %s of %v", later, later.Version.ID, earlier.Version.ID, earlier)
			}
		}
	}
	for value, count := range surplus {
		if count > 0 {
			c.report.addViolation(I26, "%q has %d more versions with %v than writes that may have stored it", key, count, value)
		}
	}
}

func (c *versionChecker) checkRead(read *VersionOperation) {
	isSeen := map[string]bool{}
	for index, seen := range read.Seen {
		if isSeen[seen.ID] = true; c.lives[seen.ID].removalReturn < read.Call {
			c.report.addViolation(I26, "%v has version %s, whose removal was acknowledged at %v", read, seen.ID, c.lives[seen.ID].removalReturn)
		}
		if index > 0 && compareVersionIDs(read.Seen[index-1].ID, seen.ID) <= 0 {
			c.report.addViolation(I26, "%v has version %s after %s", read, seen.ID, read.Seen[index-1].ID)
		}
	}
	var newest *versionLife
	for id, life := range c.lives {
		if !life.mustExistDuring(read) {
			continue
		}
		if !isSeen[id] && (read.Kind == ListVersions || read.Kind == ReadVersion && read.Version.ID == id) {
			c.report.addViolation(I26, "%v lacks version %s, which was confirmed at %v", read, id, life.confirmed)
		}
		if newest == nil || compareVersionIDs(id, newest.ID) > 0 {
			newest = life
		}
	}
	switch {
	case read.Kind != ReadCurrent || newest == nil:
	case len(read.Seen) != 0 && compareVersionIDs(read.Seen[0].ID, newest.ID) < 0:
		c.report.addViolation(I26, "%v has version %s, although %s is newer", read, read.Seen[0].ID, newest.ID)
	case len(read.Seen) == 0 && !c.mayHaveMarker(read, newest.ID):
		c.report.addViolation(I26, "%v found no object, although no marker can hide version %s", read, newest.ID)
	}
}

// mayHaveMarker reports whether a marker whose id is at least minID may have existed during read.
func (c *versionChecker) mayHaveMarker(read *VersionOperation, minID string) bool {
	return slices.ContainsFunc(c.writes, func(write *VersionOperation) bool {
		id := write.Version.ID
		return write.Kind == AddMarker && write.Call <= read.Return && (!write.Succeeded() || compareVersionIDs(id, minID) >= 0 && c.lives[id].removalReturn >= read.Call)
	})
}
