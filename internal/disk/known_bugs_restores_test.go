//go:build reproductions

package disk

import (
	"testing"

	"shardwalk/internal/disk/restore"
)

// An earlier release leaves neither a file list nor the marker of an open.
func TestKnownBugBackupOfAnEarlierReleaseRefreshedAfterAReplacementIsRefused(t *testing.T) {
	reproduceBug(t, "sequences-4", func(t *testing.T) error {
		f, _, _ := restoreRefreshedBackup(t, 1, 0)
		f.removeIndexFiles(f.memory, restore.OpenMarkerPrefix)
		f.openHost()
		return f.host.GetStatus()[0].Err
	})
}
