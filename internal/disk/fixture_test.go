package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

var testClusterID = [16]byte{7}

// hostFixture is node 0 of a cluster of four nodes with 3+1 sets. Its calls go to the node's first disk.
type hostFixture struct {
	testing.TB
	options   HostOptions
	host      *Host
	transport rpc.Transport
}

// newHostFixture formats a disk in each of paths, and does not open them.
func newHostFixture(test testing.TB, fileSystem vfs.FS, paths ...string) *hostFixture {
	count := len(paths)
	cluster, err := layout.New(layout.Shape{DiskCounts: []int{count, count, count, count}, SetSize: 4, Parity: 1})
	f := &hostFixture{TB: test, options: HostOptions{FS: fileSystem, ClusterID: testClusterID, Layout: cluster, Paths: paths}}
	f.requireSuccess(err)
	for index, id := range cluster.GetDisks(0) {
		f.requireSuccess(Format(fileSystem, paths[index], testClusterID, id))
	}
	test.Cleanup(f.closeHost)
	return f
}

// startVotingFixture returns one voting disk, in /disk, and its file system.
func startVotingFixture(test testing.TB) (*hostFixture, *vfs.MemFS) {
	memory := vfs.NewCrashableMem()
	f := newHostFixture(test, memory, "/disk")
	f.openHost()
	f.startVoting()
	return f, memory
}

func (f *hostFixture) requireSuccess(err error) {
	f.Helper()
	f.requireError(err, nil)
}

func (f *hostFixture) requireError(actual, expected error) {
	f.Helper()
	if !errors.Is(actual, expected) {
		f.Fatalf("expected error %v, actual %v", expected, actual)
	}
}

func requireEqual[Value comparable](test testing.TB, name string, actual, expected Value) {
	test.Helper()
	if actual != expected {
		test.Fatalf("%s: expected %+v, actual %+v", name, expected, actual)
	}
}

func (f *hostFixture) openHost() {
	host, err := OpenHost(f.options)
	f.requireSuccess(err)
	mux := new(rpc.Mux)
	host.Register(mux)
	f.host, f.transport = host, rpctest.NewNetwork(0).Attach(0, mux)
	// OpenHost does not wait for a drive that is as slow as that of an overloaded machine.
	for _, opened := range host.directories {
		<-opened.attempted
	}
}

// closeHost omits the checkpoint of a clean stop, so that the next open replays the journal.
func (f *hostFixture) closeHost() {
	if f.host != nil {
		for index := range f.host.disks {
			if d := f.host.disks[index].Load(); d != nil {
				d.guard.Fail(errClosed)
			}
		}
		f.host.Close()
	}
}

// restartAfterPowerLoss loses the unsynced data of memory, and starts a voting disk on what is left.
func (f *hostFixture) restartAfterPowerLoss(memory *vfs.MemFS) {
	f.Helper()
	survivor := memory.CrashClone(vfs.CrashCloneCfg{})
	f.closeHost()
	f.options.FS = survivor
	f.openHost()
	requireEqual(f, "WasComplete after a power loss", f.getDisk().GetState().WasComplete, true)
	f.startVoting()
}

func (f *hostFixture) restart() {
	f.Helper()
	f.closeHost()
	f.openHost()
	requireEqual(f, "WasComplete after a restart", f.getDisk().GetState().WasComplete, true)
	f.startVoting()
}

func (f *hostFixture) getDisk() *Disk {
	f.Helper()
	d, err := f.host.GetDisk(layout.DiskID{})
	if err != nil {
		f.Fatalf("%v; status: %+v", err, f.host.GetStatus())
	}
	return d
}

func (f *hostFixture) startVoting() {
	f.Helper()
	f.requireSuccess(f.getDisk().VoteWithoutCatchUp(f.Context()))
}

func (f *hostFixture) mutate(apply func(*batch)) {
	f.Helper()
	_, err := f.getDisk().mutate(f.Context(), func(b *batch) error { apply(b); return nil })
	f.requireSuccess(err)
}

func (f *hostFixture) waitUntil(description string, isReached func() bool) {
	f.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !isReached(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("timed out waiting until %s; status: %+v", description, f.host.GetStatus())
		}
	}
}

func call[Request, Reply any](f *hostFixture, method rpc.Method[Request, Reply], request Request) (*Reply, error) {
	return method.Call(f.Context(), f.transport, 0, &request)
}

func mustCall[Request, Reply any](f *hostFixture, method rpc.Method[Request, Reply], request Request) *Reply {
	f.Helper()
	reply, err := call(f, method, request)
	f.requireSuccess(err)
	return reply
}

