package heal

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/diskapi"
	"shardwalk/internal/layout"
	"shardwalk/internal/object"
	"shardwalk/internal/quorum"
	"shardwalk/internal/record"
)

// testCluster is one set of real disks, one on each node, with a healing service on every node.
type testCluster struct {
	*disktest.Cluster
	t        *testing.T
	client   *quorum.Client
	services map[layout.NodeIndex]*Service
	stops    map[layout.NodeIndex]func()
}

type testOptions struct {
	disktest.Options
	settings Settings
}

// runCluster runs test on a fake clock, once all nodes are ready. The default set is 3+1.
func runCluster(t *testing.T, options testOptions, test func(*testCluster)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, services: map[layout.NodeIndex]*Service{}, stops: map[layout.NodeIndex]func(){}}
		if options.SetSize == 0 {
			options.SetSize, options.Parity = 4, 1
		}
		options.LeavesNonVoting = true
		options.OnStart = func(node *disktest.Node) { c.startService(node, options.settings) }
		c.Cluster = disktest.NewCluster(t, options.Options)
		t.Cleanup(func() {
			for index := range c.stops {
				c.stopNode(index)
			}
		})
		c.client = quorum.NewClient(c.Layout, c.Client, time.Now)
		c.waitUntilReady()
		test(c)
	})
}

func (c *testCluster) startService(node *disktest.Node, settings Settings) {
	var output io.Writer = io.Discard
	if testing.Verbose() {
		output = os.Stderr
	}
	service := New(Options{
		Layout: node.Layout, Node: node.Index, Transport: node.Transport, Disks: node.Host, Now: time.Now, Settings: settings,
		Payloads: object.New(object.Options{Quorum: quorum.NewClient(node.Layout, node.Transport, time.Now)}),
		Logger:   slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelDebug})),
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

// expectValue reads name from all disks. An empty expected value stands for a deleted key.
func (c *testCluster) expectValue(name, expected string) {
	c.t.Helper()
	result, err := c.client.ReadAll(c.t.Context(), 0, newKey(name), diskapi.DetailRecord)
	c.check(err)
	if !bytes.Equal(result.Record.Value, []byte(expected)) {
		c.t.Fatalf("key %q: expected value %q, actual record %+v", name, expected, result.Record)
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
