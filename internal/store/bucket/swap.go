package bucket

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/replication/consensus"
)

// swap proposes next as the successor of previous. It returns the successor that was decided, and whether that is
// this call's. After an error, next may still be decided.
func (s *Store) swap(ctx context.Context, previous slot, next Bucket) (decided slot, isApplied bool, err error) {
	own := slot{number: previous.number + 1, bucket: next, proposer: newRandomID()}
	sequence := s.getSequence(next.Name)
	if next.state == stateDeleted {
		// A recovery may have lost previous, and its number may now belong to an active bucket with objects.
		sequence.Generation = previous.recoveryFence + 1
	}
	encoded, err := sequence.Decide(ctx, own.number, own.proposer, own.encode())
	if errors.Is(err, consensus.ErrContended) || errors.Is(err, diskapi.ErrBucketFenced) {
		err = fmt.Errorf("%w: bucket %q: %v", ErrConflict, next.Name, err)
	}
	if err != nil {
		return slot{}, false, err
	}
	if decided, err = decodeSlot(next.Name, own.number, encoded); err == nil && decided.bucket.state != stateDeleting {
		s.copyDecision(ctx, decided)
	}
	decided.recoveryFence = previous.recoveryFence
	return decided, decided.proposer == own.proposer, err
}

// newRandomID returns a number that is not zero.
func newRandomID() uint64 { return rand.Uint64N(math.MaxUint64) + 1 }
