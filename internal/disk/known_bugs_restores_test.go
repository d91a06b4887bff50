//go:build reproductions

package disk

import (
	"errors"
	"testing"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/testkit/knownbug"
)

// Both copies have the identity of release 0.2.0, and none of the later files that tell copies apart. The copy keeps no modification times.
func TestKnownBugBackupOfVersion2OverTheSameVersionIsNotRefused(t *testing.T) {
	f := newBackupFixture(t)
	f.runBoots(1)
	f.copyTree(f.memory, f.backup)
	later := f.runBoots(1)
	f.copyTree(f.backup, f.memory)
	old := newIdentity(testClusterID, layout.DiskID{})
	old.FormatVersion = 2
	old.Checksum = old.computeChecksum()
	f.requireSuccess(writeIdentity(f.memory, f.path, old))
	f.removeIndexFiles(f.memory, "manifest-tail", "min-marker-", "opened-", "file-list", "stopped-")
	var violation error
	if f.openHost(); f.host.GetStatus()[0].Err == nil {
		f.startVoting()
		if mustCall(f.hostFixture, diskapi.Read, diskapi.ReadRequest{Key: later.key}).Record.Version.Counter == f.counter {
			violation = errors.New("the disk serves a write from after the backup")
		}
	} else {
		t.Log("the disk was refused:", f.host.GetStatus()[0].Err)
	}
	knownbug.ReportOutcome(t, "operator-7", violation)
}

// An earlier release leaves neither a file list nor the marker of an open.
func TestKnownBugBackupOfAnEarlierReleaseRefreshedAfterAReplacementIsRefused(t *testing.T) {
	reproduceBug(t, "sequences-4", func(t *testing.T) error {
		f, _, _ := restoreRefreshedBackup(t, 1, 0)
		f.removeIndexFiles(f.memory, openMarkerPrefix)
		f.openHost()
		return f.host.GetStatus()[0].Err
	})
}
