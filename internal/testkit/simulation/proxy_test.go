package simulation

import (
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/accesskey"
)

var _ = registerMutations([]mutation{
	{"a proxy ignores the block epoch of a shared fetch", "TestBlockFetchedBeforeAPassDoesNotServeIt", []sourceEdit{
		{"proxy/lister/view.go", "held.blockEpoch >= epoch &&", ""},
	}},
	{"a proxy's lease never expires", "TestCutOffProxyRefusesARevokedKey", []sourceEdit{
		{"proxy/lister/session.go", "current.expiryTime.Before(arrivalTime)", "false"},
	}},
	{"a proxy skips the barrier", "TestProxiedPollsReflectEachWrite", []sourceEdit{
		{"proxy/lister/reader.go", "if r.grant.Epoch == 0 {", "if false {"},
	}},
})

// proxyScript is a script with one proxy, which lister uses.
type proxyScript struct {
	*script
	proxy  *machine
	lister *client
}

// runProxyScript writes every key, and requires the proxy to have answered pages of body from its blocks.
func runProxyScript(t *testing.T, body func(*proxyScript)) {
	t.Helper()
	runProxyScenario(t, newQuietScenario(topology3Plus1), body)
}

func runProxyScenario(t *testing.T, settings scenario, body func(*proxyScript)) {
	t.Helper()
	settings.proxyCount, settings.cancelDelay, settings.hidesCloses = 1, time.Second, true
	runScript(t, settings, func(s *script) {
		driver := &proxyScript{s, s.proxies[0], s.newStrictClient(s.proxies[0])}
		driver.overwriteKeys()
		body(driver)
		if s.proxiedPageCount.Load() == 0 {
			s.test.Error("the proxy answered no page itself")
		}
	})
}

func (s *proxyScript) overwriteKeys() {
	runConcurrently(s.keys, s.strict, func(c *client, key string) { c.putObject(key) })
}

// A block is on its way to the proxy while every key is overwritten, and a pass that a node began then moves to the proxy.
func TestBlockFetchedBeforeAPassDoesNotServeIt(t *testing.T) {
	t.Parallel()
	// Boundaries are random. Without any, the proxy needs no other call before the one that is delayed.
	settings := newQuietScenario(topology3Plus1)
	settings.sampleSpacing = 1 << 24
	runProxyScenario(t, settings, func(s *proxyScript) {
		s.lister.listObjects(newListing(5))
		startPass := func() (wait func() bool) {
			lister, request := s.newStrictClient(s.proxy), newListing(1)
			pass := newPass(&request)
			for range 2 {
				lister.listPage(s.machines[0], &request, &pass)
			}
			return startTask(func() bool {
				_, isListed := lister.listPage(s.proxy, &request, &pass)
				s.recorder.AddPass(pass)
				return isListed
			})
		}
		// The proxy first asks for the token's grant, and then for the block.
		s.proxy.downlink.close()
		waitForFirstPass := startPass()
		grantReply := s.proxy.downlink.opened.Swap(new(make(chan struct{})))
		close(*grantReply)
		time.Sleep(10 * time.Millisecond)
		blockReply := s.proxy.downlink.opened.Swap(nil)
		s.overwriteKeys()
		waitForSecondPass := startPass()
		close(*blockReply)
		waitForFirstPass()
		waitForSecondPass()
	})
}

func TestProxiedPollsReflectEachWrite(t *testing.T) {
	t.Parallel()
	runProxyScript(t, func(s *proxyScript) {
		s.busyGateway = s.proxy
		for range 2 * warmUpRequestCount {
			s.strict.pollAfterWrite("c/x/only")
		}
	})
}

// After a slow confirmation of the quorums, the next is not due within accesskey.MaxStaleness, so only the lease's expiry stops the page.
func TestCutOffProxyRefusesARevokedKey(t *testing.T) {
	t.Parallel()
	t.Run("fast confirmation", func(t *testing.T) { revokeKeyOfCutOffProxy(t, 0) })
	t.Run("slow confirmation", func(t *testing.T) { revokeKeyOfCutOffProxy(t, 200*time.Millisecond) })
}

func revokeKeyOfCutOffProxy(t *testing.T, messageDelay time.Duration) {
	runProxyScript(t, func(s *proxyScript) {
		request := newListing(1)
		pass := newPass(&request)
		s.lister.usesJobKey, s.tolerant.usesJobKey = true, true
		// The last page is repeated, because the next one may need a block that the proxy lacks.
		var repeated s3client.ListRequest
		for range 3 {
			repeated = request
			s.lister.listPage(s.proxy, &request, &pass)
		}
		s.recorder.AddPass(pass)
		if messageDelay > 0 {
			time.Sleep(100 * time.Millisecond) // The next confirmation becomes due.
			s.network.SetConditions(rpctest.Conditions{MinDelay: messageDelay})
			s.lister.listPage(s.proxy, new(repeated), new(newPass(&repeated)))
			s.network.SetConditions(s.scenario.conditions)
		}
		s.proxy.uplink.close()
		s.changeJobKey(s.machines[0].process.Load(), true)
		time.Sleep(accesskey.MaxStaleness + time.Millisecond)
		s.tolerant.listPage(s.proxy, &repeated, new(newPass(&repeated)))
	})
}

func TestTokenOutlivesRotationAndRestartOfItsProxy(t *testing.T) {
	t.Parallel()
	runProxyScript(t, func(s *proxyScript) {
		request := newListing(3)
		pass := newPass(&request)
		s.lister.usesJobKey = true
		for round := 0; !pass.Complete && !s.test.Failed(); round++ {
			s.lister.listPage([]*machine{s.proxy, s.proxy, s.machines[round%4]}[round%3], &request, &pass)
			s.changeJobKey(s.machines[0].process.Load(), false)
			time.Sleep(accesskey.MaxStaleness)
			s.crash(s.proxy)
			s.start(s.proxy)
			time.Sleep(time.Second)
		}
		s.recorder.AddPass(pass)
	})
}

// The bucket is deleted and created again within the lease of a proxy that holds its blocks.
func TestProxyListsTheNewIncarnationOfABucket(t *testing.T) {
	t.Parallel()
	runProxyScript(t, func(s *proxyScript) {
		gateway := s.machines[0].process.Load().s3
		for _, usesMarkers := range []bool{false, true, false, true} {
			request := newListing(4)
			request.V1 = usesMarkers
			s.lister.listObjects(request)
			s.lister.listObjects(request)
			s.strict.deleteObjects(append([]string{scriptKey}, s.keys...)...)
			s.requireNoError(gateway.DeleteBucket(s.test.Context(), mainBucket))
			s.requireNoError(gateway.CreateBucket(s.test.Context(), mainBucket))
			s.overwriteKeys()
		}
	})
}

// The second client is behind a load balancer that hides its close.
func TestPausedProxyDoesNotForwardAnAbandonedWrite(t *testing.T) {
	t.Parallel()
	runProxyScript(t, func(s *proxyScript) {
		s.lister.listObjects(newListing(5))
		for _, timeout := range []time.Duration{100 * time.Millisecond, time.Second} {
			abandoning := s.newClient(1, s.proxy)
			abandoning.timeout = timeout
			for _, write := range []func(string) bool{abandoning.putObject, abandoning.deleteObject} {
				s.pause(s.proxy)
				write(scriptKey)
				time.Sleep(time.Second)
				s.strict.putObject(scriptKey)
				s.resume(s.proxy)
				time.Sleep(time.Second)
				s.strict.getObject(scriptKey)
			}
		}
	})
}
