package object

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"math"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/bucket"
)

// This file has the writes of a versioned bucket. Each is conditional, and stores its source as an entry under its own
// promise before it replaces it (I26). docs/design/versioning-protocol.md has the protocol.

// errNeedsReencode ends the copy of a payload whose shard files are on too few of the available disks for I1.
var errNeedsReencode = errors.New("the object must be encoded again before its shard files can be linked")

// EnableVersioning enables the versioning of a bucket, which cannot be undone.
func (s *Store) EnableVersioning(ctx context.Context, bucketName string) error {
	// Every later version is newer than the enabling time, so one node's clock must not decide it (I13).
	return s.options.Buckets.EnableVersioning(ctx, bucketName, func(ctx context.Context) (time.Time, error) {
		return s.readSetClock(ctx, s.layout.LocateSet(0, bucketName))
	})
}

// bindRequest returns target for a write of one client request, which outlives the generation of current. requestID is
// zero for an expiry, which must end with that generation (I28).
func (s *Store) bindRequest(target quorum.Target, current bucket.Bucket, requestID uint64) quorum.Target {
	if target.RequestID = requestID; requestID != 0 {
		target.FindGeneration = func(ctx context.Context, generation uint64) uint64 {
			return s.options.Buckets.FindEquivalentGeneration(ctx, current, generation)
		}
	}
	return target
}

// locateWrite returns the target of a write that replaces the object of key. condition may be nil.
func (s *Store) locateWrite(current bucket.Bucket, key string, requestID uint64, condition quorum.Condition) quorum.Target {
	target := s.bindRequest(s.locateObject(current, key), current, requestID)
	target.Condition = condition
	if enabledMillis := current.GetVersioningMillis(); enabledMillis != 0 {
		head := target
		target.BeforeCommit = func(ctx context.Context, succession *quorum.Succession) error {
			succession.NewestMillis = max(succession.NewestMillis, enabledMillis)
			return s.archiveSource(ctx, head, enabledMillis, succession)
		}
	}
	return target
}

// archiveSource stores the source of succession, if that is an object, as an entry.
func (s *Store) archiveSource(ctx context.Context, head quorum.Target, enabledMillis int64, succession *quorum.Succession) error {
	source := &succession.Source.Record
	if source.Kind != record.KindObject {
		return nil
	}
	release, err := s.admitInlineCopy(ctx, succession.Source)
	if err != nil {
		return err
	}
	defer release()
	current, err := s.fetchPayload(ctx, head, succession.Source)
	if err != nil {
		return err
	}
	entry := succession.NewTarget(record.GetEntryKey(head.Key, record.GetVersionID(&source.Summary, enabledMillis)))
	if err = s.copyPayload(ctx, current, entry, true); err == nil {
		return s.deleteHiddenEntries(ctx, head, enabledMillis, succession)
	} else if !errors.Is(err, errNeedsReencode) {
		return err
	}
	// That can take minutes, so it holds neither the key's lock nor a promise.
	succession.ReleaseLock()
	if err := s.client.ReencodeObject(ctx, head, source); err != nil {
		return err
	}
	return quorum.ErrSourceChanged
}

// deleteHiddenEntries deletes the entries that are newer than the source of succession, if that is an object. It follows the promise.
// A failed delete or an unfinished removal has left them, and they would take effect once the source is replaced.
//
// A delete with a later promise has a higher counter, so its marker outlasts the tombstone. An earlier one is excluded only by
// a head above its counter, so the source is reproposed there first. The error is then quorum.ErrSourceChanged.
func (s *Store) deleteHiddenEntries(ctx context.Context, head quorum.Target, enabledMillis int64, succession *quorum.Succession) error {
	source := &succession.Source.Record
	if source.Kind != record.KindObject || succession.NewestMillis <= max(source.ModifiedMillis, enabledMillis) {
		return nil
	}
	sourceKey := record.GetEntryKey(head.Key, record.GetVersionID(&source.Summary, enabledMillis))
	hidden, err := s.options.Walker.ScanSet(ctx, succession.Source.Set, record.GetEntryPrefix(head.Key), sourceKey, math.MaxInt)
	if err != nil {
		return err
	}
	for _, entry := range hidden.Entries {
		// A marker has the counter of its delete, whose tombstone a reader may still find on some disk.
		if counter := entry.Record.Version.Counter; getEntryID(entry).IsMarker && counter > source.Version.Counter && counter < succession.Counter {
			// The key stays locked, so that other writes do not repropose it at the same time.
			return cmp.Or(s.client.ExcludeCounter(ctx, succession.Source.Set, head.Key, source, succession.Counter), quorum.ErrSourceChanged)
		}
		if err := s.writeTombstone(ctx, succession.NewTarget(entry.Key)); err != nil {
			return err
		}
	}
	return nil
}

