package quorum_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
)

// fakeClient sent its last byte at sendTime, and closes its connection at closeTime unless that is zero.
type fakeClient struct{ sendTime, closeTime time.Time }

func (c fakeClient) Observe() liveness.Status {
	age := time.Since(c.sendTime)
	return liveness.Status{IsClosed: !c.closeTime.IsZero() && !time.Now().Before(c.closeTime), ClientWaitTime: age, Age: age}
}

func newRequestContext(t *testing.T) context.Context {
	return liveness.NewContext(t.Context(), fakeClient{sendTime: time.Now()})
}

func requireWriteError(ctx context.Context, t *testing.T, client *quorum.Client, value string, expected error) {
	t.Helper()
	if _, err := client.WriteRecord(ctx, target, record.KindValue, []byte(value)); !errors.Is(err, expected) {
		t.Errorf("write of %q: expected error %v, actual %v", value, expected, err)
	}
}

// delayReplies holds the replies to Reserve for delay.
func delayReplies(cluster *disktest.Cluster, delay time.Duration) {
	cluster.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
		if envelope.IsReply && envelope.Method == diskapi.Reserve.ID {
			return rpctest.Hold
		}
		return rpctest.Deliver
	})
	time.AfterFunc(delay, func() {
		cluster.Network.SetFilter(nil)
		cluster.Network.ReleaseHeld()
	})
}

func TestCloseDuringTheFirstPhasePreventsTheCommit(t *testing.T) {
	runOnSet(t, func(t *testing.T, cluster *disktest.Cluster, client *quorum.Client) {
		writeValue(t, client, "old")
		delayReplies(cluster, 20*time.Millisecond)
		ctx := liveness.NewContext(t.Context(), fakeClient{time.Now(), time.Now().Add(10 * time.Millisecond)})
		requireWriteError(ctx, t, client, "abandoned", quorum.ErrClientClosed)
		requireValue(t, client, "old")
	})
}

func TestDelayedWriteOfAnIdleKeyCommits(t *testing.T) {
	// The tick of the counter selects the quorum of the reservation.
	for tickOffset := range 8 {
		runOnSet(t, func(t *testing.T, cluster *disktest.Cluster, client *quorum.Client) {
			writeValue(t, client, "old")
			ctx := newRequestContext(t)
			time.Sleep(3*time.Second + time.Duration(tickOffset)*record.CounterTick)
			// Restarted disks cannot vouch for the key, but more than P others can.
			for node := range layout.NodeIndex(3) {
				cluster.StopNode(node)
				cluster.StartNode(node)
			}
			delayReplies(cluster, 3*time.Second)
			requireWriteError(ctx, t, client, "slow", nil)
			requireValue(t, client, "slow")
		})
	}
}

func TestDelayedWriteIsRefusedAfterALaterWrite(t *testing.T) {
	for _, restartsDisks := range []bool{false, true} {
		runOnSet(t, func(t *testing.T, cluster *disktest.Cluster, client *quorum.Client) {
			ctx := newRequestContext(t)
			time.Sleep(liveness.MinClientTimeout)
			writeValue(t, client, "later")
			for _, node := range cluster.Nodes {
				if restartsDisks {
					cluster.StopNode(node.Index)
					cluster.StartNode(node.Index)
				}
			}
			requireWriteError(ctx, t, client, "abandoned", quorum.ErrOvertaken)
			requireValue(t, client, "later")
		})
	}
}

// Half of the writers of one key wait in a queue for four times MinClientTimeout, while the others do not.
func TestQueuedWritesOfAContendedKeySucceed(t *testing.T) {
	runOnSet(t, func(t *testing.T, cluster *disktest.Cluster, _ *quorum.Client) {
		cluster.Network.SetConditions(rpctest.Conditions{MinDelay: time.Millisecond, MaxDelay: 30 * time.Millisecond})
		var writers sync.WaitGroup
		start := time.Now()
		for node := range layout.NodeIndex(8) {
			client, queueTime := quorum.NewClient(cluster.Layout, cluster.Client, time.Now), time.Duration(node%2)*4*liveness.MinClientTimeout
			client.Node = node
			writers.Go(func() {
				for time.Since(start)+2*queueTime < 7*time.Second {
					ctx := newRequestContext(t)
					time.Sleep(queueTime)
					requireWriteError(ctx, t, client, "value", nil)
				}
			})
		}
		writers.Wait()
	})
}

