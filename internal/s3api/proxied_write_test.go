package s3api

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/ticket"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/s3api/admission"
	"shardwalk/internal/store/object"
)

func wrapWithTickets(t *testing.T, handler http.Handler) http.Handler {
	return ticket.NewServer(t.Context(), ticket.Options{Mux: new(rpc.Mux), Logger: slog.Default()}).WrapHandler(handler)
}

// startProxiedWrite sends write, which must get a ticket, and returns the function that returns that ticket.
func startProxiedWrite(t *testing.T, node http.Handler, write *http.Request) (returnTicket func() *httptest.ResponseRecorder) {
	t.Helper()
	response := httptest.NewRecorder()
	ticket.RequestTickets(signRequest(t, write, "admin").Header, 0)
	node.ServeHTTP(response, write)
	next, hasTicket := ticket.ParseStep(response.Header())
	if !hasTicket {
		t.Fatalf("%s %s got no ticket: %d %s", write.Method, write.URL, response.Code, response.Body)
	}
	return func() *httptest.ResponseRecorder {
		request, response := httptest.NewRequest(http.MethodPost, "/", nil), httptest.NewRecorder()
		request.Header = next.NewReturnHeader(write, liveness.Status{})
		node.ServeHTTP(response, request)
		return response
	}
}

func commitAfterTicket(r *request) error {
	if status, err := liveness.QueryClient(r.ctx, ticket.NoProbe); err != nil {
		return err
	} else if status.IsClosed {
		return errClientClosed
	}
	return r.writeBody(http.StatusOK, nil)
}

func TestOperationWithoutAReservationRunsOnlyAfterItsTicket(t *testing.T) {
	bodies := make(chan string, 1)
	handler := newTestHandler(1, func(r *request) error {
		body, err := io.ReadAll(&r.stream)
		bodies <- string(body)
		return err
	})
	node := wrapWithTickets(t, handler)
	for _, tested := range handler.operations {
		if tested.isRead() || tested.isListing() || slices.Contains(reservingOperations, tested.name) {
			continue
		}
		target := "/bucket"
		if tested.resource == objectResource {
			target += "/key"
		}
		returnTicket := startProxiedWrite(t, node, httptest.NewRequest(tested.method, target+"?"+tested.selector, strings.NewReader("body")))
		if len(bodies) > 0 {
			t.Fatalf("%s ran before its ticket returned", tested.name)
		}
		if response := returnTicket(); response.Code != http.StatusOK || <-bodies != "body" {
			t.Errorf("%s lost its body, or got status %d", tested.name, response.Code)
		}
	}
}

func TestTicketEndsWithItsAccessKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := sigv4.StaticKeys{"admin": {Secret: testSecret, Permissions: sigv4.Permissions{Admin: true}}}
		handler := newTestHandler(1, commitAfterTicket)
		handler.options.Verifier = sigv4.NewVerifier(sigv4.Options{Keys: expiringKeys{keys}})
		returnTicket := startProxiedWrite(t, wrapWithTickets(t, handler), httptest.NewRequest(http.MethodDelete, "/bucket/key", nil))
		clear(keys)
		time.Sleep(2 * time.Second)
		if response := returnTicket(); response.Code != http.StatusForbidden {
			t.Errorf("expected 403, actual %d %s", response.Code, response.Body)
		}
	})
}

// Handler.tickets is full, so each write keeps its ordinary slot.
func TestWithheldTicketDoesNotExcludeOtherWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newTestHandler(1, commitAfterTicket)
		if _, err := handler.tickets.Acquire(t.Context(), admission.Flow{}, time.Time{}, 2*handler.tickets.CapacityBytes, false); err != nil {
			t.Fatal(err)
		}
		node := wrapWithTickets(t, handler)
		returnWithheld := startProxiedWrite(t, node, httptest.NewRequest(http.MethodDelete, "/bucket/key", nil))
		returnNext := startProxiedWrite(t, node, httptest.NewRequest(http.MethodDelete, "/bucket/key", nil))
		if next, withheld := returnNext(), returnWithheld(); next.Code != http.StatusOK || withheld.Code != http.StatusServiceUnavailable {
			t.Errorf("expected 200 and 503, actual %d and %d", next.Code, withheld.Code)
		}
	})
}