// admitInlineCopy waits for the memory in which the object of read is encoded again. The request's own slot covers only a
// small object, because neither its size nor its kind shows what it replaces. While it waits, read has no shards.
func (s *Store) admitInlineCopy(ctx context.Context, read *quorum.ReadResult) (release func(), _ error) {
	size := read.Record.Size
	if size <= MaxSmallBodySize || size > MaxInlineSize {
		return func() {}, nil
	}
	if !s.inlineCopyBytes.TryAcquire(size) {
		clear(read.Payloads)
		ctx, cancel := context.WithTimeout(ctx, budgetWaitTimeout)
		defer cancel()
		if err := s.inlineCopyBytes.Acquire(ctx, size); err != nil {
			return nil, fmt.Errorf("%w: copy of a version of %d bytes: %v", ErrBusy, size, err)
		}
	}
	return func() { s.inlineCopyBytes.Release(size) }, nil
}

// fetchPayload returns the header and the inline shards of the object that read has returned, or quorum.ErrSourceChanged if they are gone.
func (s *Store) fetchPayload(ctx context.Context, target quorum.Target, read *quorum.ReadResult) (*payload, error) {
	current := s.newPayload(read.Set, target.Key, &read.Record, true)
	current.allowsOverwritten = true
	if current.complete(ctx, read.Payloads, true) == nil {
		return current, nil
	}
	err := s.readPayload(ctx, target, diskapi.DetailShard, func(fetched *payload) error {
		if current = fetched; fetched.stored.Version != read.Record.Version {
			return quorum.ErrSourceChanged
		}
		return nil
	})
	if errors.Is(err, ErrNotFound) {
		err = quorum.ErrSourceChanged
	}
	return current, err
}

// writeDeleteMarker archives the object of target, adds a marker, and deletes the head.
func (s *Store) writeDeleteMarker(ctx context.Context, target quorum.Target) (marker record.VersionID, err error) {
	archive, isMarkerStored := target.BeforeCommit, false
	target.BeforeCommit = func(ctx context.Context, succession *quorum.Succession) error {
		if err := archive(ctx, succession); err != nil {
			return err
		}
		if err := succession.AcquirePromise(ctx); err != nil {
			return err
		}
		markerMillis := max(s.client.Now().UnixMilli(), succession.GetSetClockMillis(), succession.NewestMillis+1)
		marker = record.VersionID{Millis: markerMillis, Tag: uint32(record.GetCounterTick(succession.Counter)), IsMarker: true}
		entryKey, summary := record.GetEntryKey(target.Key, marker), record.Summary{ETag: md5.Sum(nil), ModifiedMillis: marker.Millis}
		if err := succession.AnnounceChange(ctx, entryKey, nil); err != nil {
			return err
		}
		err := s.commitInline(ctx, succession.NewTarget(entryKey), &summary, new(payloadHeader), new(bytes.Buffer))
		isMarkerStored = err == nil
		return err
	}
	if err = s.writeTombstone(ctx, target); err == nil {
		return marker, nil
	} else if isMarkerStored {
		// The request has had an effect, so it is neither rejected nor repeated.
		err = fmt.Errorf("%w: %v has delete marker %v, but its deletion has failed: %v", quorum.ErrNoQuorum, target.Key, marker, err)
	}
	return record.VersionID{}, err
}

// raiseVersionTime is raiseModifiedTime in a versioned bucket. It follows the promise of write.
func (s *Store) raiseVersionTime(summary *record.Summary, write *quorum.Write) {
	priorMillis, mayChange := write.GetPriorModifiedMillis()
	if !mayChange {
		return
	}
	// commitPrepared keeps the time of a slow gateway near its set's clock. The time therefore exceeds every retired id that has expired.
	startMillis := max(summary.ModifiedMillis, write.ID.GetUnixMillis()-s.options.UploadLifetime.Milliseconds())
	summary.ModifiedMillis = chooseVersionMillis(startMillis, priorMillis, write.GetNewestVersionMillis(), max(s.client.Now().UnixMilli(), write.GetSetClockMillis()), write.GetKeyIdleTime())
}

// chooseVersionMillis is chooseModifiedMillis for a version, whose time must exceed newestMillis whatever the clocks say.
// The result is odd if an earlier version may have the same second.
func chooseVersionMillis(startMillis, priorMillis, newestMillis, nowMillis int64, keyIdleTime time.Duration) int64 {
	latestMillis := newestMillis
	if priorMillis-nowMillis <= maxInheritedSkew.Milliseconds() {
		latestMillis = max(latestMillis, priorMillis)
	}
	nextSecond := (latestMillis/millisPerSecond + 1) * millisPerSecond
	// A series of overwrites must not run ahead of the clock by a second each.
	if keyIdleTime < time.Second {
		nextSecond = min(nextSecond, nowMillis)
	}
	chosen := max(startMillis, latestMillis+1, nextSecond)
	if sharesSecond := chosen/millisPerSecond == newestMillis/millisPerSecond; sharesSecond != (chosen%2 == 1) {
		chosen++
	}
	return chosen
}

// setVersion sets the fields that depend on the object's bucket.
func (i *Info) setVersion(current bucket.Bucket) {
	if enabledMillis := current.GetVersioningMillis(); enabledMillis != 0 {
		i.IsVersioned, i.VersionID = true, record.GetVersionID(&i.Summary, enabledMillis)
	}
}
