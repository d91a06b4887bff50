package forward

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/cluster/ticket"
	"shardwalk/internal/s3/sigv4"
)

// This file is the proxy's side of package ticket.

// closeNoticeTimeout bounds the return of a ticket whose client has closed. That only frees the write's slot early.
const closeNoticeTimeout = time.Second

// followSteps returns tickets until the node's response begins. The body of the result returns any further ones.
func (w *write) followSteps(response *http.Response) (*http.Response, error) {
	for {
		next, hasTicket := ticket.ParseStep(response.Header)
		delete(response.Header, ticket.StepHeader)
		if !hasTicket {
			return response, nil
		} else if response.StatusCode != ticket.PendingStatusCode {
			delete(response.Header, "Content-Length")
			response.ContentLength, response.Body = -1, &stepReader{write: w, ReadCloser: response.Body, next: next, hasTicket: true}
			return response, nil
		}
		_ = response.Body.Close() // It is empty.
		var err error
		if response, err = w.returnTicket(next); err != nil {
			return nil, err
		}
	}
}

// returnTicket observes the client, and returns the step after next. It tries the endpoint of that ticket first.
func (w *write) returnTicket(next ticket.Ticket) (*http.Response, error) {
	w.endUpstreamRequest()
	ctx := w.request.Context()
	if w.request.Header["X-Forwarded-For"] != nil {
		ctx = liveness.WithSigningTime(ctx, sigv4.GetSigningTime(w.request.Header))
	}
	status := liveness.ObserveAndProbe(ctx, next.MaxUnconfirmedTime)
	if status.IsClosed {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), closeNoticeTimeout)
		defer cancel()
	}
	response, err := w.tryEndpoints(ctx, stepTimeout, func(ctx context.Context) (*http.Request, error) {
		// The host and the path are those of the write, so a load balancer routes both alike.
		upstream := w.forwarder.newUpstreamRequest(ctx, w.request, w.endpointIndex)
		upstream.Method, upstream.URL.RawQuery, upstream.Header = http.MethodPost, "", next.NewReturnHeader(w.request, status)
		return upstream, nil
	}, func(bool) bool { return !status.IsClosed })
	if err == nil {
		if step := response.Header.Get(ticket.StepHeader); !status.IsClosed && step != "" && step != ticket.RefusedStep {
			return response, nil
		}
		defer response.Body.Close()
		cause, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes)) // The status suffices without it.
		err = fmt.Errorf("HTTP %d: %.200q", response.StatusCode, bytes.TrimSpace(cause))
	}
	if status.IsClosed {
		return nil, errClientClosed
	}
	return nil, fmt.Errorf("the request may or may not have taken effect: %w", err)
}

// stepReader is the body of a response that has begun before its last step, such as that of a long copy.
type stepReader struct {
	// ReadCloser is the body of the current step.
	io.ReadCloser
	write     *write
	next      ticket.Ticket
	hasTicket bool
}

func (r *stepReader) Read(buffer []byte) (int, error) {
	for {
		size, err := r.ReadCloser.Read(buffer)
		if !errors.Is(err, io.EOF) || !r.hasTicket {
			return size, err
		} else if size > 0 {
			return size, nil
		}
		_ = r.Close()                                 // It has been read to its end.
		response, err := r.write.returnTicket(r.next) //nolint:bodyclose // It becomes ReadCloser.
		if err != nil {
			return 0, err
		}
		r.ReadCloser = response.Body
		r.next, r.hasTicket = ticket.ParseStep(response.Header)
	}
}
