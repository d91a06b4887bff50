package listing

import (
	"context"
	"errors"
	"fmt"
	"time"

	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/listing/listcache"
	"shardwalk/internal/listing/token"
	"shardwalk/internal/replication/walk"
	"shardwalk/internal/store/bucket"
)

const (
	// cacheTimeout is how long a page waits for its epoch and its blocks, in all, before it falls back to a fresh walk.
	cacheTimeout = 5 * time.Second
	// A page that has spent shortPageTime on tombstones is returned short. An empty one continues until
	// emptyPageTime, because some clients take it for the end.
	shortPageTime = 3 * time.Second
	emptyPageTime = 30 * time.Second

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
	query         listcache.Query
	source        Source
	cacheDeadline time.Time
	// hasFallenBack keeps the page's walks on this gateway.
	hasFallenBack bool
	// blockCount counts the blocks so far, and walkRecords is the size of the last walk.
	blockCount, walkRecords int
}

// newPageReader takes an epoch for a pass that has a token but none yet, and adds the page count of a pass without a token.
func (s *Service) newPageReader(ctx context.Context, request *Request, pass *token.Token) *pageReader {
	reader := &pageReader{service: s, request: request, source: SourceCache, cacheDeadline: time.Now().Add(cacheTimeout)}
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

func (r *pageReader) fillPage(ctx context.Context, current bucket.Bucket, assembly *pageAssembly) error {
	startTime := time.Now()
	for !assembly.isFinished() {
		objects, err := r.readBlock(ctx, current, assembly)
		if err != nil {
			return err
		}
		if err := current.CheckFence(objects.BucketFence); err != nil {
			return err
		}
		assembly.addBlock(objects.Block)
		r.blockCount++
		if elapsed := time.Since(startTime); r.blockCount > maxSkippingBlocks &&
			(assembly.entryCount > 0 && elapsed > shortPageTime || r.request.ReturnsToken && elapsed > emptyPageTime) {
			break
		}
	}
	return nil
}

func (r *pageReader) readBlock(ctx context.Context, current bucket.Bucket, assembly *pageAssembly) (walk.Objects, error) {
	// One entry beyond the page tells whether it is truncated.
	entryCount := assembly.maxEntries - assembly.entryCount + 1
	if r.request.Delimiter != "" && r.blockCount >= maxSkippingBlocks {
		r.source = SourceWalk
	}
	if r.source == SourceCache {
		if objects, isServed := r.readCache(ctx, assembly, entryCount); isServed {
			return objects, nil
		}
	}
	// A walk that did not fill the page met tombstones or prefixes that all sets share, so the next one is longer.
	r.walkRecords = min(max(entryCount, 4*r.walkRecords), maxWalkRecords)
	if entryCount < r.walkRecords/32 && r.blockCount == 1 {
		r.walkRecords = 2 * entryCount
	}
	return r.walkFresh(ctx, walk.Range{
		Bucket: current.ID, Start: assembly.position, End: assembly.end, PrefixSize: len(r.request.Prefix), Delimiter: r.request.Delimiter,
	})
}

// readCache switches the reader to fresh walks if the cache does not serve the position.
func (r *pageReader) readCache(ctx context.Context, assembly *pageAssembly, entryCount int) (walk.Objects, bool) {
	// The margin covers objects that a revalidation removes.
	r.query.Start, r.query.End, r.query.EntryCount = assembly.position, assembly.end, entryCount+16
	if r.request.Delimiter != "" && r.blockCount > 0 {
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
