package heal

import (
	"context"
	"slices"

	"shardwalk/internal/cluster/layout"
)

// Run works until ctx ends, and returns when all its goroutines have. It follows the placement: when a move
// replaces a set, the work for the parent's disk ends before that for its children begins.
func (s *Service) Run(ctx context.Context) {
	type task struct {
		cancel context.CancelFunc
		ended  chan struct{}
	}
	tasks := map[*diskSupervisor]task{}
	stopAllBut := func(kept []*diskSupervisor) {
		for supervisor, running := range tasks {
			if !slices.Contains(kept, supervisor) {
				running.cancel()
				<-running.ended
				delete(tasks, supervisor)
			}
		}
	}
	defer stopAllBut(nil)
	for ctx.Err() == nil {
		placement := s.options.Layout.GetPlacement()
		supervisors := s.updateSupervisors(placement)
		stopAllBut(supervisors)
		for _, supervisor := range supervisors {
			if _, isRunning := tasks[supervisor]; isRunning {
				continue
			}
			taskContext, cancel := context.WithCancel(ctx)
			started := task{cancel, make(chan struct{})}
			tasks[supervisor] = started
			go func() {
				defer close(started.ended)
				if s.options.VotingAllowed != nil {
					select {
					case <-s.options.VotingAllowed:
					case <-taskContext.Done():
						return
					}
				}
				supervisor.run(taskContext)
			}()
		}
		select {
		case <-ctx.Done():
		case <-placement.Superseded():
		}
	}
}

// updateSupervisors publishes and returns one supervisor for each of the node's disks in placement.
func (s *Service) updateSupervisors(placement *layout.Placement) []*diskSupervisor {
	var supervisors []*diskSupervisor
	for _, id := range placement.GetDisks(s.options.Node) {
		supervisor, err := s.findSupervisor(id)
		if err != nil {
			supervisor = newDiskSupervisor(s, id)
		}
		supervisors = append(supervisors, supervisor)
	}
	s.supervisors.Store(&supervisors)
	return supervisors
}
