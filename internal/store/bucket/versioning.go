package bucket

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/system/timing"
)

// versioningLead bounds the distance of the enabling time, which is the end of the next second. An overwrite may have
// raised an object's time that far.
const versioningLead = 2 * time.Second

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
// The unversioned generation is fenced in every set before the versioned one is decided, so no write that keeps no
// history commits after one that does. The bucket's requests wait in between, as they do during a deletion.
// It succeeds only once the failed writes of that generation are decided, also if an earlier call has enabled versioning.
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
				if err = s.settleWrites(ctx, latest.bucket); err == nil && time.Now().Before(enabledTime) && !timing.Sleep(ctx, time.Until(enabledTime)) {
					return ctx.Err()
				}
				return err
			} else if err = s.confirmIncarnationNow(ctx, latest.bucket); err == nil {
				_, _, err = s.swapUnlessRecovered(ctx, latest, latest.bucket.withState(stateEnabling))
			}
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

// finishEnabling proposes the versioned generation. Its enabling time is within versioningLead of the return.
func (s *Store) finishEnabling(ctx context.Context, enabling slot, readClock func(context.Context) (time.Time, error)) error {
	if err := s.writeFences(ctx, enabling.bucket, nil); err != nil {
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
	if s.SettleSet == nil {
		return nil
	}
	_, err := quorum.FollowMoves(ctx, s.client.Layout, s.client.Transport, func(placement *layout.Placement) (struct{}, error) {
		tasks, ctx := errgroup.WithContext(ctx)
		for _, set := range placement.Sets {
			tasks.Go(func() error {
				if isNeeded, err := s.needsSettlement(ctx, current.ID, set.ID); err != nil || !isNeeded {
					return err
				}
				return s.SettleSet(ctx, set.ID)
			})
		}
		return struct{}{}, tasks.Wait()
	})
	return err
}

// needsSettlement is false if set has no object of the bucket, or if a purge has synced its disks since the bucket's last fence.
func (s *Store) needsSettlement(ctx context.Context, id record.BucketID, set layout.SetIndex) (bool, error) {
	objects, fences := record.NewKey(record.SpaceObject, id, ""), record.NewKey(record.SpaceFence, id, "")
	found, err := s.walker.ScanSet(ctx, set, objects, record.PrefixEnd(objects), 1)
	if err != nil || len(found.Entries) == 0 {
		return false, err
	}
	if found, err = s.walker.ScanSet(ctx, set, fences, record.PrefixEnd(fences), math.MaxInt); err != nil || len(found.Entries) == 0 {
		return false, err
	}
	last, err := s.client.Read(ctx, set, found.Entries[len(found.Entries)-1].Key, diskapi.DetailRecord)
	return err == nil && last.Floor < last.Record.Version.Counter, err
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
