package verify

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/faults"
	"shardwalk/internal/tools/history"
	"shardwalk/internal/tools/workload"
)

const (
	// proxyPagesMetric counts the pages that a proxy answered from its blocks.
	proxyPagesMetric = "shardwalk_proxy_page_seconds"
	// maxKeyStaleness is how long a rotated or revoked secret may still be accepted.
	maxKeyStaleness = 5 * time.Second
)

func getProxyScenarios() []Scenario {
	return []Scenario{
		{Name: "proxy-faults", Description: "the load also uses proxies, which are killed, paused and cut off", run: runProxyFaults, proxyCount: 3},
		{Name: "proxy-node-faults", Description: "the nodes behind proxies are killed, paused and skewed, also beyond parity", run: runProxyNodeFaults, proxyCount: 2},
		{Name: "proxy-keys", Description: "the access key of a proxy is rotated and revoked in mid-pass", run: runProxyKeys, proxyCount: 2},
		{Name: "proxy-buckets", Description: "a bucket whose blocks proxies hold is deleted and created again", run: runProxyBuckets, proxyCount: 2},
	}
}

// getProxyEndpoints returns the indexes that proxies have in the history, where they follow the nodes.
func (r *scenarioRun) getProxyEndpoints(proxies ...int) (endpoints []int) {
	for _, proxy := range proxies {
		endpoints = append(endpoints, len(r.allNodes)+proxy)
	}
	return endpoints
}

// beginProxiedPass returns a pass with small pages whose token is from proxy, which holds its next block.
func (r *scenarioRun) beginProxiedPass(proxy int) *workload.Pass {
	pass := r.load.NewPass(s3client.ListRequest{MaxKeys: 1})
	r.fetchPages(pass, 3, r.getProxyEndpoints(proxy)...)
	return pass
}

// fetchPages requires up to pageCount pages to succeed, through endpoints in turn.
func (r *scenarioRun) fetchPages(pass *workload.Pass, pageCount int, endpoints ...int) {
	for page := 0; page < pageCount && !pass.IsComplete() && r.ctx.Err() == nil; page++ {
		r.Abort(r.fetchPageWithin(pass, endpoints[page%len(endpoints)], r.options.Load.RequestTimeout))
	}
}

func (r *scenarioRun) fetchPageWithin(pass *workload.Pass, endpoint int, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	return pass.FetchPageThrough(ctx, endpoint)
}

// requireProxiedPages keeps a scenario from passing with proxies that only forward.
func (r *scenarioRun) requireProxiedPages(proxies ...int) {
	pageCount := r.proxies.SumMetric(proxies, proxyPagesMetric)
	r.addMeasurement("proxies %v answered %.0f pages from blocks since their last start", proxies, pageCount)
	r.require(pageCount > 0, "proxies %v answered no page from blocks", proxies)
}

func runProxyFaults(r *scenarioRun) {
	proxies, allProxies := r.proxies, r.proxies.GetNodesExcept()
	defer r.startPolls(r.getProxyEndpoints(allProxies...))()
	var abandonedKeys []string
	for round, fault := range slices.Repeat([]struct {
		name           string
		inject, repair func([]int)
	}{
		{"kill", proxies.Kill, proxies.Start}, {"pause", proxies.Pause, proxies.Resume},
		{"cut off", proxies.CutOff, proxies.Reconnect}, {"terminate", proxies.Terminate, proxies.Start},
	}, 2) {
		faulty := allProxies[round%len(allProxies):][:1]
		endpoints, pass := r.getProxyEndpoints(faulty...), r.beginProxiedPass(faulty[0])
		r.beginPhase(fmt.Sprint(fault.name, " the proxy at ", endpoints), history.Available, endpoints...)
		abandonedKeys = append(abandonedKeys, r.abandonWrites(endpoints[0], func() { fault.inject(faulty) })...)
		r.sleep(quorumReportAge)
		fault.repair(faulty)
		proxies.WaitUntilReady(faulty)
		r.sleep(healthyDuration)
		r.fetchPages(pass, 10, append(r.getProxyEndpoints(allProxies...), r.allNodes[0])...)
		pass.Record()
		r.expectHealthy()
	}
	r.readKeys(abandonedKeys)
	r.addMeasurement("%d writes were abandoned", r.abandonedWriteCount.Load())
	r.requireProxiedPages(allProxies...)
}

// runProxyNodeFaults exempts the load on the proxies, since a write that a failing node has received cannot be repeated.
// Listings must fail over without an error.
func runProxyNodeFaults(r *scenarioRun) {
	allProxies := r.proxies.GetNodesExcept()
	endpoints := r.getProxyEndpoints(allProxies...)
	defer r.startPolls(endpoints)()
	for _, fault := range []struct {
		name           string
		inject, repair func([]int)
	}{{"kill", r.Kill, r.Start}, {"pause", r.Pause, r.Resume}, {"isolate", r.isolateNodes, r.endPartitions}} {
		nodes := r.pickTolerableNodes()
		r.beginPhase(fmt.Sprint(fault.name, " ", nodes), history.Available, slices.Concat(nodes, endpoints)...)
		fault.inject(nodes)
		for end := time.Now().Add(faultDuration); time.Now().Before(end) && r.ctx.Err() == nil; r.sleep(faultDuration / 20) {
			pass := r.load.NewPass(s3client.ListRequest{})
			r.fetchPages(pass, minPassPageCount, endpoints...)
			pass.Record()
		}
		r.recoverCluster(func() { fault.repair(nodes) })
	}

	r.measureDirectBarriers(allProxies)

	pass, nodes := r.beginProxiedPass(0), r.pickIntolerableNodes()
	r.injectOutage("kill", nodes, faultDuration, r.Kill, func(nodes []int) {
		r.require(r.fetchPageWithin(pass, endpoints[0], faultDuration) != nil, "a proxy continued a pass beyond parity")
		r.Start(nodes)
	})
	pass.Record()

	// A proxy takes the time of day from the nodes' reports, so this skews the proxies too.
	r.skewedClocks = true
	r.beginPhase("shift the clocks", history.Available)
	for _, node := range r.allNodes {
		r.SetClockOffset([]int{node}, time.Duration(node%3-1)*time.Hour)
	}
	r.sleep(2 * faultDuration)
	r.recoverCluster(func() { r.SetClockOffset(r.allNodes, 0) })
	r.requireProxiedPages(allProxies...)
}

