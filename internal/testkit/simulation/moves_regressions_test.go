package simulation

import (
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/config"
	"shardwalk/internal/disk/diskapi"
)

var _ = registerMutations([]mutation{
	{"second move reveals out-of-range keys", "TestOutOfRangeKeysStayHiddenInASecondMove", []sourceEdit{
		{"disk/handoff.go", "state.Handoff.HasOutOfRangeKeys || isNarrowed", "isNarrowed"},
	}},
	{"copy omits the recent writes of its source", "TestAbandonedWriteStaysBelowALaterOneAcrossASwitch", []sourceEdit{
		{"disk/reservation/handoff.go", "range parent.Keys {", "range parent.Keys[:0] {"},
	}},
})

// A child of a split moves one disk, with an unchanged range, before its other disks have deleted their out-of-range keys.
func TestOutOfRangeKeysStayHiddenInASecondMove(t *testing.T) {
	t.Parallel()
	scenario := newQuietScenario(topology3Plus1)
	scenario.spareNodeCount, scenario.settings.Maintenance.MoveBytesPerSecond = 5, 32*config.KiB
	runMoveScript(t, scenario, func(s *moveScript) {
		s.startSplit()
		s.runUntilSwitch()
		s.setRules(matchRequests(rpctest.Drop, moveReportMethod, func(envelope rpctest.Envelope) bool { return envelope.From != 4 }))
		s.waitUntilChildrenVote()
		runConcurrently(s.keys[:12], s.strict, func(c *client, key string) { c.deleteObject(key) })
		s.changeNodes(s.machines[9:], s.machines[3:4])
		time.Sleep(20 * time.Second)
		s.setRules()
		s.waitUntilMoved()
		s.readAndList(s.strict)
	})
}

func TestWriteOutlastsASlowHandoff(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		time.Sleep(5 * time.Second)
		s.startSplit()
		s.runUntilSwitch()
		s.setRules(matchAll(rpctest.Hold, diskapi.Release.ID))
		time.Sleep(100 * time.Millisecond)
		time.AfterFunc(2*time.Second, func() { s.setRules() })
		runConcurrently(s.keys[:8], s.strict, func(c *client, key string) { c.putObject(key) })
	})
}

func TestAbandonedWriteStaysBelowALaterOneAcrossASwitch(t *testing.T) {
	t.Parallel()
	scenario := newQuietScenario(topology3Plus1)
	scenario.hidesCloses = true
	runMoveScript(t, scenario, func(s *moveScript) {
		time.Sleep(15 * time.Second)
		abandoning := s.newClient(1, s.machines[3])
		abandoning.getObject(scriptKey)
		abandoning.timeout = 600 * time.Millisecond
		s.setRules(matchRequests(rpctest.Hold, diskapi.Prepare.ID, func(envelope rpctest.Envelope) bool { return envelope.From == 3 }))
		abandoning.putContent(scriptKey, []byte("abandoned"))
		s.strict.putContent(scriptKey, []byte("later"))
		s.startFullMove()
		s.waitUntil("the switch is decided", func() bool { return !s.observeTable().IsServing(0) })
		s.waitUntilChildrenVote()
		s.setRules()
		time.Sleep(5 * time.Second)
		s.strict.getObject(scriptKey)
	})
}

// A source is emptied between its report of its orphan marks and their copy, and is healed before the switch.
func TestCopyRepeatsOrphanMarksAfterItsSourceIsReplaced(t *testing.T) {
	t.Parallel()
	scenario := newQuietScenario(topology3Plus1)
	scenario.settings.Maintenance.OrphanInterval = 200 * time.Millisecond
	runMoveScript(t, scenario, func(s *moveScript) {
		s.setRules(matchAll(rpctest.Drop, diskapi.Commit.ID))
		s.tolerant.putObject(scriptKey)
		s.waitUntil("the orphan is aborted", func() bool { return !s.hasOrphans() })
		s.setRules(matchAll(rpctest.Hold, diskapi.ExportOrphanMarks.ID), matchAll(rpctest.Drop, diskapi.Register.ID))
		s.startFullMove()
		time.Sleep(100 * time.Millisecond)
		s.replaceDisk(1, nil)
		s.setRules(matchAll(rpctest.Drop, diskapi.Advance.ID), matchAll(rpctest.Drop, diskapi.Register.ID))
		time.Sleep(10 * time.Millisecond)
		s.runUntilSwitch()
		expected := s.inspectDisk(1).OrphanMarkDigest
		s.setRules()
		s.waitUntilChildrenVote()
		if actual := s.inspect(layout.DiskID{Set: s.observeTable().Sets[0].ID, Index: 1}).OrphanMarkDigest; actual != expected || expected == 0 {
			t.Errorf("expected the digest %x of orphan marks, actual %x", expected, actual)
		}
	})
}
