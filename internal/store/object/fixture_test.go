package object

import (
	"bytes"
	"crypto/md5"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/replication/walk"
	"shardwalk/internal/store/bucket"
)

const testBucket = "bucket"

// fixture is a cluster in a synctest bubble, with one disk of each set on each node, and testBucket.
type fixture struct {
	*testing.T
	*disktest.Cluster
	store *Store
}

func runFixture(t *testing.T, shape disktest.Options, options Options, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, Cluster: disktest.NewCluster(t, shape)}
		f.store = f.newGateway(options)
		f.check(f.store.options.Buckets.Create(t.Context(), testBucket))
		test(f)
		f.Network.SetFilter(nil)
		time.Sleep(time.Minute)
		for _, b := range []*budget{&f.store.uploadBudget, &f.store.downloadBudget} {
			b.mutex.Lock()
			if b.usedCount != 0 || len(b.holders) != 0 {
				t.Errorf("idle budget has usedCount=%d and %d holders, expected none", b.usedCount, len(b.holders))
			}
			b.mutex.Unlock()
		}
	})
}

// runDefaultFixture uses a 6+2 set.
func runDefaultFixture(t *testing.T, test func(*fixture)) {
	runFixture(t, disktest.Options{SetSize: 8, Parity: 2}, Options{SmallObjectBytes: 16 << 10}, test)
}

// newGateway returns a store with its own bucket cache and disk health.
func (f *fixture) newGateway(options Options) *Store {
	options.Quorum = quorum.NewClient(f.Layout, f.Client, time.Now)
	options.Walker = walk.NewWalker(walk.Options{Client: options.Quorum})
	options.Buckets = bucket.New(options.Quorum, options.Walker)
	return New(options)
}

func (f *fixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) expectError(actual, expected error) {
	f.Helper()
	if !errors.Is(actual, expected) {
		f.Fatalf("expected error %q, actual %v", expected, actual)
	}
}

func newData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8), byte(size >> 16)}).Read(data)
	return data
}

func newBody(data []byte) Body { return Body{Reader: bytes.NewReader(data), Size: int64(len(data))} }

func (f *fixture) put(key string, data []byte) {
	f.Helper()
	_, err := f.store.Put(f.Context(), testBucket, key, nil, newBody(data))
	f.check(err)
}

func (f *fixture) readRange(key string, selectRange func(*Info) (Range, error)) ([]byte, error) {
	reader, err := f.store.Get(f.Context(), testBucket, key, selectRange)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	var content bytes.Buffer
	err = copyToWriter(reader, &content)
	return content.Bytes(), err
}

func (f *fixture) expectRange(key string, data []byte, offset, length int) {
	f.Helper()
	actual, err := f.readRange(key, func(*Info) (Range, error) { return Range{int64(offset), int64(length)}, nil })
	if err != nil || !bytes.Equal(actual, data[offset:offset+length]) {
		f.Fatalf("key=%q, offset=%d, length=%d: read %d bytes that differ, error=%v", key, offset, length, len(actual), err)
	}
}

func (f *fixture) expectContent(key string, data []byte) {
	f.Helper()
	actual, err := f.readRange(key, nil)
	if err != nil || !bytes.Equal(actual, data) {
		f.Fatalf("key=%q: read %d bytes that differ from the %d written, error=%v", key, len(actual), len(data), err)
	}
}

func (f *fixture) expectAbsent(key string) {
	f.Helper()
	_, err := f.store.Head(f.Context(), testBucket, key)
	f.expectError(err, ErrNotFound)
}

func (f *fixture) readStored() (quorum.Target, *record.Record) {
	f.Helper()
	current, err := f.store.options.Buckets.Get(f.Context(), testBucket)
	f.check(err)
	target := f.store.locateObject(current, "key")
	result, err := f.store.readRecord(f.Context(), target, diskapi.DetailRecord)
	f.check(err)
	return target, &result.Record
}

// dropRequests drops the requests of method for the nodes in disks.
func (f *fixture) dropRequests(method rpc.MethodID, disks layout.DiskMask) {
	f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
		if envelope.Method == method && !envelope.IsReply && disks.Has(layout.DiskIndex(envelope.To)) {
			return rpctest.Drop
		}
		return rpctest.Deliver
	})
}

func (f *fixture) createUpload(key string) string {
	f.Helper()
	uploadID, err := f.store.CreateUpload(f.Context(), testBucket, key, UploadOptions{})
	f.check(err)
	return uploadID
}

func (f *fixture) putParts(key, uploadID string, parts ...[]byte) Completion {
	f.Helper()
	var completion Completion
	for index, data := range parts {
		_, err := f.store.PutPart(f.Context(), testBucket, key, uploadID, index+1, newBody(data))
		f.check(err)
		completion.Parts = append(completion.Parts, CompletedPart{Number: index + 1, ETag: md5.Sum(data)})
	}
	return completion
}

// hookReader runs its function when it is first read, and then returns that function's error or io.EOF.
type hookReader func() error

func (h hookReader) Read([]byte) (int, error) {
	if err := h(); err != nil {
		return 0, err
	}
	return 0, io.EOF
}

// newHookedBody returns a body that runs hook after half of data.
func newHookedBody(data []byte, hook hookReader) Body {
	half := len(data) / 2
	return Body{Reader: io.MultiReader(bytes.NewReader(data[:half]), hook, bytes.NewReader(data[half:])), Size: int64(len(data))}
}

func copyToWriter(reader *Reader, writer io.Writer) error {
	return reader.CopyTo(func(pieces [][]byte) error {
		for _, piece := range pieces {
			if _, err := writer.Write(piece); err != nil {
				return err
			}
		}
		return nil
	})
}
