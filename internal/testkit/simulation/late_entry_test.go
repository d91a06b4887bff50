package simulation

import (
	"context"
	"testing"
	"time"
)

// A node records its rename only if a drive proves that it is the member, so a drive that is mounted late must report its entry.
func TestLateDriveReportsTheEntryOfItsNode(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		const node = 5
		s.startSplit()
		s.waitUntilMoved()
		late := s.machines[node]
		s.crashMachines(late)
		s.requireNoError(late.storage.Rename(late.paths[0], "/unmounted"))
		s.startAll()
		time.Sleep(2 * time.Second)
		waitForEntry := func() string {
			ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
			defer cancel()
			return s.getProcess(node).Moves.WaitForLateEntry(ctx)
		}
		if actual := waitForEntry(); actual != "" {
			t.Errorf("a table from a peer counts as the drive's entry %q", actual)
		}
		s.requireNoError(late.storage.Rename("/unmounted", late.paths[0]))
		if actual, expected := waitForEntry(), s.getPlacement(0).Nodes[node].Name; actual != expected || actual == "" {
			t.Errorf("expected the entry %q, actual %q", expected, actual)
		}
		s.waitUntilReady(late)
		s.restore(late, s.backUp(node))
		if actual := waitForEntry(); actual != "" {
			t.Errorf("a reopened drive, whose table may come from a peer, reports the entry %q", actual)
		}
	})
}
