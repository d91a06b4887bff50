package listing_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/listing/token"
	"shardwalk/internal/proxy"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/testkit/slowtest"
)

const proxyObjectCount = 280

// proxyFixture is a cluster with proxyObjectCount objects, and a proxy with the default memory.
type proxyFixture struct {
	*referenceBucket
	frontend *testFrontend
	proxy    *testProxy
}

func runProxyTest(t *testing.T, test func(*testing.T, *proxyFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(t, nil)
		f := &proxyFixture{referenceBucket: cluster.newReference(), frontend: cluster.newFrontend()}
		f.putNumbered(proxyObjectCount)
		f.proxy = f.frontend.startProxy(proxy.DefaultMemoryBytes)
		test(t, f)
	})
}

// beginPass returns a pass whose next page the proxy can serve from a held block.
func (f *proxyFixture) beginPass(clientIndex int, prefix string) *testPass {
	pass, previousCount := f.cluster.newPass(s3client.ListRequest{Prefix: prefix, MaxKeys: 1}), f.proxy.blockPageCount.Load()
	for range 4 {
		_, err := pass.readPage(clientIndex)
		requireNoError(f.cluster.t, err)
	}
	if f.proxy.blockPageCount.Load() < previousCount+2 {
		f.cluster.t.Fatal("the proxy forwarded a page after the second")
	}
	return pass
}

func (p *testPass) requireStatus(clientIndex, expected int) {
	p.cluster.t.Helper()
	if _, err := p.readPage(clientIndex); s3client.GetStatusCode(err) != expected {
		p.cluster.t.Fatalf("request=%+v: expected status %d, actual %v", p.request, expected, err)
	}
}

func TestRandomHistoriesThroughProxiesMatchSortedMap(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runSeededHistories(t, 1, runProxiedHistory)
}

func runProxiedHistory(t *testing.T, random *rand.Rand, mode cacheMode) {
	cluster := newTestCluster(t, mode.configure)
	reference, frontend := cluster.newReference(), cluster.newFrontend()
	routes := []int{frontend.startProxy(proxy.DefaultMemoryBytes).index, frontend.startProxy(8 << 10).index, 1}
	for range 30 {
		for range random.IntN(25) {
			if keys := slices.Sorted(maps.Keys(reference.objects)); len(keys) > 0 && random.IntN(4) == 0 {
				reference.remove(keys[random.IntN(len(keys))])
			} else if key := generateName(random, 6); key != "" {
				reference.put(key)
			}
		}
		for range 4 {
			route, alternates := routes[random.IntN(2)], random.IntN(3) == 0
			reference.requireExactPass(generateRequest(random), func() int {
				if mode.evicts && random.IntN(8) == 0 {
					for _, member := range cluster.nodes[:nodeCount] {
						member.core.Listing.DropCache()
					}
				}
				if alternates {
					route = routes[random.IntN(len(routes))]
				}
				return route
			})
		}
		time.Sleep(time.Duration(random.IntN(3)) * time.Second)
	}
}

func TestProxyRefreshesHeldBlocksInsteadOfFetchingThem(t *testing.T) {
	for name, request := range map[string]s3client.ListRequest{"tokens": {MaxKeys: 7}, "markers": {MaxKeys: 7, V1: true}} {
		t.Run(name, func(t *testing.T) {
			runProxyTest(t, func(t *testing.T, f *proxyFixture) {
				for range 4 {
					f.requireExactPass(request, f.proxy.selectProxy)
				}
				fetchCount, pageCount := f.proxy.getMetric("shardwalk_proxy_block_fetches_total", ""), f.proxy.blockPageCount.Load()
				for round := range 3 {
					f.put("d5/k0005")
					f.put(fmt.Sprint("d2/new", round))
					f.remove(fmt.Sprintf("d6/k%04d", 6+7*round))
					f.requireExactPass(request, f.proxy.selectProxy)
				}
				if actual := f.proxy.getMetric("shardwalk_proxy_block_fetches_total", ""); actual != fetchCount {
					t.Errorf("expected %d block fetches, actual %d", fetchCount, actual)
				}
				if expected, actual := int64(3*(proxyObjectCount/7-1)), f.proxy.blockPageCount.Load()-pageCount; actual < expected {
					t.Errorf("expected at least %d pages from blocks, actual %d", expected, actual)
				}
			})
		})
	}
}

