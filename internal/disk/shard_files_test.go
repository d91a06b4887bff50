package disk

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/shardfiles"
	"shardwalk/internal/record"
)

func (f *hostFixture) tryWriteSegment(written testWrite, index uint32, offset int64, data string) error {
	segment := diskapi.SegmentID{WriteID: written.getID(), Index: index}
	_, err := call(f, diskapi.WriteSegment, diskapi.WriteSegmentRequest{Key: written.key, Segment: segment, Offset: offset, Data: []byte(data)})
	return err
}

// readSegment returns the first four bytes of a shard file, or "missing".
func (f *hostFixture) readSegment(written testWrite, index uint32) string {
	f.Helper()
	reply, err := call(f, diskapi.ReadSegment, diskapi.ReadSegmentRequest{Segment: diskapi.SegmentID{WriteID: written.getID(), Index: index}, Size: 4})
	if err != nil {
		f.requireError(err, diskapi.ErrNoPayload)
		return "missing"
	}
	return string(reply.Data)
}

// tryWriteLargeObject commits an object whose segment 0 is "data".
func (f *hostFixture) tryWriteLargeObject(written testWrite) error {
	if err := f.tryWriteSegment(written, 0, 0, "data"); err != nil {
		return err
	}
	return f.tryWrite(written, diskapi.Segment{Size: 4})
}

// slowCreateFS widens the interval between the lookup and the creation in vfs.MemFS.OpenReadWrite.
type slowCreateFS struct{ vfs.FS }

func (s slowCreateFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if _, err := s.Stat(name); err == nil {
		return s.FS.OpenReadWrite(name, category, options...)
	}
	time.Sleep(time.Millisecond)
	return s.Create(name, category)
}

func TestConcurrentFirstBlocksShareOneFile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newHostFixture(t, slowCreateFS{vfs.NewMem()}, "/disk")
		f.openHost()
		f.startVoting()
		written := newWrite("a", record.KindObject, 1)
		var writes errgroup.Group
		writes.Go(func() error { return f.tryWriteSegment(written, 0, 0, "da") })
		writes.Go(func() error { return f.tryWriteSegment(written, 0, 2, "ta") })
		f.requireSuccess(writes.Wait())
		requireEqual(t, "segment", f.readSegment(written, 0), "data")
	})
}

func TestFilesWithHolesAreMissing(t *testing.T) {
	f, _ := startVotingFixture(t)
	written := newWrite("a", record.KindObject, 1)
	f.requireSuccess(f.tryWriteSegment(written, 3, 0, "da"))
	f.closeHost()
	f.openHost()
	f.startVoting()
	for index := range uint32(4) {
		f.requireSuccess(f.tryWriteSegment(written, index, 2, "ta"))
	}
	f.requireSuccess(f.tryWriteSegment(written, 0, 0, "da"))
	f.requireSuccess(f.tryWriteSegment(written, 1, 2, "ta"))
	var segments, links []diskapi.Segment
	for index := range uint32(5) {
		segments = append(segments, diskapi.Segment{Index: index, Size: 4})
		links = append(links, diskapi.Segment{Index: index, Size: 4, LinkFrom: &diskapi.SegmentID{WriteID: written.getID(), Index: 2}})
	}
	requireEqual(t, "missing segments", fmt.Sprint(mustCall(f, diskapi.Prepare, written.newPrepare(segments...)).MissingSegments), "[1 2 3 4]")
	requireEqual(t, "segment 0", f.readSegment(written, 0), "data")
	copied := newWrite("b", record.KindObject, 2)
	requireEqual(t, "missing links", len(mustCall(f, diskapi.Prepare, copied.newPrepare(links...)).MissingSegments), len(links))
	mustCall(f, diskapi.Commit, written.newCommit())
	requireEqual(t, "missing payloads", f.host.GetStatus()[0].MissingPayloads, 1)
}

func TestSupersededFileOutlivesItsReaderAndNotItsLink(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		original := newWrite("a", record.KindObject, 1)
		f.requireSuccess(f.tryWriteSegment(original, 1, 0, "junk"))
		f.requireSuccess(f.tryWriteLargeObject(original))
		time.Sleep(2 * shardfiles.GracePeriod)
		requireEqual(t, "unlisted file", f.readSegment(original, 1), "missing")
		copied := f.write("b", record.KindObject, 2, diskapi.Segment{Index: 7, Size: 4, LinkFrom: &diskapi.SegmentID{WriteID: original.getID()}})
		f.write("a", record.KindTombstone, 3)
		for range 5 {
			time.Sleep(shardfiles.GracePeriod - time.Second)
			requireEqual(t, "file that is being read", f.readSegment(original, 0), "data")
		}
		time.Sleep(2 * shardfiles.GracePeriod)
		requireEqual(t, "superseded file", f.readSegment(original, 0), "missing")
		requireEqual(t, "candidates", f.getDisk().shards.CountCandidates(), 0)
		f.restartAfterPowerLoss(memory)
		requireEqual(t, "link", f.readSegment(copied, 7), "data")
	})
}

func TestOnlyUnreferencedFilesAreCollected(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, _ := startVotingFixture(t)
			unprepared, prepared := newWrite("a", record.KindObject, 1), newWrite("b", record.KindObject, 2)
			superseded, committed := newWrite("c", record.KindObject, 3), newWrite("c", record.KindObject, 4)
			f.requireSuccess(f.tryWriteSegment(unprepared, 0, 0, "data"))
			f.requireSuccess(f.tryWriteSegment(prepared, 0, 0, "data"))
			mustCall(f, diskapi.Prepare, prepared.newPrepare(diskapi.Segment{Size: 4}))
			f.requireSuccess(f.tryWriteLargeObject(superseded))
			f.requireSuccess(f.tryWriteLargeObject(committed))
			if restarts {
				f.closeHost()
				f.openHost()
				f.startVoting()
			}
			time.Sleep(shardfiles.UnpreparedTimeout + time.Minute)
			actual := [4]string{f.readSegment(unprepared, 0), f.readSegment(prepared, 0), f.readSegment(superseded, 0), f.readSegment(committed, 0)}
			requireEqual(t, fmt.Sprintf("restarts=%t: files", restarts), actual, [4]string{"missing", "data", "missing", "data"})
		})
	}
}
