package rebalance

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/system/timing"
)

// In a handoff, a copy serves only once its source has recorded the release, and only a quorum of its set can retire it.
// So a recovery lets the copies start without the sources that its operator has excluded. The coordinator does the same
// for a copy that is retired already.

// sourceWaiverLifetime is how long a copier acts on a sourceWaiver. A running recovery repeats it.
const sourceWaiverLifetime = 10 * time.Second

var errUnreleasedCopy = errors.New("a recovery has given up its source, so it catches up under a new boot number")

// sourceWaiver tells the copier of Disk that its source is excluded. Unless IsConfirmed, the copy only answers the assessment.
type sourceWaiver struct {
	Disk        layout.DiskID
	IsConfirmed bool

	arrivalTime time.Time
}

type emptyMessage = rpc.JSONMessage[struct{}]

var waiverMethod = rpc.Method[rpc.JSONMessage[sourceWaiver], emptyMessage]{ID: 133, Timeout: sourceWaiverLifetime}

// serveWaiver succeeds once the copy answers a recovery.
func (s *Service) serveWaiver(ctx context.Context, request *rpc.JSONMessage[sourceWaiver]) (*emptyMessage, error) {
	waiver := request.Value
	s.mutex.Lock()
	c := s.copiers[waiver.Disk]
	s.mutex.Unlock()
	if c == nil {
		return &emptyMessage{}, nil
	}
	waiver.arrivalTime = time.Now()
	c.waiver.Store(&waiver)
	ctx, cancel := context.WithTimeout(ctx, sourceWaiverLifetime)
	defer cancel()
	if err := c.flush(ctx); err != nil {
		return nil, err
	}
	if cause := c.getStatus().Error; cause != "" {
		return nil, errors.New(cause)
	}
	return &emptyMessage{}, nil
}

// startWithoutSource replaces handOff while the copier has a waiver. handOff still sends the release if the source returns.
func (p *copyPass) startWithoutSource(ctx context.Context, isConfirmed bool) error {
	switch status := p.targetDisk.GetHandoffStatus(); {
	case status.Set != 0:
		return nil
	case !status.IsCopied:
		if canCatchUp := p.targetDisk.ServeProvisionally(p.child.ID); !canCatchUp || !isConfirmed {
			return nil
		}
	case !isConfirmed:
		return nil // A finished copy is its own dry-run disk.
	case !p.hasReopenedTarget:
		// If the disk is emptied before the release, its next copy has the source's boot number. That must be outdated.
		p.hasReopenedTarget = true
		p.targetDisk.Reopen(errUnreleasedCopy)
		return errUnreleasedCopy
	}
	return p.targetDisk.StartServing(ctx, p.child)
}

// waiveAbsentSources sends waivers until ctx ends, to the copies whose sources are absent with the operator's consent. It confirms
// only those of set, and returns once each copy has answered or timed out. The other sets need theirs to count as online.
func (s *Service) waiveAbsentSources(ctx context.Context, placement *layout.Placement, set layout.SetIndex, absent []layout.NodeIndex, options *RecoverOptions) {
	var firstReplies sync.WaitGroup
	for _, move := range placement.Handoffs {
		for _, child := range move.Children {
			for index := range s.layout.AllDisks().All() {
				source, target := move.Parent.Disks[index].Node, child.Disks[index].Node
				if move.IsCopied(&child, index) && slices.Contains(absent, source) && slices.Contains(options.AbsentNodes, source) && !slices.Contains(absent, target) {
					waiver := sourceWaiver{Disk: layout.DiskID{Set: child.ID, Index: index}, IsConfirmed: child.ID == set && !options.DryRun && options.Refusal == nil}
					firstReplies.Add(1)
					go s.repeatWaiver(ctx, target, waiver, sync.OnceFunc(firstReplies.Done))
				}
			}
		}
	}
	firstReplies.Wait()
}

func (s *Service) repeatWaiver(ctx context.Context, target layout.NodeIndex, waiver sourceWaiver, endWait func()) {
	defer endWait()
	for startTime := time.Now(); ctx.Err() == nil; timing.Sleep(ctx, time.Second) {
		if _, err := waiverMethod.Call(ctx, s.transport, target, &rpc.JSONMessage[sourceWaiver]{Value: waiver}); err == nil || time.Since(startTime) > sourceWaiverLifetime {
			endWait()
		}
	}
}