// The writes that wait for a slot may have every connection, so a ticket may return only after all of them.
func TestWriteThatWaitsForItsTicketDelaysNoOtherWrite(t *testing.T) {
	for _, size := range []int{0, object.MaxSmallBodySize + 1, object.MaxInlineSize + 1} {
		synctest.Test(t, func(t *testing.T) {
			handler := newTestHandler(1, func(r *request) error {
				if _, err := io.Copy(io.Discard, &r.stream); err != nil {
					return err
				}
				return commitAfterTicket(r)
			})
			node, start := wrapWithTickets(t, handler), time.Now()
			var returnTickets []func() *httptest.ResponseRecorder
			for range 20 {
				returnTickets = append(returnTickets, startProxiedWrite(t, node, httptest.NewRequest(http.MethodPut, "/bucket/key", bytes.NewReader(make([]byte, size)))))
			}
			for index, returnTicket := range returnTickets {
				if response := returnTicket(); response.Code != http.StatusOK || time.Since(start) > 0 {
					t.Fatalf("size=%d: write %d got status %d after %v of simulated time", size, index, response.Code, time.Since(start))
				}
			}
			if actual := handler.tickets.GetFreeBytes(); actual != handler.tickets.CapacityBytes {
				t.Errorf("size=%d: only %d bytes of the pool are free after the last write", size, actual)
			}
		})
	}
}

func TestOperationWithoutAReservationRunsInItsOwnPool(t *testing.T) {
	var handler *Handler
	handler = newTestHandler(1, func(r *request) error {
		if !r.holdsSlot(handler.smallWrites) || r.holdsSlot(handler.tickets) {
			t.Error("the operation runs outside the limit of the small writes")
		}
		return r.writeBody(http.StatusOK, nil)
	})
	if response := startProxiedWrite(t, wrapWithTickets(t, handler), httptest.NewRequest(http.MethodPost, "/bucket/key?uploads", nil))(); response.Code != http.StatusOK {
		t.Errorf("expected 200, actual %d %s", response.Code, response.Body)
	}
}

// The proxy's probes do not pass a load balancer before it, and one behind it hides nothing.
func TestOnlyALoadBalancerBeforeTheProxyMakesAWriteForwarded(t *testing.T) {
	node := wrapWithTickets(t, newTestHandler(1, func(r *request) error {
		return r.writeBody(http.StatusOK, fmt.Append(nil, !liveness.GetSigningTime(r.ctx).IsZero()))
	}))
	for _, isBeforeProxy := range []bool{false, true} {
		write, response := signRequest(t, httptest.NewRequest(http.MethodDelete, "/bucket/key", nil), "admin"), httptest.NewRecorder()
		if isBeforeProxy {
			write.Header.Add("X-Forwarded-For", "192.0.2.1")
		}
		ticket.RequestTickets(write.Header, 0)
		write.Header.Add("X-Forwarded-For", "192.0.2.2")
		if node.ServeHTTP(response, write); response.Body.String() != fmt.Sprint(isBeforeProxy) {
			t.Errorf("isBeforeProxy=%t: status %d, body %s", isBeforeProxy, response.Code, response.Body)
		}
	}
}

func TestWriteOfAnOlderProxyIsRefused(t *testing.T) {
	handler := newTestHandler(1, commitAfterTicket)
	for method, expectedText := range map[string]string{http.MethodPut: "Upgrade that proxy", http.MethodDelete: "Upgrade that proxy", http.MethodGet: ""} {
		request, response := signRequest(t, httptest.NewRequest(method, "/bucket/key", nil), "admin"), httptest.NewRecorder()
		request.Header.Set(ticket.OutdatedProxyHeader, "0")
		if handler.ServeHTTP(response, request); (response.Code == http.StatusOK) != (expectedText == "") || !strings.Contains(response.Body.String(), expectedText) {
			t.Errorf("%s: status %d, body %s", method, response.Code, response.Body)
		}
	}
}

func TestProxiedCommitCountsTowardTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var handler *Handler
		isAdmitted := func() bool {
			slot, err := handler.smallWrites.Acquire(t.Context(), admission.Flow{}, time.Time{}, 0, false)
			if err == nil {
				slot.Release()
			}
			return err == nil
		}
		isAdmittedDuringCommit := true
		handler = newTestHandler(512, func(r *request) error {
			_, err := liveness.QueryClient(r.ctx, ticket.NoProbe)
			isAdmittedDuringCommit = isAdmitted()
			return cmp.Or(err, r.writeBody(http.StatusOK, nil))
		})
		handler.smallWrites.SetLimit(1)
		returnTicket := startProxiedWrite(t, wrapWithTickets(t, handler), httptest.NewRequest(http.MethodDelete, "/bucket/key", nil))
		isAdmittedBefore := isAdmitted()
		returnTicket()
		if synctest.Wait(); !isAdmittedBefore || isAdmittedDuringCommit || !isAdmitted() {
			t.Errorf("another write was admitted before, during and after the commit: %t, %t, %t", isAdmittedBefore, isAdmittedDuringCommit, isAdmitted())
		}
	})
}
