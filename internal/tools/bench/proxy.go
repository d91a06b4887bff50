package bench

import (
	"context"

	"shardwalk/internal/s3/s3client"
)

// proxyReceivedBytesMetric counts the bytes of the block API's replies.
const proxyReceivedBytesMetric = "shardwalk_proxy_upstream_received_bytes_total"

// Proxy is a running "shardwalk proxy" on the listers' machine.
type Proxy struct {
	Client     *s3client.Client
	MetricsURL string
	// Stop ends the process and returns its peak resident memory. It is nil for a proxy that several waves share.
	Stop func() (peakResidentMiB float64)
}

// share returns the proxy for a run that must not stop it.
func (p *Proxy) share(context.Context) (*Proxy, error) { return &Proxy{Client: p.Client}, nil }

// ProxyUsage is what one proxy used in a run.
type ProxyUsage struct {
	CPUSeconds      float64 `json:"cpu_seconds"`
	ReceivedBytes   float64 `json:"received_bytes"`
	PeakResidentMiB float64 `json:"peak_resident_mib"`
}

// combineProxyUsage returns the sums of the counters and the highest peak.
func combineProxyUsage(proxies []ProxyUsage) (total ProxyUsage) {
	for _, usage := range proxies {
		total.CPUSeconds += usage.CPUSeconds
		total.ReceivedBytes += usage.ReceivedBytes
		total.PeakResidentMiB = max(total.PeakResidentMiB, usage.PeakResidentMiB)
	}
	return total
}

// route is the endpoints that a run's measured requests go to: the target's, or a proxy.
type route struct {
	*s3client.EndpointGroup
	// firstResultIndex is the index of the route's first endpoint in Result.Endpoints, where a proxy follows the target's.
	firstResultIndex int
}

// openRoute returns the direct route if startProxy is nil. closeRoute stops the proxy and records its usage.
func (r *recorder) openRoute(ctx context.Context, startProxy func(context.Context) (*Proxy, error)) (opened route, closeRoute func(), err error) {
	if startProxy == nil {
		return route{EndpointGroup: r.target.EndpointGroup}, func() {}, nil
	}
	proxy, err := startProxy(ctx)
	if err != nil {
		return route{}, nil, err
	}
	opened = route{s3client.NewEndpointGroup([]*s3client.Client{proxy.Client}), len(r.target.Clients)}
	opened.AttemptTimeout = r.target.AttemptTimeout
	result := r.result
	result.Endpoints = append(result.Endpoints, &EndpointResult{Endpoint: "proxy"})
	return opened, func() {
		if proxy.Stop == nil {
			return
		}
		monitor := newServerMonitor(nil)
		defer monitor.client.CloseIdleConnections()
		metrics, err := monitor.scrape(ctx, proxy.MetricsURL)
		if err != nil {
			result.Note = "the proxy's metrics could not be read: " + err.Error()
		}
		result.Proxies = []ProxyUsage{{CPUSeconds: metrics[cpuMetric], ReceivedBytes: metrics[proxyReceivedBytesMetric], PeakResidentMiB: proxy.Stop()}}
	}, nil
}

// toResultAttempt converts an index of the route's endpoints to one of Result.Endpoints.
func (r route) toResultAttempt(attempt s3client.Attempt) s3client.Attempt {
	attempt.EndpointIndex += r.firstResultIndex
	return attempt
}
