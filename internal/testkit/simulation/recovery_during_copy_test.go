package simulation

import (
	"bytes"
	"context"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/heal"
)

// Two old drives fail during a paused move. The first object is in their copies, and the second is not.
func TestRecoveryKeepsAnObjectThatAMoveHasCopied(t *testing.T) {
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		ctx, gateway, content := context.Background(), s.getProcess(4), newShardFileContent()
		putObject := func(key string) {
			_, err := gateway.s3.PutObject(ctx, copyBucket, key, content)
			s.requireNoError(err)
		}
		putObject("copied")
		s.setRules(matchRequests(rpctest.Drop, diskapi.ExportState.ID, func(envelope rpctest.Envelope) bool { return envelope.To == 3 }))
		s.changeNodes(s.machines[5:], s.machines[:4])
		time.Sleep(10 * time.Second)
		s.requireNoError(gateway.Moves.SetPaused(ctx, true))
		time.Sleep(time.Second)
		s.setRules()
		putObject("lost")
		s.destroyDisks(s.machines[:2]...)
		if lost := s.recoverSet(0, heal.RecoverOptions{DeleteLost: true}).Lost; len(lost) != 1 || lost[0].Name != "lost" || lost[0].HasReadErrors {
			t.Errorf("expected only the object from after the pause, actual %+v", lost)
		}
		s.requireNoError(gateway.Moves.SetPaused(ctx, false))
		s.waitUntilMoved()
		if actual, _, err := gateway.s3.GetObject(ctx, copyBucket, "copied"); !bytes.Equal(actual, content) {
			t.Errorf("expected %d bytes, actual %d and error %v", len(content), len(actual), err)
		}
	})
}
