package simulation

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/testkit/slowtest"
)

// Two old drives fail during a paused move. The first object is in their copies, and the second is not.
func TestRecoveryKeepsAnObjectThatAMoveHasCopied(t *testing.T) {
	t.Parallel()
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

// A damaged object keeps the handoff open. Each old disk has all objects, and all new drives are emptied after their release.
func TestRecoveryWithoutSurvivorsKeepsWhatTheParentHas(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		keys := s.putProbes(s.machines[4])
		s.strict.putContent(scriptKey, newShardFileContent())
		s.startFullMove()
		s.runUntilSwitch()
		s.visitShardFiles(s.machines[5:7], removeFile)
		s.setRules(matchAll(rpctest.Drop, diskapi.ExportSegment.ID))
		s.expectBlockedHandoff(scriptKey)
		child := s.observeTable().Sets[0].ID
		s.destroyDisks(s.machines[5:]...)
		s.setRules()
		s.startAll()
		time.Sleep(10 * time.Second)
		if report := s.recoverSet(child, heal.RecoverOptions{}); len(report.Survivors)+len(report.Lost) > 0 || report.IntactCount <= len(keys) {
			t.Errorf("expected no survivor and over %d intact objects, actual %+v", len(keys), report)
		}
		s.waitUntilMoved()
		s.crash(s.machines[8])
		s.expectProbes(4, keys)
		s.readAndList(s.strict)
	})
}

// The new disks copy again from directories that the sibling has taken over, and get its copy of the later decision.
func TestRecoveryWithoutSurvivorsRestoresALaterBucket(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		ctx, gateway := context.Background(), s.getProcess(4)
		for number := range 16 {
			_, err := gateway.s3.PutObject(ctx, copyBucket, fmt.Sprint("large", number), newShardFileContent())
			s.requireNoError(err)
		}
		s.startSplit()
		s.runUntilSwitch()
		s.visitShardFiles(s.machines[5:7], removeFile)
		s.setRules(matchAll(rpctest.Drop, diskapi.ExportSegment.ID))
		s.expectBlockedHandoff("large")
		child, name := s.getPlacement(5).GetDisks(5)[0].Set, "later"
		for gateway.Client.Layout.LocateSet(0, name) != child {
			name += "x"
		}
		s.requireNoError(gateway.Buckets.Create(ctx, name))
		s.destroyDisks(s.machines[5:]...)
		s.setRules()
		s.startAll()
		time.Sleep(10 * time.Second)
		s.recoverSet(child, heal.RecoverOptions{})
		s.requireNoError(putText(ctx, gateway, name, "key"))
	})
}

func TestRecoveryDeletesObjectsThatNoChildHasCopied(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		keys := s.putNumberedProbes(4, "key", 20)
		s.setRules(matchAll(rpctest.Hold, diskapi.ExportRecords.ID))
		s.changeNodes(s.machines[5:6], nil)
		time.Sleep(500 * time.Millisecond)
		for node := range 3 {
			s.emptyDisks(s.machines[node])
		}
		lost := s.recoverSet(0, heal.RecoverOptions{DryRun: true}).Lost
		if len(lost) < len(keys) || slices.ContainsFunc(lost, func(item heal.LostObject) bool { return item.HasReadErrors }) {
			t.Errorf("expected at least %d lost objects without read errors, actual %+v", len(keys), lost)
		}
	})
}
