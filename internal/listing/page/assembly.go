package page

import (
	"context"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/record"
)

const (
	// A page that has spent shortPageTime on more than minShortPageBlocks blocks, which happens among
	// tombstones, is returned short. An empty one continues until emptyPageTime, because some clients take it for the end.
	minShortPageBlocks = 4
	shortPageTime      = 3 * time.Second
	emptyPageTime      = 30 * time.Second
)

// Assemble writes the page of request that starts at position to sink. The entries are valid only if it succeeds.
func Assemble(ctx context.Context, request *Request, position string, source Source, sink Sink) (Result, error) {
	a := assembly{sink: sink, rollup: request.GetRollup(), maxEntries: request.GetSize(), position: position, end: request.GetEnd()}
	startTime := time.Now()
	for blockCount := 0; !a.hasNextEntry && a.position < a.end; blockCount++ {
		if blockCount > minShortPageBlocks {
			if elapsed := time.Since(startTime); a.entryCount > 0 && elapsed > shortPageTime || request.ReturnsToken && elapsed > emptyPageTime {
				break
			}
		}
		if blockCount > 0 && a.entryCount == 0 && request.ReportProgress != nil {
			request.ReportProgress()
		}
		next, err := source.ReadBlock(ctx, Demand{Start: a.position, End: a.end, EntryCount: a.maxEntries - a.entryCount + 1, BlockCount: blockCount})
		if err != nil {
			return Result{}, err
		}
		a.addBlock(next)
	}
	return Result{EntryCount: a.entryCount, IsTruncated: a.position < a.end, LastEntry: a.lastEntry, NextPosition: a.position}, nil
}

// assembly cuts one page out of consecutive blocks.
type assembly struct {
	sink       Sink
	rollup     record.Rollup
	maxEntries int
	// position is the smallest name that is not covered yet. The listing is complete when it reaches end.
	position, end string

	entryCount int
	lastEntry  string
	// hasNextEntry is set once the page is full and another entry is known to follow.
	hasNextEntry bool
	iterator     block.Iterator
}

// addBlock consumes source, which contains position, until either of them is exhausted.
func (a *assembly) addBlock(source *block.Block) {
	endIndex := source.Count()
	if source.End > a.end {
		endIndex = source.FindIndex(a.end)
	}
	for index := source.FindIndex(a.position); index < endIndex; {
		if a.entryCount == a.maxEntries {
			a.hasNextEntry = true
			return
		}
		objectCount, commonPrefix := a.findRun(source, index, min(endIndex-index, a.maxEntries-a.entryCount))
		if objectCount > 0 {
			a.sink.AddObjects(source, index, objectCount)
			a.entryCount, index = a.entryCount+objectCount, index+objectCount
		}
		if commonPrefix == nil {
			a.iterator.SeekIndex(source, index-1)
			a.lastEntry = string(a.iterator.Name)
			a.position = record.Successor(a.lastEntry)
			continue
		}
		a.sink.AddCommonPrefix(commonPrefix)
		a.entryCount, a.lastEntry = a.entryCount+1, string(commonPrefix)
		a.position = record.PrefixEnd(a.lastEntry)
		index = source.FindIndex(a.position)
	}
	a.position = max(a.position, source.End)
}

// findRun examines up to maxCount entries from firstIndex on. It returns how many of them precede the first
// one under a common prefix, and that prefix, or nil if there is none.
func (a *assembly) findRun(source *block.Block, firstIndex, maxCount int) (objectCount int, commonPrefix []byte) {
	if len(a.rollup.Delimiter) == 0 {
		return maxCount, nil
	}
	for a.iterator.SeekIndex(source, firstIndex); objectCount < maxCount; a.iterator.Next() {
		if commonPrefix = a.rollup.FindCommonPrefix(a.iterator.Name); commonPrefix != nil {
			break
		}
		objectCount++
	}
	return objectCount, commonPrefix
}
