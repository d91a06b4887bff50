package proxy

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"shardwalk/internal/system/timing"
)

const (
	discoveryInterval = time.Second
	// maxCandidateChecks bounds the health checks of one search for other nodes.
	maxCandidateChecks = 8
)

// followNodes keeps the proxy in service after all nodes of its endpoints were removed, until ctx ends. It uses
// other nodes only while those do not answer, and only if the cluster has named one of them: behind a load
// balancer or a tunnel, the addresses that the cluster names may lead elsewhere.
func (p *Proxy) followNodes(ctx context.Context) {
	configured, isDirect := p.listEndpoints(), false
	for ; ctx.Err() == nil; timing.Sleep(ctx, discoveryInterval) {
		advertised := p.cluster.getNodeEndpoints()
		switch {
		case !isDirect:
			isDirect = slices.ContainsFunc(configured, func(endpoint string) bool { return slices.Contains(advertised, endpoint) })
			p.forwarder.IsDirect.Store(isDirect)
		case p.unavailableCount.Load() == int64(len(configured)):
			p.replaceEndpoints(advertised)
		case !slices.Equal(p.listEndpoints(), configured) && time.Since(p.restoreTime) >= settingsInterval:
			p.restoreEndpoints(configured)
		}
	}
}

func (p *Proxy) listEndpoints() (endpoints []string) {
	for _, client := range p.endpoints.Clients {
		endpoints = append(endpoints, client.Endpoint())
	}
	return endpoints
}

func (p *Proxy) replaceEndpoints(advertised []string) {
	current, index := p.listEndpoints(), 0
	candidates := slices.DeleteFunc(slices.Clone(advertised), func(endpoint string) bool { return slices.Contains(current, endpoint) })
	for _, rank := range rand.Perm(len(candidates))[:min(len(candidates), maxCandidateChecks)] {
		if index < len(current) && p.switchIfAvailable(index, candidates[rank]) {
			index++
		}
	}
}

func (p *Proxy) restoreEndpoints(configured []string) {
	for index, endpoint := range p.listEndpoints() {
		if endpoint != configured[index] {
			p.switchIfAvailable(index, configured[index])
		}
	}
	p.restoreTime = time.Now()
}

// switchIfAvailable reports whether endpoint has replaced the one at index.
func (p *Proxy) switchIfAvailable(index int, endpoint string) bool {
	previous := p.endpoints.Clients[index].Endpoint()
	if p.forwarder.CheckEndpoint(endpoint) != nil {
		return false
	}
	for _, signers := range p.signersByKey {
		if signers[index].SetEndpoint(endpoint) != nil {
			return false
		}
	}
	p.logger.Warn("endpoint replaced", "endpoint", endpoint, "previous_endpoint", previous)
	return true
}
