package bucket

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/system/timing"
)

// versioningLead bounds the distance of the enabling time, which is the end of the next second. An overwrite may have
// raised an object's time that far.
const versioningLead = 2 * time.Second

// fencedSettlementTimeout bounds the settlement for which the bucket's writes wait. It covers two syncs of a very slow disk.
const fencedSettlementTimeout = 10 * time.Second

// MaxStalledWriteCount bounds the writes of a node that wait for slow enablings. Each holds an admission slot, so the bound
// is half of the smallest default pool, and leaves the rest to other buckets. Further writes fail with ErrConflict.
const MaxStalledWriteCount = 32

// Settler decides the failed writes of a set. heal.Service implements it.
type Settler interface {
	// SettleSet returns once every commit that a disk of set has accepted is on a quorum, or can never win.
	SettleSet(ctx context.Context, set layout.SetIndex) error
	// HasPrepares is false only if a quorum of set has no uncommitted write of a key with prefix.
	HasPrepares(ctx context.Context, set layout.SetIndex, prefix record.Key) (bool, error)
}

// GetVersioningMillis returns the enabling time, up to which an object's time shows as the version "null", or zero for
// an unversioned bucket. Unlike the other settings, it is the same throughout a generation.
func (b Bucket) GetVersioningMillis() int64 {
	value := b.Settings.Get(SettingVersioning)
	if len(value) != 8 {
		return 0
	}
	return int64(binary.BigEndian.Uint64([]byte(value)))
}

// IsVersioned reports whether versioning is enabled.
func (b Bucket) IsVersioned() bool { return b.GetVersioningMillis() != 0 }

// listRecordBuckets returns the ids under which the bucket has records in record.SpaceObject.
func (b Bucket) listRecordBuckets() []record.BucketID {
	if b.IsVersioned() {
		return []record.BucketID{b.ID, record.GetEntryBucket(b.ID)}
	}
	return []record.BucketID{b.ID}
}

