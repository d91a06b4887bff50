// Package admin serves a node's paths under /-/: readiness, status, the status page, access keys, disk
// operations, profiles and fault injection. Every path but the two health checks needs the signature of an admin key.
// Parameters travel in the query, which the signature covers; no request has a body.
package admin

import (
	"context"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/ticket"
	"shardwalk/internal/config"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/s3/usage"
	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/store/placement"
	"shardwalk/internal/store/rebalance"
)

// The paths. No bucket name can start with "-", so they hide no S3 resource.
const (
	PathPrefix    = "/-/"
	ReadyPath     = "/-/ready"
	AvailablePath = "/-/available"
	PagePath      = "/-/status"

	statusPath    = "/-/admin/status"
	usagePath     = "/-/admin/usage"
	keysPath      = "/-/admin/keys"
	rotateKeyPath = "/-/admin/keys/rotate"
	revokeKeyPath = "/-/admin/keys/revoke"
	diskPath      = "/-/admin/disk/"
	pageLinkPath  = "/-/admin/status/link"
	recoverPath   = "/-/admin/set/recover"
	dropCachePath = "/-/admin/cache/drop"
	faultPath     = "/-/admin/fault"
	profilePath   = "/-/debug/pprof/"
)

const (
	jsonContentType = "application/json"
	writeTimeout    = time.Minute
)

// errInvalid marks a request that the operator must change.
var errInvalid = errors.New("invalid request")

// Node is the local node, as the handler uses it.
type Node interface {
	// CheckReady returns nil if the node serves and its disks are voting and healed.
	CheckReady() error
	// CheckAvailable returns nil if the node reaches a quorum of every set.
	CheckAvailable() error
	// CheckRunning returns an error once the node has begun to shut down.
	CheckRunning() error
	// GetDiskStatuses describes the local disks in the order of Layout.GetDisks.
	GetDiskStatuses() []DiskStatus
	DropListingCache()
}

// Options configures a Handler. Only Faults may be nil.
type Options struct {
	Cluster   *config.Cluster
	Self      layout.NodeIndex
	Node      Node
	Heal      *heal.Service
	Tables    *placement.Service
	Restorer  *placement.Restorer
	Moves     *rebalance.Service
	Buckets   *bucket.Store
	Transport rpc.Transport
	Verifier  *sigv4.Verifier
	// StatusKey may only read the status.
	StatusKey StatusKey
	// Credentials is the key store of Verifier.
	Credentials *accesskey.Cache
	Usage       *usage.Meter
	Keys        *accesskey.Store
	Gatherer    prometheus.Gatherer
	Logger      *slog.Logger
	// Faults is nil unless fault injection is allowed.
	Faults FaultInjector
}

// Handler serves the paths under PathPrefix.
type Handler struct {
	options        Options
	startTime      time.Time
	routes         http.ServeMux
	statusRounds   sharedRounds
	statusVerifier *sigv4.Verifier
}

// requesterKey is the context key of the id of the admin key that has signed a request.
type requesterKey struct{}

// operation returns a value to send as JSON.
type operation func(ctx context.Context, query url.Values) (any, error)

// NewHandler returns a handler. Register must precede its first request.
func NewHandler(options Options) *Handler {
	h := &Handler{options: options, startTime: time.Now()}
	h.statusVerifier = sigv4.NewVerifier(sigv4.Options{Keys: options.StatusKey, MaxSkew: options.Cluster.S3.MaxClockSkew})
	h.addRoute("GET "+statusPath, func(ctx context.Context, _ url.Values) (any, error) {
		// A shared round may have begun before the caller stopped a node, and would then call it safe to stop another.
		return h.collectStatus(ctx, reportRequest{}), nil
	})
	h.addRoute("GET "+keysPath, h.listKeys)
	h.addRoute("GET "+usagePath, h.gatherUsage)
	h.addRoute("POST "+keysPath, h.addKey, "description", "admin", "read-only", "read-write", "no-delete", "manage-versions")
	h.addRoute("POST "+rotateKeyPath, h.rotateKey, "id")
	h.addRoute("POST "+revokeKeyPath, h.revokeKey, "id")
	h.addRoute("POST "+diskPath+string(ScrubDisk), h.startScrub, "node", "disk")
	h.addRoute("POST "+diskPath+string(ReplaceDisk), h.replaceDisk, "node", "disk")
	h.addRoute("POST "+diskPath+string(RetireDisk), h.retireDisk, "node", "disk")
	h.addRoute("POST "+recoverPath, h.recoverSet, "set", "confirm", "delete-lost", "keep-access-keys", "use-given-up-disks", "without")
	h.addRoute("GET "+checkObjectsPath, h.checkObjects, "set", "start", "end")
	h.addRoute("POST "+restorePath, h.restoreCluster, "confirm", "keep-access-keys", "assume-copies", "assume-one-stop")
	h.addRoute("POST "+dropCachePath, func(context.Context, url.Values) (any, error) {
		options.Node.DropListingCache()
		return struct{}{}, nil
	})
	h.addRoute("POST "+resumeLifecyclePath, h.resumeLifecycle)
	h.addMoveRoutes()
	h.addRoute("POST "+createPath, h.createCluster)
	h.addRoute("POST "+faultPath, h.injectFault, "disk", "slowdown", "clock-offset", "partition")
	h.addHandler("POST "+pageLinkPath, h.servePageLink, "lifetime")
	h.addHandler("GET "+PagePath, h.servePage)
	h.addHandler("GET "+profilePath, http.StripPrefix("/-", http.HandlerFunc(pprof.Index)).ServeHTTP, "seconds", "debug", "gc")
	h.addHandler("GET "+profilePath+"profile", pprof.Profile, "seconds")
	h.addHandler("GET "+profilePath+"trace", pprof.Trace, "seconds")
	return h
}

