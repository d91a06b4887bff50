package simulation

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A backup that was refreshed without deletion has the directories of a growth that an earlier restore has undone.
func TestGrowthKeepsAndBypassesTheDirectoriesOfAnAbandonedOne(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		keys := s.putNumberedProbes(0, "key", 20)
		restoreMachines := s.backUpMachines(s.machines...)
		s.crashMachines(s.machines...)
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.putNumberedProbes(0, "abandoned", 20)
		s.startSplit()
		s.waitUntilMoved()
		grownStorages := map[*machine]*vfs.MemFS{}
		for _, m := range s.machines {
			grownStorages[m] = s.copyStorage(m, 0)
		}
		restoreMachines()
		leftoverCount := 0
		for m, grown := range grownStorages {
			for _, path := range listDriveEntries(grown, "shardwalk-set-") {
				if _, err := m.storage.Stat(grown.PathDir(path)); err == nil {
					_, err = vfs.Clone(grown, m.storage, path, path, vfs.CloneSync)
					s.requireNoError(err)
					leftoverCount++
				}
			}
		}
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.startSplit()
		s.waitUntilMoved()

		keptCount := 0
		for _, m := range s.machines {
			keptCount += len(listDriveEntries(m.storage, "shardwalk-refused-set-"))
		}
		if leftoverCount == 0 || keptCount != leftoverCount {
			t.Errorf("expected all %d directories of the abandoned growth under new names, actual %d", leftoverCount, keptCount)
		}
		s.expectProbes(0, keys)
		if listed := s.listProbes(0); slices.ContainsFunc(listed, func(key string) bool { return strings.Contains(key, "abandoned") }) {
			t.Errorf("expected no key from after the backup, actual %v", listed)
		}
	})
}

// listDriveEntries returns the paths of the entries of all drives whose names start with prefix.
func listDriveEntries(storage vfs.FS, prefix string) (paths []string) {
	driveNames, _ := storage.List("/") // A missing directory has no entries.
	for _, driveName := range driveNames {
		names, _ := storage.List("/" + driveName)
		for _, name := range names {
			if strings.HasPrefix(name, prefix) {
				paths = append(paths, storage.PathJoin("/", driveName, name))
			}
		}
	}
	return paths
}
