package heal

import (
	"context"
	"slices"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
)

// membership is one observed state of a set: which disks vote, in which starts. Calls made through it
// succeed only while that state lasts.
type membership struct {
	client setClient
	// members vote under their latest boot number. superseded disks vote under an older one.
	members, superseded layout.DiskMask
	bootIDs             [layout.MaxSetSize]uint64
	knownBoots          []uint32
	// slow are the disks that satisfied isSlow. They are no part of the state that isEqual compares.
	slow layout.DiskMask
}

func newMembership(client setClient, statuses *replies[diskapi.Status]) *membership {
	voters := *statuses
	for index := range statuses.disks.All() {
		if !statuses.byDisk[index].State.IsVoting {
			voters.disks = voters.disks.Without(index)
		}
	}
	current := &membership{client: client, knownBoots: client.mergeKnownBoots(&voters), slow: voters.selectDisks(isSlow)}
	for index := range voters.disks.All() {
		if status := voters.byDisk[index]; status.State.KnownBoots[index] < current.knownBoots[index] {
			current.superseded = current.superseded.With(index)
		} else {
			current.members, current.bootIDs[index] = current.members.With(index), status.Head.BootID
		}
	}
	return current
}

func (m *membership) isEqual(other *membership) bool {
	return m.bootIDs == other.bootIDs && slices.Equal(m.knownBoots, other.knownBoots)
}

// getAbsentDisks returns the disks that are neither members nor retired. They block purges and clean-ups.
func (m *membership) getAbsentDisks() (absent layout.DiskMask) {
	for index := range (m.client.layout.AllDisks() &^ m.members).All() {
		if !diskapi.IsRetiredBoot(m.knownBoots[index]) {
			absent = absent.With(index)
		}
	}
	return absent
}

func (m *membership) checkMember(index layout.DiskIndex, state *diskapi.State, bootID uint64) error {
	if bootID != m.bootIDs[index] || !state.IsVoting {
		return diskapi.ErrBootChanged
	}
	return nil
}

func (m *membership) inspectMembers(ctx context.Context) (*replies[diskapi.Status], error) {
	return m.client.inspectDisks(ctx, m.members, m.members.Count(), func(index layout.DiskIndex, status *diskapi.Status) error {
		return m.checkMember(index, &status.State, status.Head.BootID)
	})
}

func (m *membership) newReader() *pageReader {
	return &pageReader{client: m.client, disks: m.members, required: m.members.Count(), check: m.checkMember}
}

// advanceMembers applies step to every member. Success proves that no member had restarted, or had heard
// of a newer boot of any disk, when it applied the step.
func (m *membership) advanceMembers(ctx context.Context, step diskapi.AdvanceRequest) (*replies[diskapi.Status], error) {
	if step.KnownBoots == nil {
		step.KnownBoots = m.knownBoots
	}
	return setCall[diskapi.AdvanceRequest, diskapi.Status]{
		operation: "advance", method: extendTimeout(m, diskapi.Advance), disks: m.members, required: m.members.Count(),
		build: func(id layout.DiskID) *diskapi.AdvanceRequest {
			request := step
			request.Disk, request.BootID = id, m.bootIDs[id.Index]
			return &request
		},
	}.run(ctx, m.client)
}

// requestReopen makes a disk catch up again. It does not wait: whoever still sees the need asks again.
func (c setClient) requestReopen(index layout.DiskIndex, bootID uint64) {
	request := &diskapi.ReopenRequest{Disk: c.getDiskID(index), BootID: bootID}
	diskapi.Reopen.Start(c.transport, c.getNode(index), request, func(*diskapi.EmptyReply, error) {})
}
