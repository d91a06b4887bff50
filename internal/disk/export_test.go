package disk

import (
	"testing"
	"testing/synctest"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
)

// An emptied sibling must be able to copy its payloads again, and must not count as complete afterwards.
func TestTakeoverWithoutSealedStateExportsAsReleased(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := startVotingFixture(t)
		_, err := f.getDisk().mutate(t.Context(), func(b *batch) error {
			b.editState().Handoff = handoffState{Set: 1, HasOutOfRangeKeys: true} // Release 0.2.0 stored only this.
			return nil
		})
		f.requireSuccess(err)
		root, err := f.host.GetRootDisk(0)
		f.requireSuccess(err)
		reply, err := root.exportState(&diskapi.ExportStateRequest{Header: diskapi.ExportHeader{Disk: layout.DiskID{}, Child: 2}})
		f.requireSuccess(err)
		if !reply.IsUsable || !reply.IsSealed || !reply.IsReleased || reply.WasVoting || reply.ProtocolState != nil {
			t.Errorf("expected a usable, sealed and released source without a protocol state, actual %+v", reply)
		}
	})
}
