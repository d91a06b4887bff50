package disk

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// A key that the filter missed would let a lower version replace a higher one.
func TestKeyFilterHasKeysFromBeforeAndDuringItsBuild(t *testing.T) {
	const keyCount = 2000
	for name, startBuild := range map[string]func(*hostFixture, *vfs.MemFS){
		"start": (*hostFixture).restartAfterPowerLoss,
		"rebuild": func(f *hostFixture, _ *vfs.MemFS) {
			f.mutate(func(b *batch) { b.filters = keyFilters{missCount: keyCount} })
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, memory := startVotingFixture(t)
			for index := range uint64(keyCount) {
				f.write(fmt.Sprint(index), record.KindValue, 2)
				if index == keyCount/2 {
					startBuild(f, memory)
				}
			}
			f.waitForKeyFilter()
			for index := range uint64(keyCount) {
				f.write(fmt.Sprint(index), record.KindValue, 1)
				f.requireStored(newWrite(fmt.Sprint(index), record.KindValue, 2))
			}
		})
	}
}

func TestStartBuildsTheKeyFilterOfEverySpaceWithoutALookup(t *testing.T) {
	f, _ := startVotingFixture(t)
	var stored []diskapi.Change
	for _, space := range []record.Space{record.SpaceAccessKey, record.SpaceObject, record.SpaceUpload} {
		stored = append(stored, diskapi.Change{Key: record.NewKey(space, 1, "a"), Record: newWrite("a", record.KindValue, 1).record})
	}
	f.replaceRecords(stored)
	f.restart()
	f.waitForKeyFilter()
	for _, change := range stored {
		var isAbsent bool
		f.mutate(func(b *batch) { isAbsent = b.filters.isAbsent(change.Key) })
		requireEqual(t, fmt.Sprintf("isAbsent(%s)", change.Key), isAbsent, false)
	}
}

func (f *hostFixture) waitForKeyFilter() {
	f.waitUntil("the filter is built", func() (isBuilt bool) {
		f.mutate(func(b *batch) { isBuilt = b.filters.isAbsent(newObjectKey("absent")) })
		return isBuilt
	})
}
