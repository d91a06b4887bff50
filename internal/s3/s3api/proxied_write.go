package s3api

import (
	"context"
	"errors"
	"slices"
	"time"

	"shardwalk/internal/cluster/presence"
	"shardwalk/internal/cluster/ticket"
	"shardwalk/internal/s3/sigv4"
)

// outdatedProxyHeader is in every write of a proxy of 0.3.2 or earlier.
const outdatedProxyHeader = "X-Shardwalk-Silence-Ms"

// reservingOperations have no effect before a write of the register has reserved its counter, and has then asked for a ticket.
var reservingOperations = []string{"PutObject", "CopyObject", "UploadPart", "UploadPartCopy", "CompleteMultipartUpload", "DeleteObject", deleteObjectsName}

// proxiedClient is the presence.Relay of an authenticated request.
type proxiedClient struct {
	*ticket.Session
	identity *sigv4.Identity
}

// QueryClient implements presence.Relay. A ticket is valid only while the access key of its write is (I14).
func (c proxiedClient) QueryClient(ctx context.Context, maxUnconfirmedTime time.Duration) (presence.Status, error) {
	status, err := c.Session.QueryClient(ctx, maxUnconfirmedTime)
	if errors.Is(err, ticket.ErrUnreadBody) {
		return status, newBadRequest("InvalidRequest", "The operation takes no body, and %v.", err)
	} else if err != nil || status.IsClosed {
		return status, err
	}
	return status, c.identity.Revalidate(ctx)
}

// beginProxiedWrite precedes an admitted operation. If a proxy may repeat the request, it ensures that a ticket returns before any effect.
func (r *request) beginProxiedWrite() error {
	if r.http.Header[outdatedProxyHeader] != nil && !r.operation.isRead() && !r.operation.isListing() {
		return newBadRequest("InvalidRequest", "This write comes from a `shardwalk proxy` of 0.3.2 or earlier, through which it could replace a later write. "+
			"Upgrade that proxy to the release of the nodes.")
	}
	if r.stream.session == nil {
		return nil
	}
	r.ctx = presence.NewContext(r.ctx, proxiedClient{r.stream.session, &r.identity})
	if size := r.http.ContentLength; slices.Contains(reservingOperations, r.operation.name) || size < 0 || size > ticket.MaxRepeatableBytes {
		return nil
	}
	status, err := presence.QueryClient(r.ctx, ticket.NoProbe)
	if status.IsClosed {
		return errClientClosed
	}
	return err
}
