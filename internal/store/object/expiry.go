package object

import (
	"context"
	"errors"
	"fmt"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/bucket"
)

// This file has the scans and deletions of lifecycle rules. Each takes the generation of the bucket in which the rules
// were read, and fails with diskapi.ErrBucketFenced once they have changed (I28).

// historyPageSize is the number of one key's entries that a scan returns.
const historyPageSize = 128

// ErrNotExpired means that nothing was deleted, because what was examined has changed.
var ErrNotExpired = errors.New("the examined record has changed")

// ExaminedKind selects the records of ScanForExpiry.
type ExaminedKind uint8

// The kinds of records.
const (
	ExaminedObject ExaminedKind = iota
	ExaminedEntry
	ExaminedUpload
)

// Examined is a current object, an entry or an upload, as a scan has found it.
type Examined struct {
	Key string
	// VersionID is set in a versioned bucket, and UploadID for an upload.
	VersionID record.VersionID
	UploadID  string
	Size      int64
	// StoredMillis is the later of the record's time and that of its write. An object has the time at which its upload
	// began, and an entry is written when its version becomes noncurrent.
	StoredMillis int64

	version record.Version
}

func examineRecord(key string, id record.VersionID, stored *record.Record) Examined {
	return Examined{Key: key, VersionID: id, Size: stored.Size, StoredMillis: max(stored.ModifiedMillis, stored.Version.WriteID.GetUnixMillis()), version: stored.Version}
}

// ScanForExpiry returns up to limit records of set whose object keys start with prefix. cursor is empty for the first
// page, and next is empty after the last.
func (s *Store) ScanForExpiry(ctx context.Context, current bucket.Bucket, set layout.SetIndex, kind ExaminedKind, prefix string, cursor record.Key, limit int) (page []Examined, next record.Key, err error) {
	start := [...]record.Key{
		ExaminedObject: record.NewKey(record.SpaceObject, current.ID, prefix),
		ExaminedEntry:  record.NewKey(record.SpaceObject, record.GetEntryBucket(current.ID), record.EscapeName(prefix)),
		ExaminedUpload: newUploadKey(current.ID, prefix),
	}[kind]
	result, err := s.options.Walker.ScanSet(ctx, set, max(start, cursor), record.PrefixEnd(start), limit)
	if err != nil {
		return nil, "", err
	}
	for _, entry := range result.Entries {
		next = record.Successor(entry.Key)
		switch kind {
		case ExaminedObject:
			page = append(page, examineRecord(entry.Key.Name(), getHeadID(current, &entry.Record), &entry.Record))
		case ExaminedEntry:
			if key, id, isEntry := record.ParseEntryName(entry.Key.Name()); isEntry {
				page = append(page, examineRecord(key, id, &entry.Record))
			}
		case ExaminedUpload:
			upload, err := decodeUpload(entry.Key, entry.Record.Value)
			if err != nil {
				return nil, "", err
			}
			page = append(page, Examined{Key: upload.Key, UploadID: upload.ID, StoredMillis: upload.Initiated.UnixMilli()})
		}
	}
	if len(result.Entries) < limit {
		next = ""
	}
	return page, next, current.CheckFence(result.BucketFence)
}

func requireExaminedVersion(version record.Version) quorum.Condition {
	return func(source *record.Record) error {
		if source.Version != version {
			return ErrNotExpired
		}
		return nil
	}
}

// ExpireObject deletes the examined object, or in a versioned bucket replaces it by a marker. An ETag would also match a
// new upload of the same bytes.
func (s *Store) ExpireObject(ctx context.Context, current bucket.Bucket, examined Examined) error {
	_, err := s.deleteFromBucket(ctx, current, examined.Key, 0, requireExaminedVersion(examined.version))
	return err
}

// ExpireUpload aborts the examined upload, unless a completion of it has been decided.
func (s *Store) ExpireUpload(ctx context.Context, current bucket.Bucket, examined Examined) error {
	decider := uploadDecider{store: s, upload: s.locateUpload(current, examined.Key, examined.UploadID), isExpiry: true}
	if err := decider.decideUpload(ctx, uploadDecision{IsAbort: true}); errors.Is(err, ErrNoSuchUpload) {
		return ErrNotExpired
	} else if err != nil {
		return markUnknownOutcome(err, decider.mayHaveDecided)
	}
	return s.endUpload(ctx, decider.upload)
}

