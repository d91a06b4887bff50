package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"shardwalk/internal/store/heal"
)

// The bucket has no copy, like one of release 0.1.0. Its set is lost soon after the other set has started.
func TestMissingBucketCopiesAreWrittenSoonAfterAClusterRestart(t *testing.T) {
	t.Parallel()
	for startDelay, lossDelay := range map[time.Duration]time.Duration{0: 5 * time.Second, time.Minute: 45 * time.Second} {
		t.Run(startDelay.String(), func(t *testing.T) {
			runScript(t, newQuietScenario(topologyTwoGroups), func(s *script) {
				name, home, other := s.findBucketName("uncopied"), s.getMachinesOfSet(0), s.getMachinesOfSet(1)
				s.crashMachines(other...)
				s.requireNoError(s.getProcess(0).Buckets.Create(context.Background(), name))
				s.crashMachines(s.machines...)
				s.startMachines(home...)
				time.Sleep(startDelay)
				s.startAll()
				time.Sleep(lossDelay)
				s.destroyDisks(home...)
				if restored := s.recoverSet(0, heal.RecoverOptions{}).RestoredBuckets; !slices.Contains(restored, name) {
					t.Errorf("expected bucket %s to be restored, actual %v", name, restored)
				}
			})
		})
	}
}
