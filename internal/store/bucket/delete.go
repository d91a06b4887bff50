package bucket

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
)

const maxConcurrentFences = 32

// Delete deletes an empty bucket. Multipart uploads do not count, and their expiry removes them afterwards.
//
// The quorums of an acknowledged commit, of the fence and of the second scan have a disk in common, because
// N > 3P. That disk accepted the commit before the fence, and so the scan finds it.
func (s *Store) Delete(ctx context.Context, name string) error {
	return s.DeleteUnlessProtected(ctx, name, nil)
}

// DeleteUnlessProtected is Delete. Unless refusal is nil, it returns that instead of ending versioning or lifecycle rules.
// The deletion succeeds the very state that was checked, so no concurrent change escapes it.
func (s *Store) DeleteUnlessProtected(ctx context.Context, name string, refusal error) error {
	check := s.newClientCheck(name)
	for range maxAttemptCount {
		latest, err := s.readExisting(ctx, name)
		if err != nil {
			return err
		}
		if current := latest.bucket; refusal != nil && (current.IsVersioned() || current.Settings.Get(SettingLifecycle) != "") {
			return refusal
		} else if refusal != nil && current.state == stateEnabling {
			// No other request ends an enabling whose node has died before its first fence. This one waits as a write does.
			s.cache.Delete(name)
			if _, err := s.getActive(ctx, name, Bucket{state: stateEnabling}); err != nil {
				return err
			}
			continue
		}
		if latest.bucket.state != stateDeleting {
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
		// The successor of an active bucket is a renewal, a change of a setting or a deletion. This call can finish another's deletion.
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

// withState ends an enabling in the generation of its reads, so that every later fence covers them.
func (b Bucket) withState(next state) Bucket {
	b = b.GetReadView()
	b.state = next
	return b
}

func (b Bucket) reactivate() Bucket {
	b = b.withState(stateActive)
	b.Generation++
	return b
}

// finishDeletion reports whether this call has deleted the bucket.
func (s *Store) finishDeletion(ctx context.Context, deleting slot) (bool, error) {
	err := s.writeFences(ctx, deleting.bucket, func(ctx context.Context, set layout.SetIndex) error {
		// This fails with quorum.ErrOvertaken if the set may have accepted an upload or a part after the client gave up.
		return s.newUploadCheck(set, deleting.bucket.ID).ConfirmIdle(ctx, 0)
	})
	if err == nil {
		err = s.checkEmpty(ctx, deleting.bucket)
	}
	if err != nil {
		if errors.Is(err, ErrNotEmpty) || errors.Is(err, quorum.ErrOvertaken) {
			// If the abort fails, the next request for the bucket repeats it.
			_ = s.abortTransition(ctx, deleting)
		}
		return false, err
	}
	deleted := deleting.bucket.withState(stateDeleted)
	deleted.Settings = ""
	_, isApplied, err := s.swapUnlessRecovered(ctx, deleting, deleted)
	s.cache.Delete(deleting.bucket.Name)
	if isApplied && deleting.bucket.Settings != "" {
		return true, waitForRecentSettings(ctx)
	}
	return isApplied, err
}

// abortTransition reactivates the bucket in a generation above the fence, unless its deletion or enabling is decided first.
func (s *Store) abortTransition(ctx context.Context, pending slot) error {
	_, _, err := s.swap(ctx, pending, pending.bucket.reactivate())
	return err
}

// writeFences fences every set of one table. The children of a later move inherit the fence from their parent.
// checkSet, unless it is nil, follows the fences of each set.
func (s *Store) writeFences(ctx context.Context, bucket Bucket, checkSet func(context.Context, layout.SetIndex) error) error {
	_, err := quorum.FollowMoves(ctx, s.client.Layout, s.client.Transport, func(placement *layout.Placement) (struct{}, error) {
		tasks, ctx := errgroup.WithContext(ctx)
		tasks.SetLimit(maxConcurrentFences)
		for _, set := range placement.Sets {
			tasks.Go(func() error {
				for _, id := range bucket.listRecordBuckets() {
					if _, err := s.client.WriteRecord(ctx, quorum.Target{Set: set.ID, Key: record.NewFenceKey(id, bucket.Generation)}, record.KindValue, nil); err != nil {
						return err
					}
				}
				if checkSet == nil {
					return nil
				}
				return checkSet(ctx, set.ID)
			})
		}
		return struct{}{}, tasks.Wait()
	})
	return err
}

func (s *Store) checkEmpty(ctx context.Context, bucket Bucket) error {
	for _, id := range bucket.listRecordBuckets() {
		start := record.NewKey(record.SpaceObject, id, "")
		if result, err := s.walker.ScanAllSets(ctx, start, record.PrefixEnd(start), 1); err != nil {
			return err
		} else if len(result.Entries) != 0 {
			return fmt.Errorf("%w: %q", ErrNotEmpty, bucket.Name)
		}
	}
	return nil
}

// NoteUploadWrite must precede the creation of an upload of key, or of a part. Those do not keep a bucket from being
// deleted, so this keeps a deletion that was abandoned earlier from discarding them (I10).
func (s *Store) NoteUploadWrite(ctx context.Context, current Bucket, key string) error {
	_, err := quorum.FollowMoves(ctx, s.client.Layout, s.client.Transport, func(*layout.Placement) (struct{}, error) {
		check := s.newUploadCheck(record.LocateObject(s.client.Layout, current.ID, key), current.ID)
		return struct{}{}, check.Confirm(liveness.NewContext(ctx, nil))
	})
	return err
}

// newUploadCheck returns the check that orders a deletion against the uploads in one set.
func (s *Store) newUploadCheck(set layout.SetIndex, id record.BucketID) quorum.ClientCheck {
	return s.client.NewClientCheck(quorum.Target{Set: set, Key: record.NewFenceKey(id, 0)})
}