func TestProxyServesDirectoriesFromSharedBlocks(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		const roundCount = 40
		for round := range roundCount {
			f.put(fmt.Sprintf("d1/k0001/%d/file", round))
			if round%2 == 1 {
				f.remove(fmt.Sprintf("d1/k0001/%d/file", round-1))
			}
			f.requireExactPass(s3client.ListRequest{Prefix: "d1/k0001/", Delimiter: "/", V1: round%3 == 0}, f.proxy.selectProxy)
		}
		if actual := f.proxy.blockPageCount.Load(); actual < roundCount/2 {
			t.Errorf("%d of %d pages came from blocks", actual, roundCount)
		}
	})
}

func TestListersOfOneProxyShareBlocksAndXML(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		passes := make([]*testPass, 8)
		for index := range passes {
			passes[index] = f.beginPass(f.proxy.index, "")
			passes[index].request.MaxKeys, passes[index].request.EncodeURL = 5+index, index%2 == 0
		}
		var tasks sync.WaitGroup
		for _, pass := range passes {
			tasks.Go(func() { pass.finish(f.proxy.selectProxy) })
		}
		tasks.Wait()
		for _, pass := range passes {
			requireEntries(t, f.computeListing(s3client.ListRequest{}), pass.entries, pass.request)
		}
		if fetchCount, walkCount := f.proxy.getMetric("shardwalk_proxy_block_fetches_total", ""), f.cluster.sumMetric("shardwalk_list_block_walks_total"); fetchCount > walkCount {
			t.Errorf("%d blocks were fetched %d times", walkCount, fetchCount)
		}
		if actual := f.proxy.getMetric("shardwalk_proxy_listed_objects_total", "shared"); actual < len(passes)*proxyObjectCount/2 {
			t.Errorf("only %d objects came from shared XML", actual)
		}
	})
}

func TestProxyStaysWithinItsMemory(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		const memoryBytes = 20 << 10
		small := f.frontend.startProxy(memoryBytes)
		for _, isV1 := range []bool{false, true} {
			f.requireExactPass(s3client.ListRequest{MaxKeys: 10, V1: isV1}, func() int {
				if actual := small.getMetric("shardwalk_proxy_block_cache_bytes", "") + small.getMetric("shardwalk_proxy_expansion_cache_bytes", ""); actual > memoryBytes {
					t.Fatalf("the caches hold %d bytes, expected at most %d", actual, memoryBytes)
				}
				return small.index
			})
		}
	})
}

func TestProxyTokensSurviveRestartsAndExpire(t *testing.T) {
	slowtest.SkipIfShort(t)
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		pass := f.beginPass(f.proxy.index, "")
		expired, altered := *pass, *pass
		altered.request.ContinuationToken += "AAAA"
		altered.requireStatus(f.proxy.index, http.StatusBadRequest)
		altered.request.ContinuationToken, altered.request.Prefix = pass.request.ContinuationToken, "d"
		altered.requireStatus(f.proxy.index, http.StatusBadRequest)

		f.proxy.handler.Close()
		f.cluster.restartAll()
		time.Sleep(token.MinLifetime - time.Minute)
		restarted := f.cluster.newFrontend().startProxy(proxy.DefaultMemoryBytes)
		pass.request.MaxKeys = 50
		requireEntries(t, f.computeListing(s3client.ListRequest{}), pass.finish(restarted.selectProxy), "after the restarts")
		if restarted.blockPageCount.Load() == 0 {
			t.Error("the new proxy forwarded every page")
		}
		time.Sleep(2 * time.Minute)
		expired.requireStatus(restarted.index, http.StatusBadRequest)
	})
}

func TestProxyStopsServingWhenItsLeaseEnds(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, test := range map[string]struct {
		injectFault    func(*proxyFixture)
		expectedStatus int
	}{
		"lost quorum":   {func(f *proxyFixture) { f.cluster.network.Detach(2); f.cluster.network.Detach(3) }, http.StatusServiceUnavailable},
		"cut off":       {func(f *proxyFixture) { f.frontend.isCutOff.Store(true) }, http.StatusServiceUnavailable},
		"revoked key":   {func(f *proxyFixture) { f.frontend.keys.Delete(adminKey) }, http.StatusForbidden},
		"rotated key":   {func(f *proxyFixture) { f.frontend.keys.Store(adminKey, sigv4.Key{Secret: "new"}) }, http.StatusForbidden},
		"no permission": {func(f *proxyFixture) { f.frontend.keys.Store(adminKey, sigv4.Key{Secret: testSecret}) }, http.StatusForbidden},
	} {
		t.Run(name, func(t *testing.T) {
			runProxyTest(t, func(_ *testing.T, f *proxyFixture) {
				pass := f.beginPass(f.proxy.index, "")
				test.injectFault(f)
				time.Sleep(2 * time.Second)
				pass.requireStatus(f.proxy.index, test.expectedStatus)
			})
		})
	}
}

