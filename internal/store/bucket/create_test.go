package bucket

import (
	"context"
	"testing"
	"time"

	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/disktest"
)

// waitingClient is a client behind a load balancer, whose last byte arrived at the given time.
type waitingClient time.Time

func (c waitingClient) Observe() liveness.Status {
	return liveness.Status{ClientWaitTime: time.Since(time.Time(c)), Age: time.Since(time.Time(c))}
}

// newPausableGateways creates the bucket "name" on a network with a fixed delay. A pause of node 0 stops the second gateway.
func newPausableGateways(t *testing.T, cluster *disktest.Cluster, delay time.Duration) (healthy, paused *Store) {
	t.Helper()
	cluster.Network.SetConditions(rpctest.Conditions{MinDelay: delay, MaxDelay: delay})
	healthy, paused = newGateway(cluster, 0), newGateway(cluster, 0)
	paused.client.Transport, paused.client.Node = cluster.Nodes[0].Transport, 1
	expectError(t, healthy.Create(t.Context(), "name"), nil)
	return healthy, paused
}

// The abandoned request's gateway is paused after each of its round trips in turn.
func TestAbandonedRequestDoesNotUndoALaterOne(t *testing.T) {
	type operation = func(*Store, context.Context, string) error
	for name, test := range map[string]struct {
		before, abandoned operation
		later             []operation
		expectedErr       error
	}{
		"deletion": {(*Store).Create, (*Store).Delete, []operation{(*Store).Create}, nil},
		"creation": {(*Store).Delete, (*Store).Create, []operation{(*Store).Create, (*Store).Delete}, ErrNotFound},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, cluster *disktest.Cluster) {
				const delay = time.Millisecond
				healthy, paused := newPausableGateways(t, cluster, delay)
				expectError(t, test.before(healthy, t.Context(), "name"), nil)
				for pauseTime := time.Duration(0); pauseTime < 80*delay; pauseTime += 2 * delay {
					finished := make(chan error)
					go func() {
						finished <- test.abandoned(paused, liveness.NewContext(t.Context(), waitingClient(time.Now())), "name")
					}()
					time.Sleep(pauseTime)
					cluster.Network.Pause(0)
					time.Sleep(time.Second)
					for _, later := range test.later {
						expectError(t, later(healthy, t.Context(), "name"), nil)
					}
					cluster.Network.Resume(0)
					<-finished
					_, err := healthy.Get(t.Context(), "name")
					expectError(t, err, test.expectedErr)
				}
			})
		})
	}
}
