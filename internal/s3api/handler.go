// Package s3api serves the S3 HTTP API.
//
// Every operation is authenticated and authorized before it reads or writes anything but CORS rules.
// A body that fails a digest, checksum or signature, or that is truncated, never commits.
// An unavailable set is a 503, never a 404, and a failure after the status line aborts
// the connection. A feature that is not implemented is refused, never ignored. Memory is
// bounded by admission control, which evicts stalled clients when other requests wait.
package s3api

import (
	"cmp"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/listing"
	"shardwalk/internal/listing/blockserver"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/s3/addressing"
	"shardwalk/internal/s3/listxml"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/s3/usage"
	"shardwalk/internal/s3api/admission"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/store/object"
)

const (
	// A cached page computes for less than listingActiveTime. So even at a limit of 1, a node starts up to
	// 1,000 listings a second that wait for peers, and those without a token still share their barriers.
	listingActiveTime = time.Millisecond
	// The list of maxQueuedPartCount parts takes about as much memory as a connection.
	maxQueuedPartCount = 500
)

var errTransferNotAdmitted = errors.New("the transfer must wait for a slot, and its object has too many parts to keep")

// NoQuorumHeader marks a 503 whose cause is a missing quorum, after which a proxy serves no cached page.
const NoQuorumHeader = "X-Shardwalk-No-Quorum"

// Options configures a Handler. Verifier, Objects, Buckets, Listing, Blocks and ContinuationKey are required.
type Options struct {
	Verifier *sigv4.Verifier
	Objects  *object.Store
	Buckets  *bucket.Store
	Listing  *listing.Service
	Blocks   *blockserver.Server
	// ContinuationKey authenticates ContinuationHeader, and is the same on all nodes.
	ContinuationKey [32]byte

	// Hosts knows the names of the endpoint. It must be the Verifier's. The default knows only "localhost".
	Hosts *addressing.Resolver
	// TrustedLoadBalancers are the IP addresses whose requestTimeHeader dates an upload and the check of its signature.
	TrustedLoadBalancers []string
	// ListNodeEndpoints, if set, returns blockapi.Description.NodeEndpoints.
	ListNodeEndpoints func() []string
	// CheckLifecycleSupport, which may be nil, fails if the cluster could not apply lifecycle rules.
	CheckLifecycleSupport func() error
	// CheckService, if set, can fail each valid request before it is served.
	CheckService func() error
	// ExplainOutage, if set, returns the cause to name in a ServiceUnavailable, or "".
	ExplainOutage func() string
	// MaxConcurrentRequests bounds the requests in progress in each of four classes: listings, large transfers,
	// small writes and the rest. The default is 512. Four times as many may wait for admission.
	MaxConcurrentRequests int
	// MemoryLimitBytes is the limit of the whole node, of which large documents and responses get a share. The default is 1536 MiB.
	MemoryLimitBytes int64
	// Usage counts requests by access key and bucket. The default is a meter of the Handler's own.
	Usage *usage.Meter
	// RequestLog, which may be nil, receives every authenticated delete and bucket change, whatever its level.
	// With LogsAllRequests it receives every request.
	RequestLog      slog.Handler
	LogsAllRequests bool
	// Logger receives failed requests. The default discards them.
	Logger *slog.Logger
	// Registerer receives the metrics. It may be nil.
	Registerer prometheus.Registerer
}

