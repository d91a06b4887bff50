package disk

import (
	"fmt"
	"testing"

	"shardwalk/internal/disk/record"
)

// A key that the filter missed would let a lower version replace a higher one.
func TestKeyFilterHasKeysFromBeforeAndDuringItsBuild(t *testing.T) {
	const keyCount = 2000
	f, memory := startVotingFixture(t)
	for index := range uint64(keyCount) {
		f.write(fmt.Sprint(index), record.KindValue, 2)
		if index == keyCount/2 {
			f.restartAfterPowerLoss(memory)
		}
	}
	f.waitUntil("the filter is built", func() (isBuilt bool) {
		f.mutate(func(b *batch) { isBuilt = b.filters.isAbsent(newObjectKey("absent")) })
		return isBuilt
	})
	for index := range uint64(keyCount) {
		f.write(fmt.Sprint(index), record.KindValue, 1)
		f.requireStored(newWrite(fmt.Sprint(index), record.KindValue, 2))
	}
}
