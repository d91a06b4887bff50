package disk

import (
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/record"
)

func TestTrimmedLogReleasesItsTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount, logBytes = 500, 8 << 10
		f, memory := startVotingFixture(t)
		for counter := range uint64(entryCount) {
			f.write("a", record.KindObject, 1+counter)
		}
		f.requireSuccess(f.getDisk().database.Flush())
		f.options.ChangeLogBytes = logBytes
		f.restartAfterPowerLoss(memory)
		f.write("a", record.KindObject, 1+entryCount)
		time.Sleep(time.Minute)
		bounds := keyspaceLog.getBounds()
		usedBytes, err := f.getDisk().database.EstimateDiskUsage(bounds.LowerBound, bounds.UpperBound)
		f.requireSuccess(err)
		if usedBytes > 2*logBytes {
			t.Errorf("the log's tables use %d bytes, expected at most %d", usedBytes, 2*logBytes)
		}
	})
}
