package lister

import (
	"context"
	"errors"
	"runtime"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/listing/page"
	"shardwalk/internal/listing/revalidation"
	"shardwalk/internal/listing/token"
	"shardwalk/internal/s3/listxml"
)

const (
	// A long pass reads ahead by what it lists in the time of a hedged fetch plus readaheadMargin, within these limits.
	readaheadMargin    = 700 * time.Millisecond
	minReadaheadBlocks = 3
	maxReadaheadBlocks = 128
	// A pass earns one block of readahead for every readaheadEntries, so one that ends early has wasted a bounded multiple of what it listed.
	readaheadEntries = 500
	// traversalBlocks is the readahead of a job that lists one directory after another.
	traversalBlocks = 2

	// expandedEntryBytes is the typical size of an object in a decoded block with XML. Two passes share decoded blocks if
	// the objects between them take at most 1/sharedGapShare of the capacity for decoded blocks.
	expandedEntryBytes = 400
	sharedGapShare     = 2
	// checkedObjectCount is the number of objects that a page renders between two checks of its memory.
	checkedObjectCount = 128
)

// pageReader supplies the blocks of one page and receives its entries. It implements page.Source and page.Sink.
type pageReader struct {
	service     *Service
	call        *Call
	arrivalTime time.Time
	route       routeInputs

	session *session
	view    *view
	// grant has the pass's epoch, which is zero for a page without a token.
	grant token.Grant
	pass  token.Token

	document *listxml.Page
	// documentBytes is the part of Options.PageBytes that the page has taken.
	documentBytes int64
	memoryErr     error
	pinned        []*slot
	// used are the blocks so far, in order. The first elements are in usedBuffer.
	used       []usedBlock
	usedBuffer [2]usedBlock
}

type usedBlock struct {
	held *heldBlock
	// decodedBlock is nil unless the page reads compact content.
	decodedBlock *decodedBlock
	// followerCount is positive if another pass will soon need the same XML. It counts all that have yet to finish the block.
	followerCount int
	// shouldFreeOnRelease is set if no other pass will soon need the decoded block.
	shouldFreeOnRelease bool
}

func (r *pageReader) checkRoute() error {
	if reason := selectRoute(&r.route); reason != ReasonNone {
		return declinedError(reason)
	}
	return nil
}

// checkMemory counts the document's size. Once it has failed, it always does, and the page takes no more entries.
func (r *pageReader) checkMemory() error {
	if size := r.document.GetMemorySize(); size > r.documentBytes && r.memoryErr == nil {
		r.service.freePageBytes.Add(r.documentBytes - size)
		if r.documentBytes = size; r.service.lacksMemory() {
			r.memoryErr = errOverload
		}
	}
	return r.memoryErr
}

// ReadBlock implements page.Source.
func (r *pageReader) ReadBlock(ctx context.Context, demand page.Demand) (*block.Block, error) {
	if r.memoryErr != nil {
		return nil, r.memoryErr
	}
	held, err := r.getBlock(ctx, demand)
	if err != nil {
		return nil, err
	}
	if r.grant.Epoch == 0 {
		return r.readAfterBarrier(ctx, held, demand)
	}
	used := r.useBlock(held)
	if !held.content.isCompact {
		return held.content.block, nil
	}
	if used.decodedBlock = r.service.decodedBlocks.acquire(held.content); r.service.lacksMemory() {
		return nil, errOverload
	}
	decoded, err := r.service.decodedBlocks.decodeBlock(used.decodedBlock)
	if err != nil {
		r.service.blocks.discard(held)
	}
	return decoded, err
}

