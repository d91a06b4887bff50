package placement

import (
	"context"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/system/timing"
)

// ReadLifecyclePause returns layout.Table.IsLifecyclePaused of the newest decided table. The node's own table may precede a recovery.
func (s *Service) ReadLifecyclePause(ctx context.Context) (isPaused bool, err error) {
	if err := s.CheckRestored(); err != nil {
		return false, err
	}
	placement, err := s.FetchDecidedTable(ctx)
	return err == nil && placement.IsLifecyclePaused, err
}

// pauseLifecycle tries for up to quorumTimeout, because the set that decides the tables may have only just started.
func (s *Service) pauseLifecycle(ctx context.Context) error {
	for deadline := time.Now().Add(quorumTimeout); ; {
		err := s.UpdateTable(ctx, func(next *layout.Table) error {
			next.IsLifecyclePaused = true
			return nil
		})
		if err == nil || time.Now().After(deadline) || !timing.Sleep(ctx, surveyInterval) {
			return err
		}
	}
}

// ResumeLifecycle ends the pause of a restore or a recovery, and reports whether there was one.
func (s *Service) ResumeLifecycle(ctx context.Context) (wasPaused bool, err error) {
	if isPaused, err := s.ReadLifecyclePause(ctx); !isPaused {
		return false, err
	}
	return true, s.UpdateTable(ctx, func(next *layout.Table) error {
		next.IsLifecyclePaused = false
		return nil
	})
}
