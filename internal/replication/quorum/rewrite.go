package quorum

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/record"
)

var (
	// ErrUndecidedWrite marks a rewrite that was refused, because an earlier write of its key may still take effect.
	ErrUndecidedWrite = errors.New("an earlier write of the key is undecided")
	// ErrSourceChanged marks a rewrite that committed nothing, because its source has been replaced. The caller reads again.
	ErrSourceChanged = errors.New("the source of the rewrite has been replaced")
)

const (
	// pendingWriteTimeout is how long a rewrite waits for an earlier write of its key before it cuts that write off.
	pendingWriteTimeout = 2 * time.Second
	// decisionTimeout is how long a rewrite tries to decide such a write.
	decisionTimeout = 3 * time.Second
	// inspectionSlack is long, because a decision needs even the slowest disk.
	inspectionSlack = time.Second
)

// Rewrite is a write that stores the content of its key's current version again, such as a copy onto itself.
//
// It commits under the lowest odd counter that is possible. Ordinary writes have even counters, so each one that
// is above the source is above the rewrite too, whenever it commits. A rewrite therefore never undoes a write, and
// neither of them blocks the other. Rewrites of the same content are ordered by their write ids.
type Rewrite struct {
	// Source is the version that the caller has read, after BeginRewrite returned.
	Source record.Version

	requestID uint64
	// highestWriteID is at least the id of every rewrite of the key that had sent a commit before BeginRewrite.
	highestWriteID record.WriteID
}

// BeginRewrite returns the value for Target.Rewrite. It first waits until the key's earlier writes are decided:
// an abandoned one would otherwise replace the rewrite (I10). A request that starts over passes its previous Rewrite in target.
func (c *Client) BeginRewrite(ctx context.Context, target Target) (*Rewrite, error) {
	for write := c.BeginWrite(target); ; {
		inspected, _, err := write.decidePendingWrites(ctx, 0)
		if err == nil {
			return &Rewrite{requestID: write.request.id, highestWriteID: inspected.highestWriteID}, nil
		}
		if write, err = write.Retry(ctx, err); err != nil {
			return nil, err
		}
	}
}

// newWriteID returns an id above those of the source and of the earlier rewrites, whatever the clocks say.
func (r *Rewrite) newWriteID(now time.Time) record.WriteID {
	id, bound := record.NewWriteID(now), getHigherWriteID(r.highestWriteID, r.Source.WriteID)
	if getHigherWriteID(id, bound) == bound {
		return record.NewWriteID(time.UnixMilli(int64(binary.BigEndian.Uint64(bound[:])>>16) + 1))
	}
	return id
}

func getHigherWriteID(first, second record.WriteID) record.WriteID {
	if bytes.Compare(first[:], second[:]) > 0 {
		return first
	}
	return second
}

// isSuccessor reports whether current would have replaced this rewrite, had that committed under id.
func (r *Rewrite) isSuccessor(current *record.Record, id record.WriteID) bool {
	version := current.Version
	return current.Kind == record.KindAbsent ||
		version.Compare(r.Source) > 0 && (!record.IsRewriteCounter(version.Counter) && version.Counter != r.Source.Counter || getHigherWriteID(version.WriteID, id) != id)
}

// inspection sums up the replies of a quorum to diskapi.InspectKey.
type inspection struct {
	// pending is at least the counter of every write that had sent a commit. Such a write is reserved on a quorum,
	// so it is on one of any P + 1 disks. It also covers each reservation that a single disk remembers, because
	// isOrderSafe lets a write commit that has preceded this request on only P + 1 disks.
	pending uint64
	// decided is a counter through which no write can appear that a later read does not see.
	decided        uint64
	highestWriteID record.WriteID
}