// testWrite is a write whose id and payload are derived from its counter.
type testWrite struct {
	key    record.Key
	record record.Record
}

func newObjectKey(name string) record.Key { return record.NewKey(record.SpaceObject, 1, name) }

func newWrite(name string, kind record.Kind, counter uint64) testWrite {
	version := record.Version{Counter: counter}
	binary.BigEndian.PutUint64(version.WriteID[8:], counter)
	return testWrite{newObjectKey(name), record.Record{Kind: kind, Version: version}}
}

func (w testWrite) getID() record.WriteID { return w.record.Version.WriteID }

// getShard repeats its text up to half of the record's size.
func (w testWrite) getShard() string {
	text := fmt.Sprintf("shard %d", w.record.Version.Counter)
	return strings.Repeat(text, max(1, int(w.record.Size)/2/len(text)))
}

func (w testWrite) newPrepare(segments ...diskapi.Segment) diskapi.PrepareRequest {
	payload := diskapi.Payload{Header: []byte("metadata"), Shard: []byte(w.getShard())}
	return diskapi.PrepareRequest{Key: w.key, WriteID: w.getID(), Payload: payload, Segments: segments}
}

func (w testWrite) newCommit() diskapi.CommitRequest {
	return diskapi.CommitRequest{Key: w.key, Record: w.record}
}

// tryWrite prepares, if the kind has a payload, and commits.
func (f *hostFixture) tryWrite(written testWrite, segments ...diskapi.Segment) error {
	if written.record.Kind == record.KindObject {
		reply, err := call(f, diskapi.Prepare, written.newPrepare(segments...))
		if err != nil {
			return err
		}
		if len(reply.MissingSegments) > 0 {
			return fmt.Errorf("segments %v are missing", reply.MissingSegments)
		}
	}
	_, err := call(f, diskapi.Commit, written.newCommit())
	return err
}

func (f *hostFixture) write(name string, kind record.Kind, counter uint64, segments ...diskapi.Segment) testWrite {
	f.Helper()
	written := newWrite(name, kind, counter)
	f.requireSuccess(f.tryWrite(written, segments...))
	return written
}

func (f *hostFixture) writeBack(written testWrite, holderBoots ...uint32) (isAccepted bool) {
	f.Helper()
	item := diskapi.WriteBackItem{Key: written.key, Record: written.record, HolderBoots: holderBoots}
	return mustCall(f, diskapi.WriteBack, diskapi.WriteBackRequest{Items: []diskapi.WriteBackItem{item}}).IsAccepted[0]
}

// requireStored checks that a write is its key's record, and has its payload.
func (f *hostFixture) requireStored(expected testWrite) {
	f.Helper()
	reply := mustCall(f, diskapi.Read, diskapi.ReadRequest{Key: expected.key, Detail: diskapi.DetailShard})
	requireEqual(f, "version of "+expected.key.String(), reply.Record.Version, expected.record.Version)
	if expected.record.Kind == record.KindObject {
		requireEqual(f, "shard of "+expected.key.String(), string(reply.Payload.Shard), expected.getShard())
	}
}

func (f *hostFixture) countKeys(space keyspace.Prefix) int {
	count := 0
	// The index has the prepares only after a checkpoint, which starts before the second batch.
	for range 2 {
		_, err := f.getDisk().mutate(f.Context(), (*batch).requestCheckpoint)
		f.requireSuccess(errors.Join(err, f.getDisk().database.Flush()))
	}
	f.requireSuccess(f.getDisk().scanKeyspace(space, nil, func(_, _ []byte) bool { count++; return true }))
	return count
}

// scanNames scans the first disk, and returns the names in the result.
func (f *hostFixture) scanNames(request diskapi.ScanRequest) ([]string, diskapi.ScanResult) {
	f.Helper()
	request.Disks = []layout.DiskID{{}}
	result := mustCall(f, diskapi.Scan, request).Results[0]
	f.requireSuccess(result.Failure.Err())
	var names []string
	entries := record.NewRunReader(result.Run)
	for entries.Next() {
		names = append(names, record.Key(entries.Key).Name())
	}
	f.requireSuccess(entries.Err)
	return names, result
}

func newFullScan() diskapi.ScanRequest {
	return diskapi.ScanRequest{Start: newObjectKey(""), End: newObjectKey("\xff"), Limit: 1 << 20}
}

func (f *hostFixture) readChanges(cursor diskapi.Cursor, limit int) diskapi.ChangesResult {
	return mustCall(f, diskapi.Changes, diskapi.ChangesRequest{Cursors: []diskapi.DiskCursor{{Cursor: cursor}}, Limit: limit}).Results[0]
}