// addRoute is addHandler for an operation.
func (h *Handler) addRoute(pattern string, run operation, parameterNames ...string) {
	h.addHandler(pattern, func(writer http.ResponseWriter, request *http.Request) {
		result, err := run(request.Context(), request.Form)
		if err != nil {
			writeError(writer, err)
			return
		}
		writeJSON(writer, result)
	}, parameterNames...)
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Cache-Control", "no-store")
	if request.ContentLength != 0 {
		// The expired deadline keeps net/http from waiting for the body.
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now())
		writeError(writer, fmt.Errorf("%w: requests under %s take no body", errInvalid, PathPrefix))
		return
	}
	switch request.URL.Path {
	case ReadyPath:
		writeCheckResult(writer, "ready", h.options.Node.CheckReady())
		return
	case AvailablePath:
		writeCheckResult(writer, "available", h.options.Node.CheckAvailable())
		return
	}
	if request.Method == http.MethodGet && request.URL.Path == statusPath {
		if _, err := h.statusVerifier.Authenticate(request); err == nil {
			h.routes.ServeHTTP(writer, request)
			return
		}
	}
	identity, err := h.options.Verifier.Authenticate(request)
	if err == nil && !identity.Permissions.Admin {
		err = &sigv4.Error{StatusCode: http.StatusForbidden, Code: "AccessDenied", Message: "This request needs the root key or an admin key."}
	}
	if err != nil && (request.URL.Path == PagePath || IsFromBrowser(request)) {
		writePageError(writer, request, err)
		return
	}
	if err != nil {
		writeError(writer, err)
		return
	}
	if request.URL.Path == rotateKeyPath && request.Header[ticket.OutdatedProxyHeader] != nil {
		writeError(writer, fmt.Errorf("%w: %s", errInvalid, ticket.OutdatedProxyMessage))
		return
	}
	if request.Method == http.MethodPost {
		// The query is omitted, since it may hold a signature.
		h.options.Logger.Info("admin request", "path", request.URL.Path, "access_key_id", identity.AccessKeyID, "remote_address", request.RemoteAddr)
	}
	// The other operations write no record for their caller, or may themselves disable the caller's key.
	if strings.HasPrefix(request.URL.Path, keysPath) {
		request = request.WithContext(quorum.WithAuthorization(request.Context(), identity.NewCommitCheck()))
	}
	h.routes.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), requesterKey{}, identity.AccessKeyID)))
}

func writeCheckResult(writer http.ResponseWriter, successText string, err error) {
	setWriteDeadline(writer)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, successText)
}

// setWriteDeadline keeps a client that does not read from holding its connection.
func setWriteDeadline(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeTimeout)) // It fails only on a closed connection.
}

func writeJSON(writer http.ResponseWriter, value any) {
	setWriteDeadline(writer)
	writer.Header().Set("Content-Type", jsonContentType)
	_ = json.NewEncoder(writer).Encode(value) // The values are encodable, so this fails only if the client has disconnected.
}

// writeError answers with an S3 error document.
func writeError(writer http.ResponseWriter, err error) {
	failure := classifyError(err)
	setWriteDeadline(writer)
	writer.Header().Set("Content-Type", "application/xml")
	writer.WriteHeader(failure.StatusCode)
	_ = xml.NewEncoder(writer).Encode(failure) // This fails only if the client has disconnected.
}

func classifyError(err error) *s3client.Error {
	failure := &s3client.Error{StatusCode: http.StatusServiceUnavailable, Code: "ServiceUnavailable", Message: err.Error()}
	rejection, isRejection := errors.AsType[*sigv4.Error](err)
	switch {
	case isRejection:
		failure.StatusCode, failure.Code, failure.Message = rejection.StatusCode, rejection.Code, rejection.Message
	case errors.Is(err, errInvalid), errors.Is(err, accesskey.ErrInvalid):
		failure.StatusCode, failure.Code = http.StatusBadRequest, "InvalidArgument"
	case errors.Is(err, heal.ErrRefused):
		failure.StatusCode, failure.Code = http.StatusConflict, "OperationAborted"
	case errors.Is(err, accesskey.ErrNotFound):
		failure.StatusCode, failure.Code = http.StatusNotFound, "NoSuchEntity"
	}
	return failure
}
