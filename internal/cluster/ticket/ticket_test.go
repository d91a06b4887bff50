package ticket

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
)

// testCluster has two nodes that run serve. Node 0 receives the writes.
type testCluster struct {
	t       *testing.T
	servers []*Server
	serve   http.HandlerFunc
	// commitCount counts the calls of commitAfterTicket that found their client waiting.
	commitCount atomic.Int32
}

func runCluster(t *testing.T, body func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c, network := &testCluster{t: t}, rpctest.NewNetwork(1)
		c.serve = c.commitAfterTicket
		for node := range layout.NodeIndex(2) {
			mux, transport := new(rpc.Mux), network.NewEndpoint(node)
			c.servers = append(c.servers, NewServer(t.Context(), Options{Key: [32]byte{1}, Node: node, Transport: transport, Mux: mux, Logger: slog.Default()}))
			transport.Serve(mux)
		}
		body(t, c)
		time.Sleep(2 * Lifetime)
		if count := len(c.servers[0].listSessions()); count > 0 || !c.servers[0].retainedBytes.TryAcquire(maxRetainedBytes) {
			t.Errorf("%d sessions, or their memory, outlast their lifetime", count)
		}
	})
}

func (c *testCluster) commitAfterTicket(_ http.ResponseWriter, request *http.Request) {
	if status, err := liveness.QueryClient(request.Context(), NoProbe); err == nil && !status.IsClosed {
		c.commitCount.Add(1)
	}
}

func (c *testCluster) sendRequest(node int, request *http.Request) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	c.servers[node].WrapHandler(c.serve).ServeHTTP(response, request)
	return response
}

func newWrite(authorization string) *http.Request {
	write := httptest.NewRequest(http.MethodDelete, "/bucket/key", nil)
	write.Header.Set("Authorization", authorization)
	RequestTickets(write.Header, 0)
	return write
}

func (c *testCluster) requireTicket(response *httptest.ResponseRecorder) Ticket {
	c.t.Helper()
	next, hasTicket := ParseStep(response.Header())
	if !hasTicket {
		c.t.Fatalf("expected a ticket, actual status %d, header %v, body %q", response.Code, response.Header(), response.Body)
	}
	return next
}

func (c *testCluster) startWrite(write *http.Request) Ticket {
	c.t.Helper()
	return c.requireTicket(c.sendRequest(0, write))
}

func (c *testCluster) returnTicket(node int, next Ticket, write *http.Request, status liveness.Status) *httptest.ResponseRecorder {
	request := httptest.NewRequest(http.MethodPost, "/bucket/key", nil)
	request.Header = next.NewReturnHeader(write, status)
	return c.sendRequest(node, request)
}

func (c *testCluster) expectOutcome(response *httptest.ResponseRecorder, expectedStatus int, expectedCommitCount int32) {
	c.t.Helper()
	if synctest.Wait(); response.Code != expectedStatus || c.commitCount.Load() != expectedCommitCount {
		c.t.Errorf("expected status %d and %d commits, actual %d and %d: %s", expectedStatus, expectedCommitCount, response.Code, c.commitCount.Load(), response.Body)
	}
}

func TestWriteCommitsOnceAndOnlyForAWaitingClient(t *testing.T) {
	for node := range 2 {
		runCluster(t, func(_ *testing.T, c *testCluster) {
			write := newWrite("key")
			c.expectOutcome(c.returnTicket(node, c.startWrite(write), write, liveness.Status{IsClosed: true}), http.StatusOK, 0)
			next := c.startWrite(write)
			time.Sleep(Lifetime - time.Second)
			c.expectOutcome(c.returnTicket(node, next, write, liveness.Status{}), http.StatusOK, 1)
			c.expectOutcome(c.returnTicket(node, next, write, liveness.Status{}), http.StatusServiceUnavailable, 1)
			next = c.startWrite(write)
			time.Sleep(Lifetime + time.Second)
			c.expectOutcome(c.returnTicket(node, next, write, liveness.Status{}), http.StatusServiceUnavailable, 1)
		})
	}
}

