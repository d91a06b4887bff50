package disk

import (
	"io/fs"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/damagefs"
)

func (f *hostFixture) damageIdentityFiles(memory *vfs.MemFS) {
	f.closeHost()
	for _, name := range []string{identity.FileName, identity.BackupFileName} {
		f.requireSuccess(damagefs.New(memory).Apply(damagefs.FlipBit, "/disk/"+name, 0, 1))
	}
}

func TestDamagedIdentityFilesAreRestoredFromTheIndex(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		stored := f.write("a", record.KindObject, 1)
		f.damageIdentityFiles(memory)
		f.requireError(Format(memory, "/disk", testClusterID, layout.DiskID{}), fs.ErrExist)
		f.options.ClusterID = [16]byte{9}
		f.openHost()
		f.requireError(f.host.GetStatus()[0].Err, identity.ErrRefused)
		f.closeHost()
		f.options.ClusterID = testClusterID
		f.openHost()
		f.requireIntactAfterReopen(stored)
	})
}

func TestDiskWithDamagedIdentityFilesAndIndexIsFaultedUntilItMayDiscard(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		f.damageIdentityFiles(memory)
		f.removeManifest()
		f.options.DiscardsNeedQuorum = true
		f.requireError(f.checkReopening(0), errFaulted)
		f.closeHost()
		f.options.DiscardsNeedQuorum = false
		f.requireSuccess(f.checkReopening(0))
	})
}
