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

// routeThroughProxy points the listers at a new proxy. The returned function stops it and records its usage.
func (w *wave) routeThroughProxy(ctx context.Context) (stop func(), err error) {
	proxy, err := w.options.StartProxy(ctx)
	if err != nil {
		return nil, err
	}
	w.listEndpoints = s3client.NewEndpointGroup([]*s3client.Client{proxy.Client})
	w.listEndpoints.AttemptTimeout = w.target.AttemptTimeout
	result := w.recorder.result
	result.Endpoints = append(result.Endpoints, &EndpointResult{Endpoint: "proxy"})
	return func() {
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

// toResultAttempt converts an index of listEndpoints to one of Result.Endpoints, where the proxy follows the target's.
func (w *wave) toResultAttempt(attempt s3client.Attempt) s3client.Attempt {
	if w.options.StartProxy != nil {
		attempt.EndpointIndex = len(w.target.Clients)
	}
	return attempt
}
