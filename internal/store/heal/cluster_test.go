package heal

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"shardwalk/internal/cluster/background"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/replication/walk"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/store/object"
)

// testCluster is one set of real disks, one on each node, with a healing service on every node.
type testCluster struct {
	*disktest.Cluster
	t        *testing.T
	client   *quorum.Client
	objects  *object.Store
	buckets  *bucket.Store
	services map[layout.NodeIndex]*Service
	stops    map[layout.NodeIndex]func()
}

type testOptions struct {
	disktest.Options
	settings Settings
	// now is the wall clock of the healing services. The default is time.Now.
	now func() time.Time
	// wrapTransport, if set, returns the transport of a healing service.
	wrapTransport func(rpc.Transport) rpc.Transport
	// newScheduler, if set, returns the scheduler of a healing service.
	newScheduler func() *background.Scheduler
}

// runCluster runs test on a fake clock, once all nodes are ready. The default set is 3+1.
func runCluster(t *testing.T, options testOptions, test func(*testCluster)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, services: map[layout.NodeIndex]*Service{}, stops: map[layout.NodeIndex]func(){}}
		if options.SetSize == 0 {
			options.SetSize, options.Parity = 4, 1
		}
		if options.now == nil {
			options.now = time.Now
		}
		options.LeavesNonVoting = true
		options.OnStart = func(node *disktest.Node) { c.startService(node, &options) }
		c.Cluster = disktest.NewCluster(t, options.Options)
		t.Cleanup(func() {
			for index := range c.stops {
				c.stopNode(index)
			}
		})
		c.client = quorum.NewClient(c.Layout, c.Client, time.Now)
		c.buckets = bucket.New(c.client, walk.NewWalker(walk.Options{Client: c.client, Self: layout.NodeIndex(len(c.Nodes))}))
		c.objects = object.New(object.Options{Quorum: c.client, Buckets: c.buckets})
		c.waitUntilReady()
		test(c)
	})
}

func (c *testCluster) startService(node *disktest.Node, options *testOptions) {
	output := io.Discard
	if testing.Verbose() {
		output = os.Stderr
	}
	transport := rpc.Transport(node.Transport)
	if options.wrapTransport != nil {
		transport = options.wrapTransport(transport)
	}
	client := quorum.NewClient(node.Layout, node.Transport, time.Now)
	client.Node = node.Index
	payloads := object.New(object.Options{Quorum: client})
	payloads.Register(node.Mux)
	var scheduler *background.Scheduler
	if options.newScheduler != nil {
		scheduler = options.newScheduler()
	}
	service := New(Options{
		Layout: node.Layout, Node: node.Index, Transport: transport, Disks: node.Host, Now: options.now, Settings: options.settings,
		Payloads: payloads, Background: scheduler,
		Logger: slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelDebug})),
	})
	service.Register(node.Mux)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		service.Run(ctx)
	}()
	c.services[node.Index], c.stops[node.Index] = service, func() {
		cancel()
		<-stopped
	}
}

// stopNode cuts a node's power.
func (c *testCluster) stopNode(index layout.NodeIndex) {
	c.StopNode(index)
	if stop := c.stops[index]; stop != nil {
		stop()
	}
	delete(c.stops, index)
	delete(c.services, index)
}

func (c *testCluster) wipeNode(index layout.NodeIndex) {
	c.stopNode(index)
	c.WipeNode(index)
}

func (c *testCluster) waitUntil(description string, timeout time.Duration, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, service := range c.services {
				c.t.Logf("%+v", service.GetStatus())
			}
			c.t.Fatalf("timeout=%v: expected that %s", timeout, description)
		}
	}
}

func (c *testCluster) waitUntilReady() {
	c.t.Helper()
	c.waitUntil("all running nodes are ready", time.Minute, func() bool {
		for _, service := range c.services {
			if !service.IsReady() {
				return false
			}
		}
		return true
	})
}

func (c *testCluster) waitUntilVoting(index layout.NodeIndex) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("disk %d votes", index), time.Minute, func() bool {
		status, err := c.Nodes[index].Host.Inspect(getDiskID(index))
		return err == nil && status.State.IsVoting
	})
}

