package heal

import (
	"context"
	"errors"
	"fmt"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/system/timing"
)

// This file has the two ways in which a faulted disk gets to discard its damaged index: a quorum, and a confirmed recovery.

// discardTimeout is how long a recovery waits for faulted disks to come online.
const discardTimeout = time.Minute

// FaultedDisk is a disk that keeps a damaged index, which a recovery discards.
type FaultedDisk struct {
	Index int    `json:"index"`
	Cause string `json:"cause"`
	// KeepsRecords is set if the disk discards at most the last write of its journal.
	KeepsRecords bool `json:"keeps_records"`
}

// checkVotingQuorum fails unless Q disks of set vote and have no deferred backlog, so that a blank disk can catch up. They need not be healthy:
// a rebuild of theirs may await a shard that only the salvage of the faulted disk can supply.
func (s *Service) checkVotingQuorum(ctx context.Context, set layout.SetIndex) error {
	client := s.newSetClient(set)
	heartbeats, current, err := client.surveyDisks(ctx, client.layout.AllDisks())
	if err != nil {
		return err
	}
	caughtUp := current.members & heartbeats.selectDisks(func(reply *diskapi.HeartbeatReply) bool { return reply.IsCaughtUp })
	if caughtUp.Count() < client.layout.Quorum() {
		return fmt.Errorf("%d disks of set %d vote without a deferred backlog, expected at least %d", caughtUp.Count(), set, client.layout.Quorum())
	}
	return nil
}

// withInspectMethod returns a client whose inspectDisks calls method.
func (c setClient) withInspectMethod(method rpc.Method[diskapi.DiskRequest, diskapi.Status]) setClient {
	c.inspectMethod = &method
	return c
}

func isFaulted(status *diskapi.Status) bool { return status.FaultCause != "" }

func (a *assessment) listFaultedDisks() (faulted []FaultedDisk) {
	for index := range a.statuses.selectDisks(isFaulted).All() {
		faulted = append(faulted, FaultedDisk{Index: int(index), Cause: a.statuses.byDisk[index].FaultCause, KeepsRecords: a.survivors.Has(index)})
	}
	return faulted
}

// discardFaulted returns once the disks that the assessment has found faulted are online.
func (a *assessment) discardFaulted(ctx context.Context) error {
	client, faulted := a.client.withInspectMethod(diskapi.Inspect), a.statuses.selectDisks(isFaulted)
	for deadline := time.Now().Add(discardTimeout); ; {
		_, err := setCall[diskapi.DiskRequest, diskapi.EmptyReply]{
			operation: "discard damaged indexes", method: diskapi.AllowDiscard, disks: faulted, required: faulted.Count(),
			build: func(id layout.DiskID) *diskapi.DiskRequest { return &diskapi.DiskRequest{Disk: id} },
		}.run(ctx, client)
		// A drive that opens can give its node a later table, whose history id the others have yet to learn.
		if err != nil && !errors.Is(err, diskapi.ErrMoving) {
			return err
		}
		if _, err = client.inspectDisks(ctx, faulted, faulted.Count(), nil); err == nil {
			return nil
		} else if time.Now().After(deadline) || !timing.Sleep(ctx, heartbeatInterval) {
			return fmt.Errorf("%w: a faulted disk of set %d did not come online; check \"shardwalk status\" and run the recovery again: %v", ErrRefused, client.set, err)
		}
	}
}

// recoverAfterDiscards continues a recovery whose assessment has relied on dry-run disks. It repeats that on the real disks.
func (s *Service) recoverAfterDiscards(ctx context.Context, damage *assessment, options RecoverOptions) (*RecoveryReport, error) {
	if err := damage.discardFaulted(ctx); err != nil {
		return nil, err
	}
	report, err := s.RecoverSet(ctx, damage.client.set, options)
	if report != nil {
		report.FaultedDisks = append(damage.listFaultedDisks(), report.FaultedDisks...)
	}
	return report, err
}
