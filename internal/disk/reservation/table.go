// Package reservation is what a disk remembers, in memory only, about the recent writes of each key: their
// reserved counters (I10), their advisory locks, and the payloads of contended keys. It does no I/O, and its memory is bounded.
package reservation

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

const (
	// generationSize is the number of keys in each of a Table's two generations, about 2 MiB.
	generationSize = 27_000
	// maxRetainedReservations bounds the uncommitted reservations that outlive their generation.
	maxRetainedReservations = generationSize / 4
	// The hashes of an evicted generation, 211 KiB, are kept for generationRetention, which exceeds the timeout of a DeleteObjects
	// and the 3 minutes of delay before a load balancer that can count as silence.
	generationRetention   = 5 * time.Minute
	maxEvictedGenerations = 32
)

// keyActivity is what a disk remembers of the writes of one key. Times are readings of Table.getTime.
type keyActivity struct {
	reserved, committed uint64
	// unconditionalReserved is the highest reservation of an unconditional write. No safety property depends on it.
	unconditionalReserved uint64
	// latestBegin is an upper bound on the beginning of every request, and latestRequestID the request that set it.
	// otherBegin is the same bound for all other requests.
	latestRequestID         uint64
	latestBegin, otherBegin time.Duration
	// modifiedMillis is the highest time of a stored or prepared object, or of a copy.
	modifiedMillis int64
	// requester is zero, the fingerprint of the only request, or severalRequesters. The last one arrived before arrivalSeconds.
	// The bounds above miss a request that began before the disk's memory does.
	requester, arrivalSeconds uint32
}

// severalRequesters is even, and a fingerprint is odd.
const severalRequesters = 2

// addRequester reports whether the key has had another request than that of proposal.
func (a *keyActivity) addRequester(proposal diskapi.Proposal, now time.Duration) (hasOtherRequest bool) {
	fingerprint := uint32(proposal.RequestID)<<1 | 1
	hasOtherRequest = a.requester != 0 && a.requester != fingerprint
	if proposal.RequestID != 0 && proposal.AgeMillis != diskapi.QueryAgeMillis {
		if a.requester, a.arrivalSeconds = fingerprint, roundUpToSeconds(now); hasOtherRequest {
			a.requester = severalRequesters
		}
	}
	return hasOtherRequest
}

func roundUpToSeconds(now time.Duration) uint32 { return uint32(now/time.Second) + 1 }

// addRequest returns the bound on the beginnings of the key's other requests.
func (a *keyActivity) addRequest(requestID uint64, begin time.Duration) time.Duration {
	if requestID == a.latestRequestID {
		return a.otherBegin
	}
	previousBegin := a.latestBegin
	if a.otherBegin = max(a.otherBegin, min(begin, previousBegin)); begin > previousBegin {
		a.latestRequestID, a.latestBegin = requestID, begin
	}
	return previousBegin
}

// evictedGeneration bounds the beginnings of the requests of a generation's keys.
type evictedGeneration struct {
	sortedHashes []uint64
	latestBegin  time.Duration
}

// Table holds the reservations of the recently written keys, in bounded memory (I10). It replaces
// whatever it evicts by bounds that apply to every key, so an eviction can delay or refuse a write, but never
// misorder one. It is safe for concurrent use after its first Reset.
type Table struct {
	mutex  sync.Mutex // Guards the fields below.
	seed   uint64
	origin time.Time
	// A key's hash is in at most one generation.
	current, previous map[uint64]keyActivity
	// evictedCounter and evictedBegin bound the counters and beginnings of all evicted writes, and
	// evictedReservation the counters of those that had not committed.
	evictedCounter, evictedReservation uint64
	evictedBegin                       time.Duration
	// evictedGenerations, oldest first, are not yet part of evictedBegin.
	evictedGenerations []evictedGeneration
	// sampledCounter was the disk's highest counter at sampleTime.
	sampledCounter uint64
	sampleTime     time.Duration
}

// PriorActivity is a key's activity before a proposal.
type PriorActivity struct {
	Highest              uint64
	PendingUnconditional uint64
	otherBegin           time.Duration
	ModifiedMillis       int64
	// IsContended is set if the disk knows of another request that began within contentionWindow.
	IsContended     bool
	HasPendingWrite bool
	HasOtherRequest bool
}

// Reset empties the table. highest is at least every counter that was ever stored or reserved.
func (t *Table) Reset(highest uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.origin.IsZero() {
		t.seed, t.origin = rand.Uint64(), time.Now()
	}
	t.current, t.previous = map[uint64]keyActivity{}, map[uint64]keyActivity{}
	t.evictedCounter, t.evictedReservation, t.evictedBegin = highest, highest, t.getTime()
	t.evictedGenerations = nil
}

// getTime reads the monotonic clock.
func (t *Table) getTime() time.Duration { return time.Since(t.origin) }

// GetIdleMillis returns the value of diskapi.Reservation.IdleMillis.
func (t *Table) GetIdleMillis(prior PriorActivity) uint32 {
	return uint32(min((t.getTime() - prior.otherBegin).Milliseconds(), math.MaxUint32))
}

// takeLocked returns the activity of key, which the caller stores in the current generation under hash.
func (t *Table) takeLocked(key record.Key, floor uint64, requestAge time.Duration) (hash uint64, activity keyActivity) {
	hash = xxh3.HashStringSeed(string(key), t.seed)
	activity, found := t.current[hash]
	if found {
		return hash, activity
	}
	if activity, found = t.previous[hash]; found {
		delete(t.previous, hash)
	} else {
		begin := t.getEvictedBeginLocked(hash, requestAge)
		activity = keyActivity{latestBegin: begin, otherBegin: begin}
	}
	if len(t.current) >= generationSize {
		t.evictPreviousLocked(floor)
	}
	return hash, activity
}

