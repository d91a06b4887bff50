package proxy

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"shardwalk/internal/cluster/rawsocket"
	"shardwalk/internal/s3/httpserver"
	"shardwalk/internal/s3api"
	"shardwalk/internal/version"
)

const (
	// MinMemoryBytes is the least Options.MemoryBytes with which Run can keep to it.
	MinMemoryBytes = 128 << 20
	// programBytes is the resident memory that the Go runtime does not count.
	programBytes = 40 << 20
	// The proxy accepts one connection for every connectionBytes of memory.
	connectionBytes = 192 << 10
	// usageTimeout bounds the last report of usage at shutdown.
	usageTimeout = time.Second
)

// Run serves on address until ctx ends, and then finishes the active requests. It sets the memory limit of
// the process's Go runtime. options needs MemoryBytes and Logger.
func Run(ctx context.Context, address string, options Options) error {
	options.MemoryBytes -= programBytes
	options.Registry = prometheus.NewRegistry()
	options.Registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	p, err := New(options)
	if err != nil {
		return err
	}
	defer p.Close()
	p.limitRuntime(options.MemoryBytes)
	// The check precedes the bind, so that an endpoint which is the proxy's own address fails it.
	if err := p.CheckCluster(ctx); err != nil {
		return err
	}
	go p.followNodes(p.cluster.lifetime)
	listener, err := (&net.ListenConfig{Control: rawsocket.ConfigureLoopback}).Listen(ctx, "tcp", address)
	if err != nil {
		return fmt.Errorf("start the proxy: %w", err)
	}
	defer listener.Close()
	p.logger.Info("proxy started", "version", version.Get(), "endpoint", "http://"+listener.Addr().String(), "node_endpoints", len(options.Endpoints))
	err = httpserver.ServeWithPageLoops(ctx, s3api.NewServer(p), listener, int(options.MemoryBytes/connectionBytes), p.logger)
	defer time.AfterFunc(usageTimeout, p.cancel).Stop()
	p.listings.FlushUsage()
	p.logger.Info("proxy stopped")
	return err
}
