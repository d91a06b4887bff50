package heal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/system/timing"
)

// SettleSet returns once every commit that a disk of set has accepted is on a quorum, or can never win. If a bucket's
// fence was on a quorum before the call, that includes the commits of its generation which a disk accepts later.
//
// Only a retirement voids what an absent disk holds, so such a disk is retired unless it returns within earlyRetirementDelay.
func (s *Service) SettleSet(ctx context.Context, set layout.SetIndex) error {
	ctx, cancel := context.WithTimeout(ctx, diskapi.SettleTimeout)
	defer cancel()
	for start, attempt := time.Now(), int(set); ; attempt++ {
		method, mayRetire := diskapi.SettleSet, time.Since(start) >= earlyRetirementDelay
		if mayRetire {
			method = diskapi.SettleSetOrRetire
		}
		err := s.newSetClient(set).requestSettlement(ctx, method, attempt)
		if err != nil && ctx.Err() == nil {
			err = s.decideFailedWrites(ctx, set, mayRetire) // Only this node may reach every disk.
		}
		if err == nil {
			return nil
		} else if !s.options.Layout.GetPlacement().IsServing(set) || !timing.Sleep(ctx, drainPollInterval) {
			return s.wrapSettlementError(set, err)
		}
	}
}

// HasPrepares is false only if no disk of some quorum of set has an uncommitted write of a key with prefix.
func (s *Service) HasPrepares(ctx context.Context, set layout.SetIndex, prefix record.Key) (bool, error) {
	client := s.newSetClient(set)
	listed, err := setCall[diskapi.OrphansRequest, diskapi.OrphanMarksReply]{
		operation: "list prepares", method: diskapi.ListOrphans, disks: client.layout.AllDisks(), required: client.layout.Quorum(),
		build: func(id layout.DiskID) *diskapi.OrphansRequest {
			return &diskapi.OrphansRequest{Disk: id, Limit: maxPrepareCount}
		},
	}.run(ctx, client)
	if err != nil {
		return false, s.wrapSettlementError(set, err)
	}
	return listed.selectDisks(func(reply *diskapi.OrphanMarksReply) bool {
		return reply.HasMore || slices.ContainsFunc(reply.Marks, func(mark diskapi.OrphanMark) bool { return strings.HasPrefix(string(mark.Key), string(prefix)) })
	}) != 0, nil
}

func (s *Service) wrapSettlementError(set layout.SetIndex, cause error) error {
	if !s.options.Layout.GetPlacement().IsServing(set) {
		return fmt.Errorf("%w: set %d was replaced", diskapi.ErrMoving, set)
	}
	return fmt.Errorf("%w: the failed writes of set %d are undecided: %v", quorum.ErrNoQuorum, set, cause)
}

// requestSettlement calls one of the set's nodes that respond. They take turns, because the work needs one that reaches every disk.
func (c setClient) requestSettlement(ctx context.Context, method rpc.Method[diskapi.DiskRequest, diskapi.EmptyReply], attempt int) error {
	statuses, err := c.inspectDisks(ctx, c.layout.AllDisks(), c.layout.Quorum(), nil)
	if err != nil {
		return err
	}
	index := slices.Collect(statuses.disks.All())[attempt%statuses.disks.Count()]
	_, err = method.Call(ctx, c.transport, c.getNode(index), &diskapi.DiskRequest{Disk: c.getDiskID(index)})
	return err
}

func (s *Service) registerSettlement(mux *rpc.Mux) {
	for mayRetire, method := range map[bool]rpc.Method[diskapi.DiskRequest, diskapi.EmptyReply]{false: diskapi.SettleSet, true: diskapi.SettleSetOrRetire} {
		method.Handle(mux, func(ctx context.Context, request *diskapi.DiskRequest) (*diskapi.EmptyReply, error) {
			if _, err := s.findSupervisor(request.Disk); err != nil {
				return nil, err
			}
			return new(diskapi.EmptyReply), s.decideFailedWrites(ctx, request.Disk.Set, mayRetire)
		})
	}
}

