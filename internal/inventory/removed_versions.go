package inventory

import (
	"context"
	"slices"
	"strings"
	"time"

	"shardwalk/internal/listing/blockclient"
)

// removedVersions are the keys whose newest version was removed before the end of a pass. Such a key has an older version
// again, with its original time, so no row shows that it had other content in between.
type removedVersions struct {
	Keys []removedVersion `json:"keys,omitempty"`
	// Reason, unless it is empty, says why Keys may lack some.
	Reason string `json:"reason,omitempty"`
}

type removedVersion struct {
	Key       string    `json:"key"`
	RemovedAt time.Time `json:"removed_at"`
}

// fetchRemovedVersions follows the end of pass. Its failure does not fail the pass.
func fetchRemovedVersions(ctx context.Context, pass *blockclient.Pass) (removed removedVersions) {
	reply, err := pass.FetchRemovals(ctx)
	if err != nil {
		return removedVersions{Reason: err.Error()}
	} else if reply.IsPartial {
		removed.Reason = "too many versions were removed recently"
	}
	for _, removal := range reply.Removals {
		removed.Keys = append(removed.Keys, removedVersion{removal.Name, time.UnixMilli(removal.TimeMillis).UTC()})
	}
	return removed
}

// listRevertedNames returns, in ascending order, the names whose newest version may have been removed since the older listing.
func (c *comparison) listRevertedNames() (names []string) {
	rule := c.newRewriteRule()
	if !rule.isEnabled {
		return nil
	}
	for _, removed := range c.newer.GetPassEnd().removedVersions.Keys {
		if removed.RemovedAt.UnixMilli() >= rule.sinceMillis && strings.HasPrefix(removed.Key, c.newer.GetPrefix()) {
			names = append(names, removed.Key[getNameOffset(c.newer):])
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// ExplainUnknownRemovals says why the pass may not know every key whose newest version was removed, or returns "".
func (e *PassEnd) ExplainUnknownRemovals() string { return e.removedVersions.Reason }
