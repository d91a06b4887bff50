//go:build reproductions

package disk

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/record"
	"shardwalk/internal/testkit/knownbug"
)

// An earlier release writes no "min-marker-" file, and a killed process no "stopped-" file.
func TestKnownBugBackupOverAKilledEarlierReleaseIsNotRestored(t *testing.T) {
	f, memory := startVotingFixture(t)
	path, indexPath, backup := f.getDisk().path, f.getDisk().getIndexPath(), vfs.NewMem()
	removeFiles := func(prefix string) {
		names, err := memory.List(indexPath)
		f.requireSuccess(err)
		for _, name := range names {
			if strings.HasPrefix(name, prefix) {
				f.requireSuccess(memory.Remove(memory.PathJoin(indexPath, name)))
			}
		}
	}
	backedUp := f.write("key", record.KindObject, 2)
	f.closeHost()
	removeFiles("min-marker-")
	_, err := vfs.Clone(memory, backup, path, path, vfs.CloneSync)
	f.requireSuccess(err)

	f.openHost()
	f.startVoting()
	f.write("key", record.KindTombstone, 4)
	f.countKeys(keyspaceRecord) // It flushes the record into a table, which the extraction does not overwrite.
	f.closeHost()
	removeFiles("min-marker-")
	removeFiles("stopped-")
	_, err = vfs.Clone(backup, memory, path, path, vfs.CloneSync)
	f.requireSuccess(err)

	var violation error
	if f.openHost(); f.host.GetStatus()[0].Err == nil {
		f.startVoting()
		if actual := mustCall(f, diskapi.Read, diskapi.ReadRequest{Key: backedUp.key, Detail: diskapi.DetailRecord}).Record; actual.Kind != record.KindObject {
			violation = fmt.Errorf("the disk opened with a record of kind %v, expected the backup's kind %v", actual.Kind, record.KindObject)
		}
	} else {
		t.Log("the disk was refused:", f.host.GetStatus()[0].Err)
	}
	knownbug.ReportOutcome(t, "operator-7", violation)
}
