package changefeed

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/replication/quorum"
)

// A report takes two round trips, so it is older than maxReportAge when it arrives from a round trip of 1 s on.
func TestCallsForAReportDoNotGrowWithLatency(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 500 * time.Millisecond, 1100 * time.Millisecond, 1900 * time.Millisecond, 5 * time.Second} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			runWithFeed(t, func(t *testing.T, feed *testFeed) {
				var callCount atomic.Int64
				feed.cluster.Network.SetConditions(rpctest.Conditions{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2})
				feed.cluster.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
					if message.Method == ReportMethod.ID && !message.IsReply {
						callCount.Add(1)
					}
					return rpctest.Deliver
				})
				_, err := feed.client.CheckQuorum(t.Context())
				if reporterCount := int64(feed.cluster.Layout.Parity() + 1); callCount.Load() > reporterCount || (err == nil) != (roundTrip < pollTimeout) {
					t.Fatalf("expected at most %d calls, and success below %v; actual %d calls, error %v", reporterCount, pollTimeout, callCount.Load(), err)
				}
			})
		})
	}
}

func TestReportLacksOnlyItsPositionsWhileTheFeedIsUnresponsive(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		feed.setHolds(feed.matchRequests(PositionMethod.ID, 0), feed.matchRequests(PositionMethod.ID, 1))
		startTime := time.Now()
		report, err := feed.client.CheckQuorum(t.Context())
		if err != nil || report.positions != nil || time.Since(startTime) > feedServerWait {
			t.Fatalf("report=%+v after %v, error %v", report, time.Since(startTime), err)
		}
		feed.setHolds()
		time.Sleep(minRefreshInterval)
		feed.client.PrefetchReport()
		time.Sleep(time.Millisecond)
		positions := feed.client.GetPositions(t.Context(), 0)
		feed.commit(newObjectKey("key"), 1, 0, 1, 2, 3)
		feed.requireChanges(positions, map[string]uint64{"key": 1})
	})
}

func TestWalkWaitsForPositionsOnlyUntilItsTimeout(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		feed.setHolds(func(message rpctest.Envelope) bool { return message.Method == diskapi.Changes.ID })
		startTime := time.Now()
		if positions := feed.client.GetPositions(t.Context(), time.Millisecond); positions != nil || time.Since(startTime) != time.Millisecond {
			t.Fatalf("positions=%+v after %v", positions, time.Since(startTime))
		}
	})
}

// The reply of the report is delayed beyond the loss of the quorum, and beyond maxReportAge (I3).
func TestLateReportServesNoRequestThatArrivedAfterItsExpiry(t *testing.T) {
	runWithFeed(t, func(t *testing.T, feed *testFeed) {
		startCheck := func() <-chan error {
			outcome := make(chan error, 1)
			go func() {
				_, err := feed.client.CheckQuorum(t.Context())
				outcome <- err
			}()
			synctest.Wait()
			return outcome
		}
		feed.setHolds(func(message rpctest.Envelope) bool { return message.Method == ReportMethod.ID && message.IsReply })
		earlyOutcome := startCheck()
		feed.cluster.StopNode(feed.ranked[0])
		feed.cluster.StopNode(feed.ranked[1])
		time.Sleep(maxReportAge)
		lateOutcome := startCheck()
		feed.setHolds()
		if earlyErr, lateErr := <-earlyOutcome, <-lateOutcome; earlyErr != nil || !errors.Is(lateErr, quorum.ErrNoQuorum) {
			t.Fatalf("expected success and then ErrNoQuorum, actual %v and %v", earlyErr, lateErr)
		}
	})
}