// restartProxyWithKey restarts proxy 0 with key, which pass signs with from now on.
func (r *scenarioRun) restartProxyWithKey(key faults.Key, pass *workload.Pass) {
	r.proxies.SetKey(key)
	r.proxies.Terminate([]int{0})
	r.proxies.Start([]int{0})
	r.proxies.WaitUntilReady([]int{0})
	clients, err := r.NewClients(key)
	r.Abort(err)
	pass.SetClients(clients)
}

// requireSecretExpires keeps the lease of proxy 0 in use, and requires it to refuse the secret of pass in time.
func (r *scenarioRun) requireSecretExpires(pass *workload.Pass) (refusal error) {
	endpoint := r.getProxyEndpoints(0)[0]
	for end := time.Now().Add(maxKeyStaleness); time.Now().Before(end) && r.ctx.Err() == nil; r.sleep(maxKeyStaleness / 50) {
		_ = r.fetchPageWithin(pass, endpoint, time.Until(end)) // Either outcome is valid.
	}
	refusal = r.fetchPageWithin(pass, endpoint, faultDuration)
	r.require(refusal != nil, "a proxy accepted a secret more than %v after its replacement", maxKeyStaleness)
	return refusal
}

func runProxyKeys(r *scenarioRun) {
	proxy, endpoints := []int{0}, r.getProxyEndpoints(0, 1)
	r.beginPhase("rotate and revoke a key", history.Available, endpoints[0])
	key, pass := r.AddKey(r.load.GetBucket()), r.load.NewPass(s3client.ListRequest{MaxKeys: 1})
	defer pass.Record()
	continuePass := func() {
		r.restartProxyWithKey(key, pass)
		r.fetchPages(pass, 12, r.allNodes[0], endpoints[1], endpoints[0], endpoints[0])
		r.requireProxiedPages(proxy...)
	}
	continuePass()
	key = r.RotateKey(key)
	refusal := r.requireSecretExpires(pass)
	r.require(s3client.GetStatusCode(refusal) == http.StatusForbidden, "rotated secret: expected 403, actual error: %v", refusal)

	continuePass()
	r.proxies.CutOff(proxy)
	key = r.RotateKey(key)
	_ = r.requireSecretExpires(pass) // Any failure is valid.
	r.proxies.Reconnect(proxy)

	continuePass()
	r.RevokeKey(key)
	refusal = r.requireSecretExpires(pass)
	r.require(s3client.GetStatusCode(refusal) == http.StatusForbidden, "revoked key: expected 403, actual error: %v", refusal)
}

// runProxyBuckets uses a bucket and a history of its own, because the tokens of the main load must stay valid.
// Each incarnation has the same keys with other values, and usually begins within the leases on the previous one.
func runProxyBuckets(r *scenarioRun) {
	const incarnationCount, keyCount = 10, 100
	r.beginPhase("delete and create a bucket", history.Available)
	config, allProxies := r.options.Load, r.proxies.GetNodesExcept()
	config.StableKeyCount = keyCount
	load := workload.New(config, slices.Concat(r.Clients, r.proxies.Clients))
	for incarnation := 0; incarnation < incarnationCount && r.ctx.Err() == nil; incarnation++ {
		r.Abort(load.Populate(r.ctx))
		for _, endpoint := range slices.Repeat(r.getProxyEndpoints(allProxies...), 5) {
			for _, request := range []s3client.ListRequest{{V1: true}, {MaxKeys: keyCount / 4}} {
				pass := load.NewPass(request)
				r.fetchPages(pass, keyCount, endpoint)
				pass.Record()
			}
		}
		r.Abort(load.DeleteStableKeys(r.ctx, 1))
		r.Abort(load.DeleteBuckets(r.ctx))
		// The other proxy learns of the deletion only with its next listing.
		err := r.fetchPageWithin(load.NewPass(s3client.ListRequest{}), r.getProxyEndpoints(0)[0], config.RequestTimeout)
		r.require(s3client.GetErrorCode(err) == "NoSuchBucket", "deleted bucket: expected NoSuchBucket, actual error: %v", err)
	}
	report, err := history.Check(load.GetHistory())
	if r.Abort(err); err == nil {
		r.require(report.Passed(), "the listings of the recreated bucket are wrong: %v", report.Violations)
		r.addMeasurement("%d complete passes over %d incarnations of a bucket", report.CompletePassCount, incarnationCount)
	}
	r.requireProxiedPages(allProxies...)
}
