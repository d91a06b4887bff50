package heal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/system/timing"
)

// This file has the two decisions that take a disk from its set: a discard and a retirement (I13). Each first
// makes its disk stop counting as healthy for everybody, and only then looks for Q healthy disks. Of any concurrent
// decisions, the last one to take the first step therefore sees all the others, and Q healthy disks remain.

const (
	// discardStagger, times the disk index, separates the second attempts of discards that have refused each other.
	discardStagger = 10 * time.Millisecond
	// absenceTimeout is how long RetireDisk waits for a quorum to miss the disk, which may need a new coordinator.
	absenceTimeout = 15 * time.Second
)

// surveyDisks returns the heartbeat replies of at least Q of disks, and the membership that they show.
func (c setClient) surveyDisks(ctx context.Context, disks layout.DiskMask) (*replies[diskapi.HeartbeatReply], *membership, error) {
	heartbeats, err := setCall[diskapi.HeartbeatRequest, diskapi.HeartbeatReply]{
		operation: "count healthy disks", method: diskapi.Heartbeat, disks: disks, required: c.layout.Quorum(),
		build: func(id layout.DiskID) *diskapi.HeartbeatRequest { return &diskapi.HeartbeatRequest{Disk: id} },
		check: func(_ layout.DiskIndex, reply *diskapi.HeartbeatReply) error {
			if isExhausted(&reply.Status) {
				return errExhausted
			}
			return nil
		},
	}.run(ctx, c)
	if err != nil {
		return nil, nil, err
	}
	statuses := &replies[diskapi.Status]{disks: heartbeats.disks}
	for index := range heartbeats.disks.All() {
		statuses.byDisk[index] = &heartbeats.byDisk[index].Status
	}
	return heartbeats, newMembership(c, statuses), nil
}

// hasHealthyQuorum reports whether Q members are healthy. A disk that does not know yet that it was retired is no member.
func (m *membership) hasHealthyQuorum(heartbeats *replies[diskapi.HeartbeatReply]) bool {
	healthy := heartbeats.selectDisks(func(reply *diskapi.HeartbeatReply) bool { return reply.IsHealthy })
	return (healthy & m.members).Count() >= m.client.layout.Quorum()
}

// checkHealthyQuorum fails unless Q of disks are healthy now. With needsPrepares, a disk with an undecided write does
// not count, because it may be a snapshot that was rolled back (I11). A retirement decides such writes, and a discard does not.
func (c setClient) checkHealthyQuorum(ctx context.Context, disks layout.DiskMask, needsPrepares bool) error {
	heartbeats, current, err := c.surveyDisks(ctx, disks)
	if err != nil {
		return err
	}
	if needsPrepares {
		heartbeats.disks = heartbeats.selectDisks(func(reply *diskapi.HeartbeatReply) bool { return !reply.Status.MayLackPrepares })
	}
	if !current.hasHealthyQuorum(heartbeats) {
		return fmt.Errorf("fewer than %d other disks of set %d are healthy and known to have all their shards; try again when \"shardwalk status\" shows every other disk as healthy or retired", c.layout.Quorum(), c.set)
	}
	return nil
}

// CheckHealthyQuorum fails unless Q disks of set are healthy, so that the others may be replaced.
func (s *Service) CheckHealthyQuorum(ctx context.Context, set layout.SetIndex) error {
	return s.newSetClient(set).checkHealthyQuorum(ctx, s.options.Layout.AllDisks(), false)
}

// selectByQuorum returns the absent disks that getVote names in the replies of at least Q members.
func (m *membership) selectByQuorum(heartbeats *replies[diskapi.HeartbeatReply], getVote func(*diskapi.HeartbeatReply) layout.DiskMask) (selected layout.DiskMask) {
	for index := range (m.getAbsentDisks() &^ heartbeats.disks).All() {
		voters := heartbeats.selectDisks(func(reply *diskapi.HeartbeatReply) bool { return getVote(reply).Has(index) })
		if (voters & m.members).Count() >= m.client.layout.Quorum() {
			selected = selected.With(index)
		}
	}
	return selected
}

// ReplaceDisk discards what one of this node's disks holds, and rebuilds it from the set. It refuses unless Q
// other disks are healthy. A failed drive needs no command: an empty directory at its path is rebuilt.
func (s *Service) ReplaceDisk(ctx context.Context, id layout.DiskID) error {
	replaced, err := s.findSupervisor(id)
	if err != nil {
		return err
	}
	if _, err := replaced.inspectDisk(); err != nil {
		return fmt.Errorf("%w: %v; provide an empty directory at the disk's path, and it is rebuilt without a command", ErrRefused, err)
	}
	reason := errors.New("an operator replaced the disk")
	if err = replaced.discardIndex(ctx, reason); err != nil && timing.Sleep(ctx, time.Duration(id.Index+1)*discardStagger) {
		err = replaced.discardIndex(ctx, reason)
	}
	if err != nil {
		return fmt.Errorf("%w: the set cannot spare %v: %v", ErrRefused, id, err)
	}
	return nil
}

