package simulation

import (
	"fmt"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

// In these tests a blank disk copies several pages, from one source and the digests of the others, in a bulk load (I5).

var _ = registerMutations([]mutation{
	{"a source whose digest matches no run counts as empty", "TestBlankDiskGetsWritesThatTheScannedSourceLacks", []sourceEdit{
		{"store/heal/pages_by_digests.go", "isMatched && result.IsFromMemory", "isMatched || r.representatives != 0"},
	}},
	{"a bulk load overwrites records without a lookup", "TestHalfFilledDiskReplacesItsOutdatedRecords", []sourceEdit{
		{"disk/bulk_load.go", "hasRecord || err != nil", "hasRecord && err != nil"},
	}},
})

const blankPageCount = 8

func newPageKeys(page int) []record.Key {
	keys := make([]record.Key, 2048)
	for index := range keys {
		keys[index] = newUnlistedKey(fmt.Sprint(page, "/", index))
	}
	return keys
}

// In every third page, each source has a write that the others lack. The page before is equal on all, so only one is scanned first.
func TestBlankDiskGetsWritesThatTheScannedSourceLacks(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.setRules(dropRepairs())
		s.writeBacklog(blankPageCount)
		written, holders := s.newValueRecord(), map[record.Key]int{}
		for page := 1; page < blankPageCount; page += 3 {
			for holder := 1; holder <= 3; holder++ {
				holders[newUnlistedKey(fmt.Sprint(page, "/500/", holder))] = holder
			}
		}
		for key, holder := range holders {
			s.storeOnDisks(written, []record.Key{key}, holder)
		}
		s.replaceDisk(0, nil)
		s.waitUntilVoting(0)
		for key := range holders {
			s.expectRecordOnDisks(key, written, 0)
		}
		s.setRules()
	})
}

// The disk loses power in mid-copy, and the deleted keys that it has copied are written again before its next start.
func TestHalfFilledDiskReplacesItsOutdatedRecords(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		tombstone := s.newValueRecord()
		tombstone.Kind = record.KindTombstone
		for page := range blankPageCount {
			s.storeOnDisks(tombstone, newPageKeys(page), 0, 1, 2, 3)
		}
		s.setRules(dropRepairs(), matchRequests(rpctest.Drop, diskapi.Scan.ID, func(envelope rpctest.Envelope) bool {
			var request diskapi.ScanRequest
			_, err := request.UnmarshalMsg(envelope.Payload)
			return err == nil && envelope.From == 0 && request.Start > newUnlistedKey("4") && request.Start < newUnlistedKey("9")
		}))
		s.replaceDisk(0, nil)
		time.Sleep(time.Second)
		if status := s.inspectDisk(0); status.State.WasComplete || status.TombstoneCount < 2048 {
			s.test.Fatalf("expected a half-filled disk, actual WasComplete=%t, TombstoneCount=%d", status.State.WasComplete, status.TombstoneCount)
		}
		s.crash(s.machines[0])
		written := s.newValueRecord()
		for page := range blankPageCount {
			s.storeOnDisks(written, newPageKeys(page), 1, 2, 3)
		}
		s.setRules(dropRepairs())
		s.start(s.machines[0])
		s.waitUntilVoting(0)
		s.expectRecordOnDisks(newPageKeys(2)[0], written, 0)
		if actual, expected := s.inspectDisk(0).TombstoneCount, s.inspectDisk(1).TombstoneCount; actual != expected {
			s.test.Errorf("expected %d tombstones, actual %d", expected, actual)
		}
		s.setRules()
	})
}
