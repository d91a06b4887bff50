package listing_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"shardwalk/internal/listing/blockclient"
	"shardwalk/internal/proxy"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/s3api"
)

const (
	testSecret = "secret"
	// adminKey may do anything, and prefixKey may read only readablePrefix.
	adminKey, prefixKey = "admin", "prefix"
	readablePrefix      = "d3/"
	firstTestPort       = 9000
)

// testFrontend is the S3 port of every node, with the block API and with access keys that can change. It is the
// transport of proxies and block clients.
type testFrontend struct {
	cluster   *testCluster
	endpoints []string
	handlers  []http.Handler
	// keys maps an id to a sigv4.Key.
	keys     sync.Map
	isCutOff atomic.Bool
}

func (c *testCluster) newFrontend() *testFrontend {
	f := &testFrontend{cluster: c}
	f.keys.Store(adminKey, sigv4.Key{Secret: testSecret, Permissions: sigv4.Permissions{Admin: true}})
	f.keys.Store(prefixKey, sigv4.Key{Secret: testSecret, Permissions: sigv4.Permissions{
		Buckets: map[string][]sigv4.Scope{testBucket: {{Prefix: readablePrefix, Access: sigv4.ReadOnly}}},
	}})
	for index, member := range c.nodes[:nodeCount] {
		f.endpoints = append(f.endpoints, fmt.Sprint("http://127.0.0.1:", firstTestPort+index))
		f.handlers = append(f.handlers, s3api.NewHandler(s3api.Options{
			Verifier: sigv4.NewVerifier(sigv4.Options{Keys: f}),
			Objects:  member.core.Objects, Buckets: member.core.Buckets, Listing: member.core.Listing, Blocks: member.core.Blocks,
		}))
	}
	return f
}

func (f *testFrontend) LookupKey(_ context.Context, id string) (sigv4.Key, error) {
	if key, exists := f.keys.Load(id); exists {
		return key.(sigv4.Key), nil
	}
	return sigv4.Key{}, sigv4.ErrUnknownAccessKey
}

func (f *testFrontend) RoundTrip(request *http.Request) (_ *http.Response, err error) {
	defer func() {
		if cause := recover(); cause == any(http.ErrAbortHandler) {
			err = io.ErrUnexpectedEOF
		} else if cause != nil {
			panic(cause)
		}
	}()
	port, err := strconv.Atoi(request.URL.Port())
	if err != nil || f.isCutOff.Load() {
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	}
	served := request.Clone(request.Context())
	served.URL.Host = request.Host
	return handlerTransport{f.handlers[port-firstTestPort]}.RoundTrip(served)
}

func (f *testFrontend) newClients(accessKey string) []*s3client.Client {
	clients, err := s3client.NewClients(s3client.Config{AccessKey: accessKey, SecretKey: testSecret, Transport: f}, f.endpoints)
	requireNoError(f.cluster.t, err)
	return clients
}

func (f *testFrontend) newBlockClient(accessKey string) *blockclient.Client {
	return blockclient.New(s3client.NewEndpointGroup(f.newClients(accessKey)))
}

// testProxy holds both keys. It is the transport of its clients.
type testProxy struct {
	cluster  *testCluster
	handler  *proxy.Proxy
	registry *prometheus.Registry
	// index stands for the proxy, with adminKey, where a pass selects a node.
	index int
	// blockPageCount counts the responses that came from blocks.
	blockPageCount atomic.Int64
}

func (f *testFrontend) startProxy(memoryBytes int64) *testProxy {
	c, registry := f.cluster, prometheus.NewRegistry()
	handler, err := proxy.New(proxy.Options{
		Endpoints: f.endpoints, Keys: []proxy.Key{{ID: adminKey, Secret: testSecret}, {ID: prefixKey, Secret: testSecret}},
		Transport: f, MemoryBytes: memoryBytes, Registry: registry,
	})
	requireNoError(c.t, err)
	c.t.Cleanup(handler.Close)
	requireNoError(c.t, handler.CheckCluster(c.t.Context()))
	started := &testProxy{cluster: c, handler: handler, registry: registry}
	started.index = started.addClient(adminKey, testSecret, time.Now)
	return started
}

// addClient returns the index with which a pass selects a client of the proxy.
func (p *testProxy) addClient(accessKey, secret string, now func() time.Time) int {
	client, err := s3client.New(s3client.Config{Endpoint: "http://127.0.0.1:8900", AccessKey: accessKey, SecretKey: secret, Transport: p, Now: now})
	requireNoError(p.cluster.t, err)
	p.cluster.nodes = append(p.cluster.nodes, &testNode{registry: prometheus.NewRegistry(), client: client})
	return len(p.cluster.nodes) - 1
}

func (p *testProxy) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := handlerTransport{p.handler}.RoundTrip(request)
	if err == nil && response.Header.Get(proxy.RouteHeader) == proxy.RouteBlocks {
		p.blockPageCount.Add(1)
	}
	return response, err
}

func (p *testProxy) selectProxy() int { return p.index }

// getMetric returns a counter or a gauge. labelValue is empty if it has no label.
func (p *testProxy) getMetric(name, labelValue string) int {
	families, err := p.registry.Gather()
	requireNoError(p.cluster.t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == name && (labelValue == "" || metric.GetLabel()[0].GetValue() == labelValue) {
				return int(metric.GetCounter().GetValue() + metric.GetGauge().GetValue())
			}
		}
	}
	p.cluster.t.Fatalf("the proxy has no metric %s with the label value %q", name, labelValue)
	return 0
}