// Handler is the S3 API of one node. It must not be mounted under http.ServeMux, which cleans paths.
type Handler struct {
	// Limiter lowers the limits of the pools under overload. Without calls of its methods, only their slots bound them.
	Limiter *admission.Limiter

	options    Options
	operations []operation
	metrics    *metrics
	logLimiter *rate.Limiter
	compressor *listxml.Compressor
	renderings *listxml.RenderingCache
	// A request holds a slot of streams if it transfers more than object.MaxInlineSize. Otherwise it holds one of listings, of smallWrites
	// if it has a body or changes something, or of requests. Streams can wait long for buffers, a client can withhold a body, and writes
	// come in floods, so in one pool each would exclude listings and small reads.
	listings, requests, smallWrites, streams *admission.Pool
	// mediumWrites replaces smallWrites above object.MaxSmallBodySize. It has fewer slots, because such a body is held in memory with its parity.
	mediumWrites *admission.Pool
	// documents and responses admit by their memory the request bodies that are parsed, and the listings, that exceed slotBytes.
	documents, responses *admission.Pool
	// tickets admits by their memory the proxied writes that have been prepared. No request waits for it.
	tickets *admission.Pool
	// responseSizes maps the hash of a responseClass to its expected size, or to zero if that is at most slotBytes.
	responseSizes *lru.Cache[uint64, int]
	clientClocks  *liveness.ClientClocks
	// refusedCredentials maps an invalid value of ProxiedHeader to the time of its next check.
	refusedCredentials *lru.Cache[string, time.Time]
	// parsedCORSRules maps a stored CORS document to its rules.
	parsedCORSRules *lru.Cache[string, []corsRule]
}

// NewHandler returns a Handler.
func NewHandler(options Options) *Handler {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.Hosts = cmp.Or(options.Hosts, addressing.NewResolver())
	options.Usage = cmp.Or(options.Usage, usage.NewMeter())
	slotCount := cmp.Or(options.MaxConcurrentRequests, 512)
	poolBytes := cmp.Or(options.MemoryLimitBytes, defaultMemoryLimitBytes) / memoryShare
	metrics, poolMetrics := newMetrics(options.Registerer), admission.NewMetrics(options.Registerer)
	newPool := func(options admission.PoolOptions) *admission.Pool {
		options.SlotCount, options.MaxQueueLength = cmp.Or(options.SlotCount, slotCount), 4*slotCount
		return admission.NewPool(options, poolMetrics)
	}
	handler := &Handler{
		options:      options,
		metrics:      metrics,
		clientClocks: liveness.NewClientClocks(),
		logLimiter:   rate.NewLimiter(10, 100),
		compressor:   listxml.NewCompressor(),
		renderings:   listxml.NewRenderingCache(GetRenderingBytes(options.MemoryLimitBytes)),
		listings:     newPool(admission.PoolOptions{Name: "listings", ActiveTime: listingActiveTime}),
		requests:     newPool(admission.PoolOptions{Name: "other", ActiveTime: admission.QueueTimeout, RefusesEarly: true}),
		smallWrites:  newPool(admission.PoolOptions{Name: "small_writes", ActiveTime: admission.QueueTimeout, RefusesEarly: true}),
		mediumWrites: newPool(admission.PoolOptions{Name: "medium_writes", ActiveTime: admission.QueueTimeout, RefusesEarly: true, SlotCount: max(slotCount/8, 1)}),
		streams:      newPool(admission.PoolOptions{Name: "large_transfers"}),
		documents:    newPool(admission.PoolOptions{Name: "large_documents", CapacityBytes: poolBytes, JoinsBatches: true}),
		responses:    newPool(admission.PoolOptions{Name: "large_responses", CapacityBytes: poolBytes}),
		tickets:      newPool(admission.PoolOptions{Name: "tickets", CapacityBytes: poolBytes, SlotCount: int(poolBytes / minTicketBytes)}),
	}
	handler.Limiter = admission.NewLimiter(poolMetrics, handler.listings, handler.requests, handler.smallWrites, handler.mediumWrites)
	handler.responseSizes, _ = lru.New[uint64, int](maxResponseClasses) // It fails only for a size below 1.
	handler.parsedCORSRules, _ = lru.New[string, []corsRule](maxParsedCORSCount)
	handler.refusedCredentials, _ = lru.New[string, time.Time](maxProxyCredentials)
	handler.operations = handler.listOperations()
	return handler
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	start := time.Now()
	r := newRequest(writer, httpRequest)
	defer r.releaseSlots()
	err := h.serve(r)
	r.proxiedClient.stopCounting()
	if r.stream.limitedSlot != nil && errors.Is(r.stream.readErr, errSlowDown) {
		r.recordRefusal(r.stream.limitedSlot.GetPool())
	}
	mustAbort := err != nil && h.reportError(r, err)
	duration := time.Since(start)
	h.metrics.observe(r, duration)
	h.countUsage(r)
	h.logRequest(r, duration)
	if mustAbort {
		panic(http.ErrAbortHandler)
	}
}

