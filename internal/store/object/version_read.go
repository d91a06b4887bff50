package object

import (
	"context"
	"errors"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/replication/walk"
	"shardwalk/internal/store/bucket"
)

// errHeadReplaced ends the read of a head that is not the requested version.
var errHeadReplaced = errors.New("the current object is another version")

// locateEntry returns the target of the entry of one version of head.
func locateEntry(head quorum.Target, id record.VersionID) quorum.Target {
	return quorum.Target{Set: head.Set, Key: record.GetEntryKey(head.Key, id), BucketGeneration: head.BucketGeneration}
}

// getHeadID returns the version id of a live head. Every object of an unversioned bucket has the version "null".
func getHeadID(current bucket.Bucket, head *record.Record) record.VersionID {
	if !current.IsVersioned() {
		return record.VersionID{}
	}
	return record.GetVersionID(&head.Summary, current.GetVersioningMillis())
}

// readCurrentVersion calls use with the object of key.
func (s *Store) readCurrentVersion(ctx context.Context, current bucket.Bucket, key string, scope readScope, use func(*payload) error) error {
	head := s.locateObject(current, key)
	err := s.readScopedPayload(ctx, head, scope, use)
	if !errors.Is(err, ErrNotFound) {
		return err
	}
	notFound := &NotFoundError{Key: key}
	if current.IsVersioned() {
		newest, err := s.scanEntries(ctx, head, record.GetEntryPrefix(head.Key), 1)
		if err != nil {
			return err
		} else if len(newest) != 0 && getEntryID(newest[0]).IsMarker {
			notFound.Marker = getEntryID(newest[0])
		}
	}
	return notFound
}

// readVersion calls use with one version of key. It reads the head first, because a version is archived before it is replaced.
func (s *Store) readVersion(ctx context.Context, current bucket.Bucket, key string, id record.VersionID, scope readScope, use func(*payload) error) error {
	head, mayHaveEntry := s.locateObject(current, key), current.IsVersioned()
	stored, err := s.readRecord(ctx, head, diskapi.DetailRecord)
	if err != nil {
		return err
	}
	if stored.Record.Kind == record.KindObject {
		order := id.Compare(getHeadID(current, &stored.Record))
		// A failed write may have left an entry that is newer than the head.
		if mayHaveEntry = mayHaveEntry && order <= 0; order == 0 {
			err := s.readScopedPayload(ctx, head, scope, func(read *payload) error {
				if getHeadID(current, &read.stored) != id {
					return errHeadReplaced
				}
				return use(read)
			})
			if !errors.Is(err, errHeadReplaced) && !errors.Is(err, ErrNotFound) {
				return err
			}
		}
	}
	if mayHaveEntry {
		err := s.readScopedPayload(ctx, locateEntry(head, id), scope, func(read *payload) error {
			if id.IsMarker {
				return &MarkerError{Key: key, VersionID: id}
			}
			return use(read)
		})
		if !errors.Is(err, ErrNotFound) {
			return err
		}
	}
	return &NoSuchVersionError{Key: key, VersionID: id}
}

// scanEntries returns up to limit entries of head from start on, newest first.
func (s *Store) scanEntries(ctx context.Context, head quorum.Target, start record.Key, limit int) ([]walk.Entry, error) {
	result, err := s.options.Walker.ScanSet(ctx, head.Set, start, record.PrefixEnd(record.GetEntryPrefix(head.Key)), limit)
	if err != nil {
		return nil, err
	}
	return result.Entries, checkFence(head, result.BucketFence)
}

func getEntryID(entry walk.Entry) record.VersionID {
	_, id, _ := record.ParseEntryName(entry.Key.Name())
	return id
}
