package object

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/replication/walk"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/system/timing"
)

const (
	// removalTimeout bounds the steps of a removal that other requests or full disks make it repeat. A re-encoding does not count.
	removalTimeout      = 30 * time.Second
	removalSpaceBackoff = 200 * time.Millisecond
	// maxRemovalReencodes bounds the re-encodings of one removal while disks keep failing.
	maxRemovalReencodes = 3
	// retiredIDMargin is how much longer than Options.UploadLifetime a retired id is kept. It covers the age that
	// raiseVersionTime allows a new version.
	retiredIDMargin = 48 * time.Hour
)

// errStepOutdated makes a removal read the key again.
var errStepOutdated = errors.New("another request has changed the versions of the key")

// Removal has the options of RemoveVersion.
type Removal struct {
	// Authorize, if set, is called before anything is removed from a versioned bucket. Its error is returned.
	Authorize func() error
	// Condition, if set, receives the record of the version, which is absent if there is none. Its error is returned.
	Condition quorum.Condition
	// KeepsCurrent makes the removal fail with ErrVersionIsCurrent if the version is the current object, or the newest
	// marker of a key that has other versions.
	KeepsCurrent bool
}

// RemoveVersion removes a version or a delete marker for good. If it was the newest, the one before it becomes current.
// It succeeds if there is no such version. In an unversioned bucket, the version "null" is the object.
//
// Until a removal has succeeded, its version can disappear and return.
func (s *Store) RemoveVersion(ctx context.Context, bucketName, key string, id record.VersionID, options Removal) error {
	requestID := quorum.NewRequestID()
	return s.options.Buckets.WithBucket(ctx, bucketName, func(current bucket.Bucket) error {
		if !current.IsVersioned() {
			return s.removeUnversioned(ctx, current, key, requestID, id, options)
		}
		removal := versionRemoval{store: s, options: options, bucket: current, head: s.bindRequest(s.locateObject(current, key), current, requestID), id: id}
		removal.head.IsRemoval = true
		return removal.run(ctx)
	})
}

func (s *Store) removeUnversioned(ctx context.Context, current bucket.Bucket, key string, requestID uint64, id record.VersionID, options Removal) error {
	if id.IsNull() && !options.KeepsCurrent {
		_, err := s.deleteFromBucket(ctx, current, key, requestID, options.Condition)
		return err
	}
	// The read finds out whether versioning has been enabled since the bucket was cached.
	head, err := s.readRecord(ctx, s.locateObject(current, key), diskapi.DetailRecord)
	if err == nil && id.IsNull() && head.Record.Kind == record.KindObject {
		return ErrVersionIsCurrent
	}
	return err
}

// versionRemoval is one call of RemoveVersion in a versioned bucket.
type versionRemoval struct {
	store   *Store
	options Removal
	bucket  bucket.Bucket
	head    quorum.Target
	id      record.VersionID

	// confirm, if set, is called between the promise and the commit of the deletion of the entry. Its error is returned.
	// entryVersion is then the only record of the entry that the removal deletes.
	confirm      func(context.Context) error
	entryVersion record.Version
	// mayHaveDeleted is set once a deletion of the entry may have reached a disk.
	mayHaveDeleted bool

	deadline      time.Time
	reencodeCount int
}

func (r *versionRemoval) run(ctx context.Context) error {
	// The read precedes every refusal, because it finds out whether the cached bucket is still valid.
	head, err := r.readHead(ctx)
	if err == nil && r.options.Authorize != nil {
		err = r.options.Authorize()
	}
	// Every write before the enabling has the id "null". No other id is reused, so its removal cannot undo a later write (I10).
	if err == nil && r.id.IsNull() {
		err = r.store.options.Buckets.ConfirmVersioning(ctx, r.bucket)
	}
	if err != nil {
		return err
	} else if r.options.Condition == nil {
		return r.runSteps(ctx, head)
	}
	version, err := r.readVersionRecord(ctx, head)
	if err != nil {
		return err
	}
	// The condition needs no promise, because a version never changes.
	refusal := r.options.Condition(version)
	if refusal != nil && version.Kind == record.KindObject {
		return refusal
	}
	// The absence of a version counts as its removal, and may be due to an unfinished one, after which it can still return.
	return cmp.Or(r.runSteps(ctx, head), refusal)
}

