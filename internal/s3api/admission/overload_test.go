package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// modelCluster serves the uploads of one pool with a fixed capacity, so their latency grows with their number.
type modelCluster struct {
	*testing.T
	pool    *Pool
	core    chan struct{}
	clients sync.WaitGroup

	runningCount, servedCount, refusedCount, lateRefusalCount, excessCount atomic.Int64
}

const modelLimit, modelCapacity = 24, 100

func newModelCluster(t *testing.T) *modelCluster {
	options := PoolOptions{SlotCount: 512, MaxQueueLength: 2048, RefusesEarly: true, ActiveTime: QueueTimeout}
	c := &modelCluster{T: t, pool: NewPool(options, NewMetrics(nil)), core: make(chan struct{}, 1)}
	c.pool.SetLimit(modelLimit)
	return c
}

// sendUpload takes serviceTime of the cluster's only core.
func (c *modelCluster) sendUpload(serviceTime time.Duration) {
	start := time.Now()
	slot, err := c.pool.Acquire(c.Context(), Flow{}, time.Time{}, 0, true)
	if err == nil {
		defer slot.Release()
		slot.Suspend()
		err = slot.Resume(c.Context())
	}
	if err != nil {
		if time.Since(start) >= QueueTimeout {
			c.lateRefusalCount.Add(1)
		}
		c.pool.DelayRefusal(c.Context())
		c.refusedCount.Add(1)
		return
	}
	if c.runningCount.Add(1) > modelLimit {
		c.excessCount.Add(1)
	}
	c.core <- struct{}{}
	time.Sleep(serviceTime)
	<-c.core
	c.runningCount.Add(-1)
	c.servedCount.Add(1)
}

func (c *modelCluster) sendAtRate(rate int, duration, serviceTime time.Duration) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Second / time.Duration(rate)) {
		c.clients.Go(func() { c.sendUpload(serviceTime) })
	}
}

// A write that takes 2.4 s still counts, so a slow cluster receives no more writes at once than a quick one.
func TestSlowWritesDoNotExceedTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newModelCluster(t)
		c.sendAtRate(200, 20*time.Second, 100*time.Millisecond)
		c.clients.Wait()
		if c.excessCount.Load() > 0 || len(c.pool.flows) > 0 {
			t.Errorf("%d writes ran beyond the limit, and %d flows remain", c.excessCount.Load(), len(c.pool.flows))
		}
	})
}

func TestBurstIsRefusedEarlyAndLeavesNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const burstSeconds, serviceTime = 20, time.Second / modelCapacity
		c := newModelCluster(t)
		c.sendAtRate(5*modelCapacity, burstSeconds*time.Second, serviceTime)
		if actual := c.servedCount.Load(); actual < burstSeconds*modelCapacity-1 || c.lateRefusalCount.Load() > 0 {
			t.Errorf("%d writes were served, and %d refused only by the timeout", actual, c.lateRefusalCount.Load())
		}
		c.sendAtRate(modelCapacity*3/10, refusalDelay+serviceTime, serviceTime)
		refusedCount := c.refusedCount.Load()
		c.sendAtRate(modelCapacity*3/10, 7*time.Second, serviceTime)
		if c.pool.HasWaiters() || c.refusedCount.Load() != refusedCount {
			t.Errorf("after the burst: hasWaiters=%t, %d refusals", c.pool.HasWaiters(), c.refusedCount.Load()-refusedCount)
		}
		c.clients.Wait()
	})
}

func TestClientsThatRetryAtOnceAreRefusedAtABoundedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, secondCount = 1400, 10
		c := newModelCluster(t)
		start := time.Now()
		for range clientCount {
			c.clients.Go(func() {
				for time.Since(start) < secondCount*time.Second {
					c.sendUpload(time.Second / modelCapacity)
					time.Sleep(time.Millisecond)
				}
			})
		}
		c.clients.Wait()
		if actual := c.refusedCount.Load(); actual == 0 || actual > secondCount*clientCount {
			t.Errorf("%d requests were refused in %d s", actual, secondCount)
		}
	})
}

// The cluster stalls for 1.9 s under a load that it can serve.
func TestBriefStallRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newModelCluster(t)
		c.clients.Go(func() { c.sendUpload(maxExpectedWait/2 - 100*time.Millisecond) })
		c.sendAtRate(modelCapacity/2, 10*time.Second, time.Second/modelCapacity)
		if c.clients.Wait(); c.refusedCount.Load() > 0 {
			t.Errorf("%d requests were refused", c.refusedCount.Load())
		}
	})
}

// A fifth of the burst is admitted.
func TestBacklogOfABurstIsShortBesideOtherClients(t *testing.T) {
	for isShared, expected := range map[bool]int{false: 4 * modelCapacity, true: 4 * modelCapacity / 5} {
		synctest.Test(t, func(t *testing.T) {
			c := newModelCluster(t)
			c.pool.setShared(isShared)
			c.sendAtRate(5*modelCapacity, 9*time.Second, time.Second/modelCapacity)
			servedCount := c.servedCount.Load()
			c.clients.Wait()
			if actual := int(c.servedCount.Load()-servedCount) - modelLimit; actual < expected-5 || actual > expected+5 {
				t.Errorf("isShared=%t: expected a backlog of about %d, actual %d", isShared, expected, actual)
			}
		})
	}
}

// The requests of the loop wait for 2.3 s, and its clients retry at once.
func TestRefusalsOfAClosedLoopEndAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, start := newModelCluster(t), time.Now()
		c.pool.setShared(true)
		c.clients.Go(func() { c.sendUpload(3 * time.Second) })
		synctest.Wait()
		for range modelCapacity * 5 / 2 {
			c.clients.Go(func() {
				for time.Since(start) < 40*time.Second {
					c.sendUpload(time.Second / modelCapacity)
					time.Sleep(time.Millisecond)
				}
			})
		}
		time.Sleep(30 * time.Second)
		earlyCount := c.refusedCount.Load()
		if c.clients.Wait(); c.refusedCount.Load() != earlyCount {
			t.Errorf("%d requests were refused in the first 30 s, and %d in all", earlyCount, c.refusedCount.Load())
		}
	})
}
