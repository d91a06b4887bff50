//go:build reproductions

package disk

import (
	"testing"

	"shardwalk/internal/testkit/knownbug"
)

// A killed process, like an earlier release, leaves no file list.
func TestKnownBugBackupRefreshedAfterAReplacementAndAKillIsRefused(t *testing.T) {
	f := newBackupFixture(t)
	f.runBoots(3)
	f.copyTree(f.memory, f.backup)
	f.emptyDirectory()
	f.runBoots(1)
	f.removeIndexFiles(f.memory, "file-list", "stopped-")
	f.copyTree(f.memory, f.backup)
	f.emptyDirectory()
	f.copyTree(f.backup, f.memory)
	f.openHost()
	knownbug.ReportOutcome(t, "sequences-4", f.host.GetStatus()[0].Err)
}
