package listing_test

import (
	"net/http"
	"testing"
	"time"

	"shardwalk/internal/config"
)

// runProxyTestWithReusedReports is runProxyTest under listing.reuse_reports.
func runProxyTestWithReusedReports(t *testing.T, test func(*testing.T, *proxyFixture)) {
	runConfiguredProxyTest(t, func(settings *config.ListingSettings) { settings.ReuseReports = true }, test)
}

func requireStatusOfPagesBeyondParity(f *proxyFixture, expectedStatus int) {
	direct, proxied := f.beginPass(f.proxy.index, ""), f.beginPass(f.proxy.index, "")
	// The second page on a gateway copies the block, whose owner may be among the lost nodes.
	direct.requireStatus(0, 0)
	direct.requireStatus(0, 0)
	time.Sleep(100 * time.Millisecond) // The readahead ends.
	f.cluster.loseSecondSet()
	proxied.requireStatus(f.proxy.index, expectedStatus)
	direct.requireStatus(0, expectedStatus)
}

func TestNoCachedPageIsServedBeyondParity(t *testing.T) {
	runProxyTest(t, func(_ *testing.T, f *proxyFixture) {
		requireStatusOfPagesBeyondParity(f, http.StatusServiceUnavailable)
	})
}

func TestReusedReportSparesAPageItsProbes(t *testing.T) {
	runProxyTestWithReusedReports(t, func(_ *testing.T, f *proxyFixture) { requireStatusOfPagesBeyondParity(f, 0) })
}
