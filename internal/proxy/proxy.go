// Package proxy serves S3 on a job's machine with only access keys. It answers listings from blocks, and
// forwards every other request. It is a client of the cluster (I14): G1 to G5 hold through it unchanged.
// It reaches the network only through its transport, and takes the time of day only from the cluster.
package proxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"

	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/listing"
	"shardwalk/internal/listing/blockclient"
	"shardwalk/internal/proxy/forward"
	"shardwalk/internal/proxy/lister"
	"shardwalk/internal/s3/listxml"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/s3api"
	"shardwalk/internal/s3api/admission"
)

// RouteHeader says, in each response, whether the proxy answered from blocks or forwarded the request.
const (
	RouteHeader    = "X-Shardwalk-Proxy"
	RouteBlocks    = "blocks"
	RouteForwarded = "forwarded"
)

const (
	// MetricsPath serves the proxy's own metrics.
	MetricsPath = "/-/metrics"
	// DefaultMemoryBytes is the default of Options.MemoryBytes.
	DefaultMemoryBytes = 512 << 20
)

const (
	// The held blocks, their decoded blocks and the pages in progress get these percentages of the memory. The rest
	// is for the connections, and for the garbage between two collections.
	blockPercent, decodedPercent, pagePercent = 52, 18, 12
	minPageBytes                              = 8 << 20
)

// Key is an access key.
type Key struct{ ID, Secret string }

// Options configure a Proxy. Endpoints and Keys must not be empty.
type Options struct {
	Endpoints []string
	Keys      []Key
	// Transport defaults to forward.NewTransport with the system's certificate authorities.
	Transport   http.RoundTripper
	MemoryBytes int64
	// Logger and Registry may be nil.
	Logger   *slog.Logger
	Registry *prometheus.Registry
}

// Proxy is an http.Handler for a server from s3api.NewServer.
type Proxy struct {
	cancel      context.CancelFunc
	endpoints   *s3client.EndpointGroup
	cluster     *clusterSettings
	listings    *lister.Service
	forwarder   *forward.Forwarder
	corsHeaders corsHeaderCache

	// signersByKey has each key's clients, by endpoint index.
	signersByKey [][]*s3client.Client
	// unavailableCount counts the endpoints whose last health check failed.
	unavailableCount atomic.Int64
	// restoreTime is the end of the last restoreEndpoints. It belongs to followNodes.
	restoreTime time.Time

	logger         *slog.Logger
	logLimiter     *rate.Limiter
	metrics        *metrics
	metricsHandler http.Handler
}

// New returns a proxy, which the caller must Close. It sends nothing.
func New(options Options) (*Proxy, error) {
	if len(options.Endpoints) == 0 || len(options.Keys) == 0 {
		return nil, errors.New("a proxy needs at least one endpoint and one access key")
	}
	if options.Transport == nil {
		options.Transport = forward.NewTransport(nil)
	}
	options.MemoryBytes, options.Registry = cmp.Or(options.MemoryBytes, DefaultMemoryBytes), cmp.Or(options.Registry, prometheus.NewRegistry())
	lifetime, cancel := context.WithCancel(context.Background())
	p := &Proxy{
		cancel: cancel, logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler)), logLimiter: rate.NewLimiter(1, 20), corsHeaders: newCORSHeaderCache(),
		metrics: newMetrics(options.Registry), metricsHandler: promhttp.HandlerFor(prometheus.GathererFunc(shareConcurrentCalls(options.Registry.Gather)), promhttp.HandlerOpts{}),
	}
	clients, err := p.connect(lifetime, &options)
	if err != nil {
		cancel()
		return nil, err
	}
	p.cluster = &clusterSettings{lifetime: lifetime, keys: options.Keys, clients: clients}
	p.listings = lister.New(lifetime, lister.Options{
		Clients: clients, Registerer: options.Registry,
		BlockBytes: options.MemoryBytes * blockPercent / 100, DecodedBytes: options.MemoryBytes * decodedPercent / 100,
		PageBytes: max(options.MemoryBytes*pagePercent/100, minPageBytes),
	})
	return p, nil
}

// Each hedge needs a connection of its own, which the budget of its client's connection does not cover.
const (
	memoryPerHedge = 512 << 10
	minHedges      = 64
)

