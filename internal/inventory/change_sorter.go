package inventory

import (
	"bytes"
	"cmp"
	"io"
	"maps"
	"slices"

	"shardwalk/internal/listing/blockapi"
	"shardwalk/internal/record"
	"shardwalk/internal/system/spool"
)

// pendingChangeOverhead is about the memory of a pending change without its key.
const pendingChangeOverhead = 200

// maxPendingChangeBytes of changes are sorted in memory. Tests lower it.
var maxPendingChangeBytes = 8 << 20

// changeSorter is a blockclient.ChangeSink that keeps the final state of each key, by an external merge sort.
type changeSorter struct {
	filter *Filter
	// pending is newer than the sorted runs, of which each is newer than the one before.
	pending      map[string]KeyChange
	pendingBytes int
	runs         []*io.SectionReader
	runFile      spool.File
}

func newChangeSorter(filter *Filter) *changeSorter {
	return &changeSorter{filter: filter, pending: map[string]KeyChange{}}
}

// AddChanges implements blockclient.ChangeSink.
func (s *changeSorter) AddChanges(changes []blockapi.Change) error {
	return s.addChanges(changes, KeyChange{State: KeyAbsent})
}

// AddFinalChanges implements blockclient.ChangeSink. A deletion may be later than the final instant, so it does not count.
func (s *changeSorter) AddFinalChanges(changes []blockapi.Change) error {
	return s.addChanges(changes, KeyChange{State: KeyAsListed, IsUndecided: true})
}

// addChanges uses deletion for an object that is deleted, or that the filter rejects by its size or time.
func (s *changeSorter) addChanges(changes []blockapi.Change, deletion KeyChange) error {
	for index := range changes {
		encoded, change := &changes[index], deletion
		if change.Key = []byte(encoded.Name); !s.filter.SelectsKey(change.Key) {
			continue
		}
		if !encoded.IsDeleted {
			entry := Entry{change.Key, record.AppendETag(nil, &encoded.ETag, encoded.PartCount), encoded.Size, truncateToSecond(encoded.ModifiedMillis)}
			if s.filter.selectsEntry(&entry) {
				change.Entry, change.State = entry, KeyPresent
			} else {
				change.hasRejectedObject = change.IsUndecided
			}
		}
		earlier, isPending := s.pending[encoded.Name]
		if !isPending {
			s.pendingBytes += 2*len(encoded.Name) + pendingChangeOverhead
		}
		earlier.mergeLater(&change)
		s.pending[encoded.Name] = earlier
	}
	if s.pendingBytes < maxPendingChangeBytes {
		return nil
	}
	return s.writeRun()
}

// mergeLater combines c, which may be zero, with a later change of its key. It copies the key and the ETag.
func (c *KeyChange) mergeLater(later *KeyChange) {
	c.Key = append(c.Key[:0], later.Key...)
	if later.State != KeyAsListed {
		c.ETag, c.Size, c.ModifiedMillis, c.State = append(c.ETag[:0], later.ETag...), later.Size, later.ModifiedMillis, later.State
	}
	// A key that was absent before and after the final instant, with no object in between, is decided.
	c.hasRejectedObject = c.hasRejectedObject || later.hasRejectedObject
	c.IsUndecided = later.IsUndecided && (c.State != KeyAbsent || c.hasRejectedObject)
}

func (s *changeSorter) writeRun() error {
	var buffer []byte
	start := s.runFile.Size()
	for _, key := range slices.Sorted(maps.Keys(s.pending)) {
		change := s.pending[key]
		buffer = change.appendRecord(buffer[:0])
		if _, err := s.runFile.Write(buffer); err != nil {
			return err
		}
	}
	clear(s.pending)
	s.runs, s.pendingBytes = append(s.runs, io.NewSectionReader(&s.runFile, start, s.runFile.Size()-start)), 0
	return nil
}

// runHead is the next change of a run.
type runHead struct {
	*changeReader
	runIndex int
}

// visitSorted calls visit once for each key, in ascending order.
func (s *changeSorter) visitSorted(visit func(*KeyChange) error) error {
	if err := s.writeRun(); err != nil {
		return err
	}
	// heads descend, so the last has the lowest key, and the oldest change of that key.
	var heads []runHead
	insertHead := func(head runHead) error {
		if change, err := head.readChange(); change == nil || err != nil {
			return err
		}
		index, _ := slices.BinarySearchFunc(heads, head, func(a, b runHead) int {
			return cmp.Or(bytes.Compare(b.change.Key, a.change.Key), b.runIndex-a.runIndex)
		})
		heads = slices.Insert(heads, index, head)
		return nil
	}
	for runIndex, run := range s.runs {
		if err := insertHead(runHead{newChangeReader(run), runIndex}); err != nil {
			return err
		}
	}
	for merged := new(KeyChange); len(heads) > 0; {
		head := heads[len(heads)-1]
		merged.mergeLater(&head.change)
		heads = heads[:len(heads)-1]
		if err := insertHead(head); err != nil {
			return err
		}
		if len(heads) > 0 && bytes.Equal(heads[len(heads)-1].change.Key, merged.Key) {
			continue
		}
		if err := visit(merged); err != nil {
			return err
		}
		*merged = KeyChange{Entry: Entry{Key: merged.Key, ETag: merged.ETag[:0]}}
	}
	return nil
}
