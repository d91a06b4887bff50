package simulation

import (
	"bytes"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
)

var _ = registerMutations([]mutation{
	{"a rebuild counts the writes of an earlier boot", "TestRebuildThatOutlastsARestoreLeavesNoHole", []sourceEdit{
		{"disk/writes.go", "d.acceptPayload(request, request.IsRebuild,", "d.acceptPayload(request, false,"},
		{"disk/shardfiles/files.go", " && s.getCoveredEnd(id, segment.Index) == 0", ""},
	}},
})

// The running disk is restored between the first block of a rebuild and the others. Its backup has the record, and no file.
func TestRebuildThatOutlastsARestoreLeavesNoHole(t *testing.T) {
	t.Parallel()
	holdBlocksFrom := func(minOffset int64) rule {
		return matchRequests(rpctest.Hold, diskapi.WriteSegment.ID, func(e rpctest.Envelope) bool {
			var request diskapi.WriteSegmentRequest
			_, err := request.UnmarshalMsg(e.Payload)
			return err == nil && request.Offset >= minOffset
		})
	}
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.strict.putContent(scriptKey, bytes.Repeat([]byte{1}, 4<<20))
		s.setRules(holdBlocksFrom(0))
		s.replaceDisk(0, nil)
		s.waitUntilVoting(0)
		time.Sleep(3 * time.Second)
		backup := s.backUp(0)
		s.setRules(holdBlocksFrom(1))
		time.Sleep(10 * time.Millisecond)
		previousBootID := s.inspectDisk(0).Head.BootID
		s.restore(s.machines[0], backup)
		// The disk's supervisor cancels the rebuild at its next check, so the blocks must arrive before that.
		for status := s.inspectDisk(0); status == nil || status.Head.BootID == previousBootID; status = s.inspectDisk(0) {
			time.Sleep(time.Millisecond)
		}
		s.setRules()
		s.waitUntilVoting(0)
		s.waitUntilReady(s.machines...)
		s.crash(s.machines[1])
		s.strict.getObject(scriptKey)
	})
}
