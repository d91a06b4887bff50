package disk

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
)

func TestUnopenedCopyLacksPayloadsOnlyWithoutItsDirectory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		table := f.options.Layout.GetPlacement().NewSuccessor()
		child := layout.Set{ID: 1, Range: table.Sets[0].Range, Disks: slices.Clone(table.Sets[0].Disks)}
		child.Disks[0].Origin = child.ID
		table.NextSet, table.Moves = 2, []layout.Move{{Parent: table.Sets[0], Children: []layout.Set{child}}}
		f.requireSuccess(f.options.Layout.AdoptTable(table))
		requireExportError := func(expected error) {
			id := layout.DiskID{Set: child.ID}
			_, payloadErr := call(f, diskapi.ExportPayloads, diskapi.ExportPayloadsRequest{Header: diskapi.ExportHeader{Disk: id}})
			_, segmentErr := call(f, diskapi.ExportSegment, diskapi.ReadSegmentRequest{Disk: id})
			if !errors.Is(payloadErr, expected) || !errors.Is(segmentErr, expected) {
				t.Errorf("payloadErr=%v, segmentErr=%v, expected %v", payloadErr, segmentErr, expected)
			}
		}
		requireExportError(diskapi.ErrNoPayload)
		f.requireSuccess(memory.MkdirAll("/disk/"+subdirectoryPrefix+"1-0", drive.DirectoryMode))
		requireExportError(diskapi.ErrOffline)
	})
}
