package revalidation

import (
	"shardwalk/internal/block"
	"shardwalk/internal/record"
)

const (
	// maxJoinedCopies bounds the copies of one Read.
	maxJoinedCopies = 16
	// entryMargin extends a window for the entries that the barrier removes. A window that ends too early
	// costs the page another barrier.
	entryMargin = 16
)

// Window is the part of a listing that one page needs: EntryCount entries from Start on, or all before End.
type Window struct {
	Start, End string
	// EntryCount counts the objects under a common prefix of Rollup as one entry.
	EntryCount int
	Rollup     record.Rollup
}

// Advance returns what remains of the window after source, which contains its Start. Without a delimiter it
// counts whole chunks, so the result may start a few entries later than necessary.
func (w Window) Advance(source *block.Block) Window {
	if len(w.Rollup.Delimiter) == 0 {
		slice := source.Slice(w.Start, w.End, w.EntryCount)
		w.Start, w.EntryCount = slice.End, w.EntryCount-slice.Count()+slice.FindIndex(w.Start)
		return w
	}
	var iterator block.Iterator
	for hasEntry := iterator.Seek(source, w.Start); hasEntry && string(iterator.Name) < w.End; w.EntryCount-- {
		if w.EntryCount <= 0 {
			w.Start = string(iterator.Name)
			return w
		}
		if commonPrefix := w.Rollup.FindCommonPrefix(iterator.Name); commonPrefix != nil {
			w.Start = record.PrefixEnd(string(commonPrefix))
			hasEntry = iterator.Seek(source, w.Start)
		} else {
			hasEntry = iterator.Next()
		}
	}
	w.Start = max(w.Start, source.End)
	return w
}

// IsEmpty reports whether the page needs nothing more.
func (w Window) IsEmpty() bool { return w.EntryCount <= 0 || w.Start >= w.End }

// selectCopies returns the consecutive copies, from first on, that window is expected to need, and where it
// is expected to end in them. The estimate affects only speed.
func selectCopies[C HeldBlock](first C, window Window, findNext func(name string) C) (held []C, end string) {
	var none C
	held = []C{first}
	window.EntryCount += entryMargin
	for current := first.GetBlock(); ; {
		// A block that lies inside a common prefix adds no entry, but keeps the copies consecutive.
		if current.Contains(window.Start) {
			window = window.Advance(current)
		}
		end = min(window.Start, window.End, current.End)
		if window.IsEmpty() || len(held) == maxJoinedCopies {
			return held, end
		}
		next := findNext(current.End)
		if next == none || next.GetBlock().Start != current.End {
			return held, end
		}
		held, current = append(held, next), next.GetBlock()
	}
}