// evictPreviousLocked starts a new generation. No write at or below floor can still commit.
func (t *Table) evictPreviousLocked(floor uint64) {
	retained := map[uint64]keyActivity{}
	evicted := evictedGeneration{sortedHashes: make([]uint64, 0, len(t.previous)), latestBegin: t.evictedBegin}
	for hash, activity := range t.previous {
		if activity.reserved > max(activity.committed, floor) {
			if len(retained) < maxRetainedReservations {
				retained[hash] = activity
				continue
			}
			t.evictedReservation = max(t.evictedReservation, activity.reserved)
		}
		t.evictedCounter = max(t.evictedCounter, activity.reserved, activity.committed)
		evicted.sortedHashes, evicted.latestBegin = append(evicted.sortedHashes, hash), max(evicted.latestBegin, activity.latestBegin)
	}
	slices.Sort(evicted.sortedHashes)
	t.evictedGenerations = append(t.evictedGenerations, evicted)
	t.expireGenerationsLocked(t.getTime())
	clear(t.previous)
	t.current, t.previous = t.previous, t.current
	maps.Copy(t.current, retained)
}

func (t *Table) expireGenerationsLocked(now time.Duration) {
	for len(t.evictedGenerations) > 0 {
		oldest := t.evictedGenerations[0]
		if len(t.evictedGenerations) <= maxEvictedGenerations && now-oldest.latestBegin < generationRetention {
			return
		}
		t.evictedBegin, t.evictedGenerations = max(t.evictedBegin, oldest.latestBegin), slices.Delete(t.evictedGenerations, 0, 1)
	}
}

// getEvictedBeginLocked bounds the beginnings of the evicted requests of a key. It searches only the
// generations that could refuse a request of requestAge.
func (t *Table) getEvictedBeginLocked(hash uint64, requestAge time.Duration) time.Duration {
	if len(t.evictedGenerations) == 0 {
		return t.evictedBegin
	}
	now := t.getTime()
	t.expireGenerationsLocked(now)
	bound := t.evictedBegin
	for _, generation := range t.evictedGenerations {
		if generation.latestBegin > now-requestAge {
			if _, found := slices.BinarySearch(generation.sortedHashes, hash); !found {
				continue
			}
		}
		bound = max(bound, generation.latestBegin)
	}
	return bound
}

// Reserve applies proposal. Even the zero Proposal keeps the key from being evicted.
func (t *Table) Reserve(key record.Key, proposal diskapi.Proposal, floor uint64) PriorActivity {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	requestAge := time.Duration(proposal.AgeMillis) * time.Millisecond
	hash, activity := t.takeLocked(key, floor, requestAge)
	prior := PriorActivity{Highest: max(t.evictedCounter, activity.reserved, activity.committed), otherBegin: activity.latestBegin, ModifiedMillis: activity.modifiedMillis}
	prior.HasPendingWrite = activity.reserved > activity.committed
	if activity.unconditionalReserved > activity.committed {
		prior.PendingUnconditional = activity.unconditionalReserved
	}
	if record.IsUnconditionalCounter(proposal.Counter) {
		activity.unconditionalReserved = max(activity.unconditionalReserved, proposal.Counter)
	}
	now := t.getTime()
	if prior.HasOtherRequest = activity.addRequester(proposal, now); proposal.RequestID != 0 {
		prior.IsContended = activity.latestRequestID != 0 && now-activity.latestBegin < contentionWindow
		prior.otherBegin = activity.addRequest(proposal.RequestID, now-requestAge)
	}
	activity.reserved, activity.modifiedMillis = max(activity.reserved, proposal.Counter), max(activity.modifiedMillis, proposal.ModifiedMillis)
	t.current[hash] = activity
	return prior
}

// AgeCounters makes every counter that the disk already had maxAge ago conflict for all keys. highest is its current one.
// A purge takes its cutoff from such a counter, and would otherwise pass a low proposal between the two phases of its write.
func (t *Table) AgeCounters(highest uint64, maxAge time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.getTime()
	if now-t.sampleTime < maxAge/2 {
		return
	}
	if now-t.sampleTime >= maxAge {
		t.sampledCounter = highest
	}
	t.evictedCounter, t.sampledCounter, t.sampleTime = max(t.evictedCounter, t.sampledCounter), highest, now
}

// NoteCommit records that the disk has stored a version of key.
func (t *Table) NoteCommit(key record.Key, counter, floor uint64) {
	t.NoteRecord(key, &record.Record{Version: record.Version{Counter: counter}}, floor)
}

// NoteRecord is NoteCommit, and also keeps the time of an object.
func (t *Table) NoteRecord(key record.Key, stored *record.Record, floor uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current == nil {
		return // The first Reset covers the counter.
	}
	hash, activity := t.takeLocked(key, floor, 0)
	activity.committed, activity.modifiedMillis = max(activity.committed, stored.Version.Counter), max(activity.modifiedMillis, stored.ModifiedMillis)
	t.current[hash] = activity
}

// GetReserved returns a bound on the reservations of key that have not committed on this disk, and the highest one that it remembers.
func (t *Table) GetReserved(key record.Key) (bound, remembered uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hash := xxh3.HashStringSeed(string(key), t.seed)
	remembered = max(t.current[hash].reserved, t.previous[hash].reserved)
	return max(t.evictedReservation, remembered), remembered
}