// discardIndex makes the disk rejoin as if blank, if the set can spare it. discardCount needs no sync, because a
// crash that loses it also ends this call.
func (d *diskSupervisor) discardIndex(ctx context.Context, reason error) error {
	d.discardCount.Add(1)
	defer d.discardCount.Add(-1)
	own, err := d.inspectDisk()
	if err != nil {
		return err
	}
	if err := d.client.checkHealthyQuorum(ctx, d.client.layout.AllDisks(), true); err != nil {
		return err
	}
	return d.service.options.Disks.DiscardIndex(d.id, own.Head.BootID, reason)
}

// RetireDisk lets a set purge tombstones and clean up orphans without an offline disk, which may be on any
// node. It refuses unless Q disks are healthy and none of their nodes reaches the disk.
func (s *Service) RetireDisk(ctx context.Context, id layout.DiskID) error {
	cluster := s.options.Layout
	if !cluster.GetPlacement().IsServing(id.Set) || int(id.Index) >= cluster.SetSize() {
		return fmt.Errorf("%w: %v does not exist: the cluster has %d sets of %d disks", ErrRefused, id, cluster.GetPlacement().SetCount(), cluster.SetSize())
	}
	current, err := s.newSetClient(id.Set).waitUntilAbsent(ctx, id.Index)
	if err != nil || diskapi.IsRetiredBoot(current.knownBoots[id.Index]) {
		return err
	}
	logs, err := openTail(ctx, current, s.metrics, new(syncHistory))
	if err != nil {
		return err
	}
	if err := current.retireDisks(ctx, newMask(id.Index), logs); err != nil {
		return fmt.Errorf("%w: the set changed during the retirement of %v; run the command again: %v", ErrRefused, id, err)
	}
	s.metrics.retirements.Inc()
	s.options.Logger.Warn("retired a disk on command", "set", id.Set, "disk", id.Index)
	return nil
}

// waitUntilAbsent returns a membership in which the disk at index is retired, or which can retire it.
func (c setClient) waitUntilAbsent(ctx context.Context, index layout.DiskIndex) (*membership, error) {
	id, getVote := c.getDiskID(index), func(reply *diskapi.HeartbeatReply) layout.DiskMask { return reply.Absent }
	for deadline := time.Now().Add(absenceTimeout); ; timing.Sleep(ctx, heartbeatInterval) {
		heartbeats, current, err := c.surveyDisks(ctx, c.layout.AllDisks())
		switch {
		case err != nil:
			return nil, err
		case heartbeats.disks.Has(index):
			return nil, fmt.Errorf("%w: %v is online and would rejoin at once; stop its node or unmount it first", ErrRefused, id)
		case diskapi.IsRetiredBoot(current.knownBoots[index]), current.hasHealthyQuorum(heartbeats) && current.selectByQuorum(heartbeats, getVote).Has(index):
			return current, nil
		case time.Now().Before(deadline):
		case current.hasHealthyQuorum(heartbeats):
			return nil, fmt.Errorf("%w: other nodes still reach %v; check the network links of the node that received this command", ErrRefused, id)
		default:
			return nil, fmt.Errorf("%w: a retirement needs %d healthy disks in set %d; try again when they have healed", ErrRefused, c.layout.Quorum(), c.set)
		}
	}
}

// retireDisks records on every member that the absent ones of disks are retired. The membership is then outdated.
//
// A step that fails may still have reached some members, and spreads from there. The disks are therefore first
// superseded, which costs them only a catch-up. Once that is on all members, no other membership that counts
// those disks can advance, and no write is acknowledged with their vote.
func (m *membership) retireDisks(ctx context.Context, disks layout.DiskMask, logs *tail) error {
	// supersede skips the boot number that a returning disk may have chosen already.
	const confirm, supersede, retire = 0, 4, 5
	advanceBoots := func(increment uint32) (*replies[diskapi.Status], error) {
		boots := slices.Clone(m.knownBoots)
		for index := range (disks & m.getAbsentDisks()).All() {
			boots[index] += increment
		}
		return m.advanceMembers(ctx, diskapi.AdvanceRequest{KnownBoots: boots})
	}
	if _, err := advanceBoots(confirm); err != nil {
		return err
	}
	heads, err := advanceBoots(supersede)
	if err != nil {
		return err
	}
	// After this sync the members alone hold Q copies of every acknowledged record, on which catchUp.retired relies.
	// It stores no checkpoint, which would name the boots from before the last step, and so fail.
	if err := logs.drain(ctx, heads, nil); err != nil {
		return err
	}
	if err := m.client.checkHealthyQuorum(ctx, m.members, false); err != nil {
		return err
	}
	// A write-back of the sync is refused only after a restart, which this repetition detects.
	if _, err := advanceBoots(supersede); err != nil {
		return err
	}
	_, err = advanceBoots(retire)
	return err
}
