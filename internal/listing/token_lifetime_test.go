package listing_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/config"
	"shardwalk/internal/proxy"
	"shardwalk/internal/testkit/slowtest"
)

func TestLongerTokenLifetimeHoldsOnNodesAndProxies(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const lifetime = 18 * time.Minute
		cluster := newTestCluster(t, func(settings *config.ListingSettings) { settings.TokenLifetime = lifetime })
		f := &proxyFixture{referenceBucket: cluster.newReference(), frontend: cluster.newFrontend()}
		f.putNumbered(proxyObjectCount)
		f.proxy = f.frontend.startProxy(proxy.DefaultMemoryBytes)
		issued := *f.beginPass(f.proxy.index, "")
		time.Sleep(lifetime - time.Minute)

		// A new proxy has no grant, so the block API verifies the token too.
		other := f.frontend.startProxy(proxy.DefaultMemoryBytes)
		for _, clientIndex := range []int{0, other.index} {
			pass := issued
			_, err := pass.readPage(clientIndex)
			requireNoError(t, err)
		}
		if other.blockPageCount.Load() == 0 {
			t.Error("the proxy forwarded the request, and did not accept its token itself")
		}
		time.Sleep(2 * time.Minute)
		issued.requireStatus(0, http.StatusBadRequest)
		issued.requireStatus(other.index, http.StatusBadRequest)
	})
}
