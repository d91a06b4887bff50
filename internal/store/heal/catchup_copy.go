package heal

import (
	"context"
	"errors"
	"slices"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

const (
	// maxLookupCount is the number of keys above which a full scan is cheaper than looking each one up.
	maxLookupCount = 200_000
	// maxRecentCount bounds the versions that a catch-up remembers to skip the other sources' copies of a change.
	maxRecentCount = 16 * pageSize
)

var errNeedsFullScan = errors.New("the change logs do not cover what the disk has missed")

// newReader returns a reader of the sources and of the disk itself, which counts only if it was once complete.
func (c *catchUp) newReader() *pageReader {
	reader := &pageReader{
		client: c.client, disks: c.sources.With(c.id.Index), required: c.getRequiredSourceCount(), essential: newMask(c.id.Index), check: c.checkSource,
	}
	if !c.own.State.WasComplete {
		reader.required++
	}
	return reader
}

// copyAllRecords compares every key from c.progress.nextKey with the sources.
func (c *catchUp) copyAllRecords(ctx context.Context) error {
	reader := c.newReader()
	reader.reference = newMask(c.id.Index)
	if c.own.State.WasComplete {
		// After a restart of the whole set, each disk would otherwise be scanned by all others while it computes its digests.
		if err := c.disks.WaitForRangeDigests(ctx, c.id); err != nil {
			return err
		}
	} else if sources := c.sources.Without(c.id.Index); sources != 0 {
		reader.selectRepresentatives(slices.Values([]layout.DiskMask{sources}))
	}
	err := reader.scanFrom(ctx, c.progress.nextKey, func(scanned *page) error {
		if err := c.copyPage(ctx, scanned); err != nil {
			return err
		}
		// A page that clients have written since the registration is free, so that the scan overtakes any writer.
		if err := c.recordScannedPage(scanned.end); err != nil || scanned.end == keyspaceEnd || !scanned.hasRecordUpTo(c.progress.initialHighest) {
			return err
		}
		return c.yieldToClients(ctx, scanned.runCount)
	})
	c.cursors = c.getScannedCursors()
	return err
}

// copyChanges applies what the sources have logged after c.cursors. Each of essential must accept its cursor.
func (c *catchUp) copyChanges(ctx context.Context, essential layout.DiskMask) error {
	if !c.own.State.WasComplete {
		return errNeedsFullScan
	}
	undecided, err := c.findUndecidedKeys(ctx)
	if err != nil {
		return err
	}
	finished, pending := newMask(c.id.Index), layout.DiskMask(0)
	for index := range c.sources.Without(c.id.Index).All() {
		if c.cursors[index] != (diskapi.Cursor{}) {
			pending = pending.With(index)
		}
	}
	usable, recent := finished|pending, map[record.Key]record.Version{}
	hasEnoughLogs := func() bool { return usable.Count() >= c.getRequiredSourceCount() && essential&^usable == 0 }
	for roundCount := 0; pending != 0 && hasEnoughLogs(); roundCount++ {
		if roundCount == maxRoundsBeforeDeferral {
			c.deferBacklog(pending)
		}
		results, err := c.client.readChanges(ctx, pending, max(c.getRequiredSourceCount()-finished.Count(), 0), c.cursors, pageSize,
			func(index layout.DiskIndex, result *diskapi.ChangesResult) error {
				if err := result.Failure.Err(); err != nil {
					if errors.Is(err, diskapi.ErrCursorInvalid) {
						usable = usable.Without(index)
					}
					return err
				}
				return c.checkSource(index, &result.State, result.Next.BootID)
			})
		if !hasEnoughLogs() {
			break
		} else if err != nil {
			return err
		}
		pending = results.disks
		var newer []diskapi.Change
		isBehindRegistration := false
		for index := range results.disks.All() {
			result := results.byDisk[index]
			newer = c.selectChanges(newer, result.Changes, recent, undecided)
			c.cursors[index] = result.Next
			isBehindRegistration = isBehindRegistration || result.Next.Sequence < c.registered.byDisk[index].Head.Sequence
			if !result.HasMore {
				finished, pending = finished.With(index), pending.Without(index)
			}
		}
		if len(undecided) > maxLookupCount {
			return errNeedsFullScan
		}
		if err := c.storeRecords(ctx, newer, false); err != nil {
			return err
		}
		// What clients have written since is copied at full speed, or the copy might never overtake them.
		if isBehindRegistration {
			if err := c.yieldToClients(ctx, c.sources.Count()); err != nil {
				return err
			}
		}
	}
	if _, hasAuthority := c.findAuthority(finished); !hasEnoughLogs() || finished.Count() < c.getRequiredSourceCount() || !hasAuthority || !c.hasEnoughIntact(finished|c.retired) {
		return errNeedsFullScan
	}
	c.sources = finished
	return c.newReader().lookUpKeys(ctx, undecided, func(found *page) error { return c.copyPage(ctx, found) })
}

// findUndecidedKeys returns the disk's own keys whose record may have to be removed or lowered: those of
// aborted writes, and those under a floor that the disk has yet to adopt.
func (c *catchUp) findUndecidedKeys(ctx context.Context) (keySet, error) {
	undecided, abortedKeys := keySet{}, keySet{}
	for _, mark := range c.orphanMarks {
		if mark.IsAborted {
			abortedKeys[mark.Key] = struct{}{}
		}
	}
	ownFloor := c.own.State.Floor
	collect := func(own *page) error {
		return own.forEachKey(func(key []byte, answers []record.Answer) {
			if held := answers[0].Record; c.isAborted(held) || ownFloor < held.Version.Counter && held.Version.Counter <= c.floor {
				undecided[record.Key(key)] = struct{}{}
			}
		})
	}
	reader := &pageReader{client: c.client, disks: newMask(c.id.Index), required: 1, check: c.checkSource}
	// An intact disk with that cutoff has missed only the end of the purge, which has copied each of its records to all disks.
	if c.floor == ownFloor || c.isOwnDiskIntact() && c.own.CommitCutoff >= c.floor {
		return undecided, reader.lookUpKeys(ctx, abortedKeys, collect)
	}
	return undecided, reader.scanFrom(ctx, "", func(own *page) error {
		if len(undecided) > maxLookupCount {
			return errNeedsFullScan
		}
		return collect(own)
	})
}

// selectChanges appends to newer the changes that win if their version is higher. The keys of those that
// only the sources' current records can decide go to undecided.
func (c *catchUp) selectChanges(newer, changes []diskapi.Change, recent map[record.Key]record.Version, undecided keySet) []diskapi.Change {
	if len(recent) > maxRecentCount {
		clear(recent)
	}
	for _, change := range changes {
		version := change.Record.Version
		switch {
		case version.Counter <= c.floor && c.floor == c.own.State.Floor:
			// The disk itself is the authority for this version.
		case version.Counter <= c.floor || c.isAborted(&change.Record):
			undecided[change.Key] = struct{}{}
		case version.Compare(recent[change.Key]) > 0:
			recent[change.Key] = version
			newer = append(newer, change)
		}
	}
	return newer
}

func (c *catchUp) isAborted(held *record.Record) bool {
	return held != nil && len(c.orphanMarks) != 0 && c.orphanMarks[held.Version.WriteID].IsAborted
}

// findAuthority returns the one of sources whose records count at or below the floor, preferably the disk itself.
func (c *catchUp) findAuthority(sources layout.DiskMask) (authority layout.DiskIndex, found bool) {
	for index := range sources.All() {
		if c.registered.byDisk[index].State.Floor == c.floor && (!found || index == c.id.Index) {
			authority, found = index, true
		}
	}
	return authority, found
}

// copyPage makes the disk hold exactly the winner of each key in the page.
func (c *catchUp) copyPage(ctx context.Context, read *page) error {
	c.sources &= read.disks
	authority, hasAuthority := c.findAuthority(c.sources)
	if !hasAuthority && c.floor != 0 {
		return errors.New("no source with the highest floor is left")
	}
	var voters layout.DiskMask
	for index := range c.sources.All() {
		// An abort needs a member without the record in this disk's position. If there was none, the disk counts as if it still voted.
		if read.byDisk[index].State.IsVoting || index == c.id.Index && !c.registered.byDisk[index].WasSuperseded {
			voters = voters.With(index)
		}
	}
	var changes []diskapi.Change
	if !c.own.State.WasComplete {
		changes = make([]diskapi.Change, 0, pageSize+pageSize/8) // A page ends with a whole digest range.
	}
	var counted []record.Answer
	err := read.forEachKey(func(key []byte, answers []record.Answer) {
		counted = c.selectAnswers(counted[:0], answers, authority, voters)
		winner, _ := record.Resolve(counted)
		switch held := findRecord(answers, c.id.Index); {
		case winner != nil && (held == nil || held.Version != winner.Version):
			changes = append(changes, diskapi.Change{Key: record.Key(key), Record: *winner})
		case c.recovery != nil && c.client.keepsCopiedRecords(c.recovery.Survivors):
		case winner == nil && held != nil && (held.Kind.IsLive() || !c.own.State.WasComplete):
			// A tombstone stays until the floor is raised: until then it is this source's only proof of the delete.
			changes = append(changes, diskapi.Change{Key: record.Key(key)})
		}
	})
	if err != nil {
		return err
	}
	return c.storeRecords(ctx, changes, true)
}

// selectAnswers appends to counted the answers that take part in the merge. A restored disk may hold a
// partial write that the set has since purged past or aborted, and copying it would revive it.
func (c *catchUp) selectAnswers(counted, answers []record.Answer, authority layout.DiskIndex, voters layout.DiskMask) []record.Answer {
	isAuthorityCounted := false
	for _, answer := range answers {
		if answer.Disks&c.sources != 0 && (!c.isAborted(answer.Record) || c.mayHaveBeenRead(answer.Record, answers, voters)) {
			counted, isAuthorityCounted = append(counted, answer), isAuthorityCounted || answer.Disks.Has(authority)
		}
	}
	if !isAuthorityCounted {
		return counted
	}
	kept := counted[:0]
	for _, answer := range counted {
		if answer.Disks.Has(authority) || answer.Record != nil && answer.Record.Version.Counter > c.floor {
			kept = append(kept, answer)
		}
	}
	return kept
}

// mayHaveBeenRead reports whether the record of an aborted write is on a voting source, or on more sources than
// can have been restored. It then returned before the abort had reached a quorum, and it has won.
func (c *catchUp) mayHaveBeenRead(aborted *record.Record, answers []record.Answer, voters layout.DiskMask) bool {
	var holders layout.DiskMask
	for _, answer := range answers {
		if answer.Record != nil && answer.Record.Version == aborted.Version {
			holders |= answer.Disks & c.sources
		}
	}
	return holders&voters != 0 || holders.Count() > c.client.layout.Parity()
}

func (c *catchUp) storeRecords(ctx context.Context, changes []diskapi.Change, overwrites bool) error {
	if len(changes) == 0 {
		return nil
	}
	c.copiedCount += len(changes)
	return c.disks.StoreCatchUpRecords(ctx, c.id, c.own.Head.BootID, changes, overwrites)
}
