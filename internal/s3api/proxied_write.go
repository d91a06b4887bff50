package s3api

import (
	"context"
	"errors"
	"slices"
	"time"

	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/cluster/ticket"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/s3api/admission"
	"shardwalk/internal/store/object"
)

const (
	// minTicketBytes is the memory of a prepared write without its body.
	minTicketBytes = 64 << 10
	// inlineBodyFactor covers the buffer of an inline body, with its parity and the shard that is being sent.
	inlineBodyFactor = 4
)

// reservingOperations have no effect before a write of the register has reserved its counter, and has then asked for a ticket.
var reservingOperations = []string{"PutObject", "CopyObject", "UploadPart", "UploadPartCopy", "CompleteMultipartUpload", "DeleteObject", deleteObjectsName}

// proxiedClient is the liveness.Relay of an authenticated request.
type proxiedClient struct {
	*ticket.Session
	identity *sigv4.Identity
	// exchangeSlot precedes each wait for a ticket, on the goroutine that owns the slot.
	exchangeSlot func()
	// A write counts toward the limit of writes from the return of its ticket until releaseCount, which is otherwise nil.
	// It does not wait for that limit, because the ticket says that its client is waiting now (I10).
	writes       *admission.Pool
	releaseCount func()
}

// stopCounting does nothing if c is nil.
func (c *proxiedClient) stopCounting() {
	if c != nil && c.releaseCount != nil {
		c.releaseCount()
		c.releaseCount = nil
	}
}

// QueryClient implements liveness.Relay. A ticket is valid only while the access key of its write is (I14).
func (c *proxiedClient) QueryClient(ctx context.Context, maxUnconfirmedTime time.Duration) (liveness.Status, error) {
	c.stopCounting()
	c.exchangeSlot()
	status, err := c.Session.QueryClient(ctx, maxUnconfirmedTime)
	if errors.Is(err, ticket.ErrUnreadBody) {
		return status, newBadRequest("InvalidRequest", "The operation takes no body, and %v.", err)
	} else if err != nil || status.IsClosed {
		return status, err
	}
	c.releaseCount = c.writes.CountWithoutSlot()
	return status, c.identity.Revalidate(ctx)
}

// newProxiedContext returns ctx with a client whose stopCounting the caller must call, or nil unless r is a proxy's write.
func (h *Handler) newProxiedContext(ctx context.Context, r *request, exchangeSlot func()) (context.Context, *proxiedClient) {
	if r.stream.session == nil {
		return ctx, nil
	}
	client := &proxiedClient{Session: r.stream.session, identity: &r.identity, exchangeSlot: exchangeSlot, writes: h.smallWrites}
	return liveness.NewContext(ctx, client), client
}

// exchangeSlot releases held and returns a slot of Handler.tickets for byteCount bytes. It returns held if that pool is full.
//
// A ticket needs a connection, of the node or of a load balancer. If the writes that wait for held had all of those,
// neither they nor the ticket could proceed.
func (h *Handler) exchangeSlot(r *request, held *admission.Slot, byteCount int64) *admission.Slot {
	if held.GetPool() == h.tickets || held.GetPool() == h.documents {
		return held
	}
	acquired, err := r.waitForSlot(r.ctx, h.tickets, byteCount, false)
	if err != nil {
		return held
	}
	held.Release()
	return acquired
}

// estimatePreparedBytes returns the memory that the write holds while it waits for its ticket.
func (r *request) estimatePreparedBytes() int64 {
	switch size := r.getBodySize(); {
	case size < 0 || r.http.Header[copySourceHeader] != nil:
		return minTicketBytes + inlineBodyFactor*object.MaxInlineSize
	case size > object.MaxInlineSize:
		return minTicketBytes
	default:
		return minTicketBytes + inlineBodyFactor*size
	}
}

// beginProxiedWrite precedes an admitted operation. If a proxy may repeat the request, it ensures that a ticket returns before any effect.
func (h *Handler) beginProxiedWrite(r *request) error {
	if r.http.Header[ticket.OutdatedProxyHeader] != nil && !r.operation.isRead() && !r.operation.isListing() {
		return newBadRequest("InvalidRequest", "%s", ticket.OutdatedProxyMessage)
	}
	if r.stream.session == nil {
		return nil
	}
	r.ctx, r.proxiedClient = h.newProxiedContext(r.ctx, r, func() {
		r.slotMutex.Lock()
		defer r.slotMutex.Unlock()
		r.stream.limitedSlot = nil
		for index, held := range r.slots {
			r.slots[index] = h.exchangeSlot(r, held, r.estimatePreparedBytes())
		}
	})
	if size := r.http.ContentLength; slices.Contains(reservingOperations, r.operation.name) || size < 0 || size > ticket.MaxRepeatableBytes {
		return nil
	}
	status, err := liveness.QueryClient(r.ctx, ticket.NoProbe)
	if status.IsClosed {
		return errClientClosed
	} else if err != nil || !r.holdsSlot(h.tickets) {
		return err
	}
	// All work of the operation is still to come, and the limit of its own pool applies to that.
	r.proxiedClient.stopCounting()
	r.releaseSlots()
	r.isReadmitted = true
	defer func() { r.isReadmitted = false }()
	return h.admitRequest(r, r.getBodySize())
}