// decideFailedWrites is one attempt of SettleSet. It fails after a retirement.
func (s *Service) decideFailedWrites(ctx context.Context, set layout.SetIndex, mayRetire bool) error {
	heartbeats, current, err := s.newSetClient(set).surveyDisks(ctx, s.options.Layout.AllDisks())
	if err != nil {
		return err
	} else if current.members.Count() < s.options.Layout.Quorum() {
		return errors.New("fewer than a quorum of disks vote")
	}
	absent := current.getAbsentDisks()
	if absent != 0 && (!mayRetire || !current.hasHealthyQuorum(heartbeats) ||
		absent != current.selectByQuorum(heartbeats, func(reply *diskapi.HeartbeatReply) layout.DiskMask { return reply.Absent })) {
		return fmt.Errorf("disks %v neither vote nor can be retired", slices.Collect(absent.All()))
	}
	logs, err := openTail(ctx, current, s.metrics, new(syncHistory))
	if err != nil {
		return err
	}
	if absent != 0 {
		if err := current.retireDisks(ctx, absent, logs); err != nil {
			return err
		}
		s.metrics.retirements.Add(float64(absent.Count()))
		s.options.Logger.Warn("retired absent disks, whose failed writes must not outlast the enabling of versioning", "set", set, "disks", slices.Collect(absent.All()))
		return diskapi.ErrBootChanged
	}
	if err := logs.decideChanges(ctx); err != nil {
		return err
	}
	// A write-back is refused only for good or after a restart, which this detects.
	statuses, err := current.inspectMembers(ctx)
	if err == nil && !current.isEqual(newMembership(current.client, statuses)) {
		return diskapi.ErrBootChanged
	}
	return err
}

// decideChanges gives every member the fences, and then puts what any member has accepted before them on a quorum. Unlike
// drain, it does not wait until a slow member has the changes of the others.
func (t *tail) decideChanges(ctx context.Context) error {
	if _, err := t.readToHeads(ctx); err != nil {
		return err
	}
	fences := keySet{}
	for id := range t.holders {
		if id.key.Space() == record.SpaceFence {
			fences[id.key] = struct{}{}
		}
	}
	if err := t.repairKeys(ctx, fences); err != nil {
		return err
	}
	statuses, err := t.readToHeads(ctx)
	if err != nil {
		return err
	}
	undecided, err := t.selectUndecidedKeys(ctx)
	if err != nil {
		return err
	}
	// The repair involves the holders of those changes, and the fastest quorum.
	reduced := *t.membership
	reduced.members = 0
	for id, holders := range t.holders {
		if _, isUndecided := undecided[id.key]; isUndecided && holders.Count() < t.client.layout.Quorum() {
			reduced.members |= holders
		}
	}
	fastest := slices.SortedFunc(t.members.All(), func(first, second layout.DiskIndex) int {
		return cmp.Compare(statuses.byDisk[first].SyncLatency, statuses.byDisk[second].SyncLatency)
	})
	for _, index := range fastest[:t.client.layout.Quorum()] {
		reduced.members = reduced.members.With(index)
	}
	repairer := &tail{membership: &reduced, metrics: t.metrics}
	return repairer.repairKeys(ctx, undecided)
}

func (t *tail) readToHeads(ctx context.Context) (*replies[diskapi.Status], error) {
	heads, err := t.inspectMembers(ctx)
	for err == nil && t.selectBehind(t.read, heads) != 0 {
		err = t.readBatch(ctx, t.selectBehind(t.read, heads))
	}
	return heads, err
}

// selectUndecidedKeys returns the keys of the changes that no quorum is known to have or to have replaced. The logs alone
// do not show that: a slow member logs a change when the cursors of the others have passed it.
func (t *tail) selectUndecidedKeys(ctx context.Context) (keySet, error) {
	keys, highestVersions, reader := keySet{}, map[record.Key]record.Version{}, t.newReader()
	reader.required = t.client.layout.Quorum()
	for id, holders := range t.holders {
		if holders.Count() < reader.required && id.version.Compare(highestVersions[id.key]) > 0 {
			keys[id.key], highestVersions[id.key] = struct{}{}, id.version
		}
	}
	err := reader.lookUpKeys(ctx, keys, func(found *page) error {
		return found.forEachKey(func(key []byte, answers []record.Answer) {
			var holders layout.DiskMask
			for _, answer := range answers {
				if answer.Record != nil && answer.Record.Version.Compare(highestVersions[record.Key(key)]) >= 0 {
					holders |= answer.Disks
				}
			}
			if holders.Count() >= reader.required {
				delete(keys, record.Key(key))
			}
		})
	})
	return keys, err
}
