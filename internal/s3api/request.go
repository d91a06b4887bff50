package s3api

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/record"
	"shardwalk/internal/s3/addressing"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/s3api/admission"
)

// minCountedDelay is the wait for admission beyond which a status reports an overload.
const minCountedDelay = 50 * time.Millisecond

const decodedLengthHeader = "X-Amz-Decoded-Content-Length"

// request is the state of one S3 request. An operation returns an error or writes a
// response: headers into header, then writeStatus and stream, or writeBody, or writeXML.
type request struct {
	ctx  context.Context
	http *http.Request
	id   string
	// bucket, key and query are decoded. They are valid and authorized when an operation runs.
	bucket, key string
	query       url.Values
	identity    sigv4.Identity
	// version is the parameter versionId, or nil.
	version *record.VersionID
	// operation is unknownOperation until the request has been routed.
	operation *operation
	// isAudited makes an authenticated request appear in the request log, even if its routing failed.
	isAudited bool
	// isAuditedOverwrite has the same effect. See Handler.watchForOverwrite.
	isAuditedOverwrite atomic.Bool
	slots              []*admission.Slot
	// slotMutex orders the two uses of slots and stream.limitedSlot that can be concurrent: the status line of keepAlive, and the wait for a ticket.
	slotMutex sync.Mutex
	// isDelayed is set once the request, or a key of its batch, has waited for a slot for over minCountedDelay.
	isDelayed atomic.Bool
	isRefused bool
	// isReadmitted is set while the request asks again for a slot that it has given up.
	isReadmitted bool
	// proxiedClient is nil unless the request is a proxy's write.
	proxiedClient *proxiedClient
	// isProxied is set for a read from a proxy, and continued if that repeats a download.
	isProxied bool
	continued *continuation
	// responseBudget is set by Handler.limitResponse.
	responseBudget *responseBudget

	// header is the response's header.
	header http.Header
	stream clientStream
	// statusCode is zero until the status line has been written.
	statusCode int
	// isKeptAlive means that the response so far is a 200 with only white space after the XML declaration.
	isKeptAlive bool
}

func newRequestID() string {
	var id [8]byte
	binary.BigEndian.PutUint64(id[:], rand.Uint64())
	return hex.EncodeToString(id[:])
}

func newRequest(writer http.ResponseWriter, httpRequest *http.Request) *request {
	r := &request{
		ctx: httpRequest.Context(), http: httpRequest, id: newRequestID(),
		operation: &unknownOperation, header: writer.Header(),
	}
	r.stream.initialize(writer, httpRequest)
	if session := r.stream.session; httpRequest.Header["X-Forwarded-For"] != nil && (session == nil || session.IsClientForwarded) {
		r.ctx = liveness.WithSigningTime(r.ctx, sigv4.GetSigningTime(httpRequest.Header))
	}
	r.header["X-Amz-Request-Id"] = []string{r.id}
	return r
}

func (r *request) parseTarget(hosts *addressing.Resolver) error {
	target, err := hosts.ResolveTarget(r.http)
	if err != nil {
		return newBadRequest("InvalidRequest", "The request has the %v.", err)
	}
	r.bucket, r.key = target.Bucket, target.Key
	r.query, err = sigv4.ParseQuery(r.http.URL.RawQuery)
	return err
}

// getBodySize returns the size of the body without its framing, or -1 if that is unknown. Over TLS, boto3 and the AWS CLI
// send no Content-Length. The reader of the body enforces decodedLengthHeader.
func (r *request) getBodySize() int64 {
	if values := r.http.Header[decodedLengthHeader]; values != nil && r.http.ContentLength != 0 {
		if size, err := strconv.ParseUint(values[0], 10, 63); err == nil {
			return int64(size)
		}
	}
	return r.http.ContentLength
}

// acquireSlot admits the request with byteCount of the pool's memory. The slot is held until releaseSlots.
func (r *request) acquireSlot(pool *admission.Pool, byteCount int64, mayWait bool) error {
	acquired, err := r.waitForSlot(r.ctx, pool, byteCount, mayWait)
	if err == nil {
		acquired.SetHolder(&r.stream)
		r.slots = append(r.slots, acquired)
	} else if mayWait && errors.Is(err, errSlowDown) {
		r.recordRefusal(pool)
	}
	return err
}

