package history

import (
	"slices"
	"strings"
	"sync"
)

// Recorder builds a History. The zero value is ready, and its methods are safe
// for concurrent use.
type Recorder struct {
	mutex        sync.Mutex // guards history and entryIndexes
	history      History
	entryIndexes map[Entry]uint32
}

// AddOperation records a finished request for one key.
func (r *Recorder) AddOperation(operation Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Operations = append(r.history.Operations, operation)
}

// AddVersionOperation records a finished request for one key of the versioned bucket.
func (r *Recorder) AddVersionOperation(operation VersionOperation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Versions = append(r.history.Versions, operation)
}

// AddPass records a pass, complete or not.
func (r *Recorder) AddPass(pass Pass) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Passes = append(r.history.Passes, pass)
}

// AddPhase records a phase that has ended.
func (r *Recorder) AddPhase(phase Phase) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Phases = append(r.history.Phases, phase)
}

// InternEntries returns the value of Page.EntryIndexes for entries.
func (r *Recorder) InternEntries(entries []Entry) []uint32 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.entryIndexes == nil {
		r.entryIndexes = make(map[Entry]uint32)
	}
	indexes := make([]uint32, len(entries))
	for position, entry := range entries {
		index, found := r.entryIndexes[entry]
		if !found {
			// The strings may be slices of a whole response body.
			entry.Name, entry.Value.ETag = strings.Clone(entry.Name), strings.Clone(entry.Value.ETag)
			index = uint32(len(r.history.Entries))
			r.entryIndexes[entry] = index
			r.history.Entries = append(r.history.Entries, entry)
		}
		indexes[position] = index
	}
	return indexes
}

// Snapshot returns what has been recorded. Take it after every client has
// stopped: a read of a write that is not yet recorded looks like a violation.
func (r *Recorder) Snapshot() *History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &History{
		Operations: slices.Clone(r.history.Operations),
		Passes:     slices.Clone(r.history.Passes),
		Entries:    slices.Clone(r.history.Entries),
		Versions:   slices.Clone(r.history.Versions),
		Phases:     slices.Clone(r.history.Phases),
	}
}
