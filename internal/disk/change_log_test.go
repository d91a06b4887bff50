package disk

import (
	"bytes"
	"testing"
	"testing/synctest"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/damagefs"
)

// The two blocks of the last frame are rewritten in turn, so a concurrent read can find both of them torn.
func TestChangeLogDoesNotNeedTheBlocksBeingRewritten(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		start := f.readChanges(diskapi.Cursor{}, 0).Next
		f.write("earlier boot", record.KindTombstone, 1)
		f.restart()
		f.write("last frame", record.KindTombstone, 2)
		f.write("last frame", record.KindTombstone, 3)
		for path := f.listIndexFiles("journal")[0]; bytes.Contains(f.readFile(path), []byte("last frame")); {
			f.requireSuccess(damagefs.New(memory).Apply(damagefs.FlipBit, path, int64(bytes.Index(f.readFile(path), []byte("last frame"))), 1))
		}
		for limit := 1; limit <= 4; limit++ {
			result := f.readChanges(start, limit)
			f.requireSuccess(result.Failure.Err())
			requireEqual(t, "change count", len(result.Changes), min(limit, 3))
			requireEqual(t, "HasMore", result.HasMore, limit < 3)
		}
	})
}
