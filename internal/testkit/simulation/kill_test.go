package simulation

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
)

// A clean stop writes a checkpoint, after which the next start would replay nothing.
func TestKillWritesNoCheckpointOnAnyDrive(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology{nodeCount: 4, disksPerNode: 3, setSize: 4, parity: 1}), func(s *script) {
		killed := s.machines[0]
		synctest.Wait()
		listTables := func() []string {
			return slices.DeleteFunc(listFiles(killed.storage, "/"), func(path string) bool { return !strings.HasSuffix(path, ".sst") })
		}
		expected := listTables()
		s.kill(killed)
		if actual := listTables(); !slices.Equal(actual, expected) {
			t.Errorf("tables after the kill: expected %q, actual %q", expected, actual)
		}
		s.start(killed)
	})
}
