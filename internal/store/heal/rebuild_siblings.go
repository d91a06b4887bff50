package heal

import (
	"context"
	"time"

	"shardwalk/internal/disk/diskapi"
)

// A node may have several disks of one set, its siblings. If they lack the same payload, one read of k shards rebuilds
// all of them. That affects only speed: each disk still lists, retries and confirms its own payloads.

// siblingTimeout bounds what a sibling whose drive hangs adds to the start of a rebuild.
const siblingTimeout = time.Second

// listRebuildingSiblings returns the siblings that are in a rebuild pass, and lack the payload of item too.
func (d *diskSupervisor) listRebuildingSiblings(ctx context.Context, item *diskapi.Change) (siblings []*diskSupervisor) {
	for _, other := range *d.service.supervisors.Load() {
		if other == d || other.id.Set != d.id.Set || other.rebuildPassCount.Load() == 0 {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, siblingTimeout)
		isMissing, err := d.service.options.Disks.IsPayloadMissing(ctx, other.id, item.Record.Version.WriteID)
		if cancel(); err == nil && isMissing {
			siblings = append(siblings, other)
		}
	}
	return siblings
}

// rebuildWithSiblings reports whether it has rebuilt the payload on the own disk, together with at least one sibling.
// After any failure the caller rebuilds it alone, so the fault of a sibling decides nothing about this disk.
func (d *diskSupervisor) rebuildWithSiblings(ctx context.Context, item *diskapi.Change) bool {
	siblings := d.listRebuildingSiblings(ctx, item)
	if len(siblings) == 0 {
		return false
	}
	rebuilt, _ := d.rebuildOnDisks(ctx, item, nil, append(siblings, d))
	return rebuilt.Has(d.id.Index)
}
