package s3client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"shardwalk/internal/system/timing"
)

const (
	// AvailablePath is that of a health check. Another store refuses it with a 4xx, which counts as available.
	AvailablePath = "/-/available"
	// CheckTimeout is the wait after which a health check counts as silent.
	CheckTimeout  = 2 * time.Second
	checkInterval = 500 * time.Millisecond
	// minSweepInterval is the least time between two checks of all endpoints.
	minSweepInterval = 5 * time.Second
)

// healthMonitor checks the endpoints that have failed or that a request waits for, and sends nothing otherwise. An endpoint is
// avoided until a check succeeds, so no request is spent on finding out (journal/decisions/cluster/failover.md).
type healthMonitor struct {
	lifetime  context.Context
	cancel    context.CancelFunc
	transport http.RoundTripper
	onChange  func(endpoint string, err error)
	states    []endpointHealth
	sweepTime atomic.Pointer[time.Time]
}

type endpointHealth struct {
	isChecking atomic.Bool
	// silentCount is the number of consecutive checks that timed out or found no route. A node that refuses connections is not
	// silent: either it is finishing its requests before it stops, or its connections fail by themselves.
	silentCount atomic.Int32
}

// EnableHealthChecks precedes the first request and WithClients. The checks end with lifetime or Close. transport defaults to
// that of a client. onChange, which may be nil, receives the first failure of an endpoint, and nil at its recovery.
func (g *EndpointGroup) EnableHealthChecks(lifetime context.Context, transport http.RoundTripper, onChange func(endpoint string, err error)) {
	g.health = &healthMonitor{transport: cmp.Or(transport, g.Clients[0].transport), onChange: onChange, states: make([]endpointHealth, len(g.Clients))}
	g.health.lifetime, g.health.cancel = context.WithCancel(lifetime)
}

// StartChecks checks an endpoint, in the background, until it is available. It does nothing unless health checks are enabled.
func (g *EndpointGroup) StartChecks(index int) {
	if g.health != nil && g.health.states[index].isChecking.CompareAndSwap(false, true) {
		go func() {
			defer g.health.states[index].isChecking.Store(false)
			g.runChecks(index)
		}()
	}
}

// CheckIfSlow starts the checks of an endpoint unless the caller, whose request it serves, calls stop soon.
func (g *EndpointGroup) CheckIfSlow(index int) (stop func() bool) {
	if g.health == nil {
		return func() bool { return false }
	}
	return time.AfterFunc(checkInterval, func() { g.StartChecks(index) }).Stop
}

// GetSilentCount returns the number of consecutive checks that the endpoint has not answered.
func (g *EndpointGroup) GetSilentCount(index int) int {
	return int(g.health.states[index].silentCount.Load())
}

func (g *EndpointGroup) runChecks(index int) {
	health := g.health
	for hasFailed := false; ; hasFailed = true {
		endpoint, startTime := g.Clients[index].Endpoint(), time.Now()
		err := g.CheckEndpoint(endpoint)
		if health.lifetime.Err() != nil {
			return
		}
		if IsSilence(err) {
			health.states[index].silentCount.Add(1)
		} else {
			health.states[index].silentCount.Store(0)
		}
		if hasFailed != (err != nil) && health.onChange != nil {
			health.onChange(endpoint, err)
		}
		if err == nil {
			g.avoid(index, 0)
			return
		}
		if g.avoid(index, 2*CheckTimeout); !hasFailed && GetStatusCode(err) == 0 {
			g.sweepEndpoints()
		}
		timing.Sleep(health.lifetime, checkInterval-time.Since(startTime))
	}
}

// sweepEndpoints checks every endpoint, because nodes fail by racks.
func (g *EndpointGroup) sweepEndpoints() {
	if last := g.health.sweepTime.Load(); (last == nil || time.Since(*last) >= minSweepInterval) && g.health.sweepTime.CompareAndSwap(last, new(time.Now())) {
		for index := range g.Clients {
			g.StartChecks(index)
		}
	}
}

// IsSilence reports whether the error of a check is a timeout or the lack of a route.
func IsSilence(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH)
}

// CheckEndpoint sends one health check to a URL, which need not be of the group. Health checks must be enabled.
func (g *EndpointGroup) CheckEndpoint(endpoint string) error {
	ctx, cancel := context.WithTimeout(g.health.lifetime, CheckTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint+AvailablePath, nil)
	if err != nil {
		return err
	}
	response, err := g.health.transport.RoundTrip(request)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer response.Body.Close()
	// The status is the answer even if the body is cut off.
	reason, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	if response.StatusCode >= http.StatusInternalServerError {
		return &Error{StatusCode: response.StatusCode, Message: fmt.Sprintf("%.200q", reason)}
	}
	return nil
}
