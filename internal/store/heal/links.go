package heal

import (
	"bytes"
	"context"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// A linked shard file is as verified, and as repairable, as its source (I18). A pass over the keys misses a file that is
// linked behind its cursor, so each ends with visitLinkedWrites. A check that finds its payload dropped continues with
// visitLinkTargets. The disk keeps its links until neither can need them.

const (
	// linkPruneInterval is the least time between two prunings, and linkPruneFactor its least ratio to the duration of the last.
	linkPruneInterval = time.Minute
	linkPruneFactor   = 32
)

// newLinkedChange returns a write in the form of a prepare, whose record has only a write id.
func newLinkedChange(write diskapi.LinkedWrite) *diskapi.Change {
	return &diskapi.Change{Key: write.Key, Record: record.Record{Version: record.Version{WriteID: write.WriteID}}}
}

// visitLinkedWrites calls visit with pages of the writes above after that the disk at index has linked so far, in the order of their ids.
// The source of a later link is among them, or was not linked itself, so a pass ends although clients keep writing.
func (c setClient) visitLinkedWrites(ctx context.Context, index layout.DiskIndex, after record.WriteID, visit func([]diskapi.LinkedWrite) error) error {
	request := diskapi.LinksRequest{Disk: c.getDiskID(index), After: after, Limit: pageSize}
	for last := (*record.WriteID)(nil); ; {
		reply, err := diskapi.ListLinks.Call(ctx, c.transport, c.getNode(index), new(request))
		if err != nil {
			return err
		} else if last == nil {
			last = &reply.Last
		}
		isLater := func(id record.WriteID) bool { return bytes.Compare(id[:], last[:]) > 0 }
		err = visit(slices.DeleteFunc(reply.Writes, func(write diskapi.LinkedWrite) bool { return isLater(write.WriteID) }))
		if request.After = reply.Next; err != nil || reply.Next == (record.WriteID{}) || isLater(reply.Next) {
			return err
		}
	}
}

// visitLinkTargets calls visit with pages of the writes that have linked a file of one of sources on the disk at index.
func (c setClient) visitLinkTargets(ctx context.Context, index layout.DiskIndex, sources []record.WriteID, visit func([]diskapi.LinkedWrite) error) error {
	for chunk := range slices.Chunk(sources, pageSize) {
		reply, err := diskapi.ListLinks.Call(ctx, c.transport, c.getNode(index), &diskapi.LinksRequest{Disk: c.getDiskID(index), Sources: chunk})
		if err == nil {
			err = visit(reply.Writes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// passCursor is where a pass over all payloads of a disk resumes.
type passCursor struct {
	// ResumeKey is the first key whose payload is not verified. ResumeLink is the last write id that is, once ResumeKey is keyspaceEnd.
	ResumeKey  []byte
	ResumeLink record.WriteID `json:",omitzero"`
}

// visitAllPayloads is visitPayloads from cursor on, which it advances before each visit. It also covers the shard files
// that are linked meanwhile, provided that visit calls checkPayload for each payload that is not intact.
func (d *diskSupervisor) visitAllPayloads(ctx context.Context, cursor *passCursor, visit func(*diskapi.Change) error) error {
	err := d.visitPayloads(ctx, record.Key(cursor.ResumeKey), func(held *diskapi.Change) error {
		if held.Record.Kind == record.KindObject {
			cursor.ResumeKey = []byte(held.Key)
		}
		return visit(held)
	})
	if err != nil {
		return err
	}
	cursor.ResumeKey = []byte(keyspaceEnd)
	return d.client.visitLinkedWrites(ctx, d.id.Index, cursor.ResumeLink, func(writes []diskapi.LinkedWrite) error {
		for _, write := range writes {
			if err := visit(newLinkedChange(write)); err != nil {
				return err
			}
			cursor.ResumeLink = write.WriteID
		}
		return nil
	})
}

// checkLinkTargets is checkPayload for the writes that have linked a file of one of sources. It checks each write once,
// because links can form a cycle.
func (d *diskSupervisor) checkLinkTargets(ctx context.Context, sources []record.WriteID, throttle Throttle) (hasDamage bool, err error) {
	isChecked := map[record.WriteID]bool{}
	for _, source := range sources {
		isChecked[source] = true
	}
	for len(sources) != 0 && err == nil {
		var dropped []record.WriteID
		err = d.client.visitLinkTargets(ctx, d.id.Index, sources, func(writes []diskapi.LinkedWrite) error {
			for _, write := range writes {
				if isChecked[write.WriteID] {
					continue
				}
				isChecked[write.WriteID] = true
				isDamaged, isDropped, err := d.checkOwnCopy(ctx, write.Key, &newLinkedChange(write).Record, throttle)
				if hasDamage = hasDamage || isDamaged; err != nil {
					return err
				} else if isDropped {
					dropped = append(dropped, write.WriteID)
				}
			}
			return nil
		})
		sources = dropped
	}
	return hasDamage, err
}

// pruneLinks must not run during a scrub. It ends early while a handoff or a report of damage may need the links,
// and returns the time until the next call.
func (d *diskSupervisor) pruneLinks(ctx context.Context) time.Duration {
	disks, startTime := d.service.options.Disks, time.Now()
	for after := (record.WriteID{}); ; {
		d.mutex.Lock()
		hasReports := d.pendingReportCount > 0 || disks.HasUncheckedReads(d.id)
		d.mutex.Unlock()
		if hasReports || d.hasCopiedParent() {
			break
		}
		var err error
		if after, err = disks.PruneLinks(ctx, d.id, after); err != nil || after == (record.WriteID{}) {
			break
		}
	}
	return max(linkPruneInterval, linkPruneFactor*time.Since(startTime))
}
