package disk

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/record"
)

// tryRebuild stores a payload as healing does, with a shard file unless fileContent is empty.
func (f *hostFixture) tryRebuild(written testWrite, fileContent string) error {
	request := written.newPrepare()
	if request.IsRebuild = true; fileContent != "" {
		request.Segments = []diskapi.Segment{{Size: int64(len(fileContent))}}
		block := diskapi.WriteSegmentRequest{Key: written.key, Segment: diskapi.SegmentID{WriteID: written.getID()}, Data: []byte(fileContent), IsRebuild: true}
		if _, err := call(f, diskapi.WriteSegment, block); err != nil {
			return err
		}
	}
	_, err := call(f, diskapi.StorePayload, request)
	return err
}

func TestRepairsGetSpaceBeforeClients(t *testing.T) {
	t.Parallel()
	for _, fileContent := range []string{"", "data"} {
		synctest.Test(t, func(t *testing.T) {
			const totalBytes = 8 << 30
			f, memory := startVotingFixture(t)
			setAvailable := func(size uint64) {
				memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: size})
				time.Sleep(2 * healthCheckInterval)
			}
			setAvailable(1 << 30)
			f.restart()
			damaged, missing, added := newWrite("damaged", record.KindObject, 1), newWrite("missing", record.KindObject, 2), newWrite("added", record.KindObject, 3)
			f.requireSuccess(errors.Join(f.tryWriteLargeObject(damaged), memory.Remove(f.getDisk().shards.FindPath(damaged.getID(), 0))))
			large := missing
			large.record.Size = 300 << 20
			f.writeBack(large, 2)

			setAvailable(space.ComputeReserve(totalBytes) + 150<<20)
			f.requireSuccess(f.tryWriteSegment(added, 0, 0, "data"))
			setAvailable(space.ComputeReserve(totalBytes) + 50<<20)
			f.requireError(f.tryWriteSegment(added, 0, 0, "data"), diskapi.ErrFull)
			f.requireError(f.tryWrite(added), diskapi.ErrFull)

			setAvailable(1 << 20)
			f.requireSuccess(f.tryRebuild(damaged, fileContent))
			f.requireError(f.tryRebuild(missing, fileContent), diskapi.ErrFull)
			setAvailable(space.ComputeReserve(totalBytes) / 2)
			f.requireSuccess(f.tryRebuild(missing, fileContent))

			setAvailable(space.ComputeReserve(totalBytes) + 50<<20)
			f.requireSuccess(f.tryWrite(added))
		})
	}
}

// Each boot lets repairs take half of the free space, so restarts would leave none.
func TestRepairsLeaveRoomForACompaction(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const totalBytes, tableBytes = 8 << 30, 12 << 20
		f, memory := startVotingFixture(t)
		f.fillKeyspace(keyspace.Metadata, tableBytes)
		missing := newWrite("missing", record.KindObject, 1)
		f.writeBack(missing, 2)
		for _, step := range []struct {
			availableBytes uint64
			expected       error
		}{{tableBytes / 2, diskapi.ErrFull}, {tableBytes, nil}} {
			memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: step.availableBytes})
			f.restart()
			time.Sleep(2 * healthCheckInterval)
			f.requireError(f.tryRebuild(missing, ""), step.expected)
		}
	})
}

// Repairs draw on the ballast, but not on the part with which deletes free space.
func TestRepairsWithoutAFreeByte(t *testing.T) {
	t.Parallel()
	for _, isHeld := range []bool{false, true} {
		t.Run(fmt.Sprint("isHeld=", isHeld), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, limited := startSmallDriveFixture(t)
				writes := f.writeObjects(200, 32<<10)
				f.requireSuccess(limited.SetCapacity(smallDriveBytes, 0))
				f.restart()
				for index, written := range writes {
					if !isHeld {
						written = newSizedWrite(fmt.Sprint("missing ", index), uint64(1000+index), 32<<10)
						f.writeBack(written, 2)
					}
					if err := f.tryRebuild(written, ""); index < 16 || !errors.Is(err, diskapi.ErrFull) {
						f.requireSuccess(err)
					}
				}
				requireEqual(t, "the collector has its ballast", f.getDisk().space.CountLargeFiles() > 0, true)
				for index := 0; index < len(writes); index += 2 {
					f.write(fmt.Sprint(index), record.KindTombstone, uint64(2000+index))
				}
				initialSize := f.getDisk().payloads.GetSize()
				f.waitUntil("the deletes have freed space", func() bool { return f.getDisk().payloads.GetSize() < initialSize-2<<20 })
			})
		})
	}
}
