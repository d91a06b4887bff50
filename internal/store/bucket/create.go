package bucket

import (
	"context"
	"errors"
	"fmt"

	"shardwalk/internal/disk/record"
	"shardwalk/internal/replication/quorum"
)

// Create creates a bucket. If it exists, Create succeeds and changes nothing, but it aborts a deletion in progress.
func (s *Store) Create(ctx context.Context, name string) error {
	// An abandoned deletion must not remove the bucket afterwards (I10). Either its own check sees this one, or its
	// state is decided already and the read below finds it.
	check := s.newClientCheck(name)
	if err := check.Confirm(ctx); err != nil && !errors.Is(err, quorum.ErrOvertaken) {
		return err
	}
	for range maxAttemptCount {
		latest, err := s.readLatest(ctx, name)
		if err != nil || latest.bucket.state == stateActive {
			return err
		}
		next := latest.bucket.reactivate()
		if latest.bucket.state == stateDeleted {
			if err := check.Confirm(ctx); err != nil {
				return err
			}
			next = Bucket{Name: name, ID: record.BucketID(newRandomID()), Generation: latest.recoveryFence + 1, Created: s.client.Now(), state: stateActive}
		}
		// It does not matter whose active state is decided.
		if latest, _, err = s.swap(ctx, latest, next); err != nil || latest.bucket.state == stateActive {
			return err
		}
	}
	return fmt.Errorf("%w: bucket %q was deleted %d times during its creation", ErrConflict, name, maxAttemptCount)
}

// newClientCheck returns the check that orders one creation or deletion of name against the others.
func (s *Store) newClientCheck(name string) quorum.ClientCheck {
	return s.client.NewClientCheck(quorum.Target{Set: s.locateName(name), Key: newNamePrefix(decisionTag, name)})
}
