package heal

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/system/timing"
)

const (
	// inFlightGrace is how long a change may be missing from a member's log before it is repaired. A write
	// that is merely still in flight arrives by then.
	inFlightGrace = 900 * time.Millisecond
	// drainPollInterval paces the reads of a caller that waits for writes in flight.
	drainPollInterval = 100 * time.Millisecond
	// logPageSize is the number of changes that one call reads. A coordinator follows at most that many writes in a round trip.
	logPageSize = 4 * pageSize
	// maxConcurrentRepairs bounds the pages of keys that are being looked up or written back.
	maxConcurrentRepairs = 4
	// maxPendingCount bounds the changes that wait for the grace. Beyond it the oldest are repaired early.
	maxPendingCount = 32 * pageSize
	// maxStateEntries bounds the log entries that a coordinator's own steps add between two reads.
	maxStateEntries = 8
)

type changeID struct {
	key     record.Key
	version record.Version
}

// batch is the changes first seen in one read of the logs.
type batch struct {
	readTime time.Time
	changes  []changeID
	// cursors are the positions after the read.
	cursors []diskapi.Cursor
	// isProgress is false if the logs had only a few entries without changes. Checkpoints leave such
	// entries, so storing the cursors behind them would keep an idle set busy.
	isProgress bool
}

// tail follows the change logs of all members. A change that all of them have logged needs no work.
type tail struct {
	*membership
	metrics *metrics
	// Invariant: every member has each change up to synced, or a higher version, or refuses it for good.
	// The changes from there to read are in batches. Both are zero for a disk that is no member.
	synced, read []diskapi.Cursor
	batches      []batch
	// holders has the members that logged each change of batches. A change that all have logged is removed.
	holders map[changeID]layout.DiskMask
	// hasUnstoredProgress is set when synced is worth a checkpoint.
	hasUnstoredProgress bool
}

// openTail starts at the oldest cursor that any member has for each other member. If one is missing or
// rejected, or if the last session could not read a log, it compares all records instead.
func openTail(ctx context.Context, current *membership, counters *metrics, history *syncHistory) (*tail, error) {
	statuses, err := current.inspectMembers(ctx)
	if err != nil {
		return nil, err
	}
	opened := &tail{membership: current, metrics: counters, holders: map[changeID]layout.DiskMask{}}
	opened.synced, err = opened.findOldestCursors(ctx, statuses)
	if history.isLogBroken || errors.Is(err, diskapi.ErrCursorInvalid) {
		if !timing.Sleep(ctx, time.Until(history.earliestStart)) {
			return nil, ctx.Err()
		}
		progress := history.resumeFullSync(current, getHeads(current, statuses))
		if progress.nextKey == "" {
			counters.fullSyncs.Inc()
		}
		opened.synced, opened.read, opened.hasUnstoredProgress = progress.heads, slices.Clone(progress.heads), true
		return opened, opened.compareAllRecords(ctx, progress, history)
	}
	opened.read = slices.Clone(opened.synced)
	return opened, err
}

func getHeads(current *membership, statuses *replies[diskapi.Status]) []diskapi.Cursor {
	heads := make([]diskapi.Cursor, current.client.layout.SetSize())
	for index := range current.members.All() {
		heads[index] = statuses.byDisk[index].Head
	}
	return heads
}

// findOldestCursors validates every distinct cursor: after a restore, a sequence number alone proves nothing.
func (t *tail) findOldestCursors(ctx context.Context, statuses *replies[diskapi.Status]) ([]diskapi.Cursor, error) {
	oldest, isValid := getHeads(t.membership, statuses), map[diskapi.Cursor]bool{}
	for holder := range t.members.All() {
		cursors := statuses.byDisk[holder].SyncCursors
		var unchecked layout.DiskMask
		for index := range t.members.Without(holder).All() {
			cursor := cursors[index]
			if cursor == (diskapi.Cursor{}) {
				return nil, diskapi.ErrCursorInvalid
			}
			if !isValid[cursor] {
				unchecked, isValid[cursor] = unchecked.With(index), true
			}
			// It keeps the current boot, so that a disk can compare it with the cursor that it has stored.
			oldest[index].Sequence = min(oldest[index].Sequence, cursor.Sequence)
		}
		if _, err := t.readLogs(ctx, unchecked, cursors, 1); err != nil {
			return nil, err
		}
	}
	return oldest, nil
}

func (t *tail) readLogs(ctx context.Context, disks layout.DiskMask, cursors []diskapi.Cursor, limit int) (*replies[diskapi.ChangesResult], error) {
	return t.client.readChanges(ctx, disks, disks.Count(), cursors, limit, func(index layout.DiskIndex, result *diskapi.ChangesResult) error {
		if err := result.Failure.Err(); err != nil {
			return err
		}
		return t.checkMember(index, &result.State, result.Next.BootID)
	})
}

// selectBehind returns the members whose cursor is before their head.
func (t *tail) selectBehind(cursors []diskapi.Cursor, heads *replies[diskapi.Status]) (behind layout.DiskMask) {
	for index := range t.members.All() {
		if cursors[index].Sequence < heads.byDisk[index].Head.Sequence {
			behind = behind.With(index)
		}
	}
	return behind
}

// follow reads the logs up to the heads, and repairs what is overdue. It makes no call if the set is idle.
// storeProgress, unless nil, runs between two reads of a backlog, so that the end of a session does not lose its work.
func (t *tail) follow(ctx context.Context, heads *replies[diskapi.Status], storeProgress func(context.Context) error) error {
	for behind := t.selectBehind(t.read, heads); behind != 0; {
		readTime := time.Now()
		if err := t.readBatch(ctx, behind); err != nil {
			return err
		}
		// A change that seems to be missing may just be further on, which costs only its lookup. Waiting for the heads
		// instead would let one missed change hold synced back until the end of the backlog.
		if err := t.settleBatches(ctx, readTime.Add(-inFlightGrace)); err != nil {
			return err
		}
		if behind = t.selectBehind(t.read, heads); behind != 0 && storeProgress != nil {
			if err := storeProgress(ctx); err != nil {
				return err
			}
		}
	}
	return t.settleBatches(ctx, time.Now().Add(-inFlightGrace))
}

