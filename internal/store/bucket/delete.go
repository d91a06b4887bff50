package bucket

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/record"
	"shardwalk/internal/replication/quorum"
)

const maxConcurrentFences = 32

// Delete deletes an empty bucket. Multipart uploads do not count, and their expiry removes them afterwards.
//
// The quorums of an acknowledged commit, of the fence and of the second scan have a disk in common, because
// N > 3P. That disk accepted the commit before the fence, and so the scan finds it.
func (s *Store) Delete(ctx context.Context, name string) error {
	check := s.newClientCheck(name)
	for range maxAttemptCount {
		latest, err := s.readExisting(ctx, name)
		if err != nil {
			return err
		}
		if latest.bucket.state == stateActive {
			if err := check.Confirm(ctx); err != nil {
				return err
			}
			// This first check keeps a mistaken request from fencing a bucket that is in use.
			if err := s.checkEmpty(ctx, latest.bucket); err != nil {
				return err
			}
			if latest, _, err = s.swap(ctx, latest, latest.bucket.withState(stateDeleting)); err != nil {
				return err
			}
		}
		// The successor of an active bucket is a renewal or a deletion. This call can finish another's deletion.
		if latest.bucket.state != stateDeleting {
			continue
		}
		// A creation that this check misses begins after the deletion was decided, and aborts it (I10).
		if err := check.Confirm(ctx); err != nil {
			return err
		}
		if isDeleted, err := s.finishDeletion(ctx, latest); isDeleted || err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: the deletion of bucket %q was aborted %d times", ErrConflict, name, maxAttemptCount)
}

func (b Bucket) withState(next state) Bucket {
	b.state = next
	return b
}

func (b Bucket) reactivate() Bucket {
	b.Generation++
	return b.withState(stateActive)
}

// finishDeletion reports whether this call has deleted the bucket.
func (s *Store) finishDeletion(ctx context.Context, deleting slot) (bool, error) {
	if err := s.writeFences(ctx, deleting.bucket); err != nil {
		return false, err
	}
	if err := s.checkEmpty(ctx, deleting.bucket); err != nil {
		if errors.Is(err, ErrNotEmpty) {
			// If the abort fails, the next request for the bucket repeats it.
			_ = s.abortDeletion(ctx, deleting)
		}
		return false, err
	}
	_, isApplied, err := s.swap(ctx, deleting, deleting.bucket.withState(stateDeleted))
	s.cache.Delete(deleting.bucket.Name)
	return isApplied, err
}

// abortDeletion reactivates the bucket in a generation above the fence, unless its deletion is decided first.
func (s *Store) abortDeletion(ctx context.Context, deleting slot) error {
	_, _, err := s.swap(ctx, deleting, deleting.bucket.reactivate())
	return err
}

// writeFences fences every set of one table. The children of a later move inherit the fence from their parent.
func (s *Store) writeFences(ctx context.Context, bucket Bucket) error {
	_, err := quorum.FollowMoves(ctx, s.client.Layout, func(placement *layout.Placement) (struct{}, error) {
		tasks, ctx := errgroup.WithContext(ctx)
		tasks.SetLimit(maxConcurrentFences)
		for _, set := range placement.Sets {
			tasks.Go(func() error {
				_, err := s.client.WriteRecord(ctx, quorum.Target{Set: set.ID, Key: record.NewFenceKey(bucket.ID, bucket.Generation)}, record.KindValue, nil)
				return err
			})
		}
		return struct{}{}, tasks.Wait()
	})
	return err
}

func (s *Store) checkEmpty(ctx context.Context, bucket Bucket) error {
	start := record.NewKey(record.SpaceObject, bucket.ID, "")
	result, err := s.walker.ScanAllSets(ctx, start, record.PrefixEnd(start), 1)
	if err == nil && len(result.Entries) != 0 {
		return fmt.Errorf("%w: %q", ErrNotEmpty, bucket.Name)
	}
	return err
}
