package presence

import (
	"fmt"
	"net/http"
	"time"
)

// ReceiveTimeHeader holds the local address of a proxy's connection and two numbers of milliseconds: when that connection last
// received data, by the proxy's monotonic clock, and an upper bound on the time for which that data was on its way.
const ReceiveTimeHeader = "X-Shardwalk-Receive-Time"

const (
	// A sample of a proxy's clock loses 1/clockDriftDivisor of its age, and counts for at most maxProxySampleAge.
	clockDriftDivisor = 100
	maxProxySampleAge = time.Minute
)

// ProxyClock measures by how much a response to a proxy took longer than an earlier one on the same connection. OffsetHeader
// refers to the arrival of that response, and the node knows only its departure. The zero value has no sample.
type ProxyClock struct {
	// sendTime and receiveTime belong to the fastest recent response, or to the handshake.
	sendTime    time.Time
	receiveTime time.Duration
}

// RecordResponse returns a lower bound on the delay of data that left at sendTime or later, and arrived at receiveTime of the proxy's clock.
// The earlier data cannot have arrived before it left, so whatever the proxy's interval exceeds the node's by is a delay.
func (c *ProxyClock) RecordResponse(sendTime time.Time, receiveTime time.Duration) (minDelay time.Duration) {
	if age := sendTime.Sub(c.sendTime); !c.sendTime.IsZero() && age <= maxProxySampleAge {
		if minDelay = receiveTime - c.receiveTime - age - age/clockDriftDivisor; minDelay > 0 {
			return minDelay
		}
	}
	c.sendTime, c.receiveTime = sendTime, receiveTime
	return 0
}

// measureResponseDelay returns a lower bound on the delay of the connection's previous response. The proxy's upper
// bound keeps a clock that stood still, as in a suspended machine, from affecting the requests after quick exchanges.
func measureResponseDelay(request *http.Request, tracker requestTracker) time.Duration {
	header := request.Header.Get(ReceiveTimeHeader)
	if header == "" {
		return 0
	}
	var address string
	var receiveMillis, maxDelayMillis int64
	if _, err := fmt.Sscan(header, &address, &receiveMillis, &maxDelayMillis); err != nil || !isProxyPeer(request, address) {
		return 0
	}
	return max(0, min(tracker.RecordProxyReceiveTime(time.Duration(receiveMillis)*time.Millisecond), time.Duration(maxDelayMillis)*time.Millisecond))
}
