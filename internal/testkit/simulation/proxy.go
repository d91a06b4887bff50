package simulation

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/proxy"
)

// firstProxyIndex is above the index of every node. Traces call a proxy a node too.
const firstProxyIndex = 10_000

func (m *machine) isProxy() bool { return m.index >= firstProxyIndex }

// listEndpoints returns the nodes, and the proxies so often that they get about half of the requests.
func (c *cluster) listEndpoints() []*machine {
	return slices.Concat(c.machines, slices.Repeat(c.proxies, len(c.machines)/max(len(c.proxies), 1)))
}

// addProxies starts the scenario's proxies. They hold the root key and the key of the jobs.
func (c *cluster) addProxies() {
	if c.scenario.proxyCount == 0 {
		return
	}
	c.addJobKey()
	for index := range layout.NodeIndex(c.scenario.proxyCount) {
		c.proxies = append(c.proxies, &machine{index: firstProxyIndex + index})
		c.start(c.proxies[index])
	}
}

func (c *cluster) startProxy(m *machine, started *process) {
	link := &proxyLink{machine: m, process: started, nodes: map[string]*machine{}}
	options := proxy.Options{
		Keys:      []proxy.Key{{ID: secrets.RootAccessKey, Secret: secrets.RootSecretKey}, c.jobKey.getNewest().Key},
		Transport: link, MemoryBytes: c.scenario.proxyMemoryBytes, Logger: c.trace.newLogger(m.index),
	}
	for _, target := range c.machines {
		link.nodes[target.getEndpoint()] = target
		options.Endpoints = append(options.Endpoints, target.getEndpoint())
	}
	handler, err := proxy.New(options)
	c.requireNoError(err)
	started.handler, started.close = handler, handler.Close
	go func() { _ = handler.CheckCluster(started.lifetime) }() // After a failure, the proxy asks again by itself.
}

// proxyLink is the network between one proxy and the nodes. It implements http.RoundTripper.
type proxyLink struct {
	machine *machine
	process *process
	nodes   map[string]*machine
}

// RoundTrip hides a delay of the request from the node, as a load balancer or a retransmission does.
func (l *proxyLink) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	if err := l.waitForDelivery(ctx, &l.machine.uplink); err != nil {
		return nil, err
	}
	target := l.nodes["http://"+request.URL.Host].process.Load()
	if target == nil {
		return nil, errConnectionRefused
	}
	response, err := target.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if err := l.waitForDelivery(ctx, &l.machine.downlink); err != nil {
		return nil, err // The end of ctx has closed the connection.
	}
	return response, nil
}

func (l *proxyLink) waitForDelivery(ctx context.Context, direction *gate) error {
	time.Sleep(rand.N(l.process.scenario.conditions.MaxDelay))
	direction.waitUntilOpen(ctx)
	l.process.unpaused.waitUntilOpen(l.process.lifetime)
	return ctx.Err()
}

// disturbProxy kills or pauses a proxy, or cuts it off in one or both directions. A proxy reads no wall clock, so its
// skew is that of the node whose report it has.
func (i *injector) disturbProxy(*machine) {
	pick(i.random, i.crashNode, i.pauseNode, i.pauseNode, i.cutOffProxy, i.cutOffProxy)(pick(i.random, i.proxies...))
}

func (i *injector) cutOffProxy(m *machine) {
	blocksRequests := i.random.IntN(2) == 0
	i.trace.addEvent("hold the replies to node %d; blocksRequests=%t", m.index, blocksRequests)
	m.downlink.close()
	if blocksRequests {
		m.uplink.close()
	}
	i.scheduleRepair(func() {
		i.trace.addEvent("reconnect node %d", m.index)
		m.uplink.open()
		m.downlink.open()
	})
}
