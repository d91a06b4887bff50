package payloadlog

import (
	"cmp"
	"slices"
)

// FileUsage is the result of a scan for one file.
type FileUsage struct {
	File
	// RelocatedBytes is LiveBytes with the frames that a relocation adds.
	LiveBytes, RelocatedBytes uint64
}

// SelectVictims returns, by number, the emptiest files: those that are nearly all garbage, and then as many as bring
// the garbage well below limit. Their live bytes add up to at most relocationBytes. It reorders files.
func SelectVictims(files []FileUsage, garbage, limit, relocationBytes uint64, takesSparseGarbage bool) map[uint64]FileUsage {
	files = slices.DeleteFunc(files, func(file FileUsage) bool {
		return file.Size > 0 && file.Size-file.LiveBytes <= file.Size/32 && (!takesSparseGarbage || file.RelocatedBytes+file.Size/256 >= file.Size)
	})
	slices.SortFunc(files, func(a, b FileUsage) int { return cmp.Compare(a.LiveBytes*max(b.Size, 1), b.LiveBytes*max(a.Size, 1)) })
	if garbage > limit {
		limit -= limit / 8
	}
	victims := map[uint64]FileUsage{}
	for _, file := range files {
		if garbage <= limit && file.LiveBytes > file.Size/16 {
			break
		}
		if file.RelocatedBytes <= relocationBytes {
			victims[file.Number], garbage, relocationBytes = file, garbage-(file.Size-file.LiveBytes), relocationBytes-file.RelocatedBytes
		}
	}
	return victims
}