func (r *versionRemoval) runSteps(ctx context.Context, head *record.Record) error {
	for r.deadline = time.Now().Add(removalTimeout); ; {
		err := r.runStep(ctx, head)
		isFull := errors.Is(err, diskapi.ErrFull)
		if !isFull && !errors.Is(err, errStepOutdated) && !errors.Is(err, quorum.ErrSourceChanged) && !errors.Is(err, quorum.ErrOvertaken) {
			return err
		}
		if time.Now().After(r.deadline) || isFull && !timing.Sleep(ctx, removalSpaceBackoff) {
			return fmt.Errorf("%w: removal of version %v of %v: %w", quorum.ErrNoQuorum, r.id, r.head.Key, err)
		}
		if head, err = r.readHead(ctx); err != nil {
			return err
		}
	}
}

func (r *versionRemoval) readHead(ctx context.Context) (*record.Record, error) {
	stored, err := r.store.readRecord(ctx, r.head, diskapi.DetailRecord)
	if err != nil {
		return nil, err
	}
	return &stored.Record, nil
}

// readVersionRecord returns head or the entry of the version.
func (r *versionRemoval) readVersionRecord(ctx context.Context, head *record.Record) (*record.Record, error) {
	if r.isRemovedVersion(head) {
		return head, nil
	}
	stored, err := r.store.readRecord(ctx, locateEntry(r.head, r.id), diskapi.DetailRecord)
	if err != nil {
		return nil, err
	}
	return &stored.Record, nil
}

func (r *versionRemoval) isRemovedVersion(head *record.Record) bool {
	return head.Kind == record.KindObject && getHeadID(r.bucket, head) == r.id
}

// runStep returns nil once the version is gone for good, and errStepOutdated if it needs another step.
func (r *versionRemoval) runStep(ctx context.Context, head *record.Record) error {
	isLive := head.Kind == record.KindObject
	if isLive && !r.isRemovedVersion(head) {
		return r.removeEntry(ctx, head)
	}
	expected, err := r.findSuccessor(ctx, isLive)
	if err != nil {
		return err
	}
	// A writer with a higher promise may have archived the removed head again before it lost, so its entry needs a later tombstone.
	if err = r.replaceHead(ctx, isLive, expected); err == nil && (isLive || expected.replacesVersion()) {
		return errStepOutdated
	}
	return err
}

// removeEntry removes the version while head is another object.
func (r *versionRemoval) removeEntry(ctx context.Context, head *record.Record) error {
	client, entry := r.store.client, locateEntry(r.head, r.id)
	// The tombstone of an invented id would raise the time of the key's next version.
	if r.id.Compare(getHeadID(r.bucket, head)) > 0 {
		if newestMillis, err := client.ReadNewestVersionMillis(ctx, r.head); err != nil || r.id.Millis > newestMillis {
			return err
		}
	}
	// Every write that may still archive the version has a lower counter than the head.
	client.ObserveCounter(head.Version.Counter)
	entry.IsRemoval = true
	if r.confirm != nil {
		entry.Condition = requireExaminedVersion(r.entryVersion)
	}
	if r.needsAnnouncement() {
		entry.BeforeCommit = r.confirmAnnouncedDeletion
	}
	tombstone, err := client.WriteRecord(ctx, entry, record.KindTombstone, nil)
	// Any promotion of an expired version has decided its announcement first, and another expiry was due in either order.
	if err != nil || r.confirm != nil {
		return err
	}
	// Another removal may have chosen the entry for its promotion. It had its promise before that.
	// So had an expiry that has counted the version.
	settled, err := client.SettleAnnouncements(ctx, r.head)
	if err != nil || settled.Record.Version == head.Version {
		return err
	}
	if settled.Record.Kind != record.KindObject || r.isRemovedVersion(&settled.Record) {
		return errStepOutdated
	}
	stored, err := r.store.readRecord(ctx, entry, diskapi.DetailRecord)
	if err == nil && stored.Record.Version != tombstone {
		return errStepOutdated
	}
	return err
}

// needsAnnouncement reports whether the deletion of the entry is valid only for the present state of the key. A marker
// that has become current must not vanish, and a version that has ceased to be due must not expire.
func (r *versionRemoval) needsAnnouncement() bool { return r.id.IsMarker || r.confirm != nil }

// confirmAnnouncedDeletion is the quorum.Target.BeforeCommit of an entry, whose promise is the announcement. Whoever replaces the
// head or removes a version after these checks finds it, and decides the deletion first.
func (r *versionRemoval) confirmAnnouncedDeletion(ctx context.Context, succession *quorum.Succession) error {
	// Safety needs only the second check. The first avoids an announcement without a commit, for which other requests would wait.
	if err := r.requireLiveHead(ctx, succession); err != nil {
		return err
	}
	if err := succession.AcquirePromise(ctx); err != nil {
		return err
	}
	if err := r.requireLiveHead(ctx, succession); err != nil || r.confirm == nil {
		return err
	}
	return r.confirm(ctx)
}

