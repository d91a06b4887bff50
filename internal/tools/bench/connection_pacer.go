package bench

import (
	"context"
	"runtime"
	"strings"

	"shardwalk/internal/s3/s3client"
)

// The connections that an open loop opens in a second for each core. Either rate takes about a third of a core.
const (
	plainDialsPerCoreSecond = 1500
	tlsDialsPerCoreSecond   = 300
)

// connectionPacer limits the rate at which an open loop opens connections. net/http dials for every request
// that finds no idle connection, and a TLS handshake costs the client ten PUTs, so without a limit a short
// delay makes the client fall behind for seconds (journal/measurements/import-benchmark.md).
type connectionPacer struct {
	// idleTokens has, for each endpoint, one token for each connection without a request.
	idleTokens []chan struct{}
	dialTokens chan struct{}
}

// startConnectionPacer allows up to maxConnections for each client. It issues dial tokens until ctx ends.
func startConnectionPacer(ctx context.Context, clients []*s3client.Client, maxConnections int) *connectionPacer {
	pacer := &connectionPacer{dialTokens: make(chan struct{})}
	for range clients {
		pacer.idleTokens = append(pacer.idleTokens, make(chan struct{}, maxConnections))
	}
	dialsPerCoreSecond := plainDialsPerCoreSecond
	if strings.HasPrefix(clients[0].Endpoint(), "https:") {
		dialsPerCoreSecond = tlsDialsPerCoreSecond
	}
	limiter := newRateLimiter(float64(dialsPerCoreSecond * runtime.GOMAXPROCS(0)))
	go func() {
		defer close(pacer.dialTokens) // This releases every waiting request.
		for limiter.Wait(ctx) == nil {
			select {
			case pacer.dialTokens <- struct{}{}:
			case <-ctx.Done():
			}
		}
	}()
	return pacer
}

// acquire waits until the endpoint has an idle connection, or a new one may be opened.
func (p *connectionPacer) acquire(endpointIndex int) {
	select {
	case <-p.idleTokens[endpointIndex]:
	default:
		select {
		case <-p.idleTokens[endpointIndex]:
		case <-p.dialTokens:
		}
	}
}

func (p *connectionPacer) release(endpointIndex int) {
	select {
	case p.idleTokens[endpointIndex] <- struct{}{}:
	default:
	}
}
