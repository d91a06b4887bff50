package disk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/shardfiles"
	"shardwalk/internal/record"
)

const (
	outOfRangeKeysPerBatch = 256
	// reclaimedGarbageDivisor bounds the part of the payload log that may be garbage after a move.
	reclaimedGarbageDivisor = 20
)

// EndHandoff ends the exports to the siblings of child, and drops their prepares. The placement table must no longer
// list the handoff. It does nothing once a later set has taken over.
func (d *Disk) EndHandoff(ctx context.Context, child layout.SetIndex) error {
	_, err := d.mutate(ctx, func(b *batch) error {
		if b.state.Handoff.Set != child {
			return nil
		}
		handoff := &b.editState().Handoff
		if !handoff.IsSealed {
			handoff.Released, handoff.SealedState = nil, nil
		}
		for id, prepared := range b.prepares {
			if d.isOutOfRange(b.state, prepared.key) {
				if err := b.dropPrepare(id); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return err
}

// dropProgress says that the disk has no out-of-range key before next, and ownCount records.
type dropProgress struct {
	next     record.Key
	ownCount int
}

// EstimateStoredShare returns the share of all keys that the disk stores, its out-of-range keys included, from a sample of its objects.
func (d *Disk) EstimateStoredShare() (float64, error) {
	const sampleSize = 1024
	current, progress := d.view.Load(), cmp.Or(d.dropProgress.Load(), &dropProgress{})
	start := max(record.Key(record.SpaceObject), progress.next)
	sample, _, err := d.listRecords(start, record.Key(record.SpaceObject+1), sampleSize, func(record.Key) bool { return true })
	sampledCount := len(sample)
	ownCount := len(slices.DeleteFunc(sample, func(change diskapi.Change) bool { return d.isOutOfRange(current.state, change.Key) }))
	// The sample stands only for the records that DropOutOfRangeKeys has yet to visit.
	visitedFraction := min(float64(progress.ownCount)/float64(current.liveRecords+current.tombstones+1), 1)
	sampledFraction := float64(ownCount+1) / float64(sampledCount+1)
	if sampledCount == sampleSize {
		// Three standard errors keep a plan's sizes upper bounds.
		sampledFraction = min(sampledFraction+3*math.Sqrt(sampledFraction*(1-sampledFraction)/sampleSize), 1)
	}
	ownFraction := visitedFraction + (1-visitedFraction)*sampledFraction
	return min(current.state.Handoff.Hashes.GetShare()/ownFraction, 1), err
}

// DropOutOfRangeKeys deletes the hidden records and their payloads, without logging that, and returns once their space
// is free. It fails before EndHandoff. It calls throttle before each step with the number of keys that it deletes and that it rewrites.
func (d *Disk) DropOutOfRangeKeys(ctx context.Context, throttle func(deletedCount, rewrittenCount int) error) error {
	current := d.view.Load()
	state := current.state
	if current.retainsSiblings() {
		return fmt.Errorf("%w: the siblings of set %d may still copy their keys", diskapi.ErrMoving, state.Handoff.Set)
	}
	for start, ownCount := record.Key(""), 0; start != diskapi.KeyspaceEnd; {
		outOfRange, next, err := d.listRecords(start, diskapi.KeyspaceEnd, outOfRangeKeysPerBatch, func(key record.Key) bool {
			isOutOfRange := d.isOutOfRange(state, key)
			if !isOutOfRange {
				ownCount++
			}
			return isOutOfRange
		})
		if err = errors.Join(err, throttle(len(outOfRange), 0)); err != nil {
			return err
		}
		start = next
		if _, err := d.waitForMutation(ctx, 0, func(b *batch) (err error) {
			for index := 0; index < len(outOfRange) && err == nil; index++ {
				err = b.replaceRecord(outOfRange[index].Key, record.Record{})
			}
			return err
		}); err != nil {
			return err
		}
		d.dropProgress.Store(&dropProgress{next, ownCount})
		d.droppedTombstones.Add(uint64(len(outOfRange)))
		deadline := time.Now()
		if d.isStreaming() { // A download may still read one of the files.
			deadline = deadline.Add(shardfiles.GracePeriod)
		}
		d.shards.ShortenDeadlines(outOfRange, deadline)
	}
	if err := errors.Join(throttle(0, int(d.view.Load().liveRecords)), d.reclaimSpace(ctx)); err != nil {
		return err
	}
	d.dropProgress.Store(nil) // The next split has other out-of-range keys.
	_, err := d.mutate(ctx, func(b *batch) error {
		if b.state.Handoff.Set == state.Handoff.Set {
			b.editState().Handoff.HasOutOfRangeKeys = false
		}
		return nil
	})
	return err
}

// reclaimSpace compacts the index, and waits for the maintenance to collect payloads and shard files. It would
// otherwise tolerate more garbage than a move leaves, and the drive would stay as full as it was.
func (d *Disk) reclaimSpace(ctx context.Context) error {
	if err := d.acquire(); err != nil {
		return err
	}
	err := d.containError(d.compactAfterRemovals(&d.droppedTombstones, 1, keyspace.Payload, keyspace.State))
	d.release()
	if err != nil && !diskapi.IsRefusal(err) {
		return err
	}
	d.droppedPayloads.Store(0)
	for d.isReclaimDue.Store(true); d.isReclaimDue.Load() || !d.shards.IsReclaimed(); {
		select {
		case <-time.After(healthCheckInterval / 4):
		case <-ctx.Done():
			return ctx.Err()
		case <-d.guard.Context().Done():
			return d.getOfflineError()
		}
	}
	d.MeasureSpace()
	return nil
}

// MeasureSpace reads the free space now, instead of at the next health check.
func (d *Disk) MeasureSpace() { d.space.RefreshUsage() }

// reclaimIfDue runs the round that reclaimSpace waits for.
func (c *payloadCollector) reclaimIfDue() error {
	if !c.disk.isReclaimDue.Load() {
		return nil
	}
	defer c.disk.isReclaimDue.Store(false)
	garbage, limit := c.disk.view.Load().garbageBytes, c.disk.payloads.GetSize()/reclaimedGarbageDivisor
	if garbage <= limit {
		return nil
	}
	return c.runRound(garbage, limit)
}
