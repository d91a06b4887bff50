package disk

import (
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/shardfiles"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/damagefs"
)

// The first half of a rebuild is lost with its boot. The second half gives the file the right size, with a hole.
func TestRebuildCountsOnlyTheWritesOfThisBoot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		written, previous := newWrite("a", record.KindObject, 1), f.getDisk()
		f.writeBack(written, 1)
		f.requireSuccess(f.tryWriteSegment(written, 0, 0, "da"))
		f.requireSuccess(memory.RemoveAll("/disk/" + identity.ShardDirectory))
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

// The disk has closed the idle file when it is deleted or truncated. The next write gives it the right size, with a hole.
func TestWritesThatAShardFileHasLostDoNotCount(t *testing.T) {
	t.Parallel()
	for _, isTruncated := range []bool{false, true} {
		for _, isRebuild := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				f, memory := startVotingFixture(t)
				written, method := newWrite("a", record.KindObject, 1), diskapi.Prepare
				request := written.newPrepare(diskapi.Segment{Size: 4})
				if request.IsRebuild = isRebuild; isRebuild {
					method = diskapi.StorePayload
					f.writeBack(written, 1)
				}
				f.requireSuccess(f.tryWriteSegment(written, 0, 0, "da"))
				time.Sleep(2 * shardfiles.IdleWriterTimeout)
				if path := f.getDisk().shards.FindPath(request.WriteID, 0); isTruncated {
					f.requireSuccess(damagefs.New(memory).Apply(damagefs.Truncate, path, 1, 1))
				} else {
					f.requireSuccess(memory.Remove(path))
				}
				f.requireSuccess(f.tryWriteSegment(written, 0, 2, "ta"))
				requireEqual(t, "missing segments with a hole", len(mustCall(f, method, request).MissingSegments), 1)
				f.requireSuccess(f.tryWriteSegment(written, 0, 0, "da"))
				requireEqual(t, "missing segments without a hole", len(mustCall(f, method, request).MissingSegments), 0)
				requireEqual(t, "segment", f.readSegment(written, 0), "data")
			})
		}
	}
}
