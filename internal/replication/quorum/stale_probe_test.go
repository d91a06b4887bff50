package quorum_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
)

// probedClient has a connection that permits two probes, as one with TLS does. Its close, at closeTime unless that is zero, is lost.
type probedClient struct {
	sendTime, closeTime, confirmedTime time.Time
	probeCount                         int
}

func (c *probedClient) Observe() liveness.Status {
	return liveness.Status{ClientWaitTime: time.Since(c.sendTime), Age: time.Since(c.sendTime), UnconfirmedTime: time.Since(c.confirmedTime)}
}

func (c *probedClient) ProbeClient(ctx context.Context) (sendTime time.Time, isOpen bool) {
	isOpen = c.RepeatProbe(ctx, time.Time{})
	return c.confirmedTime, isOpen
}

func (c *probedClient) RepeatProbe(_ context.Context, minSendTime time.Time) bool {
	if c.probeCount > 0 && !c.confirmedTime.Before(minSendTime) {
		return true
	} else if c.probeCount == 2 || !c.closeTime.IsZero() && time.Now().After(c.closeTime) {
		return false
	}
	c.probeCount, c.confirmedTime = c.probeCount+1, time.Now()
	return true
}

func TestProbeThatPrecedesALaterWriteDoesNotConfirmTheClient(t *testing.T) {
	runOnSet(t, func(t *testing.T, _ *disktest.Cluster, client *quorum.Client) {
		time.Sleep(time.Minute)
		ctx := liveness.NewContext(t.Context(), &probedClient{sendTime: time.Now(), closeTime: time.Now().Add(100 * time.Millisecond)})
		liveness.ProbeClient(ctx)
		time.Sleep(200 * time.Millisecond)
		writeValue(t, client, "later")
		requireWriteError(ctx, t, client, "abandoned", quorum.ErrOvertaken)
		requireValue(t, client, "later")
	})
}

// The connection is new, so its first probe is newer than the later write, but the load balancer has yet to see the close.
func TestProbeThatPrecedesAForwardedCloseDoesNotConfirmTheClient(t *testing.T) {
	runOnSet(t, func(t *testing.T, _ *disktest.Cluster, client *quorum.Client) {
		signingTime := time.Now()
		time.Sleep(2 * time.Second)
		writeValue(t, client, "later")
		time.Sleep(2 * time.Second)
		ctx := liveness.NewContext(t.Context(), &probedClient{sendTime: time.Now(), closeTime: time.Now().Add(800 * time.Millisecond)})
		liveness.ProbeClient(ctx)
		requireWriteError(liveness.WithSigningTime(ctx, signingTime), t, client, "abandoned", quorum.ErrOvertaken)
		requireValue(t, client, "later")
	})
}

// The writes of the request stand for the keys of a batch delete. Another client writes each just before its turn, or within MinClientTimeout.
func TestTwoProbesServeEveryWriteThatIsNotOvertaken(t *testing.T) {
	runOnSet(t, func(t *testing.T, _ *disktest.Cluster, client *quorum.Client) {
		time.Sleep(time.Minute)
		connection := &probedClient{sendTime: time.Now()}
		ctx := liveness.NewContext(t.Context(), connection)
		targets := make([]quorum.Target, 4)
		liveness.ProbeClient(ctx)
		for index := range targets {
			targets[index].Key = target.Key + record.Key(strconv.Itoa(index))
			time.AfterFunc(time.Duration(index+1)*120*time.Millisecond, func() {
				if _, err := client.WriteRecord(t.Context(), targets[index], record.KindValue, nil); err != nil {
					t.Error(err)
				}
			})
		}
		for index, contended := range targets {
			time.Sleep(130 * time.Millisecond)
			if _, err := client.WriteRecord(ctx, contended, record.KindTombstone, nil); err != nil {
				t.Errorf("key %d: %v", index, err)
			}
		}
		if connection.probeCount != 2 {
			t.Errorf("expected 2 probes, actual %d", connection.probeCount)
		}
	})
}

func TestForwardedWriteOfAnAbsentKeyWaitsForItsCloseDuringALaterDelete(t *testing.T) {
	runOnSet(t, func(t *testing.T, cluster *disktest.Cluster, client *quorum.Client) {
		time.Sleep(time.Minute)
		signingTime := time.Now()
		time.Sleep(3 * time.Second)
		cluster.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
			if envelope.Method == diskapi.Commit.ID {
				return rpctest.Hold
			}
			return rpctest.Deliver
		})
		deleted := make(chan error)
		go func() {
			_, err := client.WriteRecord(newRequestContext(t), target, record.KindTombstone, nil)
			deleted <- err
		}()
		time.Sleep(100 * time.Millisecond)
		cluster.Network.SetFilter(nil)
		ctx := liveness.NewContext(t.Context(), fakeClient{time.Now(), time.Now().Add(200 * time.Millisecond)})
		requireWriteError(liveness.WithSigningTime(ctx, signingTime), t, client, "retransmitted", quorum.ErrClientClosed)
		if cluster.Network.ReleaseHeld(); <-deleted != nil {
			t.Error("the later delete failed")
		}
	})
}