// requireLiveHead fails unless the key has a current object that no write with an earlier promise can still replace.
func (r *versionRemoval) requireLiveHead(ctx context.Context, succession *quorum.Succession) error {
	head, err := succession.SettleKey(ctx, r.head)
	if err == nil && head.Record.Kind != record.KindObject {
		return errStepOutdated
	}
	return err
}

// successor describes what a key has once the version is removed.
type successor struct {
	// entry is the newest remaining entry. Its key is empty if there is none.
	entry walk.Entry
	// isNewest is set if the removed version is the key's newest.
	isNewest bool
}

func (s successor) isObject() bool { return s.entry.Key != "" && !getEntryID(s.entry).IsMarker }

// replacesVersion reports whether the promotion of the entry is what removes the version from the client's view.
func (s successor) replacesVersion() bool { return s.isNewest && s.isObject() }

// findSuccessor is for a head that is the removed version if isLive is set, and otherwise absent.
func (r *versionRemoval) findSuccessor(ctx context.Context, isLive bool) (next successor, err error) {
	ownKey, start := record.GetEntryKey(r.head.Key, r.id), record.GetEntryPrefix(r.head.Key)
	if isLive {
		start = ownKey
	}
	entries, err := r.store.scanEntries(ctx, r.head, start, 2)
	if err != nil {
		return next, err
	}
	if next.isNewest = isLive; len(entries) != 0 && entries[0].Key == ownKey {
		next.isNewest, entries = true, entries[1:]
	}
	if len(entries) != 0 {
		next.entry = entries[0]
	}
	if r.options.KeepsCurrent && next.isNewest && (!r.id.IsMarker || len(entries) != 0) {
		return next, ErrVersionIsCurrent
	}
	return next, nil
}

// replaceHead removes the version under a promise on the head, and commits its successor there. The successor keeps its entry.
func (r *versionRemoval) replaceHead(ctx context.Context, isLive bool, expected successor) (err error) {
	target := r.head
	target.KeepsNewest, target.RemovedEntry = !expected.isNewest, record.GetEntryKey(r.head.Key, r.id)
	target.Condition = func(source *record.Record) error {
		if (source.Kind == record.KindObject) != isLive || isLive && !r.isRemovedVersion(source) {
			return errStepOutdated
		}
		return nil
	}
	var counter uint64
	target.BeforeCommit = func(ctx context.Context, succession *quorum.Succession) error {
		if expected.isObject() {
			if err := r.checkPromotionTime(target, succession); err != nil {
				return err
			}
		}
		counter = succession.Counter
		return r.deleteEntryUnderPromise(ctx, succession, expected)
	}
	if !expected.isObject() {
		err = r.store.writeTombstone(ctx, target)
	} else {
		err = r.promoteEntry(ctx, target, expected.entry.Key, &counter)
	}
	if quorum.IsRejected(err) {
		return errStepOutdated
	}
	return err
}

// checkPromotionTime returns errStepOutdated, and sets MinWriteMillis for the next step, if target lacks the time of the set's clock.
// Lifecycle rules count the age of a promoted version from the time in its write id (I28).
func (r *versionRemoval) checkPromotionTime(target quorum.Target, succession *quorum.Succession) error {
	if setClockMillis := succession.GetSetClockMillis(); setClockMillis != 0 && target.MinWriteMillis == 0 {
		r.head.MinWriteMillis = setClockMillis
		return errStepOutdated
	}
	return nil
}

