package background

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const testStepTime, testDuration = 10 * time.Millisecond, 100 * time.Second

var saturatedLoad = Load{HasClients: true, QueueDelay: time.Second}

// countSteps runs workerCount loops of work for testDuration. runningCount has the steps in progress.
func countSteps(s *Scheduler, work Work, workerCount int, runningCount *atomic.Int64) int64 {
	ctx, cancel := context.WithTimeout(context.Background(), testDuration)
	defer cancel()
	var stepCount atomic.Int64
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			pacer := s.NewPacer(work.Class)
			defer pacer.Finish()
			for pacer.Work = work; pacer.Yield(ctx) == nil; stepCount.Add(1) {
				runningCount.Add(1)
				time.Sleep(testStepTime)
				runningCount.Add(-1)
			}
		})
	}
	workers.Wait()
	return stepCount.Load()
}

func requireShare(t *testing.T, stepCount int64, minShare, maxShare float64) {
	t.Helper()
	if share := float64(stepCount) * float64(testStepTime) / float64(testDuration); share < minShare || share > maxShare {
		t.Errorf("expected a share of %.3f to %.3f, actual %.3f", minShare, maxShare, share)
	}
}

func TestShareFollowsTheLoadAndTheRedundancy(t *testing.T) {
	for name, testCase := range map[string]struct {
		load          Load
		work          Work
		expectedShare float64
	}{
		"a delay without clients":     {Load{QueueDelay: time.Second}, Work{Class: ClassScan}, 8},
		"clients without a delay":     {Load{HasClients: true}, Work{Class: ClassScan}, 8},
		"a scan beside clients":       {saturatedLoad, Work{Class: ClassScan}, minLevel / 2},
		"a repair beside clients":     {saturatedLoad, Work{Class: ClassRepair}, 6 * minLevel},
		"a catch-up on 4 cores":       {Load{HasClients: true, QueueDelay: time.Second, CoreCount: 4}, Work{Class: ClassCatchUp}, 4 * 6 * minLevel},
		"a repair without redundancy": {saturatedLoad, Work{Class: ClassRepair, LostRedundancy: 1}, 6 * minLevel * maxUrgency},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := NewScheduler(func() Load { return testCase.load }, nil)
				requireShare(t, countSteps(s, testCase.work, 8, new(atomic.Int64)), 0.95*testCase.expectedShare, 1.05*testCase.expectedShare)
			})
		})
	}
}

// The sleep stands for a wait for a core, which delays the steps that are due.
func TestLateStepsKeepTheirShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(func() Load {
			time.Sleep(adjustInterval * 7 / 10)
			return saturatedLoad
		}, nil)
		const expectedShare = 4 * minLevel
		requireShare(t, countSteps(s, Work{Class: ClassMove}, 1, new(atomic.Int64)), 0.85*expectedShare, 1.05*expectedShare)
	})
}

// The node has idle capacity for 4 steps.
func TestWorkUsesTheIdleCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runningCount atomic.Int64
		s := NewScheduler(func() Load {
			return Load{HasClients: true, QueueDelay: time.Duration(max(runningCount.Load()-4, 0)) * testStepTime}
		}, nil)
		requireShare(t, countSteps(s, Work{Class: ClassRepair}, 64, &runningCount), 2, 4.5)
	})
}

func TestBlockedStepAndBusyClassStarveNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(func() Load { return saturatedLoad }, nil)
		if _, err := s.StartStep(t.Context(), Work{Class: ClassReclaim}); err != nil {
			t.Fatal(err)
		}
		var repairs sync.WaitGroup
		defer repairs.Wait()
		repairs.Go(func() { countSteps(s, Work{Class: ClassRepair, LostRedundancy: 1}, 64, new(atomic.Int64)) })
		requireShare(t, countSteps(s, Work{Class: ClassReclaim}, 1, new(atomic.Int64)), 0.95*minLevel, 1.05*minLevel)
	})
}

func TestWaitEndsWithTheClientsOrItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		s := NewScheduler(func() Load { return Load{HasClients: time.Since(startTime) < 2*time.Second, QueueDelay: time.Second} }, nil)
		step, _ := s.StartStep(t.Context(), Work{})
		time.Sleep(maxStepTime)
		step.Finish()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := s.StartStep(ctx, Work{}); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("expected the error of the context, actual %v", err)
		}
		if _, err := s.StartStep(t.Context(), Work{}); err != nil || time.Since(startTime) > 2*time.Second+adjustInterval {
			t.Errorf("expected a step once the clients had left, actual err=%v after %v", err, time.Since(startTime))
		}
	})
}

func TestByteLimitAppliesWithoutAScheduler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, startTime := (*Scheduler)(nil).NewPacer(ClassScan), time.Now()
		pacer.Limit = NewByteLimit(1000)
		if err := pacer.YieldBytes(t.Context(), 3100); err != nil || time.Since(startTime).Round(time.Millisecond) != 3*time.Second {
			t.Errorf("expected a wait of 3 s, actual %v and err=%v", time.Since(startTime), err)
		}
	})
}

// The steps begin on an idle node. Then clients arrive, and all steps wait for the same slow peer.
func TestConcurrentSlowStepsDoNotSuspendTheirClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var load Load
		s := NewScheduler(func() Load { return load }, nil)
		steps := make([]Step, 512)
		for index := range steps {
			steps[index], _ = s.StartStep(t.Context(), Work{})
		}
		load = saturatedLoad
		time.Sleep(maxStepTime)
		for _, step := range steps {
			step.Finish()
		}
		startTime := time.Now()
		if _, err := s.StartStep(t.Context(), Work{}); err != nil || time.Since(startTime) > 4*time.Second {
			t.Errorf("expected a step within 4 s, actual err=%v after %v", err, time.Since(startTime))
		}
	})
}
