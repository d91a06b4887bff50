// Package ticket commits a proxy's write in two requests, so that a write that was abandoned at the proxy never replaces a later one (I10).
//
// The gateway prepares the write, reserves its counter, and answers the first request with a ticket. The proxy then
// observes its client, and returns the ticket to any node, which forwards it to the gateway. Only then does the write
// commit. Whatever the client begins after that observation exceeds the reservation, so no delay of either request matters.
// A write has no effect until its first ticket returns, so the proxy may repeat it on another node until then.
//
// Each response is a step: the part of the handler's response that is ready, and the next ticket unless the handler has returned.
package ticket

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math"
	"net/http"
	"time"

	"shardwalk/internal/cluster/liveness"
)

const (
	// WriteHeader asks for tickets. It holds the liveness.Status.Age of the proxy's client in nanoseconds, and whether that
	// client is a load balancer. A node without tickets would commit at once, but it refuses any unsigned x-amz-* header.
	WriteHeader = "X-Amz-Shardwalk-Write"
	// StepHeader marks each response of a node to a write or a ticket, except the 503 of one that has failed to forward a
	// ticket, which the proxy then repeats. It is FinalStep, RefusedStep, or a ticket followed
	// by the liveness.Status.UnconfirmedTime, in nanoseconds, above which the proxy probes its client.
	StepHeader = "X-Shardwalk-Step"
	// FinalStep marks the end of the handler's response.
	FinalStep = "final"
	// RefusedStep marks a ticket that is invalid or has expired. The body has the cause.
	RefusedStep = "refused"
	// ReturnHeader holds a returned ticket, the digest of its write's signature, and the status of the proxy's client.
	ReturnHeader = "X-Shardwalk-Ticket"

	// OutdatedProxyHeader is in every write of a proxy of 0.3.2 or earlier.
	OutdatedProxyHeader = "X-Shardwalk-Silence-Ms"
	// OutdatedProxyMessage is the refusal of such a write.
	OutdatedProxyMessage = "This write comes from a `shardwalk proxy` of 0.3.2 or earlier, through which it could replace a later write. " +
		"Upgrade that proxy to the release of the nodes."

	// PendingStatusCode is the status of a step that precedes the handler's status line.
	PendingStatusCode = http.StatusAccepted
	// MaxRepeatableBytes is the largest body that a proxy may send to a second node after the first has read it.
	MaxRepeatableBytes = 64 << 10
	// StepInterval bounds the time until the next step, once the gateway has read the body.
	StepInterval = 5 * time.Second
	// NoProbe is the limit on liveness.Status.UnconfirmedTime that needs no probe.
	NoProbe = time.Duration(math.MaxInt64)
)

// Ticket is a gateway's request for the status of the proxy's client.
type Ticket struct {
	Token string
	// MaxUnconfirmedTime is the argument of liveness.ObserveAndProbe.
	MaxUnconfirmedTime time.Duration
}

// RequestTickets marks header, which is that of a write that a proxy forwards for a client of age clientAge.
func RequestTickets(header http.Header, clientAge time.Duration) {
	header[WriteHeader] = []string{fmt.Sprintf("%d %t", clientAge, header["X-Forwarded-For"] != nil)}
}

// ParseStep returns the ticket in the header of a response, and false if there is none.
func ParseStep(header http.Header) (next Ticket, hasTicket bool) {
	step := header.Get(StepHeader)
	if step == FinalStep {
		return next, false
	}
	_, err := fmt.Sscan(step, &next.Token, &next.MaxUnconfirmedTime)
	return next, err == nil
}

// NewReturnHeader returns the header of the request that returns t, which is a ticket of write. The proxy must have
// observed status after it received t.
func (t Ticket) NewReturnHeader(write *http.Request, status liveness.Status) http.Header {
	return http.Header{ReturnHeader: {fmt.Sprintf("%s %s %t %d %d", t.Token, digestSignature(write), status.IsClosed, status.ClientWaitTime, status.UnconfirmedTime)}}
}

// digestSignature identifies the signature of write, and with it the access key and the request that it has authorized.
// A proxy forwards the writes of keys whose secrets it lacks, so it cannot sign a ticket with them.
func digestSignature(write *http.Request) string {
	query := write.URL.Query()
	digest := sha256.Sum256([]byte(write.Header.Get("Authorization") + "\n" + query.Get("X-Amz-Signature") + "\n" + query.Get("Signature")))
	return hex.EncodeToString(digest[:])
}
