package bucket

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/replication/consensus"
	"shardwalk/internal/replication/quorum"
)

// swap proposes next as the successor of previous. It returns the successor that was decided, and whether that is
// this call's. After an error, next may still be decided.
func (s *Store) swap(ctx context.Context, previous slot, next Bucket) (decided slot, isApplied bool, err error) {
	return s.proposeSuccessor(ctx, previous, next, 0)
}

// swapUnlessRecovered is swap, but fails with ErrConflict after a recovery since previous was read. That may have lost
// previous, whose number may now belong to another bucket with objects.
func (s *Store) swapUnlessRecovered(ctx context.Context, previous slot, next Bucket) (decided slot, isApplied bool, err error) {
	return s.proposeSuccessor(ctx, previous, next, previous.recoveryFence+1)
}

// proposeSuccessor takes the consensus.Sequence.Generation of the proposal.
func (s *Store) proposeSuccessor(ctx context.Context, previous slot, next Bucket, generation uint64) (decided slot, isApplied bool, err error) {
	own := slot{number: previous.number + 1, bucket: next, proposer: newRandomID(), recoveryFence: previous.recoveryFence}
	var isProposer atomic.Bool
	// A gateway's requests share one proposal for a slot, because competing ones delay each other.
	decided, err = s.swaps.Do(ctx, fmt.Sprint(own.number, own.recoveryFence, " ", next.Name), func() (slot, error) {
		isProposer.Store(true)
		return s.decideSlot(context.WithoutCancel(ctx), own, generation)
	})
	if errors.Is(err, quorum.ErrUnauthorized) && !isProposer.Load() {
		err = fmt.Errorf("%w: bucket %q: %v", ErrConflict, next.Name, err) // The refusal concerns another request's access key.
	}
	return decided, decided.proposer == own.proposer, err
}

// decideSlot proposes own, and returns the value that was decided for its number.
func (s *Store) decideSlot(ctx context.Context, own slot, generation uint64) (decided slot, err error) {
	sequence := s.getSequence(own.bucket.Name)
	sequence.Generation = generation
	encoded, err := sequence.Decide(ctx, own.number, own.proposer, own.encode())
	if errors.Is(err, consensus.ErrContended) || errors.Is(err, diskapi.ErrBucketFenced) {
		err = fmt.Errorf("%w: bucket %q: %v", ErrConflict, own.bucket.Name, err)
	}
	if err != nil {
		return slot{}, err
	}
	if decided, err = decodeSlot(own.bucket.Name, own.number, encoded); err == nil && decided.bucket.state < stateDeleting {
		s.copyDecision(ctx, decided)
	}
	decided.recoveryFence = own.recoveryFence
	return decided, err
}

// newRandomID returns a number that is not zero.
func newRandomID() uint64 { return rand.Uint64N(math.MaxUint64) + 1 }
