package disk

import (
	"cmp"
	"context"
	"slices"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/record"
)

const (
	// minGarbageBytes is tolerated on any disk that is not full.
	minGarbageBytes = 256 << 10
	// idleCollectionDelay is the time without new garbage after which less of it is tolerated.
	idleCollectionDelay = time.Minute
	// optionalRoundPauseFactor times the duration of its scan follows a round, unless the garbage is over its limit or space is short.
	// A scan cannot yield to clients (I27), and a rebuild or an import would otherwise keep one running on most nodes.
	optionalRoundPauseFactor = 100
	// Any new garbage is measured after minMeasureInterval, plus over 1,000 times the scan's time for each record.
	minMeasureInterval, measureIntervalPerRecord = 10 * time.Second, time.Millisecond
)

// payloadCollector frees the space of dropped payloads. A round scans the locations in the index to find each file's
// live bytes, appends the live payloads of the emptiest files to the log again, and deletes those files. Writes
// therefore keep no statistics for each file, and a delete needs no lookup of its payload.
type payloadCollector struct {
	disk *Disk
	// roundGarbage is totals.garbageBytes after the last round, and isExhausted says that this round freed nothing.
	roundGarbage uint64
	isExhausted  bool
	// roundLogBytes is the size of the log after the last round, or at the open.
	roundLogBytes uint64
	// takesSparseGarbage was the result of needsSparseGarbage in the last round.
	takesSparseGarbage bool
	// seenGarbage has been the value of totals.garbageBytes since seenAt.
	seenGarbage uint64
	seenAt      time.Time
	// nextRound keeps the scans of a large index from taking much of the drive's time.
	nextRound, nextOptionalRound time.Time
	// lastRound is the start of this boot's last round, or zero.
	lastRound time.Time
	// reused is the last file that took the blocks of an emptied one, with their size.
	reused payloadlog.File
}

// computeGarbageLimit returns the garbage that the log may hold. At half of the log, uniform overwrites
// relocate about a quarter of a byte for each byte written, whatever the size of the disk.
func (c *payloadCollector) computeGarbageLimit(logBytes uint64) uint64 {
	limit := logBytes / 2
	if time.Since(c.seenAt) >= idleCollectionDelay {
		limit = logBytes / 4
	}
	return min(max(limit, minGarbageBytes), uint64(max(c.disk.space.GetClientBudget()-space.MinUsableBytes, 0)))
}

// computeGarbageStep returns the new garbage after which whole files may be free. It is higher while deletes go on,
// because each round scans all locations.
func (c *payloadCollector) computeGarbageStep(logBytes uint64) uint64 {
	if time.Since(c.seenAt) < healthCheckInterval {
		return max(logBytes/4, minGarbageBytes)
	}
	return max(logBytes/16, minGarbageBytes)
}

// needsSparseGarbage reports whether clients are about to be refused or are, and garbage would make room for them.
// That justifies rewriting files for a small gain.
func (c *payloadCollector) needsSparseGarbage(garbage uint64) bool {
	budget := c.disk.space.GetClientBudget()
	return -int64(garbage) < budget && budget < payloadlog.MaxFileSize
}

// collectIfDue runs rounds while there is too much garbage, or enough new garbage that whole files may be free.
func (c *payloadCollector) collectIfDue() error {
	if c.disk.space.IsFull() {
		if err := c.disk.removeQuarantinedIndex(); err != nil {
			return err
		}
	}
	if err := (payloadMigration{c.disk}).moveIndexedPayloads(); err != nil && !diskapi.IsRefusal(err) {
		return err
	}
	for c.disk.guard.Context().Err() == nil && !time.Now().Before(c.nextRound) {
		garbage, logBytes := c.disk.view.Load().garbageBytes, c.disk.payloads.GetSize()
		if garbage != c.seenGarbage {
			c.seenGarbage, c.seenAt = garbage, time.Now()
		}
		limit := c.computeGarbageLimit(logBytes)
		isOverLimit := garbage > limit && (!c.isExhausted || garbage != c.roundGarbage || !c.takesSparseGarbage && c.needsSparseGarbage(garbage))
		if !isOverLimit && !c.isEstimateStale(garbage, logBytes) && garbage < c.roundGarbage+c.computeGarbageStep(logBytes) {
			return nil
		}
		if !isOverLimit && c.disk.options.Background != nil && time.Now().Before(c.nextOptionalRound) && c.disk.space.GetClientBudget() > int64(logBytes) {
			return nil
		}
		if err := c.runRound(garbage, limit); err != nil || c.isExhausted {
			return err
		}
	}
	return nil
}

// isEstimateStale reports whether garbage, which can be far too low, has gone unmeasured for too long. Earlier boots may have left such an estimate.
func (c *payloadCollector) isEstimateStale(garbage, logBytes uint64) bool {
	interval := minMeasureInterval
	// All of the log's growth may be garbage, so the record count delays the measurement only while that growth is small.
	if logBytes <= c.roundLogBytes+c.disk.staggerThreshold(c.roundLogBytes/2) {
		interval += time.Duration(c.disk.staggerThreshold(c.disk.view.Load().liveRecords)) * measureIntervalPerRecord
	}
	return logBytes > minGarbageBytes && (garbage != c.roundGarbage || c.lastRound.IsZero() && garbage > 0) &&
		time.Since(cmp.Or(c.lastRound, c.disk.host.openedAt)) >= interval
}

