package disk

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/record"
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
			f.requireSuccess(errors.Join(f.tryWriteLargeObject(damaged), memory.Remove(f.getDisk().shards.getPath(damaged.getID(), 0))))
			large := missing
			large.record.Size = 300 << 20
			f.writeBack(large, 2)

			setAvailable(computeReserve(totalBytes) + 150<<20)
			f.requireSuccess(f.tryWriteSegment(added, 0, 0, "data"))
			setAvailable(computeReserve(totalBytes) + 50<<20)
			f.requireError(f.tryWriteSegment(added, 0, 0, "data"), diskapi.ErrFull)
			f.requireError(f.tryWrite(added), diskapi.ErrFull)

			setAvailable(1 << 20)
			f.requireSuccess(f.tryRebuild(damaged, fileContent))
			f.requireError(f.tryRebuild(missing, fileContent), diskapi.ErrFull)
			setAvailable(computeReserve(totalBytes) / 2)
			f.requireSuccess(f.tryRebuild(missing, fileContent))

			setAvailable(computeReserve(totalBytes) + 50<<20)
			f.requireSuccess(f.tryWrite(added))
		})
	}
}
