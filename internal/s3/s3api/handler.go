// Package s3api serves the S3 HTTP API.
//
// Every operation is authenticated and authorized before it reads or writes anything.
// A body that fails a digest, checksum or signature, or that is truncated, never commits.
// An unavailable set is a 503, never a 404, and a failure after the status line aborts
// the connection. A feature that is not implemented is refused, never ignored. Memory is
// bounded by admission control, which evicts stalled clients when other requests wait.
package s3api

import (
	"cmp"
	"log/slog"
	"net/http"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"shardwalk/internal/listing"
	"shardwalk/internal/listing/blockserver"
	"shardwalk/internal/s3/addressing"
	"shardwalk/internal/s3/listxml"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/s3/usage"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/store/object"
)

// Options configures a Handler. Verifier, Objects, Buckets, Listing and Blocks are required.
type Options struct {
	Verifier *sigv4.Verifier
	Objects  *object.Store
	Buckets  *bucket.Store
	Listing  *listing.Service
	Blocks   *blockserver.Server

	// Hosts knows the names of the endpoint. It must be the Verifier's. The default knows only "localhost".
	Hosts *addressing.Resolver
	// MaxConcurrentRequests bounds the requests in progress in each of three classes: large transfers,
	// small bodies and the rest. The default is 512. Four times as many may wait for admission.
	MaxConcurrentRequests int
	// MemoryLimitBytes is the limit of the whole node, of which large documents and responses get a share. The default is 1536 MiB.
	MemoryLimitBytes int64
	// IsOverloaded reports whether work has queued inside the node since its previous call. It is never called
	// concurrently. If it is nil, no access key is throttled.
	IsOverloaded func() bool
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
	options    Options
	operations []operation
	metrics    *metrics
	logLimiter *rate.Limiter
	compressor *listxml.Compressor
	throttle   *throttle
	// A request holds a slot of streams if it transfers more than object.MaxInlineSize, of smallBodies if it
	// has a smaller body, and otherwise of requests. Streams can wait long for buffers, and a client can
	// withhold a body, so in one pool either would exclude listings and small reads.
	requests, smallBodies, streams *admission
	// mediumBodies replaces smallBodies above object.MaxSmallBodySize. It has fewer slots, because such a body is held in memory with its parity.
	mediumBodies *admission
	// writes admits small and medium bodies to the disks. Each counts as one byte of its capacity.
	writes *admission
	// documents and responses admit by their memory the request bodies that are parsed, and the listings, that exceed slotBytes.
	documents, responses *admission
	// responseSizes maps the hash of a responseClass to its expected size, or to zero if that is at most slotBytes.
	responseSizes *lru.Cache[uint64, int]
}

// NewHandler returns a Handler.
func NewHandler(options Options) *Handler {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.Hosts = cmp.Or(options.Hosts, addressing.NewResolver())
	options.Usage = cmp.Or(options.Usage, usage.NewMeter())
	slotCount := cmp.Or(options.MaxConcurrentRequests, 512)
	poolBytes := cmp.Or(options.MemoryLimitBytes, 1536<<20) / memoryShare
	metrics := newMetrics(options.Registerer)
	handler := &Handler{
		options:      options,
		metrics:      metrics,
		logLimiter:   rate.NewLimiter(10, 100),
		compressor:   listxml.NewCompressor(),
		throttle:     &throttle{isOverloaded: options.IsOverloaded, maxQueueLength: 4 * slotCount, metrics: metrics, flows: map[flowID]*flow{}},
		requests:     newAdmission(slotCount, 4*slotCount, 0, metrics),
		smallBodies:  newAdmission(slotCount, 4*slotCount, 0, metrics),
		mediumBodies: newAdmission(max(slotCount/8, 1), 4*slotCount, 0, metrics),
		writes:       newAdmission(2*slotCount, 2*slotCount, 2*int64(slotCount), metrics),
		streams:      newAdmission(slotCount, 4*slotCount, 0, metrics),
		documents:    newAdmission(slotCount, slotCount, poolBytes, metrics),
		responses:    newAdmission(slotCount, 4*slotCount, poolBytes, metrics),
	}
	handler.responseSizes, _ = lru.New[uint64, int](maxResponseClasses) // It fails only for a size below 1.
	handler.operations = handler.listOperations()
	return handler
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	start := time.Now()
	r := newRequest(writer, httpRequest)
	defer r.releaseSlots()
	err := h.serve(r)
	mustAbort := err != nil && h.reportError(r, err)
	duration := time.Since(start)
	h.metrics.observe(r, duration)
	h.countUsage(r)
	h.logRequest(r, duration)
	if mustAbort {
		panic(http.ErrAbortHandler)
	}
}

func (h *Handler) serve(r *request) error {
	if err := r.parseTarget(h.options.Hosts); err != nil {
		return err
	}
	// Routing comes first so that a failed authentication is counted under its operation, but its error comes second.
	selected, routingErr := h.route(r)
	if routingErr == nil {
		r.operation = selected
	}
	var err error
	if r.identity, err = h.options.Verifier.Authenticate(r.http); err != nil {
		return err
	}
	h.options.Usage.RecordUse(r.identity.AccessKeyID, r.stream.createdAt)
	if routingErr != nil {
		return routingErr
	}
	if err := selected.validate(r); err != nil {
		return err
	}
	held, err := h.throttle.acquire(r.ctx, flowID{r.identity.AccessKeyID, selected.isListing()})
	if err != nil {
		return err
	}
	defer h.throttle.release(held)
	if err := h.admitRequest(r, r.http.ContentLength); err != nil {
		return err
	}
	return selected.serve(r)
}

// admitRequest acquires the slot for a transfer of byteCount bytes, which is -1 if it is unknown.
// A read calls it again once it knows the size of the object.
func (h *Handler) admitRequest(r *request, byteCount int64) error {
	pool := h.requests
	if byteCount < 0 || byteCount > object.MaxInlineSize {
		if pool, r.stream.stallAllowance = h.streams, uploadStallTime; r.operation.isRead() {
			r.stream.stallAllowance = maxEvictionStallTime
		}
	} else if r.http.ContentLength > 0 {
		if pool = h.smallBodies; byteCount > object.MaxSmallBodySize {
			pool = h.mediumBodies
		}
	}
	if len(r.slots) > 0 && (pool != h.streams || r.slots[0].admission == pool) {
		return nil
	}
	r.releaseSlots()
	return r.acquireSlot(pool, 0, true)
}

// reportError logs err and sends it to the client. It reports whether the connection must
// be aborted instead, because the status line of a success has already been sent.
func (h *Handler) reportError(r *request, err error) (mustAbort bool) {
	failure := classifyError(r, err)
	h.logError(r, failure, err)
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
