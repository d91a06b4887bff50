package badsector

import (
	"maps"
	"slices"
	"sync"

	"shardwalk/internal/record"
)

// CheckQueue holds the failed reads of one boot until a check finds the payloads that they affect. The zero value is empty.
type CheckQueue struct {
	mutex sync.Mutex // Guards the fields below.
	// fileNumbers are files of the payload log, and writeIDs the writes of shard files.
	fileNumbers map[uint64]bool
	writeIDs    map[record.WriteID]bool
	// isChecked is false from the start of the boot, and from each failure, to the end of the check that covers it.
	isChecked bool
}

// Add queues files of the payload log, and writes with shard files.
func (q *CheckQueue) Add(fileNumbers []uint64, writeIDs []record.WriteID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isChecked = false; q.fileNumbers == nil {
		q.fileNumbers, q.writeIDs = map[uint64]bool{}, map[record.WriteID]bool{}
	}
	for _, number := range fileNumbers {
		q.fileNumbers[number] = true
	}
	for _, id := range writeIDs {
		q.writeIDs[id] = true
	}
}

// CountWrites returns the number of queued writes.
func (q *CheckQueue) CountWrites() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.writeIDs)
}

// IsCheckDue reports whether this boot has had no check yet, or a failure since the last one began.
func (q *CheckQueue) IsCheckDue() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return !q.isChecked
}

// BeginCheck empties the queue, and returns its content.
func (q *CheckQueue) BeginCheck() (fileNumbers []uint64, writeIDs []record.WriteID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	fileNumbers, writeIDs = slices.Collect(maps.Keys(q.fileNumbers)), slices.Collect(maps.Keys(q.writeIDs))
	q.fileNumbers, q.writeIDs = nil, nil
	return fileNumbers, writeIDs
}

// FinishCheck ends the check that BeginCheck has started.
func (q *CheckQueue) FinishCheck() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isChecked = q.fileNumbers == nil
}