// authenticateRequest returns the operation of a request whose target has been parsed.
func (h *Handler) authenticateRequest(r *request) (*operation, error) {
	// Routing comes first so that a failed authentication is counted under its operation, but its error comes second.
	selected, routingErr := h.route(r)
	if routingErr == nil {
		r.operation = selected
	}
	r.isAudited = selected != nil && selected.isAudited()
	age := h.getTrustedRequestTime(r)
	if r.continued = h.parseContinuation(r); r.continued != nil {
		age = r.continued.getAge()
	}
	var err error
	if r.identity, err = h.options.Verifier.AuthenticateBuffered(r.http, age); err != nil {
		// A feature that is not implemented may have its signature elsewhere, as a POST form has in its body.
		if errors.Is(err, sigv4.ErrAnonymous) && routingErr != nil && classifyError(r, routingErr).StatusCode == http.StatusNotImplemented {
			return nil, routingErr
		}
		return nil, err
	}
	h.options.Usage.RecordUse(r.identity.AccessKeyID, r.stream.createdAt)
	setConnectionOwner(r.ctx, r.identity.AccessKeyID)
	if r.isProxied = h.isFromProxy(r); r.isProxied {
		r.stream.stallTimeout = proxiedStallTimeout
	}
	if !r.identity.ValidUntil.IsZero() && !r.operation.isRead() && !r.operation.isListing() {
		r.ctx = quorum.WithAuthorization(r.ctx, r.identity.NewCommitCheck())
	}
	h.recordClientClock(r)
	return selected, routingErr
}

func (h *Handler) serve(r *request) error {
	var selected *operation
	err := r.parseTarget(h.options.Hosts)
	if err == nil && r.http.Method == http.MethodOptions {
		return h.servePreflight(r)
	} else if err == nil {
		selected, err = h.authenticateRequest(r)
	}
	if HasOrigin(r.http) {
		err = cmp.Or(err, h.addCORSHeaders(r))
	}
	if err != nil {
		return err
	}
	if err = selected.validate(r); err == nil && h.options.CheckService != nil {
		err = h.options.CheckService()
	}
	if err != nil {
		return err
	}
	if err := h.admitRequest(r, r.getBodySize()); err != nil {
		return err
	}
	if err := h.beginProxiedWrite(r); err != nil {
		return err
	}
	h.watchForOverwrite(r)
	if err := selected.serve(r); !errors.Is(err, errTransferNotAdmitted) {
		return err
	}
	if err := h.admitRequest(r, -1); err != nil {
		return err
	}
	return selected.serve(r)
}

// admitTransfer is admitRequest for a read that has found its object. The part list of a large one must not stay
// in memory while the request waits, so the operation then starts again.
func (h *Handler) admitTransfer(r *request, info *object.Info) error {
	if info.PartCount > maxQueuedPartCount && !r.holdsSlot(h.streams) && h.streams.HasWaiters() {
		return errTransferNotAdmitted
	}
	return h.admitRequest(r, info.Size)
}

