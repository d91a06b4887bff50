package bucket

import (
	"context"
	"errors"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"shardwalk/internal/cluster/coalesce"
	"shardwalk/internal/system/timing"
)

const (
	// settingsLifetime is how long a read of a bucket's settings is used, from its start. A change waits that long before
	// it is acknowledged, so no node has to be told, and no clocks are compared (journal/decisions/writes/bucket-settings.md).
	settingsLifetime    = time.Second
	settingsReadTimeout = 5 * time.Second
	recentBucketTimeout = 250 * time.Millisecond
	maxRecentCount      = 1024
	// Unauthorized callers may start this many reads a second. Invented names have a limit of their own, so that
	// they do not exclude the buckets that this node has seen.
	knownNameReadRate, unknownNameReadRate = 1000, 100
)

// ErrTooManyLookups means that unauthorized callers have asked for the settings of too many buckets. The client may retry.
var ErrTooManyLookups = errors.New("too many lookups of bucket settings")

// settingsCache holds the latest read of each name, also if it has failed or found no bucket.
type settingsCache struct {
	reads                    *lru.Cache[string, settingsRead]
	singleFlight             coalesce.SingleFlight[string, settingsRead]
	knownNames, unknownNames *rate.Limiter
}

type settingsRead struct {
	// settings and exists are those of the last successful read if err is set.
	settings Settings
	exists   bool
	err      error
	// The result may be given to a caller that arrived before expiryTime.
	expiryTime time.Time
}

func newSettingsCache() *settingsCache {
	cache := &settingsCache{
		knownNames: rate.NewLimiter(knownNameReadRate, knownNameReadRate), unknownNames: rate.NewLimiter(unknownNameReadRate, unknownNameReadRate),
	}
	cache.reads, _ = lru.New[string, settingsRead](maxRecentCount) // It fails only for a size below 1.
	return cache
}

// GetRecentSettings returns the settings of a bucket, which reflect every acknowledged change and deletion. A missing
// bucket has none. All callers share about one read for each settingsLifetime. With an error, it returns the last known settings.
func (s *Store) GetRecentSettings(ctx context.Context, name string, isAuthorized bool) (Settings, error) {
	arrivalTime, cache := time.Now(), s.recentSettings
	current, _ := cache.reads.Get(name)
	// A shared read may have started too long before this call. The next one cannot have.
	for !arrivalTime.Before(current.expiryTime) {
		limiter := cache.unknownNames
		if _, isCached := s.cache.Load(name); isCached || current.exists {
			limiter = cache.knownNames
		}
		if !isAuthorized && !limiter.Allow() {
			return current.settings, ErrTooManyLookups
		}
		renewed, err := cache.singleFlight.Do(ctx, name, func() (settingsRead, error) { return s.readSettings(context.WithoutCancel(ctx), name), nil })
		if err != nil {
			return current.settings, err
		}
		current = renewed
	}
	return current.settings, current.err
}

// WithRecentBucket is WithBucket for an operation that may ask no disk, and so would never meet the fence of a deletion.
// It passes no bucket that was deleted over settingsLifetime ago, unless its record cannot be read within recentBucketTimeout.
func (s *Store) WithRecentBucket(ctx context.Context, name string, operation func(Bucket) error) error {
	readContext, cancel := context.WithTimeout(ctx, recentBucketTimeout)
	defer cancel()
	_, _ = s.GetRecentSettings(readContext, name, true) // The read outlasts readContext, and serves the next caller.
	return s.WithBucket(ctx, name, operation)
}

// readSettings also drops a cached bucket that has been deleted.
func (s *Store) readSettings(ctx context.Context, name string) settingsRead {
	ctx, cancel := context.WithTimeout(ctx, settingsReadTimeout)
	defer cancel()
	read := settingsRead{expiryTime: time.Now().Add(settingsLifetime)}
	cached, isCached := s.cache.Load(name)
	current, err := s.Get(ctx, name)
	if isCached && (errors.Is(err, ErrNotFound) || err == nil && current.ID != cached.(cachedBucket).ID) {
		s.cache.CompareAndDelete(name, cached)
	}
	if err == nil {
		read.settings, read.exists = current.Settings, true
	} else if !errors.Is(err, ErrNotFound) {
		read, _ = s.recentSettings.reads.Peek(name)
		read.err, read.expiryTime = err, time.Now().Add(settingsLifetime)
	}
	s.recentSettings.reads.Add(strings.Clone(name), read) // name may be part of a long request line.
	return read
}

// waitForRecentSettings follows a decision. It returns once no node uses a read that may have missed it.
func waitForRecentSettings(ctx context.Context) error {
	if !timing.Sleep(ctx, settingsLifetime) {
		return ctx.Err()
	}
	return nil
}
