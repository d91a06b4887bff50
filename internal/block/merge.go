package block

import (
	"bytes"
	"slices"

	"shardwalk/internal/record"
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
		end, size = min(end, source.End), size+source.size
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

// Join returns one block for sources, of which each starts where the previous one ends. It shares their memory.
func Join(sources []*Block) *Block {
	if len(sources) == 1 {
		return sources[0]
	}
	joined := &Block{Start: sources[0].Start, End: sources[len(sources)-1].End}
	for _, source := range sources {
		joined.appendChunks(source.chunks...)
		joined.retainedSize += source.retainedSize
	}
	return joined
}

// Concatenate is Join followed by Compact.
func Concatenate(sources []*Block) *Block { return Join(sources).Compact() }

// Change replaces, adds or, if Record is not an object, removes a name.
type Change struct {
	Name   string
	Record record.Record
}

// maxPatchWaste is the memory, beyond half of its size, that a patched block may retain for replaced chunks.
const maxPatchWaste = 4096

// Patch returns source with changes applied. changes are ascending, distinct and within source's range.
// Only the chunks that contain a change are encoded again, and the result shares the others with source.
func Patch(source *Block, changes []Change) *Block {
	if len(changes) == 0 {
		return source
	}
	patched := &Block{Start: source.Start, End: source.End, chunks: make([]chunk, 0, len(source.chunks)+4), retainedSize: source.retainedSize}
	var builder Builder
	var iterator Iterator
	nextIndex := 0
	for len(changes) > 0 {
		index := source.findChunk(changes[0].Name)
		patched.appendChunks(source.chunks[nextIndex:index]...)
		nextIndex = min(index+1, len(source.chunks))
		if index < len(source.chunks) {
			iterator.remaining = source.chunks[index].data
		}
		count := 1
		for count < len(changes) && (nextIndex == len(source.chunks) || changes[count].Name < string(source.chunks[nextIndex].getFirstName())) {
			count++
		}
		builder.addPatchedChunk(&iterator, changes[:count])
		builder.moveChunks(patched)
		changes = changes[count:]
	}
	patched.appendChunks(source.chunks[nextIndex:]...)
	if patched.retainedSize > patched.size+patched.size/2+maxPatchWaste {
		return patched.Compact()
	}
	return patched
}

// addPatchedChunk adds the remaining entries of source, with changes applied.
func (b *Builder) addPatchedChunk(source *Iterator, changes []Change) {
	size := len(source.remaining)
	for index := range changes {
		size += entryHeaderSize + len(changes[index].Name)
	}
	b.Grow(size + len(changes[0].Name)) // A chunk that splits holds one more whole name.
	hasEntry := source.Next()
	for index := range changes {
		change := &changes[index]
		for ; hasEntry && string(source.Name) <= change.Name; hasEntry = source.Next() {
			if string(source.Name) != change.Name {
				b.AddEntry(source)
			}
		}
		if change.Record.Kind == record.KindObject {
			b.Add([]byte(change.Name), &change.Record.Summary)
		}
	}
	for ; hasEntry; hasEntry = source.Next() {
		b.AddEntry(source)
	}
}
