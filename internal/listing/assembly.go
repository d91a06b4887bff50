package listing

import (
	"shardwalk/internal/disk/record"
	"shardwalk/internal/listing/block"
)

// pageAssembly cuts one page out of consecutive blocks. It performs no I/O.
type pageAssembly struct {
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

func (a *pageAssembly) isFinished() bool { return a.hasNextEntry || a.position >= a.end }

// addBlock consumes source, which contains position, until either of them is exhausted.
func (a *pageAssembly) addBlock(source *block.Block) {
	iterator := &a.iterator
	checksEnd := source.End > a.end
	for hasEntry := iterator.Seek(source, a.position); hasEntry && (!checksEnd || string(iterator.Name) < a.end); {
		if a.entryCount == a.maxEntries {
			a.hasNextEntry = true
			return
		}
		a.entryCount++
		if len(a.rollup.Delimiter) != 0 {
			if commonPrefix := a.rollup.FindCommonPrefix(iterator.Name); commonPrefix != nil {
				a.sink.AddCommonPrefix(commonPrefix)
				a.lastEntry = string(commonPrefix)
				a.position = record.PrefixEnd(a.lastEntry)
				hasEntry = iterator.Seek(source, a.position)
				continue
			}
		}
		a.sink.AddObject(iterator)
		// Only these objects can be the last entry of a truncated page.
		if a.entryCount == a.maxEntries || iterator.IsLast() {
			a.lastEntry = string(iterator.Name)
			a.position = record.Successor(a.lastEntry)
		}
		hasEntry = iterator.Next()
	}
	a.position = max(a.position, source.End)
}
