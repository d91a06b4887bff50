package disk

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/mounttest"
)

// Each shard is smaller than a sector, so only adjacent ones free anything.
func TestObsoletePayloadsAreFreedWithoutTheirNeighbors(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		const objectCount, shardSize, keptStride = 400, 3000, 10
		path := t.TempDir()
		mounttest.MountTmpfs(t, path, testVolumeBytes, 1024)
		f := newHostFixture(t, vfs.Default, path)
		f.openHost()
		defer f.closeHost()
		f.startVoting()
		var kept []testWrite
		var obsolete []record.WriteID
		for index, written := range f.writeObjects(objectCount, shardSize) {
			if index%keptStride == 0 {
				kept = append(kept, written)
			} else {
				obsolete = append(obsolete, written.getID())
			}
		}
		f.mutate(func(b *batch) { f.requireSuccess(b.rotatePayloadLog(0)) })
		f.closeHost()
		f.openHost()
		id, bootID, allocatedBytes := f.getDisk().id, f.getDisk().view.Load().state.BootID, f.measureAllocatedPayloadBytes()
		f.requireError(f.host.FreeLoggedPayloads(id, bootID+2, obsolete), diskapi.ErrBootChanged)
		f.requireSuccess(f.host.FreeLoggedPayloads(id, bootID, obsolete))
		if actual := f.measureAllocatedPayloadBytes(); actual > allocatedBytes/2 {
			t.Errorf("%d of %d bytes are still allocated, expected at most half", actual, allocatedBytes)
		}
		f.restart()
		for _, written := range kept {
			f.requireStored(written)
		}
	})
}

func (f *hostFixture) measureAllocatedPayloadBytes() (byteCount int64) {
	for _, path := range f.listIndexFiles(payloadlog.FilePrefix) {
		var info syscall.Stat_t
		f.requireSuccess(syscall.Stat(path, &info))
		byteCount += info.Blocks * 512
	}
	return byteCount
}
