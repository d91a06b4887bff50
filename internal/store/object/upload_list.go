package object

import (
	"cmp"
	"context"
	"strings"

	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/bucket"
)

// ListParts returns up to limit parts whose numbers exceed marker.
func (s *Store) ListParts(ctx context.Context, bucketName, key, uploadID string, marker, limit int) (page *PartPage, err error) {
	limit = min(max(limit, 0), MaxPartNumber)
	err = s.withUpload(ctx, bucketName, key, uploadID, func(current bucket.Bucket, upload quorum.Target) error {
		upload.BucketGeneration = current.GetReadView().Generation
		entries, err := s.scanParts(ctx, upload, marker, limit+1)
		if err != nil {
			return err
		}
		parts, _, partsErr := s.readParts(ctx, upload, entries[:min(len(entries), limit)])
		// Parts are deleted only after their upload, so the list is complete if the upload still exists.
		started, err := s.readUpload(ctx, upload)
		if err != nil || partsErr != nil {
			return cmp.Or(err, partsErr)
		}
		page = &PartPage{Upload: started.Upload, Parts: parts, IsTruncated: limit > 0 && len(entries) > limit}
		return nil
	})
	return page, err
}

// ListUploads returns a page of the uploads in progress.
func (s *Store) ListUploads(ctx context.Context, bucketName string, query UploadQuery) (page *UploadPage, err error) {
	err = s.options.Buckets.WithBucket(ctx, bucketName, func(current bucket.Bucket) (err error) {
		page, err = s.scanUploads(ctx, current, query)
		return err
	})
	return page, err
}

// getUploadRollup returns the rollup with which disks skip the uploads under a common prefix. They see an upload's whole
// record key, so they skip nothing for a delimiter that could also match in its escapes, its terminator or its id.
func getUploadRollup(id record.BucketID, query UploadQuery) record.Rollup {
	if strings.ContainsAny(query.Delimiter, record.EscapedZero) || strings.Trim(query.Delimiter, "0123456789abcdef") == "" {
		return record.Rollup{}
	}
	return record.Rollup{Offset: len(newUploadKey(id, query.Prefix)), Delimiter: []byte(query.Delimiter)}
}

func (s *Store) scanUploads(ctx context.Context, current bucket.Bucket, query UploadQuery) (*UploadPage, error) {
	start := newUploadKey(current.ID, query.Prefix)
	prefix, end := start, record.PrefixEnd(start)
	if marker := newUploadKey(current.ID, query.KeyMarker) + record.NameTerminator; query.UploadIDMarker != "" {
		start = max(start, record.Successor(marker+record.Key(query.UploadIDMarker)))
	} else {
		start = max(start, record.PrefixEnd(marker))
	}
	if start >= end {
		// No upload is in this range either. Its scan reveals a deleted bucket and a set without a quorum (I3).
		start, end = prefix, record.Successor(prefix)
	}
	rollup := record.Rollup{Offset: len(query.Prefix), Delimiter: []byte(query.Delimiter)}
	page, batchSize := &UploadPage{}, max(query.Limit, 0)+1
	var nextKeyMarker, nextUploadIDMarker string
	for {
		result, err := s.options.Walker.ScanDelimited(ctx, start, end, getUploadRollup(current.ID, query), batchSize)
		if err != nil {
			return nil, err
		}
		if err := current.CheckFence(result.BucketFence); err != nil || query.Limit <= 0 {
			return page, err
		}
		for _, entry := range result.Entries {
			if entry.Key < start {
				continue
			}
			upload, err := decodeUpload(entry.Key, entry.Record.Value)
			if err != nil {
				return nil, err
			}
			commonPrefix := string(rollup.FindCommonPrefix([]byte(upload.Key)))
			if start = record.Successor(entry.Key); commonPrefix != "" {
				start = record.PrefixEnd(newUploadKey(current.ID, commonPrefix))
			}
			switch {
			case commonPrefix != "" && commonPrefix <= query.KeyMarker:
			case len(page.Uploads)+len(page.CommonPrefixes) == query.Limit:
				page.IsTruncated, page.NextKeyMarker, page.NextUploadIDMarker = true, nextKeyMarker, nextUploadIDMarker
				return page, nil
			case commonPrefix != "":
				page.CommonPrefixes, nextKeyMarker, nextUploadIDMarker = append(page.CommonPrefixes, commonPrefix), commonPrefix, ""
			default:
				page.Uploads, nextKeyMarker, nextUploadIDMarker = append(page.Uploads, upload.Upload), upload.Key, upload.ID
			}
		}
		if len(result.Entries) < batchSize {
			return page, nil
		}
	}
}
