package listing_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/testkit/knownbug"
)

// runProxyTestWithLatency makes a confirmation of the quorums so slow that the next is not due for about a second.
func runProxyTestWithLatency(t *testing.T, test func(*testing.T, *proxyFixture)) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		f.cluster.network.SetConditions(rpctest.Conditions{MinDelay: 12 * time.Millisecond})
		test(t, f)
	})
}

// readPagesBeyondParity returns the errors of a proxied and a direct cached page, at elapsed after the loss of a set.
func (f *proxyFixture) readPagesBeyondParity(elapsed time.Duration) (proxiedErr, directErr error) {
	direct, proxied := f.beginPass(f.proxy.index, ""), f.beginPass(f.proxy.index, "")
	// The second page on a gateway copies the block, whose owner may be among the lost nodes.
	direct.requireStatus(0, 0)
	direct.requireStatus(0, 0)
	time.Sleep(100 * time.Millisecond) // The readahead ends.
	f.cluster.loseSecondSet()
	time.Sleep(elapsed)
	_, proxiedErr = proxied.readPage(f.proxy.index)
	_, directErr = direct.readPage(0)
	return proxiedErr, directErr
}

func TestCachedPagesStopSoonAfterTheLossOfAQuorum(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		f.cluster.network.SetConditions(rpctest.Conditions{MinDelay: 100 * time.Microsecond})
		proxiedErr, directErr := f.readPagesBeyondParity(10 * time.Millisecond)
		requireStatus(t, "the proxied page", http.StatusServiceUnavailable, proxiedErr)
		requireStatus(t, "the direct page", http.StatusServiceUnavailable, directErr)
	})
}

func TestKnownBugCachedPageOutlastsAQuorum(t *testing.T) {
	var violation error
	t.Cleanup(func() { knownbug.ReportOutcome(t, "suspects-12", violation) })
	runProxyTestWithLatency(t, func(_ *testing.T, f *proxyFixture) {
		if proxiedErr, directErr := f.readPagesBeyondParity(0); proxiedErr == nil || directErr == nil {
			violation = errors.New("a cached page got 200 after a set had lost its quorum")
		}
	})
}