// VisitHistory calls visit for the versions and markers of key, newest first, until it returns false. The first is the
// current one. It visits nothing if the key has neither an object nor a marker on top, as after a failed removal.
func (s *Store) VisitHistory(ctx context.Context, current bucket.Bucket, key string, visit func(Examined) bool) error {
	head := s.locateObject(current, key)
	stored, err := s.readRecord(ctx, head, diskapi.DetailRecord)
	if err != nil {
		return err
	}
	start, hasCurrent := record.GetEntryPrefix(head.Key), stored.Record.Kind == record.KindObject
	if hasCurrent {
		// The entries that are not older than the head are hidden.
		id := getHeadID(current, &stored.Record)
		if start = record.Successor(record.GetEntryKey(head.Key, id)); !visit(examineRecord(key, id, &stored.Record)) {
			return nil
		}
	}
	for {
		entries, err := s.scanEntries(ctx, head, start, historyPageSize)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			start = record.Successor(entry.Key)
			id := getEntryID(entry)
			if hasCurrent = hasCurrent || id.IsMarker; !hasCurrent || !visit(examineRecord(key, id, &entry.Record)) {
				return nil
			}
		}
		if len(entries) < historyPageSize {
			return nil
		}
	}
}

// ExpireVersion removes an examined entry that is noncurrent, or a marker that hides nothing. Directly before its commit,
// it requires that the key still has each of witnesses: the versions that make the entry due. The first is its
// successor, and the others must be noncurrent.
func (s *Store) ExpireVersion(ctx context.Context, current bucket.Bucket, examined Examined, witnesses []Examined) error {
	removal := versionRemoval{
		store: s, options: Removal{KeepsCurrent: true}, bucket: current, head: s.locateObject(current, examined.Key), id: examined.VersionID, entryVersion: examined.version,
		confirm: func(ctx context.Context) error { return s.confirmHistory(ctx, current, examined, witnesses) },
	}
	removal.head.IsRemoval = true
	head, err := removal.readHead(ctx)
	if err != nil {
		return err
	}
	// A further step would follow the key to a state that nobody has examined.
	if err = removal.runStep(ctx, head); errors.Is(err, ErrVersionIsCurrent) {
		err = ErrNotExpired
	}
	return markUnknownOutcome(err, removal.mayHaveDeleted)
}

// markUnknownOutcome keeps the error of an expiry that may have deleted something from claiming that it has not.
func markUnknownOutcome(err error, mayHaveDeleted bool) error {
	switch {
	case err == nil || !mayHaveDeleted:
		return err
	case errors.Is(err, ErrNotExpired):
		return fmt.Errorf("%w: an earlier attempt may have taken effect: %v", quorum.ErrNoQuorum, err)
	}
	return quorum.JoinCause(quorum.ErrNoQuorum, err)
}

// confirmHistory fails with ErrNotExpired unless the entry of examined is unchanged, and each of witnesses exists.
func (s *Store) confirmHistory(ctx context.Context, current bucket.Bucket, examined Examined, witnesses []Examined) error {
	var newest *Examined
	if err := s.VisitHistory(ctx, current, examined.Key, func(version Examined) bool { newest = &version; return false }); err != nil {
		return err
	} else if newest == nil {
		return ErrNotExpired
	}
	head := s.locateObject(current, examined.Key)
	if err := runForParts(ctx, len(witnesses), func(ctx context.Context, index int) error {
		id := witnesses[index].VersionID
		if index == 0 && id == newest.VersionID {
			return nil
		}
		stored, err := s.readRecord(ctx, locateEntry(head, id), diskapi.DetailRecord)
		if err == nil && (stored.Record.Kind != record.KindObject || id.Compare(newest.VersionID) >= 0) {
			return ErrNotExpired
		}
		return err
	}); err != nil {
		return err
	}
	stored, err := s.readRecord(ctx, locateEntry(head, examined.VersionID), diskapi.DetailRecord)
	if err != nil {
		return err
	}
	return requireExaminedVersion(examined.version)(&stored.Record)
}
