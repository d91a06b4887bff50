package changefeed

import (
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/block"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/replication/quorum"
)

// unstableRead is a quorum read of an unstable entry, with the state in which the read began.
type unstableRead struct {
	log         *changeLog
	entry       *entry
	reportCount uint32
	gapCount    uint64
	// target is the result that lacks the entry. It is nil in a sweep.
	target *Result
	result *quorum.ReadResult
}

func (h *FeedServer) newReadLocked(unstable *entry, target *Result) *unstableRead {
	return &unstableRead{log: h.log, entry: unstable, reportCount: unstable.reportCount, gapCount: h.sets[unstable.set].gapCount, target: target}
}

// addReadResults performs reads and adds each record to the changes of its target.
func (h *FeedServer) addReadResults(reads []*unstableRead, round uint64) error {
	if err := h.readUnstable(reads, round); err != nil {
		return err
	}
	for _, read := range reads {
		read.target.Changes = append(read.target.Changes, block.Change{Name: read.entry.key.Name(), Record: read.result.Record})
		read.target.BucketFence = max(read.target.BucketFence, read.result.BucketFence)
	}
	return nil
}

// readUnstable fills in each read's result. The requests that shared round share the reads, which start after it.
func (h *FeedServer) readUnstable(reads []*unstableRead, round uint64) error {
	var tasks errgroup.Group
	// A read may wait for a write-back's sync, so those of one request run together.
	tasks.SetLimit(maxReads)
	for _, read := range reads {
		tasks.Go(func() (err error) {
			read.result, err = h.reads.Do(h.lifetime, fmt.Sprintf("%d/%s", round, string(read.entry.key)), func() (*quorum.ReadResult, error) { return h.readEntry(read) })
			return err
		})
	}
	return tasks.Wait()
}

// readEntry reads an unstable entry by quorum. A result that raced with no report also settles the entry.
func (h *FeedServer) readEntry(read *unstableRead) (*quorum.ReadResult, error) {
	result, err := h.client.Read(h.lifetime, read.entry.set, read.entry.key, diskapi.DetailRecord)
	if err != nil {
		return nil, fmt.Errorf("resolve %v: %w", read.entry.key, err)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// The write-back may have completed a write that the bucket's deletion missed, so every result that has
	// the record must also have the fence.
	if bucket := read.entry.key.Bucket(); result.BucketFence > h.log.fences[bucket] {
		h.log.fences[bucket] = result.BucketFence
	}
	if read.log == h.log && read.entry.stableClock == 0 && read.entry.reportCount == read.reportCount && h.sets[read.entry.set].gapCount == read.gapCount {
		read.entry.record = result.Record
		h.log.markStable(read.entry)
	} else if read.log == h.log {
		h.log.noteUnsettledRead(read.entry, &result.Record)
	}
	return result, nil
}

func (h *FeedServer) startSweepLocked() {
	if h.isSweeping || time.Since(h.sweepTime) < sweepAge/2 {
		return
	}
	h.sweepTime = time.Now()
	var reads []*unstableRead
	for unstable := range h.log.unstable {
		if h.sweepTime.Sub(unstable.reportTime) > sweepAge {
			reads = append(reads, h.newReadLocked(unstable, nil))
		}
	}
	h.isSweeping = true
	go func() {
		_ = h.readUnstable(reads, 0) // An entry that stays unstable is read again by the next sweep.
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.isSweeping = false
	}()
}
