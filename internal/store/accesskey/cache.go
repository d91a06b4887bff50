package accesskey

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/system/timing"
)

const (
	// MaxStaleness bounds the time for which a node accepts a rotated or revoked secret.
	MaxStaleness = 5 * time.Second
	// refreshAge starts a refresh early enough that requests with a known key do not wait for it.
	refreshAge = time.Second
	// minRefreshInterval bounds the disk reads that requests with unknown keys or wrong signatures can cause.
	minRefreshInterval = 250 * time.Millisecond
)

// Cache implements sigv4.KeyStore. It holds all keys, so a request never reads a record of its own, and it
// reads nothing while only the root key is in use.
type Cache struct {
	// MayExtendHandoffWait, if set, lets a lookup repeat a read that a switch has interrupted. It is that of quorum.Client.
	MayExtendHandoffWait func(waitTime time.Duration) bool

	store   *Store
	rootID  string
	rootKey sigv4.Key
	current atomic.Pointer[snapshot]
	// requests hands each new pending refresh to Run.
	requests chan *refresh

	mutex sync.Mutex // guards pending
	// pending is the refresh that has been requested and has not started.
	pending *refresh
}

type snapshot struct {
	keys         map[string]sigv4.Key
	descriptions map[string]string
	// readStart is on the monotonic clock.
	readStart time.Time
	// epoch is the result of Store.GetEpoch at readStart.
	epoch uint64
}

// refresh is one read of the keys. result and err are valid once done is closed.
type refresh struct {
	done   chan struct{}
	result *snapshot
	err    error
}

// NewCache returns an empty cache. Lookups of keys other than the root key need Run.
func NewCache(store *Store, rootID, rootSecret string) *Cache {
	rootKey := sigv4.Key{Secret: rootSecret, Permissions: sigv4.Permissions{Admin: true}}
	return &Cache{store: store, rootID: rootID, rootKey: rootKey, requests: make(chan *refresh, 1)}
}

// LookupKey implements sigv4.KeyStore. It reports an id as unknown only after a read that began after the call.
func (c *Cache) LookupKey(ctx context.Context, id string) (sigv4.Key, error) {
	if id == c.rootID {
		return c.rootKey, nil
	}
	if cached := c.current.Load(); cached != nil {
		age := time.Since(cached.readStart)
		if key, found := cached.keys[id]; found && age < MaxStaleness && cached.epoch == c.store.GetEpoch() {
			if age >= refreshAge {
				c.requestRefresh()
			}
			return key, nil
		}
	}
	return c.reloadKey(ctx, id)
}

// reloadKey implements sigv4.Key.Reload.
func (c *Cache) reloadKey(ctx context.Context, id string) (sigv4.Key, error) {
	for startTime := time.Now(); ; {
		key, err := c.waitForKey(ctx, id)
		if err == nil && !time.Now().Before(key.ValidUntil) {
			continue // The process was paused during the read, or after it.
		}
		isInterrupted := errors.Is(err, diskapi.ErrMoving) || errors.Is(err, context.DeadlineExceeded)
		if !isInterrupted || ctx.Err() != nil || c.MayExtendHandoffWait == nil || !c.MayExtendHandoffWait(time.Since(startTime)) {
			return key, err
		}
	}
}

// waitForKey returns the key from the next refresh.
func (c *Cache) waitForKey(ctx context.Context, id string) (sigv4.Key, error) {
	next := c.requestRefresh()
	select {
	case <-next.done:
	case <-ctx.Done():
		return sigv4.Key{}, ctx.Err()
	}
	if next.err != nil {
		return sigv4.Key{}, next.err
	}
	key, found := next.result.keys[id]
	if !found {
		return sigv4.Key{}, sigv4.ErrUnknownAccessKey
	}
	return key, nil
}

// GetDescription returns the description of a key that is in the cache, or "". It reads nothing.
func (c *Cache) GetDescription(id string) string {
	if id == c.rootID {
		return "root key"
	}
	if cached := c.current.Load(); cached != nil {
		return cached.descriptions[id]
	}
	return ""
}

func (c *Cache) requestRefresh() *refresh {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending == nil {
		c.pending = &refresh{done: make(chan struct{})}
		c.requests <- c.pending // The buffer is empty whenever pending is nil.
	}
	return c.pending
}

// Run performs the requested refreshes until ctx ends.
func (c *Cache) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case next := <-c.requests:
			c.mutex.Lock()
			c.pending = nil
			c.mutex.Unlock()
			if next.result, next.err = c.readSnapshot(ctx); next.err == nil {
				c.current.Store(next.result)
			}
			close(next.done)
		}
		if !timing.Sleep(ctx, minRefreshInterval) {
			return
		}
	}
}

func (c *Cache) readSnapshot(ctx context.Context) (*snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, MaxStaleness)
	defer cancel()
	result := &snapshot{keys: map[string]sigv4.Key{}, descriptions: map[string]string{}, readStart: time.Now(), epoch: c.store.GetEpoch()}
	keys, err := c.store.readKeys(ctx)
	for id, key := range keys {
		result.descriptions[id] = key.Description
		if !key.IsDisabled {
			result.keys[id] = sigv4.Key{Secret: key.Secret, Permissions: key.buildPermissions(), ValidUntil: result.readStart.Add(MaxStaleness), Reload: c.reloadKey}
		}
	}
	return result, err
}
