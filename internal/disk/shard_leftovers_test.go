package disk

import (
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/record"
)

// leftoverTimeout exceeds every delay before the deletion of an unreferenced shard file.
const leftoverTimeout = 20 * time.Minute

// The rebuild of the missing payload may need the space of the deleted object.
func TestLeftoversAreDeletedWhileAPayloadIsMissing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := startVotingFixture(t)
		deleted, missing := newWrite("deleted", record.KindObject, 1), newWrite("missing", record.KindObject, 2)
		f.requireSuccess(f.tryWriteLargeObject(deleted))
		f.write("deleted", record.KindTombstone, 3)
		f.requireSuccess(f.tryWriteSegment(missing, 0, 0, "data"))
		f.writeBack(missing, 0, 2)
		f.restart()
		time.Sleep(leftoverTimeout)
		requireEqual(t, "file of the deleted object", f.readSegment(deleted, 0), "missing")
		requireEqual(t, "file of the missing payload", f.readSegment(missing, 0), "data")
		f.write("missing", record.KindTombstone, 4)
		time.Sleep(leftoverTimeout)
		requireEqual(t, "file of the missing payload after its delete", f.readSegment(missing, 0), "missing")
	})
}

func TestDiskThatHasLostStateKeepsUnreferencedFiles(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := startVotingFixture(t)
		unreferenced := newWrite("a", record.KindObject, 1)
		f.requireSuccess(f.tryWriteSegment(unreferenced, 0, 0, "data"))
		f.mutate(func(b *batch) { b.editState().HasLostState = true })
		f.restart()
		time.Sleep(leftoverTimeout)
		requireEqual(t, "file before the prepares are rebuilt", f.readSegment(unreferenced, 0), "data")
		f.mutate(func(b *batch) { b.editState().HasLostState = false })
		time.Sleep(leftoverTimeout)
		requireEqual(t, "file after the prepares are rebuilt", f.readSegment(unreferenced, 0), "missing")
	})
}
