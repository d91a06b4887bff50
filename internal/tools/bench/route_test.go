package bench

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/s3/s3client/s3test"
	"shardwalk/internal/testkit/slowtest"
)

func TestProxiedRouteSendsOnlyListingsToTheProxy(t *testing.T) {
	fixture, options := newFixture(t), getTestWaveOptions()
	clients, _ := fixture.store.StartEndpoints(t, 1)
	options.StartProxy = func(context.Context) (*Proxy, error) {
		return &Proxy{Client: clients[0], Stop: func() float64 { return 7 }}, nil
	}
	result := fixture.runWave(t, options)
	requireValid(t, result)
	proxy := result.Endpoints[len(fixture.target.Clients)]
	if proxy.Latency.Count != result.Latency.Count || proxy.WriteLatency.Count != 0 || result.Proxies[0].PeakResidentMiB != 7 {
		t.Fatalf("the proxy got %d of %d pages and %d writes, with usage %+v", proxy.Latency.Count, result.Latency.Count, proxy.WriteLatency.Count, result.Proxies)
	}
}

func TestClientWaitsUntilEveryClientOfItsRunHasFinished(t *testing.T) {
	slowtest.SkipIfShort(t)
	fixture := newFixture(t)
	var listCount atomic.Int64
	fixture.store.SetHooks(s3test.Hooks{Intercept: func(_ http.ResponseWriter, request *http.Request) bool {
		if request.URL.Query().Has("list-type") {
			listCount.Add(1)
		}
		return false
	}})
	for _, runName := range []string{"first", "second"} { // The objects of the first run must not count for the second.
		finished := make(chan error, 1)
		listCount.Store(0)
		go func() {
			finished <- waitForOtherClients(t.Context(), fixture.target, ClientShare{Index: 0, Count: 2, RunName: runName}, phaseFinished, 0)
		}()
		for listCount.Load() < 2 {
			select {
			case err := <-finished:
				t.Fatalf("client 0 stopped waiting before client 1 finished: %v", err)
			case <-time.After(10 * time.Millisecond):
			}
		}
		if err := waitForOtherClients(t.Context(), fixture.target, ClientShare{Index: 1, Count: 2, RunName: runName}, phaseFinished, 0); err != nil {
			t.Fatal(err)
		}
		if err := <-finished; err != nil {
			t.Fatal(err)
		}
	}
}

func TestNightReportsTheWaitOfEveryPass(t *testing.T) {
	fixture, options := newFixture(t), getTestScenarioOptions()
	options.ObjectCount, options.Wave.Duration, options.Wave.Stagger = 1200, 0, 100*time.Millisecond
	report, err := findScenario("night").Run(t.Context(), fixture.target, options)
	if err != nil {
		t.Fatal(err)
	}
	passCount := 0
	for _, result := range report.Results {
		requireValid(t, result)
		passCount += len(result.WaitPercents)
	}
	if len(report.Results) != 3 || passCount != options.Wave.ListerCount {
		t.Fatalf("expected %d passes on 3 buckets, actual %d on %d", options.Wave.ListerCount, passCount, len(report.Results))
	}
}