// getBlock returns the block that contains demand.Start, with a block epoch of at least the pass's epoch, if the route allows it.
func (r *pageReader) getBlock(ctx context.Context, demand page.Demand) (*heldBlock, error) {
	blocks := r.service.blocks
	target, err := r.view.locate(ctx, demand.Start)
	if err != nil {
		return nil, err
	}
	held, requestCount := blocks.countRequest(target, r.arrivalTime)
	r.pinned = append(r.pinned, target)
	r.route.isBelowFetchThreshold = held == nil && demand.BlockCount == 0 && requestCount < minBlockRequests
	r.route.isOverdue = demand.EntryCount > r.route.pageSize && time.Since(r.arrivalTime) > maxEmptyPageTime
	if r.route.blockCount = demand.BlockCount + 1; r.route.hasDelimiter && !r.route.isLongPass() {
		r.route.blockCount = demand.BlockCount + blocks.countSlots(r.view.key, demand.Start, demand.End, maxPageBlocks+1)
	}
	if err := r.checkRoute(); err != nil {
		return nil, err
	}
	if held == nil || held.blockEpoch < r.grant.Epoch || !held.GetBlock().Contains(demand.Start) {
		if r.route.isLongPass() && !r.route.hasDelimiter && r.route.pageSize >= minLargePageSize {
			// A pass that starts here must not wait for its first block before it asks for the next ones.
			r.view.loadAhead(readahead{start: demand.Start, end: demand.End, epoch: r.grant.Epoch, blockCount: minReadaheadBlocks})
		}
		if held, err = r.view.getFreshBlock(ctx, demand.Start, r.grant.Epoch); err != nil {
			return nil, err
		}
	}
	if requestCount == minTraversalRequests && r.route.hasDelimiter && r.route.pageSize >= minLargePageSize {
		r.view.loadAhead(readahead{start: held.GetBlock().End, end: r.view.end, blockCount: traversalBlocks})
	}
	return held, nil
}

// useBlock appends to used, and reads ahead when a long pass enters a block.
func (r *pageReader) useBlock(held *heldBlock) *usedBlock {
	if r.used == nil {
		r.used = r.usedBuffer[:0]
	}
	r.used = append(r.used, usedBlock{held: held})
	used := &r.used[len(r.used)-1]
	if r.route.isLongPass() {
		state, isNew := r.service.passes.enterBlock(r.getProgress(), held.GetBlock())
		if !r.route.hasDelimiter && r.isNear(state.follower) {
			used.followerCount = state.follower.passCount
		}
		if isNew {
			r.view.loadAhead(r.planReadahead(&state))
		}
		if isNew && r.grant.Epoch != 0 && !r.route.hasDelimiter {
			time.Sleep(r.service.passes.getPacingDelay(&state, runtime.NumCPU()))
		}
	}
	return used
}

func (r *pageReader) planReadahead(state *passState) readahead {
	plan := readahead{
		start: state.blockEnd, end: state.end, epoch: r.grant.Epoch, blockInterval: time.Duration(state.blockSeconds * float64(time.Second)),
		blockCount: min(1+state.listedCount/readaheadEntries, maxReadaheadBlocks),
	}
	if r.route.hasDelimiter {
		// Such a pass may skip most of the blocks that follow, and does unless it finishes pages within blocks.
		plan.blockCount = min(plan.blockCount, int(state.blockEntries)/readaheadEntries)
	}
	if plan.blockInterval > 0 {
		plan.blockCount = min(plan.blockCount, minReadaheadBlocks+int((r.view.client.GetBlockHedgeDelay()+readaheadMargin)/plan.blockInterval))
	}
	plan.blockCount = max(0, plan.blockCount) // A client that sends an earlier token again moves backwards.
	return plan
}

func (r *pageReader) isNear(next follower) bool {
	return next.exists && int64(next.entryGap) <= r.service.decodedBlocks.capacity.Load()/(sharedGapShare*expandedEntryBytes)
}

func (r *pageReader) getProgress() progress {
	if r.pass.PassID == 0 {
		r.pass.PassID = newPassID()
	}
	return progress{
		id: r.pass.PassID, passPosition: passPosition{r.view.key, r.pass.Position}, end: r.call.Request.GetEnd(),
		listedCount: int(r.pass.PageCount) * r.route.pageSize, time: r.arrivalTime,
	}
}

