package presence

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

// proxyConnection is a connection on which each request arrives without a delay.
type proxyConnection struct {
	requestTracker
	clock        ProxyClock
	responseTime time.Time
	silence      time.Duration
}

func (c *proxyConnection) BeginRequest(proxySilence time.Duration, _ bool) { c.silence = proxySilence }
func (c *proxyConnection) RecordSilenceStart()                             {}
func (c *proxyConnection) EndRequest()                                     {}
func (c *proxyConnection) Observe() Status {
	return Status{Silence: c.silence, UnconfirmedTime: time.Since(c.responseTime)}
}

func (c *proxyConnection) RecordProxyReceiveTime(receiveTime time.Duration) time.Duration {
	return c.clock.RecordResponse(c.responseTime, receiveTime)
}

func TestSilenceIncludesTheDelayOfARequestButNotOfThePreviousResponse(t *testing.T) {
	const second = time.Second
	synctest.Test(t, func(t *testing.T) {
		connection, origin := new(proxyConnection), time.Now()
		for index, step := range []struct{ responseDelay, nodeClockLoss, idleTime, requestDelay, expectedSilence time.Duration }{
			{idleTime: second},
			{responseDelay: 2 * second, idleTime: second, expectedSilence: second / clockDriftDivisor},
			{responseDelay: 3 * second, requestDelay: second, expectedSilence: second + 4*second/clockDriftDivisor},
			{requestDelay: 2 * second, expectedSilence: 2 * second},
			// The node's clock has stood still, which looks like a slow response.
			{nodeClockLoss: 10 * second, requestDelay: 2 * second, idleTime: maxProxySampleAge, expectedSilence: 2 * second},
			// The earlier samples have expired.
			{responseDelay: 2 * second, expectedSilence: 2 * second},
		} {
			origin, connection.responseTime = origin.Add(-step.nodeClockLoss), time.Now()
			time.Sleep(step.responseDelay)
			request := httptest.NewRequestWithContext(NewContext(t.Context(), connection), http.MethodPut, "/bucket/key", nil)
			request.Header.Set(SilenceHeader, "0")
			request.Header.Set(OffsetHeader, fmt.Sprint(request.RemoteAddr, " ", -step.idleTime.Milliseconds()))
			request.Header.Set(ReceiveTimeHeader, fmt.Sprint(request.RemoteAddr, " ", time.Since(origin).Milliseconds(), " ", step.responseDelay.Milliseconds()))
			time.Sleep(step.idleTime + step.requestDelay)
			TrackRequests(http.NotFoundHandler()).ServeHTTP(httptest.NewRecorder(), request)
			if connection.silence != step.expectedSilence {
				t.Errorf("step %d: expected a silence of %v, actual %v", index, step.expectedSilence, connection.silence)
			}
		}
	})
}
