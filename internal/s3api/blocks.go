package s3api

import (
	"cmp"
	"errors"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/tinylib/msgp/msgp"

	"shardwalk/internal/listing/blockapi"
	"shardwalk/internal/listing/blockserver"
	"shardwalk/internal/listing/token"
	"shardwalk/internal/s3/sigv4"
)

// maxPooledFrameBytes keeps rare large replies out of framePool.
const maxPooledFrameBytes = 1 << 20

var framePool = sync.Pool{New: func() any { return new([]byte) }}

func (r *request) parseBlockOperation() (blockapi.Operation, error) {
	if version := r.query.Get(blockapi.VersionParameter); version != blockapi.Version {
		return "", newNotImplemented("Version %.20q of the block API", version)
	}
	return blockapi.Operation(r.query.Get(blockapi.OperationParameter)), nil
}

func (r *request) isWatch() bool {
	return r.operation.selector == blockapi.VersionParameter && blockapi.Operation(r.query.Get(blockapi.OperationParameter)) == blockapi.OperationWatch
}

// describeCluster serves the one operation of the block API that names no bucket.
func (h *Handler) describeCluster(r *request) error {
	operation, err := r.parseBlockOperation()
	if err != nil {
		return err
	}
	if operation != blockapi.OperationDescribe {
		return newInvalidArgument("The block API has no operation %.40q without a bucket.", operation)
	}
	description := &blockapi.Description{
		TimeMillis: time.Now().UnixMilli(), MaxSkewMillis: h.options.Verifier.GetMaxSkew().Milliseconds(), EndpointNames: h.options.Hosts.ListDomains(),
	}
	if h.options.ListNodeEndpoints != nil {
		description.NodeEndpoints = h.options.ListNodeEndpoints()
	}
	if h.options.Blocks != nil {
		description.Node = new(h.options.Blocks.GetNodeIndex())
	}
	return r.writeFrame(description)
}

func (h *Handler) serveBlockAPI(r *request) error {
	call := &blockserver.Call{BucketName: r.bucket, Prefix: r.query.Get("prefix"), KeyValidUntil: r.identity.ValidUntil}
	var err error
	if call.Operation, err = r.parseBlockOperation(); err != nil {
		return err
	}
	// The router has required only the permission to read some prefix, which is all that a report needs.
	if call.Operation == blockapi.OperationReport {
		call.ReadablePrefixes = r.identity.Permissions.ListPrefixes(r.bucket, sigv4.ReadOnly)
	} else if err := r.checkPermission(listPermission); err != nil {
		return err
	}
	if r.http.ContentLength != 0 {
		if call.Body, err = h.readDocument(r, checksumClaim{}, 0); err != nil {
			return err
		}
	}
	return h.limitResponse(func(r *request) error { return h.serveBlockCall(r, call) })(r)
}

func (h *Handler) serveBlockCall(r *request, call *blockserver.Call) error {
	switch reply, err := h.options.Blocks.Serve(r.ctx, call); {
	case errors.Is(err, blockapi.ErrInvalidMessage) || errors.Is(err, token.ErrInvalid):
		return newInvalidArgument("%v.", err)
	case errors.Is(err, blockserver.ErrDisabled) || errors.Is(err, blockserver.ErrOutdatedProxy):
		return newError(http.StatusNotImplemented, "NotImplemented", "%v.", err)
	case err != nil:
		return err
	default:
		return r.writeFrame(reply)
	}
}

func (r *request) writeFrame(message msgp.Marshaler) error {
	buffer := framePool.Get().(*[]byte)
	defer framePool.Put(buffer)
	frame, err := blockapi.AppendFrame((*buffer)[:0], message)
	if err := cmp.Or(err, r.countResponse(len(frame))); err != nil {
		return err
	}
	if cap(frame) <= maxPooledFrameBytes {
		*buffer = frame
	}
	r.header["Content-Type"], r.header["Cache-Control"] = []string{blockapi.ContentType}, []string{"no-store"}
	r.header["Content-Length"] = []string{strconv.Itoa(len(frame))}
	r.writeStatus(http.StatusOK)
	_, err = r.stream.Write(frame)
	return err
}