func TestLeaseEndsWithTheNodesCopyOfTheKey(t *testing.T) {
	runProxyTest(t, func(_ *testing.T, f *proxyFixture) {
		validUntil := time.Now().Add(time.Second)
		f.frontend.keys.Store(adminKey, sigv4.Key{Secret: testSecret, Permissions: sigv4.Permissions{Admin: true}, ValidUntil: validUntil})
		pass := f.beginPass(f.proxy.index, "")
		f.frontend.keys.Delete(adminKey)
		time.Sleep(time.Until(validUntil) + time.Nanosecond)
		pass.requireStatus(f.proxy.index, http.StatusForbidden)
	})
}

func TestProxyAuthenticatesAndAuthorizesListings(t *testing.T) {
	runProxyTest(t, func(_ *testing.T, f *proxyFixture) {
		limitedIndex := f.proxy.addClient(prefixKey, testSecret, time.Now)
		f.beginPass(limitedIndex, readablePrefix)
		f.requireExactPass(s3client.ListRequest{Prefix: readablePrefix, MaxKeys: 3}, func() int { return limitedIndex })

		pass := f.beginPass(f.proxy.index, "")
		pass.requireStatus(limitedIndex, http.StatusForbidden)
		pass.requireStatus(f.proxy.addClient(adminKey, "wrong", time.Now), http.StatusForbidden)
		pass.requireStatus(f.proxy.addClient(adminKey, testSecret, func() time.Time { return time.Now().Add(-time.Hour) }), http.StatusForbidden)

		// The proxy has the old secret of a rotated key, so it forwards the requests that are signed with the new one.
		f.frontend.keys.Store(adminKey, sigv4.Key{Secret: "new", Permissions: sigv4.Permissions{Admin: true}})
		rotatedIndex := f.proxy.addClient(adminKey, "new", time.Now)
		pass.request.MaxKeys = 50
		requireEntries(f.cluster.t, f.computeListing(s3client.ListRequest{}), pass.finish(func() int { return rotatedIndex }), "after the rotation")
	})
}

func TestProxyListsNothingOfADeletedBucket(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		requests := []s3client.ListRequest{{MaxKeys: 5}, {MaxKeys: 5, V1: true}}
		for _, request := range slices.Repeat(requests, 2) {
			f.requireExactPass(request, f.proxy.selectProxy)
		}
		pass, client := f.beginPass(f.proxy.index, ""), f.cluster.nodes[0].client
		for key := range f.objects {
			f.remove(key)
		}
		for range 20 {
			f.requireExactPass(requests[1], f.proxy.selectProxy)
		}
		requireNoError(t, client.DeleteBucket(t.Context(), testBucket))
		f.cluster.newPass(requests[1]).requireStatus(f.proxy.index, http.StatusNotFound)
		requireNoError(t, client.CreateBucket(t.Context(), testBucket))
		f.putNumbered(12)
		for _, request := range requests {
			f.requireExactPass(request, f.proxy.selectProxy)
		}
		time.Sleep(2 * time.Second)
		pass.requireStatus(f.proxy.index, http.StatusBadRequest)
		f.beginPass(f.proxy.index, "")
	})
}

// stalledWriter is the connection of a client that reads nothing until resume is closed.
type stalledWriter struct {
	*httptest.ResponseRecorder
	resume chan struct{}
}

func (w stalledWriter) Write(data []byte) (int, error) {
	<-w.resume
	return len(data), nil
}

func TestProxyForwardsListingsWhileStalledClientsHoldItsMemory(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		pass, resume := f.beginPass(f.proxy.index, ""), make(chan struct{})
		for range 300 {
			request := httptest.NewRequest(http.MethodGet, "http://localhost/bucket?list-type=2&max-keys=1&continuation-token="+pass.request.ContinuationToken, nil)
			requireNoError(t, sigv4.NewSigner(adminKey, testSecret, "us-east-1").Sign(request, sigv4.EmptyPayloadHash, time.Now()))
			go f.proxy.handler.ServeHTTP(stalledWriter{httptest.NewRecorder(), resume}, request)
			synctest.Wait()
		}
		f.requireExactPass(s3client.ListRequest{MaxKeys: 50}, f.proxy.selectProxy)
		close(resume)
		synctest.Wait()
		if f.proxy.getMetric("shardwalk_proxy_forwarded_requests_total", "overload") == 0 {
			t.Error("the proxy held a page for every stalled client")
		}
		f.beginPass(f.proxy.index, "")
	})
}