// deleteEntryUnderPromise fails with errStepOutdated unless the head that the removal has prepared is still the right one.
func (r *versionRemoval) deleteEntryUnderPromise(ctx context.Context, succession *quorum.Succession, expected successor) error {
	isLive := succession.Source.Record.Kind == record.KindObject
	checkSuccessor := func() (successor, error) {
		next, err := r.findSuccessor(ctx, isLive)
		if err == nil && (next.isObject() || expected.isObject()) && (next.entry.Key != expected.entry.Key || next.isNewest != expected.isNewest) {
			err = errStepOutdated
		}
		return next, err
	}
	if err := succession.AcquirePromise(ctx); err != nil {
		return err
	}
	next, err := checkSuccessor()
	if err != nil || r.id.Millis > succession.NewestMillis {
		return err
	}
	if r.confirm != nil {
		if err := r.confirm(ctx); err != nil {
			return err
		}
	}
	entryKey := record.GetEntryKey(r.head.Key, r.id)
	// Nothing else would keep the next version's time above this one's once the tombstone is purged.
	if next.isNewest && !r.id.IsNull() {
		retired := succession.NewTarget(record.GetRetiredIDKey(entryKey))
		retired.MinWriteMillis = succession.GetRemovalClockMillis() // The block API reports it as the time of the removal.
		if _, err := r.store.client.WriteRecord(ctx, retired, record.KindValue, nil); err != nil {
			return err
		}
	}
	if err := r.store.deleteHiddenEntries(ctx, r.head, r.bucket.GetVersioningMillis(), succession); err != nil {
		return err
	}
	// The promotion hides the entry, and the next step deletes it. In the opposite order, an interrupted removal of a marker
	// would leave the key with neither the marker nor an object.
	if !isLive && next.replacesVersion() {
		return nil
	}
	if r.needsAnnouncement() {
		stored, err := r.store.readRecord(ctx, succession.NewTarget(entryKey), diskapi.DetailRecord)
		if err == nil && stored.Record.Kind == record.KindObject {
			err = succession.AnnounceChange(ctx, entryKey, stored)
		}
		if err != nil {
			return err
		}
	}
	r.mayHaveDeleted = true
	return r.store.writeTombstone(ctx, succession.NewTarget(entryKey))
}

// promoteEntry commits the object of an entry to target. counter is set by target.BeforeCommit.
func (r *versionRemoval) promoteEntry(ctx context.Context, target quorum.Target, entryKey record.Key, counter *uint64) error {
	store, entry := r.store, quorum.Target{Set: r.head.Set, Key: entryKey, BucketGeneration: r.head.BucketGeneration}
	stored, err := store.readRecord(ctx, entry, diskapi.DetailShard)
	if err != nil {
		return err
	} else if stored.Record.Kind != record.KindObject {
		return errStepOutdated
	}
	release, err := store.admitInlineCopy(ctx, stored)
	if err != nil {
		return err
	}
	defer release()
	promoted, err := store.fetchPayload(ctx, entry, stored)
	if err != nil {
		return err
	}
	// Other content was confirmed since the version was first written, so it is no rewrite. A client may have the date of the removed version.
	promoted.header.provenance = provenance{endMillis: max(store.client.Now().UnixMilli(), r.id.Millis) + millisPerSecond}
	err = store.copyPayload(ctx, promoted, target, true)
	if errors.Is(err, errNeedsReencode) && r.reencodeCount < maxRemovalReencodes {
		// No lock of the head is held here, so writes of the key go on.
		if err = store.client.ReencodeObject(ctx, entry, &stored.Record); err == nil {
			r.reencodeCount, r.deadline, err = r.reencodeCount+1, time.Now().Add(removalTimeout), errStepOutdated
		}
	}
	if err == nil && stored.Record.PartCount != 0 {
		r.deleteCompletionMarkers(ctx, *counter)
	}
	return err
}

// deleteCompletionMarkers deletes the marker that the disks store with any multipart object, which no upload's end would
// delete for a promotion. After an error it stays, and only takes space.
func (r *versionRemoval) deleteCompletionMarkers(ctx context.Context, counter uint64) {
	start, end := record.GetCompletionKey(r.head.Key, record.Version{Counter: counter}), record.GetCompletionKey(r.head.Key, record.Version{Counter: counter + 1})
	markers, _ := r.store.options.Walker.ScanSet(ctx, r.head.Set, start, end, 1)
	for _, marker := range markers.Entries {
		_ = r.store.writeTombstone(ctx, quorum.Target{Set: r.head.Set, Key: marker.Key})
	}
}

// expireRetiredIDs deletes the retired ids of a set that are older than any new version can be.
func (s *Store) expireRetiredIDs(ctx context.Context, set layout.SetIndex, readClock func() (time.Time, error)) error {
	return s.visitRecords(ctx, set, record.SpaceRetiredID, func(retired walk.Entry) (record.Key, error) {
		now, err := readClock()
		if err == nil && now.Sub(time.UnixMilli(getEntryID(retired).Millis)) > s.options.UploadLifetime+retiredIDMargin {
			err = s.writeTombstone(ctx, quorum.Target{Set: set, Key: retired.Key})
		}
		return record.Successor(retired.Key), err
	})
}
