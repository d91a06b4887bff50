package heal

import (
	"cmp"
	"context"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/replication/quorum"
)

// stragglerSlack is how much longer than three times the time of the required replies a call waits for the others.
const stragglerSlack = 250 * time.Millisecond

// setClient calls the disks of one set.
type setClient struct {
	layout    *layout.Layout
	transport rpc.Transport
	set       layout.SetIndex
	// inspectMethod replaces diskapi.Inspect unless it is nil.
	inspectMethod *rpc.Method[diskapi.DiskRequest, diskapi.Status]
}

func (c setClient) getDiskID(index layout.DiskIndex) layout.DiskID {
	return layout.DiskID{Set: c.set, Index: index}
}

func (c setClient) getNode(index layout.DiskIndex) layout.NodeIndex {
	return c.layout.GetNode(c.getDiskID(index))
}

// selectSuspects returns those of disks whose node seems down, paused or unreachable.
func (c setClient) selectSuspects(disks layout.DiskMask) (suspects layout.DiskMask) {
	for index := range disks.All() {
		if c.transport.IsSuspect(c.getNode(index)) {
			suspects = suspects.With(index)
		}
	}
	return suspects
}

// replies holds the accepted replies of one call to several disks.
type replies[Reply any] struct {
	disks  layout.DiskMask
	byDisk [layout.MaxSetSize]*Reply
}

// selectDisks returns the disks whose reply matches.
func (r *replies[Reply]) selectDisks(isMatch func(*Reply) bool) (selected layout.DiskMask) {
	for index := range r.disks.All() {
		if isMatch(r.byDisk[index]) {
			selected = selected.With(index)
		}
	}
	return selected
}

// setCall is one call to several disks of a set.
type setCall[Request, Reply any] struct {
	operation string
	method    rpc.Method[Request, Reply]
	disks     layout.DiskMask
	// required is the number of accepted replies without which the call fails.
	required int
	// essential are disks that are waited for even when the other replies suffice.
	essential layout.DiskMask
	// skipsStragglers ends the call as soon as the required replies have arrived.
	skipsStragglers bool
	build           func(layout.DiskID) *Request
	// check, if set, rejects a reply. It runs under the rules of quorum.Round.Check.
	check func(layout.DiskIndex, *Reply) error
}

// run returns once every disk has answered, or once the required ones have and the others are suspect or late.
func (call setCall[Request, Reply]) run(ctx context.Context, client setClient) (*replies[Reply], error) {
	round := quorum.Round[Reply]{
		Layout: client.layout, Transport: client.transport, Set: client.set, Operation: call.operation,
		Disks: call.disks, Essential: call.essential, Required: call.required,
		Check: call.check, AwaitsAll: !call.skipsStragglers, Slack: stragglerSlack,
		Send: func(disk layout.DiskID, done func(*Reply, error)) {
			call.method.Start(client.transport, client.layout.GetNode(disk), call.build(disk), done)
		},
	}
	accepted, err := round.Run(ctx, call.disks)
	if err != nil {
		return nil, err
	}
	return &replies[Reply]{disks: accepted.Disks, byDisk: accepted.ByDisk}, nil
}

// inspectDisks returns the Status of at least required of disks.
func (c setClient) inspectDisks(ctx context.Context, disks layout.DiskMask, required int, check func(layout.DiskIndex, *diskapi.Status) error) (*replies[diskapi.Status], error) {
	return setCall[diskapi.DiskRequest, diskapi.Status]{
		operation: "inspect", method: *cmp.Or(c.inspectMethod, &diskapi.Inspect), disks: disks, required: required, check: check,
		build: func(id layout.DiskID) *diskapi.DiskRequest { return &diskapi.DiskRequest{Disk: id} },
	}.run(ctx, c)
}

// confirmStarts fails unless each of disks is still in the start that statuses show.
func (c setClient) confirmStarts(ctx context.Context, statuses *replies[diskapi.Status], disks layout.DiskMask) error {
	_, err := c.inspectDisks(ctx, disks, disks.Count(), func(index layout.DiskIndex, status *diskapi.Status) error {
		if status.Head.BootID != statuses.byDisk[index].Head.BootID {
			return diskapi.ErrBootChanged
		}
		return nil
	})
	return err
}

// mergeKnownBoots returns, for each disk index, the highest boot that any of the statuses knows.
func (c setClient) mergeKnownBoots(statuses *replies[diskapi.Status]) []uint32 {
	var boots quorum.KnownBoots
	for index := range statuses.disks.All() {
		boots.Merge(&statuses.byDisk[index].State)
	}
	return boots[:c.layout.SetSize()]
}

func newMask(index layout.DiskIndex) layout.DiskMask { return layout.DiskMask(0).With(index) }
