package faults

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"shardwalk/internal/admin"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/devcluster"
)

const (
	adminTimeout      = 30 * time.Second
	readyTimeout      = 3 * time.Minute
	readyPollInterval = 50 * time.Millisecond
)

// WaitUntilReady returns once each of nodes serves, with every disk voting and healed.
func (i *Injector) WaitUntilReady(nodes []int) {
	i.waitUntil(nodes, func(ctx context.Context, node int) error {
		return devcluster.CheckReady(ctx, i.httpClient, i.Info.Nodes[node].Endpoint)
	})
}

// WaitUntilListening returns once each of nodes answers requests, whatever the state of its disks.
func (i *Injector) WaitUntilListening(nodes []int) {
	i.waitUntil(nodes, func(ctx context.Context, node int) error {
		_, err := i.Clients[node].Fetch(ctx, s3client.Request{Method: http.MethodGet, Path: "/-/ready"})
		if s3client.GetStatusCode(err) != 0 {
			return nil
		}
		return err
	})
}

func (i *Injector) waitUntil(nodes []int, check func(ctx context.Context, node int) error) {
	ctx, cancel := context.WithTimeout(i.ctx, readyTimeout)
	defer cancel()
	i.applyToNodes("wait for", nodes, func(node int) error {
		var lastReason error
		for ; ctx.Err() == nil; time.Sleep(readyPollInterval) {
			if err := i.checkNodeRunning(node); err != nil {
				return err
			}
			reason := check(ctx, node)
			if reason == nil {
				return nil
			}
			if lastReason == nil || ctx.Err() == nil {
				lastReason = reason
			}
		}
		return fmt.Errorf("not ready after %v: %w", readyTimeout, lastReason)
	})
}

func (i *Injector) sendAdminRequest(node int, send func(context.Context, *admin.Client) error) error {
	ctx, cancel := context.WithTimeout(i.ctx, adminTimeout)
	defer cancel()
	return send(ctx, &admin.Client{S3: i.Clients[node]})
}

// DropTraffic makes nodes drop the traffic of peers, in place of any earlier peers.
func (i *Injector) DropTraffic(nodes, peers []int) {
	i.applyToNodes("partition", nodes, func(node int) error {
		return i.sendAdminRequest(node, func(ctx context.Context, client *admin.Client) error { return client.SetPartition(ctx, peers) })
	})
}

// SetClockOffset shifts the wall clock of nodes until they restart.
func (i *Injector) SetClockOffset(nodes []int, offset time.Duration) {
	i.applyToNodes("shift the clock of", nodes, func(node int) error {
		return i.sendAdminRequest(node, func(ctx context.Context, client *admin.Client) error { return client.SetClockOffset(ctx, offset) })
	})
}

// SlowDisks multiplies the latency of every disk of nodes by factor.
func (i *Injector) SlowDisks(nodes []int, factor int) {
	i.applyToDisks("slow", nodes, func(node int, path string) error {
		return i.sendAdminRequest(node, func(ctx context.Context, client *admin.Client) error { return client.SetSlowdown(ctx, path, factor) })
	})
}

// DropCaches empties the listing cache of nodes.
func (i *Injector) DropCaches(nodes []int) {
	i.applyToNodes("drop the cache of", nodes, func(node int) error {
		return i.sendAdminRequest(node, func(ctx context.Context, client *admin.Client) error { return client.DropListingCache(ctx) })
	})
}

// SumMetric returns the sum of a counter, a gauge or a histogram's count over all its labels and over nodes.
func (i *Injector) SumMetric(nodes []int, name string) (sum float64) {
	values := make([]float64, len(i.Info.Nodes))
	i.applyToNodes("read the metrics of", nodes, func(node int) error {
		ctx, cancel := context.WithTimeout(i.ctx, adminTimeout)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, i.Info.Nodes[node].MetricsURL, nil)
		if err != nil {
			return err
		}
		response, err := i.httpClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(response.Body)
		for _, metric := range families[name].GetMetric() {
			values[node] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue() + float64(metric.GetHistogram().GetSampleCount())
		}
		return err
	})
	for _, value := range values {
		sum += value
	}
	return sum
}
