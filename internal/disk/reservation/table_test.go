package reservation

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/knownbug"
)

func TestEvictedWritesStillBoundTheirKey(t *testing.T) {
	t.Parallel()
	for _, commitsOthers := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var table Table
			table.Reset(10)
			time.Sleep(time.Minute)
			table.Reserve("committed", diskapi.Proposal{Counter: 300, RequestID: 1}, 0)
			table.NoteCommit("committed", 300, 0)
			table.Reserve("pending", diskapi.Proposal{Counter: 200, RequestID: 2}, 0)
			time.Sleep(time.Second)
			for index := range 4 * generationSize {
				key := record.Key(fmt.Sprint(index))
				if table.Reserve(key, diskapi.Proposal{Counter: 100}, 0); commitsOthers {
					table.NoteCommit(key, 100, 0)
				}
				table.Reserve("watched", diskapi.Proposal{}, 0)
			}
			requireEqual(t, "table is bounded", len(table.current)+len(table.previous) <= 2*generationSize, true)
			pendingBound, _ := table.GetReserved("pending")
			unrelatedBound, _ := table.GetReserved("unrelated")
			requireEqual(t, "pending reservation", pendingBound, 200)
			requireEqual(t, "unrelated key has no reservation", unrelatedBound == 10, commitsOthers)
			prior := table.Reserve("committed", diskapi.Proposal{RequestID: 3}, 0)
			requireEqual(t, "highest counter", prior.Highest, 300)
			requireEqual(t, "idle time of the evicted key", table.GetIdleMillis(prior), 1000)
			requireEqual(t, "idle time of the watched key", table.GetIdleMillis(table.Reserve("watched", diskapi.Proposal{RequestID: 4}, 0)), 61_000)
		})
	}
}

func TestIdleTimeCountsOnlyOtherRequests(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var table Table
		table.Reset(0)
		time.Sleep(time.Minute)
		for _, step := range []struct {
			requestID               uint64
			ageMillis, expectedIdle uint32
		}{{1, 5000, 60_000}, {1, 0, 60_000}, {2, 9000, 5000}, {1, 0, 9000}, {3, 1000, 5000}, {1, 5000, 1000}, {3, 0, 5000}} {
			prior := table.Reserve("key", diskapi.Proposal{RequestID: step.requestID, AgeMillis: step.ageMillis}, 0)
			requireEqual(t, fmt.Sprintf("idle time of %+v", step), table.GetIdleMillis(prior), step.expectedIdle)
		}
	})
}

func TestOldCountersConflictForEveryKey(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{time.Second, 7 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			const maxAge = 10 * time.Second
			var table Table
			table.Reset(0)
			for range 50 {
				time.Sleep(interval)
				now := table.getTime()
				table.AgeCounters(uint64(now), maxAge)
				age := now - time.Duration(table.Reserve("key", diskapi.Proposal{}, 0).Highest)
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
		var table Table
		table.Reset(0)
		time.Sleep(time.Hour)
		writeKeys := func(prefix string, generationCount int) {
			for index := range generationCount * generationSize {
				table.Reserve(record.Key(fmt.Sprint(prefix, index)), diskapi.Proposal{RequestID: 1}, 0)
			}
		}
		getIdleMillis := func(key record.Key) uint32 {
			return table.GetIdleMillis(table.Reserve(key, diskapi.Proposal{RequestID: 2, AgeMillis: 100_000}, 0))
		}
		writeKeys("first", 5)
		time.Sleep(time.Second)
		requireEqual(t, "idle time of a key that was never written", getIdleMillis("a"), 3_601_000)
		requireEqual(t, "idle time of an evicted key", getIdleMillis("first0"), 1000)
		requireEqual(t, "idle time that a handoff passes on for every key", table.ExportActivity().Age, time.Second)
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
	var table Table
	table.Reset(0)
	for index := range int(duration.Seconds()) * keysPerSecond {
		if table.Reserve(record.Key(fmt.Sprint(index)), diskapi.Proposal{RequestID: 1}, 0); index%keysPerSecond == 0 {
			time.Sleep(time.Second)
		}
	}
	prior := table.Reserve("new", diskapi.Proposal{RequestID: 2, AgeMillis: math.MaxUint32}, 0)
	return time.Duration(table.GetIdleMillis(prior)) * time.Millisecond
}

// The other request began before the disk's memory does, so it leaves the idle time unchanged.
func TestEarlierRequestMakesItsKeyContendedAcrossAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var parent, child Table
		parent.Reset(0)
		time.Sleep(time.Minute)
		query := diskapi.Proposal{RequestID: 1, AgeMillis: diskapi.QueryAgeMillis}
		for _, key := range []record.Key{"alone", "contended"} {
			parent.Reserve(key, diskapi.Proposal{RequestID: 1}, 0)
			parent.Reserve(key, diskapi.Proposal{RequestID: 2, AgeMillis: diskapi.QueryAgeMillis}, 0)
		}
		parent.Reserve("alone", diskapi.Proposal{RequestID: 1}, 0)
		time.Sleep(time.Minute)
		parent.Reserve("contended", diskapi.Proposal{RequestID: 2, AgeMillis: 600_000}, 0)
		child.Reset(0)
		child.InheritActivity(new(parent.ExportActivity()))
		for _, table := range []*Table{&parent, &child} {
			requireEqual(t, "other request of the key with one request", table.Reserve("alone", query, 0).HasOtherRequest, false)
			requireEqual(t, "other request of the contended key", table.Reserve("contended", query, 0).HasOtherRequest, true)
		}
	})
}

func requireEqual[Value comparable](t *testing.T, name string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s: expected %+v, actual %+v", name, expected, actual)
	}
}

// A load balancer passes on a request that was signed 3 minutes ago. The gateway refuses it as overtaken unless the idle time covers that delay.
func TestKnownBugBusySetReportsANewKeyAsWrittenDuringALongForwardingDelay(t *testing.T) {
	t.Parallel()
	var violation error
	synctest.Test(t, func(*testing.T) {
		const delay, keysPerSecond = 3 * time.Minute, 6000
		if idleTime := measureNewKeyIdleTime(delay, keysPerSecond); liveness.MinClientTimeout+idleTime <= delay {
			violation = fmt.Errorf("a key that was never written has idleTime=%v after delay=%v at keysPerSecond=%d", idleTime, delay, keysPerSecond)
		}
	})
	knownbug.ReportOutcome(t, "transfers-3", violation)
}