// runRound frees files, and replaces estimatedGarbage in the totals with the garbage that is really left.
func (c *payloadCollector) runRound(estimatedGarbage, limit uint64) error {
	d, start := c.disk, time.Now()
	// The index does not know yet which bytes are live.
	if !d.salvage.isFinished() {
		c.nextRound = start.Add(healthCheckInterval)
		return nil
	}
	files, garbage, err := c.measurePayloadFiles()
	if err != nil {
		return err
	}
	c.lastRound, c.nextRound, c.nextOptionalRound = start, start.Add(8*time.Since(start)), start.Add(optionalRoundPauseFactor*time.Since(start))
	active, relocationBytes := files[len(files)-1].File, d.space.GetRelocationBytes()
	// While freed blocks go to the superuser, a round writes to a file from the ballast, or to one that the previous round emptied.
	hasDeficit := d.space.HasSuperuserDeficit()
	needsBallast := hasDeficit && (active.Number != c.reused.Number || active.Size > 0)
	if hasDeficit && !needsBallast {
		relocationBytes = min(c.reused.Size, d.payloads.GetTargetFileSize()-1)
	}
	// An empty file has no blocks to reuse.
	files = slices.DeleteFunc(files, func(file payloadlog.FileUsage) bool {
		return file.Size == 0 && (hasDeficit || file.Number == active.Number)
	})
	c.takesSparseGarbage = c.needsSparseGarbage(garbage)
	victims := payloadlog.SelectVictims(files, garbage, limit, relocationBytes, c.takesSparseGarbage)
	if hasDeficit && len(victims) < 2 {
		clear(victims)
	}
	if _, isVictim := victims[active.Number]; isVictim || len(victims) > 0 && needsBallast {
		if err := d.sealPayloadFile(active.Number); err != nil {
			return err
		}
	}
	if err := c.emptyPayloadFiles(victims); err != nil {
		return err
	}
	for _, victim := range victims {
		garbage -= victim.Size - victim.LiveBytes
	}
	_, err = d.waitForMutation(d.guard.Context(), 0, func(b *batch) error {
		for _, victim := range victims {
			b.remove(victim.EncodeKey())
		}
		b.garbageBytes += garbage - estimatedGarbage
		return nil
	})
	if err != nil {
		return err
	}
	c.roundGarbage, c.seenGarbage, c.isExhausted = garbage, garbage, len(victims) == 0 && garbage > limit
	err = c.removeFiles(victims, hasDeficit)
	c.roundLogBytes = d.payloads.GetSize()
	return err
}

// removeFiles deletes emptied files. With reusesOne, one of them becomes the active file instead.
func (c *payloadCollector) removeFiles(victims map[uint64]payloadlog.FileUsage, reusesOne bool) (err error) {
	d := c.disk
	for number, victim := range victims {
		if d.payloads.UnlistFile(number); reusesOne {
			reusesOne = false
			// The wait cannot be cancelled: the committer answers every mutation, if only with ErrOffline.
			_, err = d.waitForMutation(context.Background(), 0, func(b *batch) error {
				c.reused = payloadlog.File{Number: d.payloads.GetActiveFile().Number + 1, Size: victim.Size}
				return space.ConvertError(b.rotatePayloadLog(number))
			})
		}
		d.logFailedRemoval(d.indexFS.Remove(d.payloads.GetPath(number)))
	}
	return err
}

// measurePayloadFiles returns the files in ascending order, and the sum of their garbage.
func (c *payloadCollector) measurePayloadFiles() (files []payloadlog.FileUsage, garbage uint64, err error) {
	// A batch seals a file before the index has its locations in it. The end of this mutation follows both, so no
	// later scan misses a payload in the listed bytes.
	var listed []payloadlog.File
	if _, err := c.disk.waitForMutation(c.disk.guard.Context(), 0, func(*batch) error { listed = c.disk.payloads.ListFiles(); return nil }); err != nil {
		return nil, 0, err
	}
	for _, file := range listed {
		files, garbage = append(files, payloadlog.FileUsage{File: file}), garbage+file.Size
	}
	err = c.disk.scanLocations(nil, func(_ record.WriteID, location payloadlog.Location) bool {
		index, isFound := slices.BinarySearchFunc(files, location.FileNumber, func(file payloadlog.FileUsage, number uint64) int { return cmp.Compare(file.Number, number) })
		if isFound && location.Offset < files[index].Size {
			files[index].LiveBytes, garbage = files[index].LiveBytes+location.GetSize(), garbage-location.GetSize()
			files[index].RelocatedBytes += cmp.Or(location.PrefixSize, payloadlog.MaxFramePrefixSize) + location.HeaderSize + location.ShardSize
		}
		return true
	})
	return files, garbage, err
}

// scanLocations calls visit for the payloads in the log, from the write id start on, until it returns false.
func (d *Disk) scanLocations(start []byte, visit func(record.WriteID, payloadlog.Location) bool) error {
	var decodeErr error
	err := d.scanKeyspace(keyspace.Payload, start, func(id, value []byte) bool {
		if !payloadlog.IsLocation(value) {
			return true
		}
		var location payloadlog.Location
		location, decodeErr = payloadlog.DecodeLocation(value)
		return decodeErr == nil && d.guard.Context().Err() == nil && visit(record.WriteID(id), location)
	})
	return cmp.Or(err, decodeErr)
}

// sealPayloadFile returns once the file is not the active one, and the index has every location in it.
func (d *Disk) sealPayloadFile(number uint64) error {
	_, err := d.waitForMutation(d.guard.Context(), 0, func(b *batch) error {
		if d.payloads.GetActiveFile().Number != number {
			return nil
		}
		return space.ConvertError(b.rotatePayloadLog(0))
	})
	return err
}
