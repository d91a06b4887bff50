package inventory

import (
	"context"
	"errors"
	"fmt"
	"time"

	"shardwalk/internal/disk/record"
	"shardwalk/internal/listing/block"
	"shardwalk/internal/listing/blockclient"
	"shardwalk/internal/s3/s3client"
)

// readPass calls readBlocks with a new pass, or readPages if the store has no block API. If the
// store withdraws that API during the pass, readPages must continue where readBlocks ended.
func (s *Source) readPass(ctx context.Context, readBlocks func(*blockclient.Pass) error, readPages func() error) error {
	if s.Concurrency < 1 {
		return fmt.Errorf("concurrency %d must be at least 1", s.Concurrency)
	}
	s.startedAt = time.Now()
	pass, err := blockclient.New(s.Endpoints).OpenPass(ctx, s.Bucket, s.Prefix)
	if errors.Is(err, blockclient.ErrUnsupported) {
		if err := s.setOrigin(s.getEndpointOrigin()); err != nil {
			return err
		}
	} else if err == nil {
		if err := s.setOrigin(bucketOrigin{BucketID: uint64(pass.GetBucketID())}); err != nil {
			return err
		}
		err = readBlocks(pass)
	}
	// In a partial partition, a gateway may serve pages from its own walks although no owner can walk a block.
	if errors.Is(err, blockclient.ErrUnsupported) || pass != nil && s3client.GetErrorCode(err) == "ServiceUnavailable" {
		return readPages()
	}
	if err != nil {
		return fmt.Errorf("list %s: %w", s.Location, err)
	}
	return nil
}

func scanBlocks[Value any](ctx context.Context, source *Source, pass *blockclient.Pass, startAfter string, convert runConverter[Value], consume func(convertedRun[Value]) error) error {
	var progress Progress
	return blockclient.Scan(ctx, pass, startAfter, func(objects *block.Block) (convertedRun[Value], error) {
		return convert(decodeBlock(objects)), nil
	}, func(run convertedRun[Value]) error {
		if run.listedCount == 0 {
			return nil
		}
		progress.ObjectCount += run.listedCount
		defer source.reportProgress(progress)
		return consume(run)
	})
}

// decodeBlock gives times in whole seconds, as a page does.
func decodeBlock(objects *block.Block) entrySequence {
	return func(yield func(*Entry) bool) {
		var iterator block.Iterator
		var entry Entry
		for hasEntry := iterator.Seek(objects, ""); hasEntry; hasEntry = iterator.Next() {
			entry = Entry{iterator.Name, record.AppendETag(entry.ETag[:0], iterator.ETag(), iterator.PartCount()), iterator.Size(), iterator.ModifiedMillis() / 1000 * 1000}
			if !yield(&entry) {
				return
			}
		}
	}
}
