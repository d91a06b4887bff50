package object

import (
	"context"
	"errors"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/replication/walk"
	"shardwalk/internal/store/bucket"
)

const (
	expiryInterval  = 10 * time.Minute
	expiryBatchSize = 256
)

// RunExpiry calls ExpireUploads at intervals until ctx ends, for each set in which node has the first disk on a
// reachable node. It is harmless if two nodes expire the same set.
func (s *Store) RunExpiry(ctx context.Context, node layout.NodeIndex) {
	ticker := time.NewTicker(expiryInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		for _, disk := range s.layout.GetDisks(node) {
			if !s.isFirstReachable(disk) {
				continue
			}
			if err := s.ExpireUploads(ctx, disk.Set); err != nil && ctx.Err() == nil {
				s.options.Logger.Warn("upload expiry failed", "set", disk.Set, "error", err)
			}
		}
	}
}

func (s *Store) isFirstReachable(disk layout.DiskID) bool {
	for index := range disk.Index {
		if !s.client.Transport.IsSuspect(s.layout.GetNode(layout.DiskID{Set: disk.Set, Index: index})) {
			return false
		}
	}
	return true
}

// ExpireUploads deletes the uploads of a set that are older than Options.UploadLifetime or whose bucket is
// deleted, and the parts whose upload has ended. It carries on after an error, and returns the first.
func (s *Store) ExpireUploads(ctx context.Context, set layout.SetIndex) error {
	uploadErr := s.visitUploads(ctx, set, record.SpaceUpload, func(entry walk.Entry) (record.Key, error) {
		return record.Successor(entry.Key), s.expireUpload(ctx, set, entry)
	})
	return errors.Join(uploadErr, s.visitUploads(ctx, set, record.SpacePart, func(entry walk.Entry) (record.Key, error) {
		uploadKey, _ := splitPartKey(entry.Key)
		next := record.PrefixEnd(getPartPrefix(uploadKey))
		upload, err := s.client.Read(ctx, set, uploadKey, diskapi.DetailRecord)
		if err != nil || upload.Record.Kind.IsLive() {
			return next, err
		}
		return next, s.deleteParts(ctx, quorum.Target{Set: set, Key: uploadKey})
	}))
}

// visitUploads calls visit for the live records of a space, skipping to the key that it returns.
func (s *Store) visitUploads(ctx context.Context, set layout.SetIndex, space record.Space, visit func(walk.Entry) (record.Key, error)) (firstErr error) {
	start, end := record.NewKey(space, 0, ""), record.NewKey(space+1, 0, "")
	for {
		result, err := s.options.Walker.ScanSet(ctx, set, start, end, expiryBatchSize)
		if err != nil {
			return err
		}
		for _, entry := range result.Entries {
			if entry.Key < start {
				continue
			}
			if start, err = visit(entry); firstErr == nil {
				firstErr = err
			}
		}
		if len(result.Entries) < expiryBatchSize {
			return firstErr
		}
	}
}

func (s *Store) expireUpload(ctx context.Context, set layout.SetIndex, entry walk.Entry) error {
	upload, err := decodeUpload(entry.Key, entry.Record.Value)
	if err != nil {
		return err
	}
	if s.client.Now().Sub(upload.Initiated) < s.options.UploadLifetime {
		current, err := s.options.Buckets.Get(ctx, upload.bucketName)
		if err == nil && current.ID == entry.Key.Bucket() || err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
	}
	return s.endUpload(ctx, quorum.Target{Set: set, Key: entry.Key})
}
