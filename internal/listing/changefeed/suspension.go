package changefeed

import (
	"slices"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// A feed receives each write from every disk of its set, so a bulk import would saturate the feed server, and delay the
// revalidations of all other ranges. The feed server therefore suspends the range of such a load: the disks
// omit its changes, and the blocks that overlap it are walked again (journal/decisions/listing/import-beside-wave.md).

const (
	// Above maxUnusedWriteRate writes a second in a group, a bucket without recent queries is suspended, as it is at any
	// rate while the queries of others are slow. Above maxWriteRate, so is the busiest prefix of any bucket.
	maxUnusedWriteRate = 4000
	maxWriteRate       = 10_000
	// A suspension ends the watches of its range. So a watched feed first accepts maxExcessWrites beyond
	// maxWriteRate, as in a batch delete or its own backlog after a pause (journal/reviews/review-pass-0.4.0.md).
	maxExcessWrites = maxStableEntries / 2
	// rateWindow is the least time over which the rate is measured.
	rateWindow = 250 * time.Millisecond
	// suspensionDuration is the time after which a range is followed, and measured, again.
	suspensionDuration = 15 * time.Second
	// queryLifetime is how long after its last query a bucket counts as in use.
	queryLifetime  = time.Minute
	maxSuspensions = 32
	// One in sampleInterval reported changes is sampled. The number is prime, so that the disks of a set sample different keys.
	sampleInterval = 61
)

// suspension is a range of object keys whose changes the feed lacks, until resumeClock.
type suspension struct {
	keys     diskapi.KeyRange
	endTime  time.Time
	isUnused bool
	// resumeClock is zero while the range is suspended.
	resumeClock uint64
}

// suspensionPolicy chooses the ranges to suspend. It affects only speed, and is not safe for concurrent use.
type suspensionPolicy struct {
	windowStart time.Time
	changeCount int
	samples     []record.Key
	queryTimes  map[record.BucketID]time.Time
	// watchTime is when this feed last served a watch, and standbyWatchTime when one whose standby it is did.
	watchTime, standbyWatchTime time.Time
	// excessWrites is a leaky bucket that drains at maxWriteRate. It is constant until resumeTime, the end of the last suspension of a prefix.
	excessWrites float64
	resumeTime   time.Time
	// lastRoundTime is the duration of the last round.
	lastRoundTime time.Duration
}

func (p *suspensionPolicy) isWatched(now time.Time) bool {
	return min(now.Sub(p.watchTime), now.Sub(p.standbyWatchTime)) < watchLifetime
}

func (p *suspensionPolicy) sampleChanges(changes []diskapi.Change) {
	for index := sampleInterval - 1 - p.changeCount%sampleInterval; index < len(changes); index += sampleInterval {
		if key := changes[index].Key; key.Space() == record.SpaceObject {
			p.samples = append(p.samples, key)
		}
	}
	p.changeCount += len(changes)
}

// selectSuspension ends a window of measurement if that is due, and returns the range to suspend, or nil.
func (p *suspensionPolicy) selectSuspension(now time.Time, setSize int) *suspension {
	elapsed, samples := now.Sub(p.windowStart), p.samples
	if elapsed < rateWindow {
		return nil
	}
	p.windowStart, p.samples = now, nil
	for bucket, queryTime := range p.queryTimes {
		if now.Sub(queryTime) > queryLifetime {
			delete(p.queryTimes, bucket)
		}
	}
	writeRate := float64(len(samples)*sampleInterval) / float64(setSize) / elapsed.Seconds()
	if now.After(p.resumeTime) {
		p.excessWrites = min(max(p.excessWrites+(writeRate-maxWriteRate)*elapsed.Seconds(), 0), maxExcessWrites)
	}
	// On slow nodes, far lower rates delay the barriers of the buckets in use.
	if writeRate <= maxUnusedWriteRate && (p.lastRoundTime <= minFeedServerDelay || len(p.queryTimes) == 0) {
		return nil
	}
	slices.Sort(samples)
	unused := slices.DeleteFunc(slices.Clone(samples), func(key record.Key) bool { return !p.queryTimes[key.Bucket()].IsZero() })
	// A standby gets no queries, so any bucket may be that of a watch.
	isStandby := now.Sub(p.standbyWatchTime) < watchLifetime
	if busiest := findBusiestBucket(unused); len(busiest) > len(samples)/maxSuspensions && !isStandby {
		return &suspension{keys: newPrefixRange(busiest[0][:record.KeyPrefixSize]), endTime: now.Add(suspensionDuration), isUnused: true}
	} else if writeRate <= maxWriteRate || p.isWatched(now) && p.excessWrites < maxExcessWrites {
		return nil
	}
	p.resumeTime = now.Add(suspensionDuration)
	// The common prefix of the two quartiles has at least half of the bucket's writes.
	busiest := findBusiestBucket(samples)
	first, last, size := busiest[len(busiest)/4], busiest[3*len(busiest)/4], 0
	for size < min(len(first), len(last)) && first[size] == last[size] {
		size++
	}
	return &suspension{keys: newPrefixRange(first[:size]), endTime: p.resumeTime}
}

// findBusiestBucket returns the longest run of sorted keys that have one bucket.
func findBusiestBucket(keys []record.Key) (busiest []record.Key) {
	for start, index := 0, 0; index < len(keys); index++ {
		if keys[index].Bucket() != keys[start].Bucket() {
			start = index
		}
		if index+1-start > len(busiest) {
			busiest = keys[start : index+1]
		}
	}
	return busiest
}

func newPrefixRange(prefix record.Key) diskapi.KeyRange {
	return diskapi.KeyRange{Start: prefix, End: record.PrefixEnd(prefix)}
}

// updateSuspensionsLocked resumes the ranges that are due, and suspends the one that the policy selects.
func (h *FeedServer) updateSuspensionsLocked(now time.Time) {
	for _, active := range h.log.suspensions {
		isQueried := active.isUnused && !h.policy.queryTimes[active.keys.Start.Bucket()].IsZero()
		if active.resumeClock == 0 && (isQueried || now.After(active.endTime)) {
			h.log.resumeRange(active)
		}
	}
	if selected := h.policy.selectSuspension(now, h.client.Layout.SetSize()); selected != nil {
		h.log.suspendRange(selected)
	}
}

// suspendRange also discards the range's unstable entries: a report after the gap must not complete their quorum.
func (l *changeLog) suspendRange(added *suspension) {
	l.suspensions = slices.DeleteFunc(l.suspensions, func(earlier *suspension) bool { return earlier.keys == added.keys })
	if len(l.suspensions) == maxSuspensions {
		oldest := l.suspensions[0]
		if oldest.resumeClock == 0 {
			l.resumeRange(oldest)
		}
		l.suspensions, l.minWalkClock = l.suspensions[1:], max(l.minWalkClock, oldest.resumeClock)
	}
	l.suspensions = append(l.suspensions, added)
	l.updateFilter()
	for unstable := range l.unstable {
		if added.keys.Contains(unstable.key) {
			unstable.reportCount++ // A quorum read in progress must not make the entry stable.
			delete(l.unstable, unstable)
			l.removeEntry(unstable)
		}
	}
}

// resumeRange follows a range again. Each change that was omitted had been stored by then, so a later walk reads it.
func (l *changeLog) resumeRange(active *suspension) {
	l.clock++
	active.resumeClock = l.clock
	l.updateFilter()
}

func (l *changeLog) updateFilter() {
	l.filter = new(changeFilter)
	for _, listed := range l.suspensions {
		if listed.resumeClock == 0 {
			l.filter.omitted = append(l.filter.omitted, listed.keys)
		}
	}
}

// changeFilter is immutable. A reply counts only under the filter with which its call was sent.
type changeFilter struct{ omitted []diskapi.KeyRange }

// wasFollowed reports whether no key of a range has been suspended since walkClock.
func (l *changeLog) wasFollowed(keys diskapi.KeyRange, walkClock uint64) bool {
	return walkClock >= l.minWalkClock && !slices.ContainsFunc(l.suspensions, func(listed *suspension) bool {
		return (listed.resumeClock == 0 || listed.resumeClock > walkClock) && listed.keys.Start < keys.End && keys.Start < listed.keys.End
	})
}