// connect sets endpoints and forwarder, and returns a client for each key. All share what is known about failed endpoints.
func (p *Proxy) connect(lifetime context.Context, options *Options) (map[string]*blockclient.Client, error) {
	clients := map[string]*blockclient.Client{}
	for index, key := range options.Keys {
		if clients[key.ID] != nil {
			return nil, fmt.Errorf("%s is given twice", describeKey(key, index))
		}
		signers, err := s3client.NewClients(s3client.Config{AccessKey: key.ID, SecretKey: key.Secret, Transport: options.Transport}, options.Endpoints)
		if err != nil {
			return nil, err
		}
		if p.endpoints == nil {
			p.endpoints = s3client.NewEndpointGroup(signers)
			p.endpoints.MaxHedges = max(options.MemoryBytes/memoryPerHedge, minHedges)
			p.forwarder = forward.New(lifetime, p.endpoints, options.Transport, p.reportHealth)
			p.forwarder.Credential = sigv4.NewProxyCredential(key.ID, key.Secret)
			// With their delayed refusals, the writes take at most 85% of the connections.
			connectionCount := max(int(options.MemoryBytes/connectionBytes), 4)
			p.forwarder.SmallWrites = admission.NewPool(admission.PoolOptions{
				Name: "forwarded_writes", SlotCount: connectionCount / 4, MaxQueueLength: connectionCount * 2 / 5, RefusesEarly: true,
			}, admission.NewMetrics(options.Registry))
		}
		p.signersByKey = append(p.signersByKey, signers)
		clients[key.ID] = blockclient.New(p.endpoints.WithClients(signers))
	}
	return clients, nil
}

func (p *Proxy) reportHealth(endpoint string, err error) {
	if err != nil {
		p.metrics.unavailableEndpoints.Inc()
		p.unavailableCount.Add(1)
		p.logger.Warn("endpoint is unavailable", "endpoint", endpoint, "error", err)
	} else {
		p.metrics.unavailableEndpoints.Dec()
		p.unavailableCount.Add(-1)
		p.logger.Info("endpoint is available again", "endpoint", endpoint)
	}
}

// Close ends the proxy's background work and closes its idle connections.
func (p *Proxy) Close() {
	p.cancel()
	p.endpoints.Close()
}

// ServeHTTP implements http.Handler. A health check is forwarded like any read, so it succeeds exactly if a node that the proxy reaches is available.
func (p *Proxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// No S3 request is unsigned, so this cannot be the key of a bucket that the host names.
	if request.URL.Path == MetricsPath && request.URL.RawQuery == "" && request.Header["Authorization"] == nil {
		p.metricsHandler.ServeHTTP(writer, request)
		return
	}
	startTime := time.Now()
	reason := p.serveListing(writer, request)
	if reason == lister.ReasonNone {
		p.metrics.pageSeconds.Observe(time.Since(startTime).Seconds())
		return
	}
	defer p.metrics.forwarded.WithLabelValues(string(reason)).Inc()
	writer.Header()[RouteHeader] = []string{RouteForwarded}
	if parser := p.cluster.getParser(); parser != nil {
		parser.IdentifyClient(request)
	}
	err := p.forwarder.Forward(writer, request)
	if err == nil {
		// A short response is still buffered, so its client cannot have sent the next request.
		if writer.Header()[s3api.NoQuorumHeader] != nil {
			p.listings.RecordQuorumFailure()
		}
		p.corsHeaders.recordResponse(request, writer.Header())
		return
	}
	failure, isClientFault := errors.AsType[*sigv4.Error](err)
	if !isClientFault {
		failure = &sigv4.Error{
			StatusCode: http.StatusServiceUnavailable, Code: "ServiceUnavailable",
			Message: fmt.Sprintf("The proxy received no answer from a node (%v). Send the request again.", err),
		}
		if request.Context().Err() == nil && !liveness.Observe(request.Context()).IsClosed {
			p.metrics.failures.Inc()
			p.logFailure(request, slog.LevelWarn, "no node answered a request", err)
		}
	}
	p.corsHeaders.addHeaders(request, writer.Header())
	s3api.WriteError(writer, request, failure)
}

// serveListing answers request, unless it returns a reason to forward it.
func (p *Proxy) serveListing(writer http.ResponseWriter, request *http.Request) lister.Reason {
	parser := p.cluster.getParser()
	if parser == nil {
		return reasonOther
	}
	call := parser.Parse(writer, request)
	if call == nil {
		return reasonOther
	}
	var writeErr error
	reason, err := p.listings.List(request.Context(), &lister.Call{
		AccessKeyID: call.AccessKeyID, Request: call.Request, Format: call.Format,
		Respond: func(document *listxml.Page, listed *listing.Page) (bodySize int) {
			writer.Header()[RouteHeader] = []string{RouteBlocks}
			bodySize, writeErr = call.Respond(document, listed)
			return bodySize
		},
	})
	if writeErr != nil {
		panic(http.ErrAbortHandler)
	}
	if errors.Is(err, lister.ErrUnconfirmedQuorum) { // The node must not answer from its cache either.
		request.Header.Set(s3client.ListModeHeader, "walk")
	}
	if err != nil && request.Context().Err() == nil {
		p.logFailure(request, slog.LevelInfo, "a listing is forwarded after an error", err)
	}
	return reason
}

// logFailure omits the query, which may hold a presigned signature.
func (p *Proxy) logFailure(request *http.Request, level slog.Level, message string, err error) {
	if p.logLimiter.Allow() {
		p.logger.Log(request.Context(), level, message, "method", request.Method, "path", request.URL.Path, "error", err)
	}
}