// EnableVersioning enables versioning, which cannot be undone. It aborts a deletion in progress.
//
// The unversioned generation is fenced in every set, and its failed writes are decided, before the versioned one is. So no
// write that keeps no history takes effect after any request has seen the bucket versioned. The bucket's writes wait in between.
func (s *Store) EnableVersioning(ctx context.Context, name string, readClock func(context.Context) (time.Time, error)) error {
	if err := registerChange(ctx, s.newClientCheck(name)); err != nil {
		return err
	}
	var enabledTime time.Time
	for range maxSettingAttemptCount {
		latest, err := s.readExisting(ctx, name)
		if err != nil {
			return err
		}
		switch latest.bucket.state {
		case stateDeleting:
			err = s.abortTransition(ctx, latest)
		case stateActive:
			if latest.bucket.IsVersioned() {
				if time.Now().Before(enabledTime) && !timing.Sleep(ctx, time.Until(enabledTime)) {
					return ctx.Err()
				}
				return nil
			}
			err = s.beginEnabling(ctx, latest)
		default:
			if err = s.finishEnabling(ctx, latest, readClock); err != nil {
				err = errors.Join(err, s.abortTransition(context.WithoutCancel(ctx), latest))
			}
			enabledTime = time.Now().Add(max(versioningLead, settingsLifetime))
		}
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: bucket %q changed %d times while its versioning was enabled", ErrConflict, name, maxSettingAttemptCount)
}

// beginEnabling proposes stateEnabling. Its settlement is not needed for safety: it waits for absent disks and backlogs while
// the bucket still takes writes, so that the settlement behind the fence is short.
func (s *Store) beginEnabling(ctx context.Context, active slot) error {
	if err := s.settleWrites(ctx, active.bucket); err != nil {
		return err
	}
	if err := s.confirmIncarnationNow(ctx, active.bucket); err != nil {
		return err
	}
	_, _, err := s.swapUnlessRecovered(ctx, active, active.bucket.withState(stateEnabling))
	return err
}

// finishEnabling proposes the versioned generation. Its enabling time is within versioningLead of the return.
func (s *Store) finishEnabling(ctx context.Context, enabling slot, readClock func(context.Context) (time.Time, error)) error {
	if err := s.writeFences(ctx, enabling.bucket, nil); err != nil {
		return err
	}
	settlementContext, cancel := context.WithTimeout(ctx, fencedSettlementTimeout)
	defer cancel()
	if err := s.settleWrites(settlementContext, enabling.bucket); err != nil {
		return err
	}
	// No read that treats the bucket as unversioned passes this fence.
	if err := s.writeFences(ctx, enabling.bucket.GetReadView(), nil); err != nil {
		return err
	}
	// The enabling counts as beginning now, after every write that has the version "null" (ConfirmVersioning).
	if err := s.newVersioningCheck(enabling.bucket.Name).Confirm(liveness.NewContext(ctx, nil)); err != nil {
		return err
	}
	now, err := readClock(ctx)
	if err != nil {
		return err
	}
	next := enabling.bucket.reactivate()
	next.Settings = next.Settings.withValue(SettingVersioning, string(binary.BigEndian.AppendUint64(nil, uint64(max(now.Add(versioningLead).Truncate(time.Second).UnixMilli()-1, 1)))))
	_, _, err = s.swapUnlessRecovered(ctx, enabling, next)
	return err
}

// settleWrites decides the failed writes of the fenced generations of current. A fence refuses only commits: a write that a
// few disks have stored would still spread, and replace the version "null" without a history.
func (s *Store) settleWrites(ctx context.Context, current Bucket) error {
	if s.Settler == nil {
		return nil
	}
	_, err := quorum.FollowMoves(ctx, s.client.Layout, s.client.Transport, func(placement *layout.Placement) (struct{}, error) {
		tasks, ctx := errgroup.WithContext(ctx)
		for _, set := range placement.Sets {
			tasks.Go(func() error {
				if isNeeded, err := s.needsSettlement(ctx, current.ID, set.ID); err != nil || !isNeeded {
					return err
				}
				return s.Settler.SettleSet(ctx, set.ID)
			})
		}
		return struct{}{}, tasks.Wait()
	})
	return err
}

// needsSettlement is false if no object of the bucket exists in set, or can appear there. A failed DELETE then changes nothing.
//
// A quorum has prepared each write that any disk has committed, and a disk keeps that prepare until it has the record or a
// clean-up has decided the write. So the first call finds the prepare, or the scan after it finds the record.
func (s *Store) needsSettlement(ctx context.Context, id record.BucketID, set layout.SetIndex) (bool, error) {
	objects := record.NewKey(record.SpaceObject, id, "")
	if hasPrepares, err := s.Settler.HasPrepares(ctx, set, objects); hasPrepares || err != nil {
		return hasPrepares, err
	}
	found, err := s.walker.ScanSet(ctx, set, objects, record.PrefixEnd(objects), 1)
	return err == nil && len(found.Entries) != 0, err
}

func (s *Store) newVersioningCheck(name string) quorum.ClientCheck {
	return s.client.NewClientCheck(quorum.Target{Set: s.locateName(name), Key: newNamePrefix(versioningTag, name)})
}

// ConfirmVersioning is for a removal of the version "null" from current, which is versioned. It fails like quorum.ClientCheck.Confirm
// if versioning may have been enabled after the client gave up, because a later write may then have that version (I10).
func (s *Store) ConfirmVersioning(ctx context.Context, current Bucket) error {
	var minAge time.Duration
	value, _ := s.cache.Load(current.Name)
	if cached, isCached := value.(cachedBucket); isCached && cached.ID == current.ID && cached.IsVersioned() {
		minAge = time.Since(cached.versioningReadTime)
	}
	return s.newVersioningCheck(current.Name).ConfirmIdle(ctx, minAge)
}