func (c *testCluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func getDiskID(index layout.NodeIndex) layout.DiskID {
	return layout.DiskID{Index: layout.DiskIndex(index)}
}

func newKey(name string) record.Key { return record.NewKey(record.SpaceObject, 1, name) }

func (c *testCluster) inspectDisk(index layout.NodeIndex) *diskapi.Status {
	c.t.Helper()
	status, err := c.Nodes[index].Host.Inspect(getDiskID(index))
	c.check(err)
	return status
}

func (c *testCluster) writeValue(name, value string) {
	c.t.Helper()
	_, err := c.client.WriteRecord(c.t.Context(), quorum.Target{Key: newKey(name)}, record.KindValue, []byte(value))
	c.check(err)
}

func (c *testCluster) writeValues(prefix string, count int) {
	c.t.Helper()
	for index := range count {
		c.writeValue(fmt.Sprint(prefix, index), prefix)
	}
}

func (c *testCluster) deleteKey(name string) {
	c.t.Helper()
	_, err := c.client.WriteRecord(c.t.Context(), quorum.Target{Key: newKey(name)}, record.KindTombstone, nil)
	c.check(err)
}

// expectValue reads name from any quorum, and then without each disk in turn, which may leave no quorum.
// An empty expected value stands for a deleted key.
func (c *testCluster) expectValue(name, expected string) {
	c.t.Helper()
	defer c.Network.SetFilter(nil)
	for attempt := range layout.NodeIndex(len(c.Nodes) + 1) {
		result, err := c.client.Read(c.t.Context(), 0, newKey(name), diskapi.DetailRecord)
		if attempt == 0 {
			c.check(err)
		}
		if err == nil && !bytes.Equal(result.Record.Value, []byte(expected)) {
			c.t.Fatalf("key %q: expected value %q, actual record %+v", name, expected, result.Record)
		}
		c.filterRequests(rpctest.Drop, []rpc.MethodID{diskapi.Read.ID}, attempt)
	}
}

// listVersions returns what one disk holds, tombstones included, without any write-back.
func (c *testCluster) listVersions(index layout.NodeIndex) map[record.Key]record.Version {
	c.t.Helper()
	versions := map[record.Key]record.Version{}
	reader := &pageReader{
		client: setClient{layout: c.Layout, transport: c.Client}, disks: newMask(layout.DiskIndex(index)), required: 1,
		check: func(layout.DiskIndex, *diskapi.State, uint64) error { return nil },
	}
	c.check(reader.scanFrom(c.t.Context(), "", func(scanned *page) error {
		return scanned.forEachKey(func(key []byte, answers []record.Answer) { versions[record.Key(key)] = answers[0].Record.Version })
	}))
	return versions
}

// expectEqualDisks checks that every running disk holds the same recordCount records.
func (c *testCluster) expectEqualDisks(recordCount int) {
	c.t.Helper()
	var expected map[record.Key]record.Version
	for index := range c.services {
		actual := c.listVersions(index)
		if expected == nil {
			expected = actual
		}
		if len(actual) != recordCount || !maps.Equal(actual, expected) {
			c.t.Fatalf("disk %d: expected the %d records of its peers, actual count %d", index, recordCount, len(actual))
		}
	}
}

// sumCounter adds up a counter over the running nodes.
func (c *testCluster) sumCounter(selectCounter func(*metrics) prometheus.Counter) (sum int) {
	for _, service := range c.services {
		sum += int(testutil.ToFloat64(selectCounter(service.metrics)))
	}
	return sum
}

func (c *testCluster) expectCatchUpMethod(index layout.NodeIndex, method string) {
	c.t.Helper()
	synctest.Wait()
	if count := testutil.ToFloat64(c.services[index].metrics.catchUps.WithLabelValues(method)); count != 1 {
		c.t.Fatalf("disk %d: expected 1 catch-up by %s, actual %v", index, method, count)
	}
}

// copyNode returns a backup of a running node's disk.
func (c *testCluster) copyNode(index layout.NodeIndex) *vfs.MemFS {
	return c.Nodes[index].FS.CrashClone(vfs.CrashCloneCfg{})
}

func (c *testCluster) restoreNode(index layout.NodeIndex, backup *vfs.MemFS) {
	c.stopNode(index)
	c.Nodes[index].FS = backup.CrashClone(vfs.CrashCloneCfg{})
	c.StartNode(index)
}

// isolateNode cuts a node off from all others, the client included, until Network.Heal.
func (c *testCluster) isolateNode(index layout.NodeIndex) {
	for other := range layout.NodeIndex(c.Layout.NodeCount()) {
		c.Network.Partition([]layout.NodeIndex{index}, []layout.NodeIndex{other})
	}
}

// filterRequests applies action to the requests of methods that go to nodes, or to any node if there are none.
func (c *testCluster) filterRequests(action rpctest.Action, methods []rpc.MethodID, nodes ...layout.NodeIndex) {
	c.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
		if !message.IsReply && slices.Contains(methods, message.Method) && (len(nodes) == 0 || slices.Contains(nodes, message.To)) {
			return action
		}
		return rpctest.Deliver
	})
}

