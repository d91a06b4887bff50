package disk

import (
	"io/fs"
	"testing"
	"testing/synctest"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/record"
)

// The first half of a rebuild is lost with its boot. The second half gives the file the right size, with a hole.
func TestRebuildCountsOnlyTheWritesOfThisBoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		written, previous := newWrite("a", record.KindObject, 1), f.getDisk()
		f.writeBack(written, 1)
		f.requireSuccess(f.tryWriteSegment(written, 0, 0, "da"))
		f.requireSuccess(memory.RemoveAll("/disk/" + shardDirectory))
		previous.Reopen(fs.ErrInvalid)
		f.waitForNextBoot(previous)

		rebuilt := written.newPrepare(diskapi.Segment{Size: 4})
		rebuilt.IsRebuild = true
		f.requireSuccess(f.tryWriteSegment(written, 0, 2, "ta"))
		requireEqual(t, "missing segments with a hole", len(mustCall(f, diskapi.StorePayload, rebuilt).MissingSegments), 1)
		f.requireSuccess(f.tryWriteSegment(written, 0, 0, "da"))
		requireEqual(t, "missing segments without a hole", len(mustCall(f, diskapi.StorePayload, rebuilt).MissingSegments), 0)
		requireEqual(t, "segment", f.readSegment(written, 0), "data")
	})
}
