package bucket

import (
	"context"
	"errors"
	"strings"

	"shardwalk/internal/disk/record"
	"shardwalk/internal/replication/walk"
)

// Names maps bucket ids to names, those of deleted buckets included.
type Names map[record.BucketID]string

// AddRecord adds the name that a record holds, if it holds one.
func (n Names) AddRecord(key record.Key, stored record.Record) {
	if key.Space() != record.SpaceBucket || !strings.HasPrefix(key.Name(), decisionTag) {
		return
	}
	if decided, err := decodeDecision(walk.Entry{Key: key, Record: stored}); err == nil {
		n[decided.bucket.ID] = decided.bucket.Name
	}
}

// CollectNames adds the names in every set that has a quorum. The error describes the other sets.
func (s *Store) CollectNames(ctx context.Context, names Names) (err error) {
	prefix := record.NewKey(record.SpaceBucket, 0, decisionTag)
	for _, set := range s.client.Layout.GetPlacement().Sets {
		for start := prefix; ; {
			result, scanErr := s.walker.ScanSet(ctx, set.ID, start, record.PrefixEnd(prefix), listBatchSize)
			for _, entry := range result.Entries {
				names.AddRecord(entry.Key, entry.Record)
				start = record.Successor(entry.Key)
			}
			if err = errors.Join(err, scanErr); scanErr != nil || len(result.Entries) < listBatchSize {
				break
			}
		}
	}
	return err
}