// admitRequest acquires the slot for a transfer of byteCount bytes, which is -1 if it is unknown.
// A read calls it again once it knows the size of the object.
func (h *Handler) admitRequest(r *request, byteCount int64) error {
	pool := h.requests
	switch {
	case byteCount < 0 || byteCount > object.MaxInlineSize:
		if pool, r.stream.stallAllowance = h.streams, uploadStallTime; r.operation.isRead() {
			r.stream.stallAllowance = maxEvictionStallTime
		}
	case r.isWatch():
		// Its own pass may fill the queue of the listings, and the feed keeps a change only for seconds.
	case r.operation.isListing():
		pool = h.listings
	case r.getBodySize() > object.MaxSmallBodySize:
		pool = h.mediumWrites
	case r.http.ContentLength != 0 || !r.operation.isRead():
		pool = h.smallWrites
	}
	if len(r.slots) > 0 && (pool != h.streams || r.slots[0].GetPool() == pool) {
		return nil
	}
	r.releaseSlots()
	err := r.acquireSlot(pool, 0, true)
	if err == nil && pool.RefusesEarly {
		r.stream.limitedSlot = r.slots[0]
	}
	return err
}

// reportError logs err and sends it to the client. It reports whether the connection must
// be aborted instead, because the status line of a success has already been sent.
func (h *Handler) reportError(r *request, err error) (mustAbort bool) {
	failure := r.addErrorDetails(classifyError(r, err), err)
	if failure.Code == "ServiceUnavailable" && h.options.ExplainOutage != nil {
		if cause := h.options.ExplainOutage(); cause != "" {
			failure = newError(failure.StatusCode, failure.Code, "%s Likely cause: %s.", failure.Message, cause)
		}
	}
	h.logError(r, failure, err)
	if errors.Is(err, errMethodNotAllowed) {
		r.header.Set("Allow", h.listAllowedMethods(r.getResourceKind()))
	}
	if failure.StatusCode == http.StatusServiceUnavailable && errors.Is(err, quorum.ErrNoQuorum) && !errors.Is(err, rpc.ErrOverloaded) {
		if h.options.Listing != nil {
			h.options.Listing.RecordQuorumFailure()
		}
		r.header.Set(NoQuorumHeader, "true")
	}
	if r.statusCode != 0 && !r.isKeptAlive {
		r.statusCode = failure.StatusCode
		return true
	}
	r.releaseSlots()
	if r.statusCode == 0 {
		r.clearInterrupt()
	}
	r.stream.discardBody(r.http)
	return r.writeError(failure) != nil
}

// logError omits the query, which may hold a presigned signature.
func (h *Handler) logError(r *request, failure *apiError, cause error) {
	level := slog.LevelDebug
	if failure.StatusCode >= http.StatusInternalServerError && failure.StatusCode != http.StatusNotImplemented {
		level = slog.LevelWarn
	} else if failure.StatusCode == http.StatusForbidden {
		level = slog.LevelInfo
	}
	if h.options.Logger.Enabled(r.ctx, level) && h.logLimiter.Allow() {
		h.options.Logger.Log(r.ctx, level, "S3 request failed", "request_id", r.id, "operation", r.operation.name,
			"bucket", r.bucket, "key", r.key, "access_key_id", r.identity.AccessKeyID, "remote_address", r.http.RemoteAddr,
			"status", failure.StatusCode, "code", failure.Code, "error", cause)
	}
}

// recordClientClock gives a small forwarded write the time for which it may have been on its way (I10). A large one
// takes long by itself, and would be refused whenever another client writes its key meanwhile. The date of a request
// of a multipart upload says nothing, because htslib reuses one for a minute.
func (h *Handler) recordClientClock(r *request) {
	signingTime := liveness.GetSigningTime(r.ctx)
	if signingTime.IsZero() {
		return
	}
	// Some programs correct their machine's clock, and others do not. The rest of User-Agent varies with the operation.
	program, _, _ := strings.Cut(r.http.UserAgent(), " ")
	clientName := r.identity.AccessKeyID + " " + program + " " + strings.Join(r.http.Header["X-Forwarded-For"], ",")
	latestSigningTime := h.clientClocks.RecordRequest(clientName, signingTime, time.Now())
	if size := r.getBodySize(); size >= 0 && size <= object.MaxInlineSize && r.getUploadID() == "" {
		r.ctx = liveness.WithLatestSigningTime(r.ctx, latestSigningTime)
	}
}
