package reservation

import (
	"sync"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

const (
	// contentionWindow is the time within which a second write makes a key contended, and the lifetime of its payload.
	contentionWindow = 3 * time.Second
	// maxContendedBytes bounds ContendedPayloads, in which each payload also counts as contendedOverheadBytes.
	maxContendedBytes      = 4 << 20
	contendedOverheadBytes = 160
)

// ContendedPayloads keeps the recent payloads of keys that are overwritten in quick succession. The winner of a read
// of such a key is often on too few disks to decode, and is overwritten before the reader can ask for the other shards.
// Only the committer changes it.
type ContendedPayloads struct {
	// queue lists the payloads, oldest first.
	queue []contendedPayload
	size  int

	mutex    sync.Mutex // Guards payloads.
	payloads map[record.WriteID]diskapi.Payload
}

type contendedPayload struct {
	id      record.WriteID
	size    int
	addedAt time.Time
}

// Add retains the slices of payload.
func (c *ContendedPayloads) Add(id record.WriteID, payload diskapi.Payload) {
	size := len(payload.Header) + len(payload.Shard) + contendedOverheadBytes
	c.queue, c.size = append(c.queue, contendedPayload{id, size, time.Now()}), c.size+size
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.payloads == nil {
		c.payloads = map[record.WriteID]diskapi.Payload{}
	}
	c.payloads[id] = payload
}

// RemoveExpired drops the oldest payloads beyond maxContendedBytes or contentionWindow.
func (c *ContendedPayloads) RemoveExpired() {
	for len(c.queue) > 0 && (c.size > maxContendedBytes || time.Since(c.queue[0].addedAt) > contentionWindow) {
		c.mutex.Lock()
		delete(c.payloads, c.queue[0].id)
		c.mutex.Unlock()
		c.queue, c.size = c.queue[1:], c.size-c.queue[0].size
	}
}

// Get returns a payload, whose slices the caller must not change.
func (c *ContendedPayloads) Get(id record.WriteID) (diskapi.Payload, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	payload, found := c.payloads[id]
	return payload, found
}
