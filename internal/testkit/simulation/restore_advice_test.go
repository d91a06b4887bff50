package simulation

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/store/heal"
)

// A restore helps only against sync marks, and not against disks that their peers know in a later state.
func TestRefusedRestoreNamesItsCause(t *testing.T) {
	t.Parallel()
	for expected, isRollingBackup := range map[string]bool{"copies from different times": true, "shardwalk restore --confirm": false} {
		t.Run(expected, func(t *testing.T) {
			runScript(t, newMarkingScenario(), func(s *script) {
				var backups []*vfs.MemFS
				for node, m := range s.getStorageMachines() {
					s.crash(m)
					if backups = append(backups, s.backUp(node)); isRollingBackup {
						s.start(m)
						s.waitUntilReady(s.machines...)
						time.Sleep(10 * time.Second)
					}
				}
				s.startAll()
				s.waitUntilReady(s.machines...)
				time.Sleep(10 * time.Second)
				s.crashMachines(s.machines...)
				for node, m := range s.getStorageMachines() {
					if s.restore(m, backups[node]); isRollingBackup {
						m.syncMarks.FS = vfs.NewMem()
					}
				}
				s.startAll()
				time.Sleep(20 * time.Second)
				var details []string
				// A disk has no such detail during an attempt.
				for range 50 {
					details = append(details, s.getHealer(0).GetStatus()[0].Detail)
					time.Sleep(70 * time.Millisecond)
				}
				if !slices.ContainsFunc(details, func(detail string) bool { return strings.Contains(detail, expected) }) {
					s.test.Errorf("expected a detail with %q, actual %q", expected, slices.Compact(details))
				}
				_, err := s.getHealer(0).RecoverSet(context.Background(), 0, heal.RecoverOptions{})
				s.requireNoError(err)
				s.waitUntilReady(s.machines...)
				s.readFromEveryQuorum()
			})
		})
	}
}
