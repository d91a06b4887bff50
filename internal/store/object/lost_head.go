package object

import (
	"context"
	"errors"

	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/bucket"
)

// ReplaceLostHead promotes the hidden entry of a key's current version over its head, in one write, so that the key is never absent.
// It does nothing unless the head has the version lost.
func (s *Store) ReplaceLostHead(ctx context.Context, bucketName, key string, lost record.Version) error {
	return s.options.Buckets.WithBucket(ctx, bucketName, func(current bucket.Bucket) error {
		promotion := versionRemoval{store: s, bucket: current, head: s.locateObject(current, key)}
		promotion.head.IsRemoval, promotion.head.KeepsNewest = true, true
		var err error
		// One attempt reads the set's clock, and each re-encoding takes another.
		for range maxRemovalReencodes + 2 {
			if err = promotion.promoteTwin(ctx, lost); !errors.Is(err, errStepOutdated) && !errors.Is(err, quorum.ErrSourceChanged) && !quorum.IsRejected(err) {
				break
			}
		}
		return err
	})
}

func (r *versionRemoval) promoteTwin(ctx context.Context, lost record.Version) error {
	head, err := r.readHead(ctx)
	if err != nil || head.Version != lost {
		return err
	}
	target := r.head
	target.Condition = func(source *record.Record) error {
		if source.Version != lost {
			return errStepOutdated
		}
		return nil
	}
	var counter uint64
	target.BeforeCommit = func(_ context.Context, succession *quorum.Succession) error {
		counter = succession.Counter
		return r.checkPromotionTime(target, succession)
	}
	return r.promoteEntry(ctx, target, record.GetEntryKey(r.head.Key, getHeadID(r.bucket, head)), &counter)
}
