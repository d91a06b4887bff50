package object

import (
	"errors"
	"fmt"

	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
)

// errCopySourceReplaced rejects one attempt of a conditional copy onto itself, which then reads its source again.
var errCopySourceReplaced = fmt.Errorf("%w: the object was replaced while it was copied onto itself", quorum.ErrConditionConflict)

// errKeyCreated rejects one attempt of a conditional delete that has found its key absent.
var errKeyCreated = fmt.Errorf("%w: the object was created during its deletion", quorum.ErrConditionConflict)

// maxAbsentDeleteAttempts bounds how often such a delete checks its condition again.
const maxAbsentDeleteAttempts = 4

func requireAbsence(source *record.Record) error {
	if source.Kind == record.KindObject {
		return errKeyCreated
	}
	return nil
}

// maskConflict returns an error that clients retry for the conflict of a write without a condition of its client's.
func maskConflict(err error, clientCondition quorum.Condition) error {
	if clientCondition == nil && errors.Is(err, quorum.ErrConditionConflict) {
		return fmt.Errorf("%w: %v", quorum.ErrSourceChanged, err)
	}
	return err
}

// requireVersion returns a condition that also needs the key to have version still.
//
// It makes a conditional copy onto itself a conditional write. That cannot be a rewrite, because rewrites of one source
// share a counter, and all of them succeed even if the first has changed the ETag.
//
// In a versioned bucket every copy onto itself is such a write, and condition may be nil.
func requireVersion(condition quorum.Condition, version record.Version) quorum.Condition {
	return func(source *record.Record) error {
		if condition != nil {
			if err := condition(source); err != nil {
				return err
			}
		}
		if source.Version == version {
			return nil
		}
		return errCopySourceReplaced
	}
}