// recordRefusal precedes the SlowDown of a request that pool has refused.
func (r *request) recordRefusal(pool *admission.Pool) {
	r.isRefused = true
	r.releaseSlots()
	pool.DelayRefusal(r.ctx)
}

// waitForSlot returns a slot that the caller must release. It is safe for concurrent use.
func (r *request) waitForSlot(ctx context.Context, pool *admission.Pool, byteCount int64, mayWait bool) (*admission.Slot, error) {
	start := time.Now()
	flow := admission.Flow{AccessKeyID: r.identity.AccessKeyID, IsBatch: r.operation.name == deleteObjectsName}
	var batchTime time.Time
	if flow.IsBatch {
		batchTime = r.stream.createdAt
	} else if r.isReadmitted {
		batchTime = admission.ReadmissionTime
	}
	acquired, err := pool.Acquire(ctx, flow, batchTime, byteCount, mayWait)
	if errors.Is(err, admission.ErrRefused) {
		return nil, errSlowDown
	}
	if err == nil && time.Since(start) > minCountedDelay {
		r.isDelayed.Store(true)
	}
	return acquired, err
}

func (r *request) holdsSlot(pool *admission.Pool) bool {
	return slices.ContainsFunc(r.slots, func(held *admission.Slot) bool { return held.GetPool() == pool })
}

func (r *request) releaseSlots() { r.releaseSlotsExcept(nil) }

func (r *request) releaseSlotsExcept(pool *admission.Pool) {
	r.stream.limitedSlot = nil
	kept := r.slots[:0]
	for _, held := range r.slots {
		if held.GetPool() == pool {
			kept = append(kept, held)
		} else {
			held.Release()
		}
	}
	r.slots = kept
}

// parseCount returns the non-negative integer parameter name, or defaultValue if it is absent.
func (r *request) parseCount(name string, defaultValue int) (int, error) {
	if !r.query.Has(name) {
		return defaultValue, nil
	}
	count, err := strconv.ParseUint(r.query.Get(name), 10, 31)
	if err != nil {
		return 0, newArgumentError(name, r.query.Get(name), "%s must be an integer from 0 to 2147483647, not %q.", name, r.query.Get(name))
	}
	return int(count), nil
}

// parseEncodingType reports whether the request asks for percent-encoded keys.
func (r *request) parseEncodingType() (bool, error) {
	if encodingType := r.query.Get("encoding-type"); encodingType != "url" && encodingType != "" {
		return false, newArgumentError("encoding-type", encodingType, "encoding-type must be url, not %q.", encodingType)
	}
	return r.query.Get("encoding-type") == "url", nil
}

// clearInterrupt lets a request be answered although the read of its body was interrupted.
func (r *request) clearInterrupt() {
	if r.stream.clearInterrupt() {
		r.header.Set("Connection", "close") // The read deadline may have cancelled the connection's context.
		for _, held := range r.slots {
			held.SetHolder(&r.stream)
		}
	}
}

// writeStatus sends the status line and the header.
func (r *request) writeStatus(statusCode int) {
	r.statusCode = statusCode
	r.clearInterrupt() // An interrupt can arrive just after the last read, and the request then succeeds.
	r.stream.startResponse(statusCode)
}

// writeBody sends a complete response whose body is XML, and is the concatenation of pieces. It does not retain them.
func (r *request) writeBody(statusCode int, pieces ...[]byte) error {
	bodySize := sumSizes(pieces)
	if err := r.countResponse(bodySize); err != nil {
		return err
	}
	r.header["Content-Type"] = []string{xmlContentType}
	r.header["Content-Length"] = []string{strconv.Itoa(bodySize)}
	r.writeStatus(statusCode)
	return r.sendPieces(pieces)
}

// sendPieces continues the body of the response. It does not retain pieces.
func (r *request) sendPieces(pieces [][]byte) error {
	if r.canGather() && sumSizes(pieces) >= minGatheredBytes {
		return r.stream.gatherPieces(pieces)
	}
	return r.stream.writePieces(pieces)
}

// canGather reports whether the pieces of a body reach the socket unchanged. Package httpserver must see the writes of an unauthenticated request.
func (r *request) canGather() bool {
	return r.identity.AccessKeyID != "" && r.stream.socket != nil && r.http.TLS == nil && r.stream.session == nil
}

func sumSizes(pieces [][]byte) (size int) {
	for _, piece := range pieces {
		size += len(piece)
	}
	return size
}
