package heal

import (
	"context"
	"errors"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

const (
	// A comparison of all records is repeated after minReclaimInterval, plus reclaimPauseFactor times its duration.
	minReclaimInterval = 5 * time.Second
	reclaimPauseFactor = 8
	// recordOverheadBytes is about the stored size of a record without its key.
	recordOverheadBytes = 64
	// maxObsoleteCount bounds the memory for obsolete payloads. Adjacent ones free more if they are freed together.
	maxObsoleteCount = 256 << 10
)

// spaceReclaimer frees space on an exhausted disk. That disk cannot store the deletes that would free it, so the
// reclaimer takes them from the other disks, and writes nothing.
type spaceReclaimer struct {
	*diskSupervisor
	nextTime time.Time
}

// reclaimIfDue frees the shards of replaced objects. If a new index would be smaller than the disk's own,
// it discards that. The disk keeps its payloads (I18).
func (r *spaceReclaimer) reclaimIfDue(ctx context.Context, own *diskapi.Status) {
	start := time.Now()
	if start.Before(r.nextTime) {
		return
	}
	isIndexObsolete, err := r.removeObsoleteFiles(ctx, own)
	if isIndexObsolete {
		err = r.discardIndex(ctx, errors.New("its drive is exhausted, and most of its records are obsolete"))
	}
	if err != nil {
		r.logger.Debug("cannot free space on an exhausted disk", "error", err)
	}
	r.nextTime = time.Now().Add(minReclaimInterval + reclaimPauseFactor*time.Since(start))
}

// removeObsoleteFiles compares the disk with at least Q members. It reports whether their records would take less space
// than its own, although a new index stores each key twice until the payload is rebuilt.
func (r *spaceReclaimer) removeObsoleteFiles(ctx context.Context, own *diskapi.Status) (isIndexObsolete bool, _ error) {
	heartbeats, current, err := r.client.surveyDisks(ctx, r.client.layout.AllDisks().Without(r.id.Index))
	if err != nil || !current.hasHealthyQuorum(heartbeats) {
		return false, err
	}
	disks := current.members.With(r.id.Index)
	reader := &pageReader{client: r.client, disks: disks, required: disks.Count(), check: func(index layout.DiskIndex, state *diskapi.State, bootID uint64) error {
		if index == r.id.Index && bootID == own.Head.BootID {
			return nil
		}
		return current.checkMember(index, state, bootID)
	}}
	var heldBytes, neededBytes int
	var obsolete []record.WriteID
	freeObsolete := func() {
		// One inaccessible file must not keep the others, or the index, from being freed.
		if err := r.service.options.Disks.FreeLoggedPayloads(r.id, own.Head.BootID, obsolete); err != nil {
			r.logger.Debug("cannot free payloads on an exhausted disk", "error", err)
		}
		obsolete = obsolete[:0]
	}
	defer freeObsolete()
	err = reader.scanFrom(ctx, "", func(scanned *page) (removalErr error) {
		err := scanned.forEachKey(func(key []byte, answers []record.Answer) {
			if winner, _ := record.Resolve(answers); winner != nil {
				neededBytes += 2 * (len(key) + recordOverheadBytes)
			}
			held := findRecord(answers, r.id.Index)
			if held == nil {
				return
			}
			heldBytes += len(key) + recordOverheadBytes
			if held.Kind == record.KindObject && removalErr == nil && isReplacedOn(current.members, held.Version, answers) {
				removalErr = r.service.options.Disks.RemoveShardFiles(r.id, own.Head.BootID, held.Version.WriteID)
				if obsolete = append(obsolete, held.Version.WriteID); len(obsolete) == maxObsoleteCount {
					freeObsolete()
				}
			}
		})
		return errors.Join(err, removalErr)
	})
	return err == nil && neededBytes < heldBytes, err
}

// isReplacedOn reports whether each of disks has a version above held, or has purged one. With Q of them, held can never win (I4).
func isReplacedOn(disks layout.DiskMask, held record.Version, answers []record.Answer) bool {
	return !slices.ContainsFunc(answers, func(answer record.Answer) bool {
		switch {
		case answer.Disks&disks == 0:
			return false
		case answer.Record == nil || answer.Record.Kind == record.KindAbsent:
			return answer.Floor < held.Counter
		}
		return answer.Record.Version.Compare(held) <= 0
	})
}