// commitOnDisk leaves a partial write: a commit that reached one disk.
func (c *testCluster) commitOnDisk(index layout.NodeIndex, key record.Key, committed record.Record) error {
	_, err := diskapi.Commit.Call(c.t.Context(), c.Client, index, &diskapi.CommitRequest{Disk: getDiskID(index), Key: key, Record: committed})
	return err
}

func newRecord(kind record.Kind, value string) record.Record {
	time.Sleep(time.Millisecond)
	created := record.Record{Kind: kind, Version: record.Version{Counter: uint64(time.Now().UnixMicro()), WriteID: record.NewWriteID(time.Now())}}
	if kind == record.KindValue {
		created.Value = []byte(value)
	}
	return created
}

func (c *testCluster) waitUntilPurged() {
	c.t.Helper()
	c.waitUntil("no running disk has a tombstone", 70*time.Second, func() bool {
		for index := range c.services {
			if c.inspectDisk(index).TombstoneCount != 0 {
				return false
			}
		}
		return true
	})
}

const (
	bucketName = "bucket"
	// largeSize is the size of an object that is stored in shard files.
	largeSize = 1 << 20
)

func generateBody(size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(body) // It never returns an error.
	return body
}

// putObjects writes one object of each size, named by the size.
func (c *testCluster) putObjects(sizes ...int) {
	c.t.Helper()
	c.check(c.buckets.Create(c.t.Context(), bucketName))
	for _, size := range sizes {
		_, err := c.objects.Put(c.t.Context(), bucketName, fmt.Sprint(size), nil, object.Body{Reader: bytes.NewReader(generateBody(size)), Size: int64(size)})
		c.check(err)
	}
}

func (c *testCluster) getObject(size int) ([]byte, error) {
	reader, err := c.objects.Get(c.t.Context(), bucketName, fmt.Sprint(size), func(info *object.Info) (object.Range, error) {
		return object.Range{Length: info.Size}, nil
	})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

func (c *testCluster) expectObjects(sizes ...int) {
	c.t.Helper()
	for _, size := range sizes {
		if body, err := c.getObject(size); err != nil || !bytes.Equal(body, generateBody(size)) {
			c.t.Fatalf("object of size %d: actual size %d, error %v", size, len(body), err)
		}
	}
}

// readObjectRecord returns the key and record of an object from putObjects.
func (c *testCluster) readObjectRecord(size int) (record.Key, record.Record) {
	c.t.Helper()
	found, err := c.buckets.Get(c.t.Context(), bucketName)
	c.check(err)
	key := record.NewKey(record.SpaceObject, found.ID, fmt.Sprint(size))
	result, err := c.client.Read(c.t.Context(), 0, key, diskapi.DetailRecord)
	c.check(err)
	return key, result.Record
}

// expectIntactPayloads verifies every running disk's own copy of the objects.
func (c *testCluster) expectIntactPayloads(sizes ...int) {
	c.t.Helper()
	for _, size := range sizes {
		_, held := c.readObjectRecord(size)
		for index := range c.services {
			c.check(c.objects.VerifyPayload(c.t.Context(), getDiskID(index), &held, nil))
		}
	}
}
