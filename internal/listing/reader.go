package listing

import (
	"context"
	"errors"
	"fmt"
	"time"

	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/listing/block"
	"shardwalk/internal/listing/listcache"
	"shardwalk/internal/listing/page"
	"shardwalk/internal/listing/token"
	"shardwalk/internal/replication/walk"
	"shardwalk/internal/store/bucket"
)

const (
	// cacheTimeout is how long a page waits for its epoch and its blocks, in all, before it falls back to a fresh walk.
	cacheTimeout = 5 * time.Second

	maxConcurrentWalks = 16
	maxQueuedWalks     = 256
	walkQueueTimeout   = 10 * time.Second
	// maxWalkRecords bounds the growth of a walk through tombstones or common prefixes.
	maxWalkRecords = 64 * MaxPageSize

	// maxSkippingBlocks bounds the blocks of a page with a delimiter. Beyond it, skip-scans are cheaper.
	maxSkippingBlocks = 4
	// minSkippingPageSize is the page size below which a pass with a delimiter does not justify walking blocks.
	minSkippingPageSize = 100
)

type fallbackReason string

const (
	reasonForced  fallbackReason = "forced"
	reasonNoEpoch fallbackReason = "no_epoch"
	reasonTimeout fallbackReason = "timeout"
	reasonNoBlock fallbackReason = "block_unavailable"
)

var fallbackReasons = []fallbackReason{reasonForced, reasonNoEpoch, reasonTimeout, reasonNoBlock}

// pageReader supplies the blocks of one page: from the cache while it can, then from fresh walks.
type pageReader struct {
	service       *Service
	request       *Request
	bucket        bucket.Bucket
	query         listcache.Query
	source        Source
	cacheDeadline time.Time
	// hasFallenBack keeps the page's walks on this gateway.
	hasFallenBack bool
	// walkRecords is the size of the last walk.
	walkRecords int
}

// newPageReader takes an epoch for a pass that has a token but none yet, and adds the page count of a pass without a token.
func (s *Service) newPageReader(ctx context.Context, request *Request, current bucket.Bucket, pass *token.Token) *pageReader {
	reader := &pageReader{service: s, request: request, bucket: current, source: SourceCache, cacheDeadline: time.Now().Add(cacheTimeout)}
	if request.ForcesWalk || s.options.ForcesWalk {
		reader.fallBack(reasonForced)
		return reader
	}
	if request.Token != nil && pass.Epoch == 0 {
		// The marker write may queue behind one that waits for lost messages.
		epochCtx, cancel := context.WithDeadline(ctx, reader.cacheDeadline)
		defer cancel()
		var err error
		if pass.Epoch, err = s.options.Cache.TakeEpoch(epochCtx, pass.Bucket); err != nil {
			reader.fallBack(reasonNoEpoch)
			return reader
		}
	}
	pageCount, isSticky := s.nextPages.Peek(pageStart{pass.Bucket, pass.Position})
	if request.Token == nil {
		pass.PageCount = pageCount
	}
	pageSize := min(request.MaxEntries, MaxPageSize)
	reader.query = listcache.Query{Bucket: pass.Bucket, Epoch: pass.Epoch, ListedCount: int(pass.PageCount) * pageSize}
	switch hasDelimiter := request.Delimiter != ""; {
	case hasDelimiter && (pageSize < minSkippingPageSize || request.Token == nil && request.After == ""):
		reader.query.IsSparse = true
	case isSticky:
		reader.query.Access = listcache.AccessSticky
	case request.Token != nil:
		reader.query.Access = listcache.AccessRoaming
	}
	return reader
}

func (r *pageReader) fallBack(reason fallbackReason) {
	r.source, r.hasFallenBack = SourceWalk, true
	r.service.fallbacks.WithLabelValues(string(reason)).Inc()
}

// ReadBlock implements page.Source.
func (r *pageReader) ReadBlock(ctx context.Context, demand page.Demand) (*block.Block, error) {
	objects, err := r.readObjects(ctx, demand)
	if err != nil {
		return nil, err
	}
	return objects.Block, r.bucket.CheckFence(objects.BucketFence)
}

func (r *pageReader) readObjects(ctx context.Context, demand page.Demand) (walk.Objects, error) {
	entryCount := demand.EntryCount
	if r.request.Delimiter != "" && demand.BlockCount >= maxSkippingBlocks {
		r.source = SourceWalk
	}
	if r.source == SourceCache {
		if objects, isServed := r.readCache(ctx, demand); isServed {
			return objects, nil
		}
	}
	// A walk that did not fill the page met tombstones or prefixes that all sets share, so the next one is longer.
	r.walkRecords = min(max(entryCount, 4*r.walkRecords), maxWalkRecords)
	if entryCount < r.walkRecords/32 && demand.BlockCount == 1 {
		r.walkRecords = 2 * entryCount
	}
	return r.walkFresh(ctx, walk.Range{
		Bucket: r.bucket.ID, Start: demand.Start, End: demand.End, PrefixSize: len(r.request.Prefix), Delimiter: r.request.Delimiter,
	})
}

// readCache switches the reader to fresh walks if the cache does not serve the position.
func (r *pageReader) readCache(ctx context.Context, demand page.Demand) (walk.Objects, bool) {
	// The margin covers objects that a revalidation removes.
	r.query.Start, r.query.End, r.query.EntryCount = demand.Start, demand.End, demand.EntryCount+16
	if r.request.Delimiter != "" && demand.BlockCount > 0 {
		r.query.EntryCount = maxWalkRecords
	}
	cacheCtx, cancel := context.WithDeadline(ctx, r.cacheDeadline)
	defer cancel()
	objects, err := r.service.options.Cache.Get(cacheCtx, &r.query)
	switch {
	case err == nil:
		return objects, true
	case errors.Is(err, listcache.ErrNotWorthwhile) || ctx.Err() != nil:
		r.source = SourceWalk
	case cacheCtx.Err() != nil:
		r.fallBack(reasonTimeout)
	default:
		r.fallBack(reasonNoBlock)
	}
	return walk.Objects{}, false
}

// walkFresh admits a walk up to a limit, then queues it, then refuses it with rpc.ErrOverloaded.
func (r *pageReader) walkFresh(ctx context.Context, objectRange walk.Range) (walk.Objects, error) {
	s := r.service
	if !s.walkSlots.TryAcquire(1) {
		queueCtx, cancel := context.WithTimeout(ctx, walkQueueTimeout)
		defer cancel()
		isAdmitted := s.queuedWalkCount.Add(1) <= maxQueuedWalks && s.walkSlots.Acquire(queueCtx, 1) == nil
		if s.queuedWalkCount.Add(-1); !isAdmitted {
			return walk.Objects{}, fmt.Errorf("%w: more than %d fresh walks are in progress", rpc.ErrOverloaded, maxConcurrentWalks)
		}
	}
	defer s.walkSlots.Release(1)
	if !r.hasFallenBack && time.Now().Before(r.cacheDeadline) {
		sharedCtx, cancel := context.WithDeadline(ctx, r.cacheDeadline)
		defer cancel()
		// After a failure, the gateway's own walk either succeeds or reports the cause.
		if objects, err := s.options.Cache.WalkShared(sharedCtx, objectRange, r.walkRecords); err == nil {
			return objects, nil
		}
	}
	return s.options.Walker.WalkObjects(ctx, objectRange, r.walkRecords)
}