func summarizeInspection(cluster *layout.Layout, replies *Replies[diskapi.InspectKeyReply]) inspection {
	summary := inspection{decided: replies.floor}
	var bounds []uint64
	var first *diskapi.InspectKeyReply
	lowestCutoff, isUnanimous := uint64(math.MaxUint64), true
	for index := range replies.Disks.All() {
		reply := replies.ByDisk[index]
		bounds = append(bounds, max(reply.Reserved, reply.Record.Version.Counter))
		summary.pending = max(summary.pending, reply.Remembered)
		summary.highestWriteID = getHigherWriteID(summary.highestWriteID, reply.HighestWriteID)
		lowestCutoff = min(lowestCutoff, reply.CommitCutoff)
		first = cmp.Or(first, reply)
		isUnanimous = isUnanimous && reply.Record.Version == first.Record.Version
		// No record of a retired disk ever counts again.
		for absent := range (cluster.AllDisks() &^ replies.Disks).All() {
			isUnanimous = isUnanimous && diskapi.IsRetiredBoot(reply.State.KnownBoots[absent])
		}
	}
	// If every disk refuses the commits below a cutoff and none holds a partial write, the key is as settled as by a purge.
	if isUnanimous {
		summary.decided = max(summary.decided, lowestCutoff)
	}
	slices.Sort(bounds)
	summary.pending = max(summary.pending, bounds[cluster.Parity()])
	return summary
}

func (w *Write) inspectKey(ctx context.Context, commitCutoff uint64, awaitsAll bool) (inspection, error) {
	client := w.client
	proposal, err := w.newProposal(ctx, 0)
	if err != nil {
		return inspection{}, err
	}
	inspections := newRound(client, w.target.Set, "inspect key", diskapi.InspectKey,
		func(disk layout.DiskID) *diskapi.InspectKeyRequest {
			return &diskapi.InspectKeyRequest{Disk: disk, Key: w.target.Key, Proposal: proposal, CommitCutoff: commitCutoff}
		},
		func(reply *diskapi.InspectKeyReply) *diskapi.State { return &reply.State })
	inspections.Health, inspections.Slack, inspections.AwaitsAll = nil, inspectionSlack, awaitsAll
	replies, err := inspections.Run(ctx, client.Layout.AllDisks())
	if err != nil {
		return inspection{}, err
	}
	return summarizeInspection(client.Layout, replies), w.target.checkFence(replies.BucketFence)
}

// decidePendingWrites returns the key's record once no earlier write can replace it. If commitCutoff is not zero, a
// quorum refuses the commits through it, and only the writes through it count.
func (w *Write) decidePendingWrites(ctx context.Context, commitCutoff uint64) (inspection, *record.Record, error) {
	first, err := w.inspectKey(ctx, commitCutoff, false)
	if commitCutoff != 0 {
		first.pending = min(first.pending, commitCutoff)
	}
	for start, latest := time.Now(), first; err == nil; {
		var current *ReadResult
		if current, err = w.client.Read(ctx, w.target.Set, w.target.Key, diskapi.DetailRecord); err != nil {
			break
		}
		if first.pending = min(first.pending, latest.pending); first.pending <= max(latest.decided, current.Record.Version.Counter) {
			return first, &current.Record, nil
		}
		if time.Since(start) >= decisionTimeout && commitCutoff >= first.pending || !waitBeforePoll(ctx, start) {
			return first, nil, fmt.Errorf("%w: pendingCounter=%d, decidedCounter=%d", ErrUndecidedWrite, first.pending, latest.decided)
		}
		if time.Since(start) >= pendingWriteTimeout {
			commitCutoff = max(commitCutoff, record.RoundUpCounter(first.pending))
		}
		latest, err = w.inspectKey(ctx, commitCutoff, true)
	}
	return first, nil, err
}

// chooseRewriteCounter returns the counter of a rewrite, given the reservation of its first phase.
//
// If a purge has passed the source, the counter must skip the range up to the commit cutoff. That is safe if no
// write in the range can still appear, and a read that begins after that is known still returns the source.
func (w *Write) chooseRewriteCounter(ctx context.Context, reserved reservation) (uint64, error) {
	source := w.target.Rewrite.Source
	if counter := max(record.GetRewriteCounter(source.Counter), w.request.counter); counter > reserved.commitCutoff {
		return counter, nil
	}
	_, current, err := w.decidePendingWrites(ctx, reserved.commitCutoff)
	if err != nil {
		return 0, err
	}
	// The attempts of a request differ only in the second half of their ids.
	isOwnAttempt := bytes.Equal(current.Version.WriteID[:8], w.ID[:8]) && current.Version.Counter == w.request.counter
	if current.Version != source && !isOwnAttempt {
		return 0, ErrSourceChanged
	}
	return record.GetRewriteCounter(reserved.commitCutoff + 1), nil
}
