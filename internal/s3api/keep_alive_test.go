package s3api

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

// The first keep-alive suspends the slot that the wait for a ticket releases. Only the race detector sees the lack of an order.
func TestKeepAliveIsOrderedWithTheExchangeOfASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		exchanged := make(chan bool, 1)
		var handler *Handler
		handler = newTestHandler(1, func(r *request) error {
			stop := r.keepAlive()
			time.Sleep(keepAliveInterval)
			r.proxiedClient.exchangeSlot()
			stop()
			exchanged <- r.holdsSlot(handler.tickets)
			return nil
		})
		startProxiedWrite(t, wrapWithTickets(t, handler), httptest.NewRequest(http.MethodPost, "/bucket/key?uploadId=1", nil))
		if !<-exchanged {
			t.Error("the write holds no slot of the tickets")
		}
	})
}
