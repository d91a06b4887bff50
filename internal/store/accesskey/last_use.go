package accesskey

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"shardwalk/internal/system/timing"
)

const (
	// lastUseSuffix follows the id in the name of the record that holds a key's last use, in RFC 3339. It is
	// separate from the key's record, so that writing it can never undo a rotation.
	lastUseSuffix = "/used"
	// lastUseResolution is how far a stored last use may lag. It bounds the writes for a key in constant use.
	lastUseResolution = 10 * time.Minute
	// maxSaveInterval bounds the random time between two checks. Nodes check at different times, so that most
	// find the record already written.
	maxSaveInterval = 5 * time.Second
)

// parseLastUse returns the zero time for a key that was never used.
func parseLastUse(values map[string][]byte, id string) time.Time {
	lastUse, _ := time.Parse(time.RFC3339, string(values[id+lastUseSuffix]))
	return lastUse
}

// SaveLastUses stores the times that getLastUses returns by key id, so that they outlast a restart. It runs until ctx ends.
func (c *Cache) SaveLastUses(ctx context.Context, getLastUses func() map[string]time.Time) {
	saved := map[string]time.Time{}
	for {
		if !timing.Sleep(ctx, maxSaveInterval-rand.N(maxSaveInterval/2)) {
			return
		}
		lastUses := getLastUses()
		maps.DeleteFunc(lastUses, func(id string, lastUse time.Time) bool {
			return id == c.rootID || lastUse.Sub(saved[id]) < lastUseResolution
		})
		if len(lastUses) == 0 {
			continue
		}
		if err := c.store.writeLastUses(ctx, lastUses, saved); err != nil {
			c.store.logger.Debug("the last use of the access keys will be stored later", "error", err)
		}
	}
}

// writeLastUses updates the stored times that lag behind lastUses, and enters the result in saved.
func (s *Store) writeLastUses(ctx context.Context, lastUses, saved map[string]time.Time) error {
	values, err := s.records.ReadValues(ctx)
	if err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(lastUses)) {
		if stored := parseLastUse(values, id); lastUses[id].Sub(stored) < lastUseResolution {
			saved[id] = stored
			continue
		}
		if isRevoked := values[id] == nil; !isRevoked {
			if err := s.records.WriteValue(ctx, id+lastUseSuffix, lastUses[id].AppendFormat(nil, time.RFC3339)); err != nil {
				return fmt.Errorf("access key %s: %w", id, err)
			}
		}
		saved[id] = lastUses[id]
	}
	return nil
}