func TestUncontendedWriteTakesTwoRoundTrips(t *testing.T) {
	runOnSet(t, func(t *testing.T, cluster *disktest.Cluster, client *quorum.Client) {
		const delay = time.Millisecond
		cluster.Network.SetConditions(rpctest.Conditions{MinDelay: delay, MaxDelay: delay})
		ahead := quorum.NewClient(cluster.Layout, cluster.Client, func() time.Time { return time.Now().Add(time.Hour) })
		for round := range 3 {
			writeValue(t, ahead, "ahead")
			startTime := time.Now()
			requireValue(t, client, "ahead")
			roundTrip := time.Since(startTime)
			time.Sleep(time.Duration(round) * time.Second)
			startTime = time.Now()
			// Only the first write of the gateway whose clock is behind has a conflict.
			if writeValue(t, client, "behind"); round > 0 && time.Since(startTime) != 2*roundTrip {
				t.Errorf("round %d took %v of simulated time, expected %v", round, time.Since(startTime), 2*roundTrip)
			}
		}
	})
}

func TestForwardedWriteWaitsForItsCloseOnlyAfterALaterWrite(t *testing.T) {
	runOnSet(t, func(t *testing.T, _ *disktest.Cluster, client *quorum.Client) {
		newClosingContext := func(signingAge time.Duration) context.Context {
			ctx := liveness.NewContext(t.Context(), fakeClient{time.Now(), time.Now().Add(200 * time.Millisecond)})
			return liveness.WithSigningTime(ctx, time.Now().Add(-signingAge))
		}
		time.Sleep(2 * time.Second)
		requireWriteError(newClosingContext(time.Minute), t, client, "new key from a slow clock", nil)
		requireWriteError(newClosingContext(900*time.Millisecond), t, client, "later", nil)
		time.Sleep(2 * time.Second)
		requireWriteError(newClosingContext(4*time.Second), t, client, "retransmitted", quorum.ErrClientClosed)
		requireValue(t, client, "later")
		requireWriteError(liveness.WithSigningTime(newRequestContext(t), time.Now().Add(-time.Minute)), t, client, "slow clock", nil)
		requireValue(t, client, "slow clock")
	})
}

func TestForwardedWriteWaitsForALateCloseAfterAPurge(t *testing.T) {
	runOnSet(t, func(t *testing.T, cluster *disktest.Cluster, client *quorum.Client) {
		signingTime := time.Now()
		time.Sleep(3 * time.Second)
		deleted, err := client.WriteRecord(newRequestContext(t), target, record.KindTombstone, nil)
		time.Sleep(time.Minute)
		for index := range cluster.Layout.AllDisks().All() {
			disk := layout.DiskID{Set: target.Set, Index: index}
			node := cluster.Layout.GetNode(disk)
			status, inspectErr := diskapi.Inspect.Call(t.Context(), cluster.Client, node, &diskapi.DiskRequest{Disk: disk})
			if inspectErr != nil {
				t.Fatal(inspectErr)
			}
			_, advanceErr := diskapi.Advance.Call(t.Context(), cluster.Client, node, &diskapi.AdvanceRequest{
				Disk: disk, BootID: status.Head.BootID, KnownBoots: status.State.KnownBoots, CommitCutoff: deleted.Counter, Floor: deleted.Counter,
			})
			err = errors.Join(err, advanceErr, cluster.Nodes[node].Host.DropTombstones(t.Context(), disk, 0))
		}
		if current, readErr := client.Read(t.Context(), target.Set, target.Key, diskapi.DetailRecord); err != nil || readErr != nil || current.Record.Kind != record.KindAbsent {
			t.Fatalf("expected the tombstone to be purged, actual %+v, errors %v and %v", current, err, readErr)
		}
		ctx := liveness.NewContext(t.Context(), fakeClient{time.Now(), time.Now().Add(800 * time.Millisecond)})
		requireWriteError(liveness.WithSigningTime(ctx, signingTime), t, client, "retransmitted", quorum.ErrClientClosed)
	})
}

// resetLoadBalancer has just opened its connection, and its reset is lost.
type resetLoadBalancer struct{ fakeClient }

func (resetLoadBalancer) ProbeClient(context.Context) (sendTime time.Time, isOpen bool) {
	return time.Now(), false
}

func TestForwardedWriteProbesANewConnectionAfterALaterWrite(t *testing.T) {
	// The second write has been at the node for too long to wait for its close.
	for _, waitTime := range []time.Duration{0, 1200 * time.Millisecond} {
		runOnSet(t, func(t *testing.T, _ *disktest.Cluster, client *quorum.Client) {
			newForwardedContext := func(signingTime time.Time, waitTime time.Duration) context.Context {
				return liveness.WithSigningTime(liveness.NewContext(t.Context(), resetLoadBalancer{fakeClient{sendTime: time.Now().Add(-waitTime)}}), signingTime)
			}
			signingTime := time.Now()
			time.Sleep(2 * time.Second)
			requireWriteError(newForwardedContext(time.Now(), 0), t, client, "later", nil)
			time.Sleep(2 * time.Second)
			requireWriteError(newForwardedContext(signingTime, waitTime), t, client, "abandoned", quorum.ErrOvertaken)
			requireValue(t, client, "later")
		})
	}
}
