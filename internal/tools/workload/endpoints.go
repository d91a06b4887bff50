package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
)

// failureCooldown is how long an endpoint is avoided after a network error.
const failureCooldown = 200 * time.Millisecond

// endpointPool spreads requests over the endpoints with the fewest requests in
// flight. With a uniform choice, one paused node would soon block every client.
type endpointPool struct {
	clients []*s3client.Client

	mutex          sync.Mutex // guards the fields below
	inFlightCounts []int
	failureTimes   []time.Time
}

func newEndpointPool(clients []*s3client.Client) *endpointPool {
	return &endpointPool{clients: clients, inFlightCounts: make([]int, len(clients)), failureTimes: make([]time.Time, len(clients))}
}

func (p *endpointPool) acquireEndpoint() int {
	const cooldownPenalty = 1 << 20
	order := rand.Perm(len(p.clients))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	best, bestLoad := -1, 0
	for _, index := range order {
		load := p.inFlightCounts[index]
		if time.Since(p.failureTimes[index]) < failureCooldown {
			load += cooldownPenalty
		}
		if best < 0 || load < bestLoad {
			best, bestLoad = index, load
		}
	}
	p.inFlightCounts[best]++
	return best
}

func (p *endpointPool) releaseEndpoint(index int, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.inFlightCounts[index]--
	if err != nil && s3client.GetStatusCode(err) == 0 {
		p.failureTimes[index] = time.Now()
	}
}

type exemptionKey struct{}

// ExemptRequests returns a context whose requests are exempt from the expectation of their phase. Their results are still checked.
func ExemptRequests(ctx context.Context) context.Context {
	return context.WithValue(ctx, exemptionKey{}, true)
}

// sendFunc sends one request.
type sendFunc func(ctx context.Context, client *s3client.Client) error

// sendRequest sends one request to an endpoint that the pool selects.
func (w *Workload) sendRequest(ctx context.Context, send sendFunc) (history.Request, error) {
	ctx, cancel := context.WithTimeout(ctx, w.config.RequestTimeout)
	defer cancel()
	endpoint := w.endpoints.acquireEndpoint()
	request, err := w.sendRequestTo(ctx, endpoint, send)
	w.endpoints.releaseEndpoint(endpoint, err)
	return request, err
}

// sendRequestTo sends one request to endpoint, with no timeout of its own.
func (w *Workload) sendRequestTo(ctx context.Context, endpoint int, send sendFunc) (history.Request, error) {
	request := history.Request{Endpoint: endpoint, Call: w.GetElapsedTime(), MayFail: ctx.Value(exemptionKey{}) != nil}
	err := send(ctx, w.endpoints.clients[endpoint])
	request.Return = w.GetElapsedTime()
	if err != nil {
		request.Error, request.Status = err.Error(), s3client.GetStatusCode(err)
	}
	return request, err
}
