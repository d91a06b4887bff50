package disk

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/damagefs"
)

const smallDriveBytes = 64 << 20

func startSmallDriveFixture(t *testing.T) (*hostFixture, *damagefs.FS) {
	limited := damagefs.New(vfs.NewMem())
	f := newHostFixture(t, limited, "/disk")
	f.requireSuccess(limited.SetCapacity(smallDriveBytes, smallDriveBytes))
	f.openHost()
	f.startVoting()
	return f, limited
}

// Each file of the payload log has little garbage, and the drive fills up only after the collector has seen it.
func TestDeletesMakeRoomForClients(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct{ deleteInterval, backlogBytes int }{"sparse deletes": {40, 0}, "a repair that never ends": {8, 8 << 20}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, limited := startSmallDriveFixture(t)
				for index := range f.writeObjects(1200, 4<<10) {
					if index%scenario.deleteInterval == 0 {
						f.write(fmt.Sprint(index), record.KindTombstone, uint64(2000+index))
					}
				}
				missing, added := newWrite("missing", record.KindObject, 5000), newWrite("added", record.KindObject, 5001)
				missing.record.Size = 3 * int64(scenario.backlogBytes)
				f.writeBack(missing, 2)
				time.Sleep(2*time.Minute + time.Millisecond) // That is between two rounds of the collector.
				f.requireSuccess(limited.SetCapacity(smallDriveBytes, int64(space.ComputeReserve(smallDriveBytes))+int64(scenario.backlogBytes)-16<<10))
				f.getDisk().space.RefreshUsage()
				f.requireError(f.tryWrite(added), diskapi.ErrFull)
				time.Sleep(time.Minute)
				f.requireSuccess(f.tryWrite(added))
			})
		})
	}
}

// The tables of a migrated disk are mostly payloads. A ballast of twice their size would take all that deletes free.
func TestIndexedPayloadsDoNotGiveTheFreeSpaceToTheBallast(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := startSmallDriveFixture(t)
		f.fillKeyspace(keyspace.Payload, 20<<20)
		time.Sleep(time.Minute)
		f.write("added", record.KindObject, 1000)
	})
}

// fillKeyspace adds tables with size incompressible bytes, whose values are payloads of format version 1.
func (f *hostFixture) fillKeyspace(space keyspace.Prefix, size int) {
	random, shard := rand.NewChaCha8([32]byte{}), make([]byte, 128<<10)
	for counter := range uint64(size / len(shard)) {
		_, _ = random.Read(shard) // It never fails.
		key := space.EncodeWriteID(newWrite("", record.KindObject, counter).getID())
		f.requireSuccess(f.getDisk().database.Set(key, append(keyspace.AppendField(nil, []byte("metadata")), shard...), pebble.NoSync))
	}
	f.requireSuccess(f.getDisk().database.Flush())
	f.mutate(func(b *batch) { b.editState().HasOnlyLoggedPayloads = false })
}
