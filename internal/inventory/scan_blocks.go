package inventory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/listing/blockclient"
	"shardwalk/internal/record"
	"shardwalk/internal/s3/s3client"
)

// readPass calls readBlocks with a new pass, or readPages if the store has no block API. If the
// store withdraws that API during the pass, readPages must continue where readBlocks ended.
func (s *Source) readPass(ctx context.Context, readBlocks func(*blockclient.Pass) error, readPages func() error) error {
	if s.Concurrency < 1 {
		return fmt.Errorf("concurrency %d must be at least 1", s.Concurrency)
	}
	client, startedAt := blockclient.New(s.Endpoints), time.Now()
	pass, err := client.OpenPass(ctx, s.Bucket, s.Prefix)
	if s.resumed != nil {
		startedAt = cmp.Or(s.resumed.StoreStartedAt, s.resumed.StartedAt)
	} else if storeTime, isKnown := client.GetFirstResponseTime(); isKnown {
		startedAt = storeTime // The objects' times are from that clock too.
	}
	s.end, s.isWatched = &PassEnd{Reason: "the block API did not serve the whole pass", StartedAt: startedAt.UTC().Truncate(time.Second)}, false
	if errors.Is(err, blockclient.ErrUnsupported) {
		if err := s.setOrigin(s.getEndpointOrigin()); err != nil {
			return err
		}
	} else if err == nil {
		if err := s.setOrigin(bucketOrigin{BucketID: uint64(pass.GetBucketID())}); err != nil {
			return err
		}
		if err = readBlocks(pass); err == nil && s.TracksChanges && s.ListsRemovedVersions {
			s.end.removedVersions = fetchRemovedVersions(ctx, pass)
			err = ctx.Err()
		}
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

// watchPass calls readBlocks, and then makes the end of the pass exact if it can. It fails only if the pass does.
func (s *Source) watchPass(ctx context.Context, pass *blockclient.Pass, readBlocks func() error) error {
	if s.resumed != nil {
		s.end.Reason = "the pass was interrupted and resumed"
		return readBlocks()
	} else if !s.TracksChanges {
		s.end.Reason = "the changes during the pass were not tracked"
		return readBlocks()
	}
	sorter := newChangeSorter(&s.Filter)
	defer sorter.runFile.Close()
	watch, err := pass.StartWatch(ctx, sorter)
	if err != nil {
		return err
	}
	defer watch.Close()
	var listed blockSpool
	defer listed.file.Close()
	s.isWatched, pass.OnBlock = true, listed.appendBlock
	if err := readBlocks(); err != nil {
		return err
	}
	pass.OnBlock = nil
	if err = watch.Finish(); err == nil {
		err = sorter.visitSorted(s.end.appendChange)
	} else {
		err = s.recoverWatch(ctx, pass, &listed, err)
	}
	if s.end.IsExact, s.end.Reason = true, ""; err != nil {
		s.end.markInexact(err.Error())
	} else if s.KeepsListedEntries && listed.err == nil {
		s.end.listed, listed = new(listed), blockSpool{}
	}
	return ctx.Err()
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

// truncateToSecond gives a time the precision that it has in a page.
func truncateToSecond(unixMillis int64) int64 { return unixMillis / 1000 * 1000 }

func decodeBlock(objects *block.Block) entrySequence {
	return func(yield func(*Entry) bool) {
		var iterator block.Iterator
		var entry Entry
		for hasEntry := iterator.Seek(objects, ""); hasEntry; hasEntry = iterator.Next() {
			if entry.setFromBlock(&iterator); !yield(&entry) {
				return
			}
		}
	}
}

// setFromBlock reuses the storage of the ETag. The key is valid until iterator moves.
func (e *Entry) setFromBlock(iterator *block.Iterator) {
	e.Key, e.ETag = iterator.Name, record.AppendETag(e.ETag[:0], iterator.ETag(), iterator.PartCount())
	e.Size, e.ModifiedMillis = iterator.Size(), truncateToSecond(iterator.ModifiedMillis())
}
