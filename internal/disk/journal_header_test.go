package disk

import (
	"fmt"
	"testing"
	"testing/synctest"

	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/damagefs"
)

func TestDamagedJournalHeaderCostsNoRecord(t *testing.T) {
	t.Parallel()
	for _, stopsCleanly := range []bool{true, false} {
		t.Run(fmt.Sprint("stopsCleanly=", stopsCleanly), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, _ := startVotingFixture(t)
				stored := f.writeObjects(20, 100)
				f.countKeys(keyspace.Record)
				if stored = append(stored, f.write("after the checkpoint", record.KindObject, 100)); stopsCleanly {
					f.host.Close()
				}
				f.closeHost()
				paths := f.listIndexFiles("journal")
				requireEqual(t, "the journal has files", len(paths) > 0, true)
				for _, path := range paths {
					f.requireSuccess(damagefs.New(f.options.FS).Apply(damagefs.Zero, path, 0, damagefs.SectorSize))
				}
				f.restart()
				for _, written := range stored {
					f.requireStored(written)
				}
			})
		})
	}
}