// recordProgress is called after a truncated page. It decides how long to keep the blocks that the pass has left.
func (r *pageReader) recordProgress() {
	current := r.getProgress()
	r.service.passes.record(current)
	for index := range r.used {
		if used := &r.used[index]; used.held.GetBlock().End <= current.position {
			next := r.service.passes.findFollower(current, used.held.GetBlock())
			var expectedTime time.Time
			if next.exists {
				expectedTime = r.arrivalTime.Add(next.delay)
			}
			r.service.blocks.setNextUseTime(used.held.slot, expectedTime)
			used.shouldFreeOnRelease = !r.isNear(next)
		}
	}
}

// readAfterBarrier returns the objects from demand.Start on as of a time after the request arrived (G4).
func (r *pageReader) readAfterBarrier(ctx context.Context, first *heldBlock, demand page.Demand) (*block.Block, error) {
	first, err := r.useDecoded(first)
	if err != nil {
		return nil, err
	}
	window := revalidation.Window{Start: demand.Start, End: demand.End, EntryCount: demand.EntryCount, Rollup: r.call.Request.GetRollup()}
	exact, _, err := r.view.barrier.Read(ctx, first, window, func(name string) *heldBlock {
		next := r.service.blocks.findHeld(r.view.key, name)
		if next != nil {
			r.pinned = append(r.pinned, next.slot)
			next, _ = r.useDecoded(next) // The page meets the failure again if it needs the block.
		}
		return next
	})
	return exact, err
}

// useDecoded calls useBlock for held with decoded content, stores that in its slot and returns it.
func (r *pageReader) useDecoded(held *heldBlock) (*heldBlock, error) {
	if held.content.isCompact {
		whole, err := held.content.decodePermanently(r.service)
		if errors.Is(err, block.ErrMalformed) {
			r.service.blocks.discard(held)
		}
		if err != nil {
			return nil, err
		}
		held = new(*held)
		held.content = whole
		r.service.blocks.update(held)
	}
	return r.useBlock(held).held, nil
}

// AddObjects implements page.Sink. source is the result of the last ReadBlock.
func (r *pageReader) AddObjects(source *block.Block, firstIndex, count int) {
	if last := &r.used[len(r.used)-1]; last.decodedBlock != nil {
		rendering := r.service.decodedBlocks.getRendering(last.decodedBlock, r.call.Format, last.followerCount)
		if rendering != nil && r.document.AddRendered(rendering, firstIndex, count) {
			r.service.metrics.sharedObjects.Add(float64(count))
			return
		}
	}
	for offset := 0; offset < count && r.checkMemory() == nil; offset += checkedObjectCount {
		r.document.AddObjects(source, firstIndex+offset, min(checkedObjectCount, count-offset))
	}
	r.service.metrics.ownObjects.Add(float64(count))
}

// AddCommonPrefix implements page.Sink.
func (r *pageReader) AddCommonPrefix(prefix []byte) {
	if r.checkMemory() == nil {
		r.document.AddCommonPrefix(prefix)
	}
}

// Reset implements page.Sink.
func (r *pageReader) Reset() { r.document.Reset() }

func (r *pageReader) releaseBlocks() {
	if r.pinned != nil {
		r.service.blocks.unpinSlots(r.pinned)
	}
	r.pinned = nil
	for index := range r.used {
		r.used[index].held = nil
	}
}

func (r *pageReader) release() {
	r.releaseBlocks()
	if r.document != nil {
		r.document.Release()
		r.service.freePageBytes.Add(r.documentBytes)
	}
	for _, used := range r.used {
		if used.decodedBlock != nil {
			r.service.decodedBlocks.release(used.decodedBlock, used.shouldFreeOnRelease)
		}
	}
}
