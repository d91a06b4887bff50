package disk

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

func TestEvictedWritesStillBoundTheirKey(t *testing.T) {
	t.Parallel()
	for _, commitsOthers := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var table reservationTable
			table.reset(10)
			time.Sleep(time.Minute)
			table.reserve("committed", diskapi.Proposal{Counter: 300, RequestID: 1}, 0)
			table.noteCommit("committed", 300, 0)
			table.reserve("pending", diskapi.Proposal{Counter: 200, RequestID: 2}, 0)
			time.Sleep(time.Second)
			for index := range 4 * generationSize {
				key := record.Key(fmt.Sprint(index))
				if table.reserve(key, diskapi.Proposal{Counter: 100}, 0); commitsOthers {
					table.noteCommit(key, 100, 0)
				}
				table.reserve("watched", diskapi.Proposal{}, 0)
			}
			requireEqual(t, "table is bounded", len(table.current)+len(table.previous) <= 2*generationSize, true)
			pendingBound, _ := table.getReserved("pending")
			unrelatedBound, _ := table.getReserved("unrelated")
			requireEqual(t, "pending reservation", pendingBound, 200)
			requireEqual(t, "unrelated key has no reservation", unrelatedBound == 10, commitsOthers)
			prior := table.reserve("committed", diskapi.Proposal{RequestID: 3}, 0)
			requireEqual(t, "highest counter", prior.highest, 300)
			requireEqual(t, "idle time of the evicted key", table.getIdleMillis(prior), 1000)
			requireEqual(t, "idle time of the watched key", table.getIdleMillis(table.reserve("watched", diskapi.Proposal{RequestID: 4}, 0)), 61_000)
		})
	}
}

func TestIdleTimeCountsOnlyOtherRequests(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var table reservationTable
		table.reset(0)
		time.Sleep(time.Minute)
		for _, step := range []struct {
			requestID               uint64
			ageMillis, expectedIdle uint32
		}{{1, 5000, 60_000}, {1, 0, 60_000}, {2, 9000, 5000}, {1, 0, 9000}, {3, 1000, 5000}, {1, 5000, 1000}, {3, 0, 5000}} {
			prior := table.reserve("key", diskapi.Proposal{RequestID: step.requestID, AgeMillis: step.ageMillis}, 0)
			requireEqual(t, fmt.Sprintf("idle time of %+v", step), table.getIdleMillis(prior), step.expectedIdle)
		}
	})
}

func TestReservationInTheBatchThatStartsVoting(t *testing.T) {
	b := &batch{disk: &Disk{options: new(HostOptions)}, view: view{state: &protocolState{ReservationCeiling: 100}}}
	var prior priorActivity
	b.applyMutation(&mutation{apply: func(b *batch) error { b.isVoting = true; return nil }})
	b.applyMutation(&mutation{apply: func(b *batch) error {
		prior = b.reservePrepared(&diskapi.PrepareRequest{Key: "key", Proposal: diskapi.Proposal{RequestID: 1}})
		return nil
	}})
	requireEqual(t, "highest counter", prior.highest, 100)
}

func TestOldCountersConflictForEveryKey(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{time.Second, 7 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			const maxAge = 10 * time.Second
			var table reservationTable
			table.reset(0)
			for range 50 {
				time.Sleep(interval)
				now := table.getTime()
				table.ageCounters(uint64(now), maxAge)
				age := now - time.Duration(table.reserve("key", diskapi.Proposal{}, 0).highest)
				if age > maxAge || interval < maxAge && now > maxAge && age < maxAge/2 {
					t.Fatalf("interval=%v: the counters of %v ago conflict, expected from %v to %v", interval, age, maxAge/2, maxAge)
				}
			}
		})
	}
}

func TestEvictedWritesDoNotOvertakeOtherKeys(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var table reservationTable
		table.reset(0)
		time.Sleep(time.Hour)
		writeKeys := func(prefix string, generationCount int) {
			for index := range generationCount * generationSize {
				table.reserve(record.Key(fmt.Sprint(prefix, index)), diskapi.Proposal{RequestID: 1}, 0)
			}
		}
		getIdleMillis := func(key record.Key) uint32 {
			return table.getIdleMillis(table.reserve(key, diskapi.Proposal{RequestID: 2, AgeMillis: 100_000}, 0))
		}
		writeKeys("first", 5)
		time.Sleep(time.Second)
		requireEqual(t, "idle time of a key that was never written", getIdleMillis("a"), 3_601_000)
		requireEqual(t, "idle time of an evicted key", getIdleMillis("first0"), 1000)
		requireEqual(t, "idle time that a handoff passes on for every key", table.exportActivity().Age, time.Second)
		time.Sleep(generationRetention)
		requireEqual(t, "idle time of a key whose hash has expired", getIdleMillis("first1"), 301_000)
		writeKeys("second", maxEvictedGenerations+4)
		requireEqual(t, "number of evicted generations", len(table.evictedGenerations), maxEvictedGenerations)
		requireEqual(t, "idle time of a key whose hash was evicted", getIdleMillis("second0"), 0)
	})
}

// An SDK has signed the request 3 minutes ago, and a load balancer passes it on only now. The set takes 3,000 keys a second.
func TestNewKeyStaysIdleForTheLongestForwardingDelay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const delay, keysPerSecond = 3 * time.Minute, 3000
		requireEqual(t, "idle time of a key that was never written", measureNewKeyIdleTime(delay, keysPerSecond), delay)
	})
}

// measureNewKeyIdleTime returns the idle time of a key that was never written, after a new table has taken other keys for duration.
func measureNewKeyIdleTime(duration time.Duration, keysPerSecond int) time.Duration {
	var table reservationTable
	table.reset(0)
	for index := range int(duration.Seconds()) * keysPerSecond {
		if table.reserve(record.Key(fmt.Sprint(index)), diskapi.Proposal{RequestID: 1}, 0); index%keysPerSecond == 0 {
			time.Sleep(time.Second)
		}
	}
	prior := table.reserve("new", diskapi.Proposal{RequestID: 2, AgeMillis: math.MaxUint32}, 0)
	return time.Duration(table.getIdleMillis(prior)) * time.Millisecond
}

// The other request began before the disk's memory does, so it leaves the idle time unchanged.
func TestEarlierRequestMakesItsKeyContendedAcrossAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var parent, child reservationTable
		parent.reset(0)
		time.Sleep(time.Minute)
		query := diskapi.Proposal{RequestID: 1, AgeMillis: diskapi.QueryAgeMillis}
		for _, key := range []record.Key{"alone", "contended"} {
			parent.reserve(key, diskapi.Proposal{RequestID: 1}, 0)
			parent.reserve(key, diskapi.Proposal{RequestID: 2, AgeMillis: diskapi.QueryAgeMillis}, 0)
		}
		parent.reserve("alone", diskapi.Proposal{RequestID: 1}, 0)
		time.Sleep(time.Minute)
		parent.reserve("contended", diskapi.Proposal{RequestID: 2, AgeMillis: 600_000}, 0)
		child.reset(0)
		child.inheritActivity(new(parent.exportActivity()))
		for _, table := range []*reservationTable{&parent, &child} {
			requireEqual(t, "other request of the key with one request", table.reserve("alone", query, 0).hasOtherRequest, false)
			requireEqual(t, "other request of the contended key", table.reserve("contended", query, 0).hasOtherRequest, true)
		}
	})
}
