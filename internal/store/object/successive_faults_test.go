package object

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/testkit/slowtest"
)

// pacedReader takes 100 ms for each read, so that the disks have answered one stripe before the next.
type pacedReader struct{ io.Reader }

func (r pacedReader) Read(buffer []byte) (int, error) {
	time.Sleep(100 * time.Millisecond)
	return r.Reader.Read(buffer)
}

// putWithEvents uploads data as "key", and runs events at equal distances in it.
func (f *fixture) putWithEvents(data []byte, events ...func()) (*Info, error) {
	var readers []io.Reader
	distance := len(data) / (len(events) + 1)
	for index, event := range events {
		readers = append(readers, bytes.NewReader(data[index*distance:][:distance]), hookReader(func() error { event(); return nil }))
	}
	readers = append(readers, bytes.NewReader(data[len(events)*distance:]))
	return f.store.Put(f.Context(), testBucket, "key", nil, Body{Reader: pacedReader{io.MultiReader(readers...)}, Size: int64(len(data))})
}

// Each node stops when the one before it has returned, and the last is still down at the end of the upload.
func TestUploadOutlastsARollingRestart(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, shape := range []disktest.Options{{SetSize: 4, Parity: 1}, {SetSize: 8, Parity: 2, NodeCount: 4, DisksPerNode: 2}, {SetSize: 8, Parity: 2}} {
		t.Run(fmt.Sprint(shape.SetSize, shape.NodeCount), func(t *testing.T) {
			runFixture(t, shape, Options{}, func(f *fixture) {
				events := []func(){func() { f.StopNode(0) }}
				for index := range layout.NodeIndex(3) {
					events = append(events, func() { f.StartNode(index); f.StopNode(index + 1) })
				}
				data := newData(25<<20 + 1)
				info, err := f.putWithEvents(data, events...)
				if f.check(err); info.ETag != md5.Sum(data) {
					f.Errorf("expected ETag %x, actual %x", md5.Sum(data), info.ETag)
				}
				f.StartNode(3)
				f.WipeNode(0)
				f.expectContent("key", data)
			})
		})
	}
}

// The bytes that disk 0 has missed need disk 1, which is unreachable for 5 s.
func TestReencodeWaitsForADiskThatItNeeds(t *testing.T) {
	t.Parallel()
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1}, Options{}, func(f *fixture) {
		data := newData(1 << 20)
		body := newHookedBody(data, func() error { f.StopNode(0); return nil })
		body.Finish = func([md5.Size]byte) (Checksum, error) {
			f.StartNode(0)
			f.Network.Partition([]layout.NodeIndex{1}, []layout.NodeIndex{4})
			time.AfterFunc(5*time.Second, f.Network.Heal)
			return Checksum{}, nil
		}
		_, err := f.store.Put(f.Context(), testBucket, "key", nil, body)
		f.check(err)
		f.expectContent("key", data)
	})
}

func TestUploadFailsSoonBeyondParity(t *testing.T) {
	t.Parallel()
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1}, Options{}, func(f *fixture) {
		var faultTime time.Time
		_, err := f.putWithEvents(newData(18<<20), func() { f.StopNode(0) }, func() { f.StopNode(1); faultTime = time.Now() })
		if f.expectError(err, quorum.ErrNoQuorum); time.Since(faultTime) > time.Second {
			f.Errorf("the refusal took %v of simulated time", time.Since(faultTime))
		}
	})
}

// The refusal of the full disk 1 arrives before the timeout of disk 0.
func TestUploadReportsAFullDiskBesideAnUnreachableOne(t *testing.T) {
	t.Parallel()
	runSmallFixture(t, func(f *fixture) {
		f.Nodes[1].FS.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30})
		f.dropRequests(diskapi.WriteSegment.ID, 0b1)
		_, err := f.store.Put(f.Context(), testBucket, "key", nil, newBody(newData(1<<20)))
		f.expectError(err, diskapi.ErrFull)
	})
}

// Disk 1 has not answered the first stripe when disk 0 returns and its own node stops.
func TestFirstStripeOutlastsTwoSuccessiveFaults(t *testing.T) {
	t.Parallel()
	runSmallFixture(t, func(f *fixture) {
		data := newData(1 << 20)
		f.StopNode(0)
		f.put("earlier", data)
		f.dropRequests(diskapi.WriteSegment.ID, 0b10)
		var faults sync.WaitGroup
		defer faults.Wait()
		faults.Go(func() {
			time.Sleep(time.Second)
			f.StartNode(0)
			f.StopNode(1)
		})
		f.put("key", data)
		f.expectContent("key", data)
	})
}

// Prepares would keep their files until the outage ends.
func TestUploadWithoutAQuorumOfDisksLeavesNoFiles(t *testing.T) {
	t.Parallel()
	runSmallFixture(t, func(f *fixture) {
		f.expectAbsent("key") // The gateway caches the bucket.
		f.Nodes[0].Host.Close()
		f.Nodes[1].Host.Close()
		for range 4 {
			_, err := f.store.Put(f.Context(), testBucket, "key", nil, newBody(newData(1<<20)))
			f.expectError(err, quorum.ErrNoQuorum)
		}
		time.Sleep(freeTimeout)
		f.expectShardFileCount(0)
	})
}

// The second fault begins while the client sends the stripe after the one that met the first.
func TestSlowUploadOutlastsAFaultInEachStripe(t *testing.T) {
	t.Parallel()
	runSmallFixture(t, func(f *fixture) {
		data := newData(6 << 20)
		info, err := f.putWithEvents(data, func() { f.StopNode(0) }, func() { f.StartNode(0); f.StopNode(1) })
		if f.check(err); info.ETag != md5.Sum(data) {
			f.Errorf("expected ETag %x, actual %x", md5.Sum(data), info.ETag)
		}
		f.expectContent("key", data)
	})
}
