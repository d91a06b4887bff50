package block

import (
	"bytes"
	"slices"

	"shardwalk/internal/disk/record"
)

// Merge combines blocks that have the same Start and no name in common. The result ends where the first
// of them ends: beyond that point a source may have names that it did not report.
func Merge(sources []*Block) *Block {
	if len(sources) == 1 {
		return sources[0]
	}
	start, end, size := sources[0].Start, sources[0].End, 0
	iterators := make([]Iterator, len(sources))
	heap := make([]*Iterator, 0, len(sources))
	for index, source := range sources {
		end, size = min(end, source.End), size+len(source.data)
		if iterators[index].Seek(source, start) {
			heap = append(heap, &iterators[index])
		}
	}
	slices.SortFunc(heap, func(a, b *Iterator) int { return bytes.Compare(a.Name, b.Name) })
	var builder Builder
	builder.Grow(size)
	for len(heap) > 0 && string(heap[0].Name) < end {
		builder.AddEntry(heap[0])
		if !heap[0].Next() {
			heap[0], heap = heap[len(heap)-1], heap[:len(heap)-1]
		}
		siftDown(heap)
	}
	return builder.Finish(start, end)
}

// siftDown restores the min-heap after a change of its root. container/heap would add two interface calls for each comparison.
func siftDown(heap []*Iterator) {
	for parent, child := 0, 1; child < len(heap); parent, child = child, 2*child+1 {
		if child+1 < len(heap) && bytes.Compare(heap[child+1].Name, heap[child].Name) < 0 {
			child++
		}
		if bytes.Compare(heap[parent].Name, heap[child].Name) <= 0 {
			return
		}
		heap[parent], heap[child] = heap[child], heap[parent]
	}
}

// Concatenate joins blocks of which each starts where the previous one ends. The result retains no spare capacity.
func Concatenate(sources []*Block) *Block {
	var builder Builder
	size := 0
	for _, source := range sources {
		size += len(source.data)
	}
	builder.Grow(size)
	for _, source := range sources {
		builder.copyRestarts(source, 0, len(source.restarts))
	}
	return builder.Finish(sources[0].Start, sources[len(sources)-1].End)
}

// Change replaces, adds or, if Record is not an object, removes a name.
type Change struct {
	Name   string
	Record record.Record
}

// Patch returns source with changes applied. changes are ascending, distinct and within source's range.
// Only the entries that share a restart with a change are encoded again.
func Patch(source *Block, changes []Change) *Block {
	if len(changes) == 0 {
		return source
	}
	size := len(source.data) + 1024
	for _, change := range changes {
		size += entryHeaderSize + len(change.Name)
	}
	var builder Builder
	builder.Grow(size)
	var iterator Iterator
	copied := 0
	for len(changes) > 0 {
		first := source.findRestart(changes[0].Name)
		builder.copyRestarts(source, copied, first)
		copied = min(first+1, len(source.restarts))
		iterator.remaining = source.data[source.getRestart(first).offset:source.getRestart(copied).offset]
		hasEntry := iterator.Next()
		for len(changes) > 0 && (copied == len(source.restarts) || changes[0].Name < string(source.getRestartName(copied))) {
			change := &changes[0]
			for ; hasEntry && string(iterator.Name) <= change.Name; hasEntry = iterator.Next() {
				if string(iterator.Name) != change.Name {
					builder.AddEntry(&iterator)
				}
			}
			if change.Record.Kind == record.KindObject {
				builder.Add([]byte(change.Name), &change.Record.Summary)
			}
			changes = changes[1:]
		}
		for ; hasEntry; hasEntry = iterator.Next() {
			builder.AddEntry(&iterator)
		}
	}
	builder.copyRestarts(source, copied, len(source.restarts))
	return builder.Finish(source.Start, source.End)
}
