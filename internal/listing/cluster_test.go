package listing_test

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/config"
	"shardwalk/internal/disk"
	"shardwalk/internal/node"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/s3api"
)

const (
	testBucket = "bucket"
	nodeCount  = 8
)

// testCluster is two groups of four nodes with one 3+1 set each, in memory, with blocks of about 18 keys.
// It runs inside a synctest bubble.
type testCluster struct {
	t        *testing.T
	layout   *layout.Layout
	network  *rpctest.Network
	settings config.Settings
	nodes    []*testNode
}

type testNode struct {
	fileSystem *vfs.MemFS
	core       *node.Core
	registry   *prometheus.Registry
	client     *s3client.Client
	// refusedMethod is an rpc.MethodID that the node answers with rpc.ErrOverloaded, allMethods, or zero.
	refusedMethod atomic.Int32
}

const allMethods = -1

type refusingDispatcher struct {
	*rpc.Mux
	member *testNode
}

func (d refusingDispatcher) Dispatch(ctx context.Context, method rpc.MethodID, timeout time.Duration, payload []byte, respond func(rpc.Message, error)) {
	if refused := d.member.refusedMethod.Load(); refused == int32(method) || refused == allMethods {
		respond(nil, rpc.ErrOverloaded)
		return
	}
	d.Mux.Dispatch(ctx, method, timeout, payload, respond)
}

type testKeys struct{}

func (testKeys) LookupKey(context.Context, string) (sigv4.Key, error) {
	return sigv4.Key{Secret: "secret", Permissions: sigv4.Permissions{Admin: true}}, nil
}

type handlerTransport struct{ http.Handler }

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	served := httptest.NewRequestWithContext(request.Context(), request.Method, request.URL.String(), request.Body)
	served.Header, served.ContentLength = request.Header, request.ContentLength
	recorder := httptest.NewRecorder()
	h.ServeHTTP(recorder, served)
	return recorder.Result(), nil
}

func newTestCluster(t *testing.T, configure func(*config.ListingSettings)) *testCluster {
	t.Helper()
	return newClusterOfSize(t, nodeCount, configure)
}

// newLayout returns one node's view of the placement table. A node adopts tables into it, so nodes cannot share one.
func newLayout(t *testing.T, nodeCount int) *layout.Layout {
	t.Helper()
	clusterLayout, err := layout.New(layout.Shape{DiskCounts: slices.Repeat([]int{1}, nodeCount), SetSize: 4, Parity: 1, SampleSpacing: 2})
	requireNoError(t, err)
	return clusterLayout
}

func newClusterOfSize(t *testing.T, nodeCount int, configure func(*config.ListingSettings)) *testCluster {
	t.Helper()
	cluster := &testCluster{t: t, layout: newLayout(t, nodeCount), network: rpctest.NewNetwork(1), settings: config.GetDefaultSettings()}
	cluster.settings.Storage.DiskCacheBytes = config.MiB
	if configure != nil {
		configure(&cluster.settings.Listing)
	}
	t.Cleanup(func() {
		for index := range nodeCount {
			cluster.stopNode(index)
		}
		time.Sleep(time.Minute) // Calls in flight reach their timeouts.
	})
	for index := range nodeCount {
		cluster.nodes = append(cluster.nodes, &testNode{fileSystem: vfs.NewMem()})
		requireNoError(t, disk.Format(cluster.nodes[index].fileSystem, "/disk", [16]byte{1}, cluster.layout.GetDisks(layout.NodeIndex(index))[0]))
		cluster.startNode(index)
	}
	time.Sleep(10 * time.Second) // The disks catch up.
	requireNoError(t, cluster.nodes[0].client.CreateBucket(t.Context(), testBucket))
	return cluster
}

func (c *testCluster) startNode(index int) {
	member, mux, endpoint := c.nodes[index], new(rpc.Mux), c.network.NewEndpoint(layout.NodeIndex(index))
	member.registry = prometheus.NewRegistry()
	var err error
	member.core, err = node.NewCore(node.CoreOptions{
		ClusterID: [16]byte{1}, Layout: newLayout(c.t, c.layout.NodeCount()), Node: layout.NodeIndex(index), Settings: c.settings, TokenKey: []byte("token key"),
		FileSystem: member.fileSystem, DiskPaths: []string{"/disk"}, CacheDirectory: "/cache",
		Transport: endpoint, Mux: mux, Now: time.Now, Registerer: member.registry,
	})
	requireNoError(c.t, err)
	endpoint.Serve(refusingDispatcher{mux, member})
	member.core.Start()
	handler := s3api.NewHandler(s3api.Options{
		Verifier: sigv4.NewVerifier(sigv4.Options{Keys: testKeys{}}), Objects: member.core.Objects, Buckets: member.core.Buckets, Listing: member.core.Listing,
	})
	member.client, err = s3client.New(s3client.Config{Endpoint: "http://127.0.0.1", AccessKey: "access", SecretKey: "secret", Transport: handlerTransport{handler}})
	requireNoError(c.t, err)
}

func (c *testCluster) stopNode(index int) {
	if member := c.nodes[index]; member.core != nil {
		c.network.Detach(layout.NodeIndex(index))
		member.core.Close()
		member.core = nil
	}
}

func (c *testCluster) restartAll() {
	for index := range nodeCount {
		c.stopNode(index)
	}
	for index := range nodeCount {
		c.startNode(index)
	}
	time.Sleep(10 * time.Second)
}

func (c *testCluster) dropCaches() {
	for _, member := range c.nodes {
		member.core.Listing.DropCache()
	}
}

// sumMetric adds a counter over all nodes and labels.
func (c *testCluster) sumMetric(name string) (sum int) {
	for _, member := range c.nodes {
		families, err := member.registry.Gather()
		requireNoError(c.t, err)
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				if family.GetName() == name {
					sum += int(metric.GetCounter().GetValue())
				}
			}
		}
	}
	return sum
}

// listedEntry is a key with its size and ETag, or a common prefix.
type listedEntry struct {
	Name     string
	IsPrefix bool
	Size     int64
	ETag     string
}

// referenceBucket writes to the cluster and to a map, from which it computes the expected listings.
type referenceBucket struct {
	cluster    *testCluster
	objects    map[string]listedEntry
	writeCount int
}

func (c *testCluster) newReference() *referenceBucket {
	return &referenceBucket{cluster: c, objects: map[string]listedEntry{}}
}

func (r *referenceBucket) put(key string) {
	r.writeCount++
	body := fmt.Appendf(nil, "%0*d", r.writeCount%40, r.writeCount)
	_, err := r.cluster.nodes[0].client.PutObject(r.cluster.t.Context(), testBucket, key, body)
	requireNoError(r.cluster.t, err)
	digest := md5.Sum(body)
	r.objects[key] = listedEntry{Name: key, Size: int64(len(body)), ETag: hex.EncodeToString(digest[:])}
}

func (r *referenceBucket) putNumbered(count int) {
	for index := range count {
		r.put(fmt.Sprintf("d%d/k%04d", index%7, index))
	}
}

func (r *referenceBucket) remove(key string) {
	requireNoError(r.cluster.t, r.cluster.nodes[0].client.DeleteObject(r.cluster.t.Context(), testBucket, key))
	delete(r.objects, key)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