// drain returns once synced has reached the heads. storeProgress is that of follow.
func (t *tail) drain(ctx context.Context, heads *replies[diskapi.Status], storeProgress func(context.Context) error) error {
	for current := heads; ; {
		err := t.follow(ctx, current, storeProgress)
		if err != nil || t.selectBehind(t.synced, heads) == 0 {
			return err
		}
		timing.Sleep(ctx, drainPollInterval)
		if current, err = t.inspectMembers(ctx); err != nil {
			return err
		}
	}
}

func (t *tail) readBatch(ctx context.Context, disks layout.DiskMask) error {
	results, err := t.readLogs(ctx, disks, t.read, logPageSize)
	if err != nil {
		return err
	}
	added := batch{readTime: time.Now()}
	for index := range disks.All() {
		result := results.byDisk[index]
		if result.Next.Sequence <= t.read[index].Sequence {
			return fmt.Errorf("change log of disk %d ends at sequence=%d, before its head", index, result.Next.Sequence)
		}
		added.isProgress = added.isProgress || len(result.Changes) != 0 || result.Next.Sequence-t.read[index].Sequence > maxStateEntries
		t.read[index] = result.Next
		for _, change := range result.Changes {
			id := changeID{change.Key, change.Record.Version}
			holders := t.holders[id]
			if holders == 0 {
				added.changes = append(added.changes, id)
			}
			if holders = holders.With(index); holders == t.members {
				delete(t.holders, id)
			} else {
				t.holders[id] = holders
			}
		}
	}
	added.changes, added.cursors = t.removeComplete(added.changes), slices.Clone(t.read)
	t.batches = append(t.batches, added)
	return nil
}

func (t *tail) removeComplete(changes []changeID) []changeID {
	return slices.DeleteFunc(changes, func(id changeID) bool { return t.holders[id] == 0 })
}

// settleBatches advances synced over the batches that are complete, and repairs those read before deadline.
func (t *tail) settleBatches(ctx context.Context, deadline time.Time) error {
	keys, settledCount := keySet{}, 0
	for index := range t.batches {
		oldest := &t.batches[index]
		oldest.changes = t.removeComplete(oldest.changes)
		if len(oldest.changes) != 0 && oldest.readTime.After(deadline) && len(t.holders) <= maxPendingCount {
			break
		}
		for _, id := range oldest.changes {
			keys[id.key] = struct{}{}
			delete(t.holders, id)
		}
		settledCount++
		t.hasUnstoredProgress = t.hasUnstoredProgress || oldest.isProgress
	}
	if settledCount == 0 {
		return nil
	}
	// The logs only select the keys. What to copy is decided by the current records, since a logged one may
	// have been purged or removed by a catch-up since.
	if err := t.repairKeys(ctx, keys); err != nil {
		return err
	}
	t.synced = t.batches[settledCount-1].cursors
	t.batches = slices.Delete(t.batches, 0, settledCount)
	return nil
}

// repairKeys repairs several pages at once, because each takes two round trips to the slowest member.
func (t *tail) repairKeys(ctx context.Context, keys keySet) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(maxConcurrentRepairs)
	for chunk := range slices.Chunk(slices.Sorted(maps.Keys(keys)), pageSize) {
		tasks.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return t.newReader().lookUpSortedKeys(ctx, chunk, func(found *page) error { return t.repairPage(ctx, found) })
		})
	}
	return tasks.Wait()
}

// repairPage writes each key's winner back to the members that lack it. A refusal is final, or else is due
// to a new boot, which fails the next checkpoint.
func (t *tail) repairPage(ctx context.Context, read *page) error {
	var items [layout.MaxSetSize][]diskapi.WriteBackItem
	var targets, diverged layout.DiskMask
	err := read.forEachKey(func(key []byte, answers []record.Answer) {
		winner, holders := record.Resolve(answers)
		if winner == nil {
			for _, answer := range answers {
				if answer.Record != nil && answer.Record.Kind.IsLive() && answer.Record.Version.Counter > answer.Floor {
					diverged |= answer.Disks
				}
			}
			return
		} else if holders == t.members {
			return
		}
		item := diskapi.WriteBackItem{Key: record.Key(key), Record: *winner, HolderBoots: make([]uint32, len(t.knownBoots))}
		for index := range holders.All() {
			item.HolderBoots[index] = t.knownBoots[index]
		}
		for index := range (t.members &^ holders).All() {
			targets, items[index] = targets.With(index), append(items[index], item)
			t.metrics.repairedRecords.Inc()
		}
	})
	if err != nil {
		return err
	}
	if diverged != 0 {
		// These disks hold a record that a peer's floor excludes. Only a catch-up may remove a record.
		for index := range diverged.All() {
			t.client.requestReopen(index, t.bootIDs[index])
		}
		return diskapi.ErrBootChanged
	}
	_, err = setCall[diskapi.WriteBackRequest, diskapi.WriteBackReply]{
		operation: "repair", method: extendTimeout(t.membership, diskapi.WriteBack), disks: targets, required: targets.Count(),
		build: func(id layout.DiskID) *diskapi.WriteBackRequest {
			return &diskapi.WriteBackRequest{Disk: id, Items: items[id.Index]}
		},
	}.run(ctx, t.client)
	return err
}
