package simulation

import (
	"slices"
	"sync"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/tools/history"
	"shardwalk/internal/tools/versionload"
)

// The tombstone of a DELETE reaches one disk. A write then finds the marker hidden, and loses to a reader's reproposal of that tombstone.
func TestLosingWriteKeepsTheMarkerOfAWinningDelete(t *testing.T) {
	t.Parallel()
	runVersionScript(t, newQuietScenario(topology3Plus1), func(s *versionScript) {
		s.put(s.strict.newContent())
		holdDelete, holdWrite := matchObjectCommits(rpctest.Hold, 0, 3), matchObjectCommits(rpctest.Hold, 1)
		hideDisk := func(e rpctest.Envelope) rpctest.Action {
			if e.From == 1 && e.To == 3 && (e.Method == diskapi.Read.ID || e.Method == diskapi.InspectKey.ID) && !e.IsReply {
				return rpctest.Drop
			}
			return rpctest.Deliver
		}
		s.setRules(holdDelete, holdWrite, hideDisk, dropWriteBacks())
		waitForDelete := s.startOn(0, func(c *versionload.Client) { c.Delete(scriptKey) })
		waitForWrite := s.startOn(1, putNewContent)
		time.Sleep(diskapi.KeyLockLease + 300*time.Millisecond)
		s.setRules(holdDelete, holdWrite, matchRequests(rpctest.Drop, diskapi.Read.ID, func(e rpctest.Envelope) bool { return e.From == 4 && e.To == 2 }))
		if seen := s.versions.ReadCurrent(scriptKey).Seen; len(seen) != 0 {
			s.test.Errorf("expected that the DELETE has taken effect, actual %v", seen)
		}
		s.setRules(holdWrite)
		waitForDelete()
		s.setRules()
		waitForWrite()
		listed := s.versions.List()[scriptKey]
		if !slices.ContainsFunc(listed, func(version history.Version) bool { return version.Value == history.Value{} }) {
			s.test.Errorf("expected a delete marker, actual versions %v", listed)
		}
	})
}

// Each write finds the hidden marker, and only the holder of the key's lock may repropose the object.
func TestConcurrentWritesSucceedAfterAFailedDelete(t *testing.T) {
	t.Parallel()
	settings := newQuietScenario(topology5Plus2)
	settings.conditions.MaxDelay = 3 * time.Millisecond
	runVersionScript(t, settings, func(s *versionScript) {
		s.put(s.strict.newContent())
		s.setRules(matchObjectCommits(rpctest.Drop, 0))
		s.startOn(0, func(c *versionload.Client) { c.Delete(scriptKey) })()
		s.setRules()
		time.Sleep(15 * time.Second)
		var writers sync.WaitGroup
		for node := 1; node < 7; node++ {
			client := s.newStrictClient(s.machines[node])
			client.timeout = 30 * time.Second
			versions := client.newVersionClient()
			writers.Go(func() { putNewContent(versions) })
		}
		writers.Wait()
	})
}
