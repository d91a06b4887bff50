package admin

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/store/placement"
	"shardwalk/internal/system/timing"
	"shardwalk/internal/version"
)

const (
	// samplingWindow is the time over which a node measures rates while it answers a status call.
	samplingWindow = time.Second
	// callConcurrency bounds the connections that one admin request opens at a time.
	callConcurrency = 256
)

type (
	emptyMessage = rpc.JSONMessage[struct{}]
	diskMessage  = rpc.JSONMessage[layout.DiskID]
)

// reportRequest selects the optional parts of a nodeReport.
type reportRequest struct {
	IncludesIdleAccounts bool
	// RackDigest is the argument of describeRacks.
	RackDigest uint64
}

var (
	statusMethod  = rpc.Method[rpc.JSONMessage[reportRequest], rpc.JSONMessage[nodeReport]]{ID: 100, Timeout: samplingWindow + 2*time.Second}
	scrubMethod   = rpc.Method[diskMessage, emptyMessage]{ID: 101, Timeout: 10 * time.Second}
	replaceMethod = rpc.Method[diskMessage, emptyMessage]{ID: 102, Timeout: time.Minute}
	// readKeysMethod makes a node read the access keys, and so save a revocation or rotation in its state directory.
	readKeysMethod = rpc.Method[emptyMessage, emptyMessage]{ID: 108, Timeout: 2 * time.Second}
	lastUseMethod  = rpc.Method[emptyMessage, rpc.JSONMessage[map[string]time.Time]]{ID: 109, Timeout: 2 * time.Second}
)

// Register makes the node answer the admin calls of other nodes.
func (h *Handler) Register(mux *rpc.Mux) {
	statusMethod.Handle(mux, func(ctx context.Context, request *rpc.JSONMessage[reportRequest]) (*rpc.JSONMessage[nodeReport], error) {
		report, err := h.buildNodeReport(ctx, request.Value)
		return &rpc.JSONMessage[nodeReport]{Value: report}, err
	})
	racksMethod.Handle(mux, h.serveRacks)
	lastUseMethod.Handle(mux, func(context.Context, *emptyMessage) (*rpc.JSONMessage[map[string]time.Time], error) {
		return &rpc.JSONMessage[map[string]time.Time]{Value: h.options.Usage.GetLastUses()}, nil
	})
	readKeysMethod.Handle(mux, func(ctx context.Context, _ *emptyMessage) (*emptyMessage, error) {
		_, err := h.options.Keys.ListKeys(ctx)
		return new(emptyMessage), err
	})
	scrubMethod.Handle(mux, func(ctx context.Context, request *diskMessage) (*emptyMessage, error) {
		return new(emptyMessage), h.options.Heal.StartScrub(ctx, request.Value)
	})
	replaceMethod.Handle(mux, func(ctx context.Context, request *diskMessage) (*emptyMessage, error) {
		return new(emptyMessage), h.options.Heal.ReplaceDisk(ctx, request.Value)
	})
}

func sampleMetrics(gatherer prometheus.Gatherer) metricSample {
	// Gather returns the metrics that it could collect even with an error, and a status is useful without the rest.
	families, _ := gatherer.Gather()
	return newMetricSample(families)
}

func (h *Handler) buildNodeReport(ctx context.Context, request reportRequest) (nodeReport, error) {
	first, windowStart := sampleMetrics(h.options.Gatherer), time.Now()
	firstCounts := h.options.Usage.GetCounts()
	if !timing.Sleep(ctx, samplingWindow) {
		return nodeReport{}, ctx.Err()
	}
	// The disks of a node that drains its requests still vote, but no decision may count on them.
	if err := h.options.Node.CheckRunning(); err != nil {
		return nodeReport{}, err
	}
	accounts := h.buildUsageReport(firstCounts, request.IncludesIdleAccounts)
	last, window := sampleMetrics(h.options.Gatherer), time.Since(windowStart)
	return nodeReport{
		Node: NodeStatus{
			IsReady: h.options.Node.CheckReady() == nil, Version: version.Get(), UptimeSeconds: time.Since(h.startTime).Seconds(),
			ResidentBytes: last.sumValues("process_resident_memory_bytes"),
		},
		Disks:    h.options.Node.GetDiskStatuses(),
		Listing:  buildListingReport(first, last, window.Seconds()),
		Accounts: accounts,
		Racks:    h.describeRacks(request.RackDigest),
		Moves:    h.options.Moves.GetReport(),
	}, nil
}

// callEach runs call for every index below count, and returns the errors by index.
func callEach(count int, call func(index int) error) []error {
	failures := make([]error, count)
	var group errgroup.Group
	group.SetLimit(callConcurrency)
	for index := range count {
		group.Go(func() error {
			failures[index] = call(index)
			return nil
		})
	}
	_ = group.Wait() // The goroutines report through failures.
	return failures
}

// callAllNodes returns the replies and the errors by node index. It skips removed nodes.
func callAllNodes[Request, Reply any](ctx context.Context, h *Handler, method rpc.Method[rpc.JSONMessage[Request], rpc.JSONMessage[Reply]], request Request) ([]Reply, []error) {
	replies := make([]Reply, len(h.options.Cluster.ListNodes()))
	return replies, callEach(len(replies), func(index int) error {
		if !isMember(h.options.Cluster, layout.NodeIndex(index)) {
			return nil
		}
		reply, err := method.Call(ctx, h.options.Transport, layout.NodeIndex(index), &rpc.JSONMessage[Request]{Value: request})
		if err == nil {
			replies[index] = reply.Value
		}
		return err
	})
}

// gatherStatus asks every node. Concurrent requests share one round of calls.
func (h *Handler) gatherStatus() *Status {
	return h.statusRounds.joinRound(func() *Status { return h.collectStatus(context.Background(), reportRequest{}) })
}

func (h *Handler) collectStatus(ctx context.Context, request reportRequest) *Status {
	startTime := time.Now()
	request.RackDigest = computeRackDigest(h.options.Cluster)
	reports, failures := callAllNodes(ctx, h, statusMethod, request)
	reports[h.options.Self].Racks = h.options.Cluster.ListRacks()
	for index, err := range failures {
		if err != nil {
			reports[index].Node.Error = err.Error()
		}
	}
	status := buildStatus(h.options.Cluster, reports)
	if status.Health == HealthUnavailable && h.options.Tables.AwaitsRestore() {
		status.Notice = placement.RestoreNotice
	}
	status.IsLifecyclePaused = h.options.Cluster.Layout.GetPlacement().IsLifecyclePaused
	status.Time, status.Accounts = startTime.UTC(), summarizeUsage(reports)
	status.Overload, status.KeyTotals = summarizeOverload(status.Accounts), sumUsageByKey(status.Accounts)
	if err := h.options.Tables.CheckCreated(); err != nil {
		status.Health, status.Notice = HealthUnavailable, err.Error()
	}
	return status
}
