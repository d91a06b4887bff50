package heal

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/system/timing"
)

const (
	// finishedRecordTimeout bounds recordFinishedRecovery, and each attempt of spreadRecoveryRecord.
	finishedRecordTimeout = 15 * time.Second
	recordRetryInterval   = 500 * time.Millisecond
)

// A recovery fills the blank disks, which then look like survivors. The fence that it writes into its own set
// therefore has this value, so that the report of a repeated command does not claim more than the first. The fences
// in the other sets get it once the recovery has finished, so that it outlasts another loss of the whole set.
type recoveryRecord struct {
	Time          time.Time `json:"time"`
	SurvivorCount int       `json:"survivors"`
	IntactCount   int       `json:"intact"`
	// Hashes is the range of the recovered set. Releases up to 0.3.0 left it zero, and wrote no record into other sets.
	Hashes layout.HashRange `json:"range,omitzero"`
}

func (c setClient) getHashes() layout.HashRange { return c.layout.GetPlacement().GetSet(c.set).Range }

// scanRecoveryRecords visits each copy of a record, with the key and value of its fence.
func (r *pageReader) scanRecoveryRecords(ctx context.Context, visit func(record.Key, []byte, *recoveryRecord)) error {
	start := record.NewKey(record.SpaceFence, record.AllBuckets, "")
	return r.scanRange(ctx, start, record.PrefixEnd(start), func(scanned *page) error {
		return scanned.forEachKey(func(key []byte, answers []record.Answer) {
			for _, answer := range answers {
				var decoded recoveryRecord
				if answer.Record != nil && json.Unmarshal(answer.Record.Value, &decoded) == nil {
					visit(record.Key(key), answer.Record.Value, &decoded)
				}
			}
		})
	})
}

// recordFinishedRecovery gives the record to the other sets. The set serves already, so a failure is left to spreadRecoveryRecord.
func (s *Service) recordFinishedRecovery(ctx context.Context, plan *recoveryPlan) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finishedRecordTimeout)
	defer cancel()
	if err := s.writeRecoveryFence(ctx, plan, plan.fenceValue); err != nil {
		s.options.Logger.Warn("cannot record a finished recovery in all other sets", "error", err)
	}
}

// spreadRecoveryRecord copies the record of the finished recovery with version from source to every set that lacks it.
// The command may have been interrupted, and a set may have lacked its quorum. It returns once all have it, or ctx has ended.
func (s *Service) spreadRecoveryRecord(ctx context.Context, source layout.SetIndex, version uint64) {
	key := record.NewFenceKey(record.AllBuckets, version)
	var value []byte
	s.retryWhileServing(ctx, source, func(ctx context.Context) (err error) {
		value, err = s.readRecoveryRecord(ctx, source, key)
		return err
	})
	if value == nil {
		return
	}
	// The sets that replace one of those meanwhile may have copied it without the record.
	for isDone := map[layout.SetIndex]bool{source: true}; ctx.Err() == nil; {
		var tasks sync.WaitGroup
		doneCount := len(isDone)
		for _, set := range s.options.Layout.GetPlacement().Sets {
			if isDone[set.ID] {
				continue
			}
			isDone[set.ID] = true
			tasks.Go(func() {
				s.retryWhileServing(ctx, set.ID, func(ctx context.Context) error {
					held, err := s.readRecoveryRecord(ctx, set.ID, key)
					if err == nil && held == nil {
						_, err = s.register.WriteRecord(ctx, quorum.Target{Set: set.ID, Key: key}, record.KindValue, value)
					}
					return err
				})
			})
		}
		if tasks.Wait(); len(isDone) == doneCount {
			return
		}
	}
}

// retryWhileServing repeats attempt until it succeeds, set is replaced, or ctx ends.
func (s *Service) retryWhileServing(ctx context.Context, set layout.SetIndex, attempt func(context.Context) error) {
	for s.options.Layout.GetPlacement().IsServing(set) {
		attemptContext, cancel := context.WithTimeout(ctx, finishedRecordTimeout)
		err := attempt(attemptContext)
		if cancel(); err == nil || !timing.Sleep(ctx, recordRetryInterval) {
			return
		}
	}
}

// readRecoveryRecord returns the value of the fence with key, or nil unless that is a record with a range.
func (s *Service) readRecoveryRecord(ctx context.Context, set layout.SetIndex, key record.Key) (value []byte, _ error) {
	result, err := s.register.Read(ctx, set, key, diskapi.DetailRecord)
	var decoded recoveryRecord
	if err == nil && json.Unmarshal(result.Record.Value, &decoded) == nil && (decoded.Hashes != layout.HashRange{}) {
		value = result.Record.Value
	}
	return value, err
}

func (a *assessment) newRecoveryRecord(now time.Time) recoveryRecord {
	return recoveryRecord{now.UTC().Truncate(time.Second), a.survivors.Count(), (a.survivors &^ a.restored).Count(), a.client.getHashes()}
}

// describeUnknownLoss says what the survivors cannot show, after any earlier recovery too.
func (a *assessment) describeUnknownLoss(ctx context.Context) (string, error) {
	if a.client.keepsCopiedRecords(a.survivors) {
		return "No disk survives, so the set keeps only what it has copied again from the old disks of its move. " +
			"Writes and deletes since the switch, or that those disks no longer have, are lost without being listed here: such a key is absent or has its earlier value.", nil
	}
	cluster, current := a.client.layout, a.newRecoveryRecord(time.Time{})
	description := describeUnknownLoss(cluster, current.SurvivorCount, current.IntactCount)
	if current.IntactCount <= cluster.Parity() {
		return description, nil
	}
	err := a.client.newPinnedReader(a.statuses, a.survivors).scanRecoveryRecords(ctx, func(_ record.Key, _ []byte, earlier *recoveryRecord) {
		if earlier.IntactCount <= cluster.Parity() && (earlier.Hashes == layout.HashRange{} || earlier.Hashes.Overlaps(current.Hashes)) {
			description = fmt.Sprintf("The set was recovered at %s, and the report of that time still holds: %s",
				earlier.Time.Format(time.RFC3339), describeUnknownLoss(cluster, earlier.SurvivorCount, earlier.IntactCount))
		}
	})
	return description, err
}
