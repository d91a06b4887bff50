package record

import (
	"bytes"
	"slices"

	"shardwalk/internal/cluster/layout"
)

// Answer is what one or more disks hold for a key.
type Answer struct {
	Disks layout.DiskMask
	// Record is nil or absent if the disks hold none.
	Record *Record
	// Floor is the highest purge floor of those of the disks that were once complete.
	Floor uint64
}

// Resolve is the merge function. The highest version wins, except that absence from a disk with floor F
// beats every version at or below F: such a record was deleted and its tombstone purged.
// winner is nil if the key is absent. holders are the disks that have the winner.
func Resolve(answers []Answer) (winner *Record, holders layout.DiskMask) {
	var absentFloor uint64
	for _, answer := range answers {
		switch {
		case answer.Record == nil || answer.Record.Kind == KindAbsent:
			absentFloor = max(absentFloor, answer.Floor)
		case winner == nil || answer.Record.Version.Compare(winner.Version) > 0:
			winner, holders = answer.Record, answer.Disks
		case answer.Record.Version == winner.Version:
			holders |= answer.Disks
		}
	}
	if winner == nil || winner.Version.Counter <= absentFloor {
		return nil, 0
	}
	return winner, holders
}

// Merger aligns the runs of several disks of one set by key. Identical runs are decoded once.
// The zero value is ready for AddRun.
type Merger struct {
	// Key and Answers describe the current key until the next call of Next. Answers has one element for
	// each distinct run.
	Key     []byte
	Answers []Answer

	runs    []Run
	readers []*RunReader // nil once exhausted
	err     error
}

// AddRun adds a disk's run. All calls precede Next.
func (m *Merger) AddRun(disk layout.DiskIndex, floor uint64, run Run) {
	index := slices.IndexFunc(m.runs, func(other Run) bool { return bytes.Equal(other, run) })
	if index < 0 {
		index = len(m.runs)
		reader := NewRunReader(run)
		m.runs, m.readers = append(m.runs, run), append(m.readers, reader)
		m.Answers = append(m.Answers, Answer{Record: &reader.Record}) // A non-nil Record makes Next advance the reader.
	}
	m.Answers[index].Disks = m.Answers[index].Disks.With(disk)
	m.Answers[index].Floor = max(m.Answers[index].Floor, floor)
}

// Next advances to the smallest key that any run still has. The caller stops where a run's coverage ends.
func (m *Merger) Next() bool {
	var smallest *RunReader
	for index, reader := range m.readers {
		if m.Answers[index].Record != nil && !reader.Next() {
			if m.err = reader.Err; m.err != nil {
				return false
			}
			m.readers[index], m.Answers[index].Record = nil, nil
		}
		if m.readers[index] != nil && (smallest == nil || bytes.Compare(reader.Key, smallest.Key) < 0) {
			smallest = reader
		}
	}
	if smallest == nil {
		return false
	}
	m.Key = smallest.Key
	for index, reader := range m.readers {
		m.Answers[index].Record = nil
		if reader == smallest || reader != nil && bytes.Equal(reader.Key, m.Key) {
			m.Answers[index].Record = &reader.Record
		}
	}
	return true
}

// Err returns the decoding error that stopped Next, if any.
func (m *Merger) Err() error { return m.err }
