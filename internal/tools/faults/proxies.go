package faults

import (
	"fmt"
	"net/url"
	"os"
	"strings"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/devcluster"
	"shardwalk/internal/tools/ports"
)

// Proxies controls processes of "shardwalk proxy" for a cluster. They are the nodes of its Injector, which shares
// the first error with the cluster's. They reach the cluster through relays, so that they can be cut off.
type Proxies struct {
	*Injector
	reservation *ports.Reservation
	// relays has, for each proxy, one for each node.
	relays [][]*relay
}

// NewProxies returns count stopped proxies that hold the root key. The Injector's Close stops them.
func (i *Injector) NewProxies(count int) (*Proxies, error) {
	reservation, err := ports.Reserve(count)
	if err != nil {
		return nil, err
	}
	p := &Proxies{reservation: reservation, relays: make([][]*relay, count), Injector: &Injector{
		Info: &devcluster.Info{}, ctx: i.ctx, cancel: i.cancel, httpClient: i.httpClient, random: i.random,
		workDirectory: i.workDirectory, processes: make([]*os.Process, count),
	}}
	i.proxies = p
	p.SetKey(Key{i.Info.AccessKey, i.Info.SecretKey})
	for index := range count {
		endpoints, err := p.startRelays(index, i.Info.GetEndpoints())
		if err != nil {
			return nil, err
		}
		address := fmt.Sprint("127.0.0.1:", reservation.FirstPort+index)
		p.Info.Nodes = append(p.Info.Nodes, devcluster.Node{
			Name: fmt.Sprint("proxy", index+1), Endpoint: "http://" + address, MetricsURL: "http://" + address + "/-/metrics",
			Command: []string{i.Info.Nodes[0].Command[0], "proxy", "--listen", address, "--endpoints", strings.Join(endpoints, ",")},
		})
	}
	p.Clients, err = s3client.NewClients(i.clientConfig, p.Info.GetEndpoints())
	return p, err
}

// startRelays returns the endpoints of new relays to nodeEndpoints.
func (p *Proxies) startRelays(proxy int, nodeEndpoints []string) (endpoints []string, err error) {
	for _, endpoint := range nodeEndpoints {
		target, err := url.Parse(endpoint)
		if err != nil {
			return nil, err
		}
		started, err := startRelay(target.Host)
		if err != nil {
			return nil, err
		}
		p.relays[proxy] = append(p.relays[proxy], started)
		endpoints = append(endpoints, target.Scheme+"://"+started.listener.Addr().String())
	}
	return endpoints, nil
}

// SetKey sets the access key of the proxies that start from now on.
func (p *Proxies) SetKey(key Key) {
	p.environment = []string{"AWS_ACCESS_KEY_ID=" + key.ID, "AWS_SECRET_ACCESS_KEY=" + key.Secret, "AWS_EC2_METADATA_DISABLED=true"}
}

// CutOff drops all traffic between proxies and the cluster, until Reconnect.
func (p *Proxies) CutOff(proxies []int) { p.setCutOff(proxies, true) }

// Reconnect ends CutOff, and closes the connections that lost data.
func (p *Proxies) Reconnect(proxies []int) { p.setCutOff(proxies, false) }

func (p *Proxies) setCutOff(proxies []int, isCutOff bool) {
	for _, proxy := range proxies {
		for _, link := range p.relays[proxy] {
			link.setCutOff(isCutOff)
		}
	}
}

// stopAll also works after the first error.
func (p *Proxies) stopAll() (errs []error) {
	for proxy, links := range p.relays {
		errs = append(errs, p.stopNode(proxy, os.Kill))
		for _, link := range links {
			link.setCutOff(false)
			errs = append(errs, link.listener.Close())
		}
	}
	for _, client := range p.Clients {
		client.Close()
	}
	return append(errs, p.reservation.Close())
}
