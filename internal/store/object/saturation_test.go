package object

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/testkit/slowtest"
)

// serialDrive serves the reads and writes of shard files one at a time, each in accessTime.
type serialDrive struct {
	vfs.FS
	accessTime time.Duration
	slot       chan struct{}
}

func newSerialDrives(accessTime time.Duration) func(*disktest.Node) vfs.FS {
	return func(node *disktest.Node) vfs.FS { return &serialDrive{node.FS, accessTime, make(chan struct{}, 1)} }
}

func (d *serialDrive) waitForAccess() {
	d.slot <- struct{}{}
	time.Sleep(d.accessTime)
	<-d.slot
}

func (d *serialDrive) wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.Contains(name, "shardwalk-shards") {
		return file, err
	}
	return serialFile{file, d}, nil
}

func (d *serialDrive) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	return d.wrapFile(name, file, err)
}

func (d *serialDrive) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return d.wrapFile(name, file, err)
}

type serialFile struct {
	vfs.File
	drive *serialDrive
}

func (f serialFile) ReadAt(data []byte, offset int64) (int, error) {
	f.drive.waitForAccess()
	return f.File.ReadAt(data, offset)
}

func (f serialFile) WriteAt(data []byte, offset int64) (int, error) {
	f.drive.waitForAccess()
	return f.File.WriteAt(data, offset)
}

// The uploads have more bytes in flight than a disk accepts.
func TestUploadsSlowDownToTheRateOfTheDrives(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const uploadCount, size = 20, 9 << 20
	shape := disktest.Options{SetSize: 4, Parity: 1, WrapFS: newSerialDrives(10 * time.Millisecond)}
	runFixture(t, shape, Options{BufferBytes: 1 << 30}, func(f *fixture) {
		var sendCount atomic.Int64
		f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
			if envelope.Method == diskapi.WriteSegment.ID && !envelope.IsReply && envelope.To == 0 {
				sendCount.Add(1)
			}
			return rpctest.Deliver
		})
		// Each upload has other bytes at each offset, which shows a block that was sent again from a reused buffer.
		data := newData(size + uploadCount)
		var uploads sync.WaitGroup
		for index := range uploadCount {
			uploads.Go(func() {
				if _, err := f.store.Put(f.Context(), testBucket, fmt.Sprint(index), nil, newBody(data[index:][:size])); err != nil {
					f.Error(err)
				}
			})
		}
		uploads.Wait()
		for index := range uploadCount {
			f.expectContent(fmt.Sprint(index), data[index:][:size])
		}
		stripeSize := f.store.codec.NewCode(3, 0).GetStripeSize()
		if blockCount := int64(uploadCount * ((size + stripeSize - 1) / stripeSize)); sendCount.Load() <= blockCount {
			f.Errorf("expected a refused block, actual sendCount=%d for blockCount=%d", sendCount.Load(), blockCount)
		}
	})
}

// The readers keep a queue of about 100 ms at each data disk.
func TestRangeReadsDoNotMultiplyOnSaturatedDrives(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const readerCount, readsPerReader = 72, 40
	runFixture(t, disktest.Options{SetSize: 8, Parity: 2, WrapFS: newSerialDrives(8 * time.Millisecond)}, Options{BufferBytes: 1 << 30}, func(f *fixture) {
		data := newData(3 << 20)
		f.put("key", data)
		var blockReadCount atomic.Int64
		f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
			if envelope.Method == diskapi.ReadSegment.ID && !envelope.IsReply {
				blockReadCount.Add(1)
			}
			return rpctest.Deliver
		})
		var readers sync.WaitGroup
		for index := range uint64(readerCount) {
			readers.Go(func() {
				random := rand.New(rand.NewPCG(index, 0))
				for range readsPerReader {
					offset := random.IntN(len(data))
					actual, err := f.readRange("key", func(*Info) (Range, error) { return Range{int64(offset), 1}, nil })
					if err != nil || actual[0] != data[offset] {
						f.Errorf("offset=%d: expected byte %d, actual %v, error=%v", offset, data[offset], actual, err)
					}
				}
			})
		}
		readers.Wait()
		f.Log("block reads for each range:", float64(blockReadCount.Load())/(readerCount*readsPerReader))
		if actual := blockReadCount.Load(); actual > 2*readerCount*readsPerReader {
			f.Errorf("expected at most 2 block reads for each of %d ranges, actual %d", readerCount*readsPerReader, actual)
		}
	})
}
