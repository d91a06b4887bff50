package heal

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"shardwalk/internal/cluster/background"
	"shardwalk/internal/testkit/slowtest"
)

func newSaturatedScheduler() *background.Scheduler {
	return background.NewScheduler(func() background.Load { return background.Load{HasClients: true, QueueDelay: time.Second} }, nil)
}

// startOtherRepairs stands for the rebuilds of a node's other disks. A further repair then gets a step about every 27 s.
func startOtherRepairs(scheduler *background.Scheduler) (stop func()) {
	return startOtherWork(scheduler, background.ClassRepair, 16)
}

// startOtherWork runs taskCount tasks of class, each with steps of 500 ms.
func startOtherWork(scheduler *background.Scheduler, class background.Class, taskCount int) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var repairs sync.WaitGroup
	for range taskCount {
		repairs.Go(func() {
			pacer := scheduler.NewPacer(class)
			for pacer.Yield(ctx) == nil {
				time.Sleep(500 * time.Millisecond)
			}
		})
	}
	time.Sleep(time.Minute)
	return func() {
		cancel()
		repairs.Wait()
	}
}

func TestCatchUpOvertakesAnImportOfAscendingKeys(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const roundCount, writesPerRound = 100, pageSize / 16
	var scheduler *background.Scheduler
	options := testOptions{newScheduler: func() *background.Scheduler { return scheduler }, wrapTransport: delayScans}
	runCluster(t, options, func(c *testCluster) {
		c.writeValues("key", pageSize+1)
		c.wipeNode(0)
		scheduler = newSaturatedScheduler()
		defer startOtherRepairs(scheduler)()
		defer startOtherWork(scheduler, background.ClassCatchUp, 16)()
		c.StartNode(0)
		for round := 0; !c.inspectDisk(0).State.IsVoting; round++ {
			if round == roundCount {
				c.t.Fatalf("expected that the disk votes within %d rounds of writes", roundCount)
			}
			time.Sleep(time.Second)
			c.writeValues(fmt.Sprintf("~%03d/", round), writesPerRound)
		}
	})
}

// The clients have overrun the change logs, perhaps during the pauses of the previous full sync. Its successor would fail likewise.
func TestFullSyncDoesNotYieldAfterTheLogsWereOverrun(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.writeValues("key", pageSize+1)
		client := c.services[0].newSetClient(0)
		statuses, err := client.inspectDisks(c.t.Context(), c.Layout.AllDisks(), 4, nil)
		c.check(err)
		history := &syncHistory{isLogBroken: true, scheduler: newSaturatedScheduler()}
		defer startOtherRepairs(history.scheduler)()
		startTime := time.Now()
		_, err = openTail(c.t.Context(), newMembership(client, statuses), newMetrics(nil), history)
		if c.check(err); time.Since(startTime) > time.Second {
			c.t.Errorf("expected no pause, actual a duration of %v", time.Since(startTime))
		}
	})
}