func TestTicketIsBoundToTheSignatureOfItsWrite(t *testing.T) {
	newPresigned := func(query string) *http.Request {
		write := newWrite("")
		write.URL.RawQuery = query
		return write
	}
	for _, writes := range [][2]*http.Request{
		{newWrite("first"), newWrite("second")},
		{newPresigned("X-Amz-Signature=1"), newPresigned("X-Amz-Signature=2")},
		{newPresigned("Signature=1"), newPresigned("Signature=2")},
	} {
		runCluster(t, func(_ *testing.T, c *testCluster) {
			write, other := writes[0].WithContext(context.Background()), writes[1]
			next := c.startWrite(write)
			c.expectOutcome(c.returnTicket(1, next, other, liveness.Status{}), http.StatusForbidden, 0)
			for _, token := range []string{"", "x", next.Token[:30], "B" + next.Token[1:], next.Token + "AAAA"} {
				c.expectOutcome(c.returnTicket(1, Ticket{Token: token}, write, liveness.Status{}), http.StatusForbidden, 0)
			}
			c.expectOutcome(c.returnTicket(1, next, write, liveness.Status{}), http.StatusOK, 1)
		})
	}
}

// The proxy observed its client before the second query began, so a repeat of the first ticket must not answer that.
func TestTicketAnswersOnlyTheQueriesThatPrecedeIt(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.serve = func(writer http.ResponseWriter, request *http.Request) {
			var keys sync.WaitGroup
			for index := range 4 {
				keys.Go(func() {
					time.Sleep(time.Duration(index) * time.Millisecond)
					if status, _ := liveness.QueryClient(request.Context(), time.Duration(10-index)*time.Second); status.ClientWaitTime == time.Duration(min(index, 1))*time.Hour {
						c.commitCount.Add(1)
					}
				})
			}
			keys.Wait()
		}
		write := newWrite("key")
		first := c.startWrite(write)
		time.Sleep(time.Second)
		second := c.requireTicket(c.returnTicket(0, first, write, liveness.Status{}))
		repeat := c.returnTicket(1, first, write, liveness.Status{})
		c.expectOutcome(repeat, PendingStatusCode, 1)
		if first.MaxUnconfirmedTime != 10*time.Second || second.MaxUnconfirmedTime != 7*time.Second || c.requireTicket(repeat) != second {
			t.Errorf("unexpected tickets %v, %v and %v", first, second, c.requireTicket(repeat))
		}
		c.expectOutcome(c.returnTicket(1, second, write, liveness.Status{ClientWaitTime: time.Hour}), http.StatusOK, 4)
	})
}

func TestExtrapolationCountsTheDelayOfATicket(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.serve = func(writer http.ResponseWriter, request *http.Request) {
			before := liveness.ExtrapolateStatus(request.Context())
			c.commitAfterTicket(writer, request)
			after := liveness.ExtrapolateStatus(request.Context())
			fmt.Fprint(writer, before.UnconfirmedTime == NoProbe, after.ClientWaitTime, after.UnconfirmedTime)
		}
		write := newWrite("key")
		next := c.startWrite(write)
		time.Sleep(10 * time.Second)
		if actual := c.returnTicket(0, next, write, liveness.Status{ClientWaitTime: time.Second, UnconfirmedTime: 2 * time.Second}).Body.String(); actual != "true 11s 12s" {
			t.Errorf("unexpected bounds %q", actual)
		}
	})
}

func TestResponsesOfUnreturnedTicketsHaveBoundedMemory(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.serve = func(writer http.ResponseWriter, _ *http.Request) {
			time.Sleep(StepInterval + time.Second)
			_, _ = writer.Write(make([]byte, maxStepBytes))
		}
		const expectedCount = maxRetainedBytes / (maxStepBytes + sessionBytes)
		write := newWrite("key")
		first := c.startWrite(write)
		time.Sleep(2 * time.Second)
		for range 2 * expectedCount {
			go c.sendRequest(0, write)
		}
		time.Sleep(2 * StepInterval)
		if actual := len(c.servers[0].listSessions()); actual != expectedCount {
			t.Errorf("expected %d sessions, actual %d", expectedCount, actual)
		}
		if response := c.returnTicket(1, first, write, liveness.Status{}); response.Body.Len() != maxStepBytes {
			t.Errorf("the retained response has status %d and %d bytes", response.Code, response.Body.Len())
		}
	})
}

func TestDrainWaitsForTicketsThatReturnInTime(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		write, start := newWrite("key"), time.Now()
		next := c.startWrite(write)
		c.startWrite(write)
		time.AfterFunc(MinLifetime/2, func() { c.returnTicket(1, next, write, liveness.Status{}) })
		c.servers[0].Drain(t.Context())
		if duration := time.Since(start); c.commitCount.Load() != 1 || duration > MinLifetime+time.Second {
			t.Errorf("%d commits after a drain of %v of simulated time", c.commitCount.Load(), duration)
		}
	})
}
