package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"shardwalk/internal/admin"
	"shardwalk/internal/config"
	"shardwalk/internal/system/timing"
	"shardwalk/internal/tools/faults"
)

const (
	slowdownFactor = 10
	// A slowed node runs for one slowdownFactor-th of each slowdownPeriod.
	slowdownPeriod = 100 * time.Millisecond

	// cachedBytesPerKey is a lower bound on a dataset key's size in a cached
	// block, so that a quarter of it is at most a quarter of the listing.
	cachedBytesPerKey         = 52
	defaultSmallCacheDuration = 2 * time.Minute
)

// openInjector attaches to the local cluster. The injector outlives ctx, so
// that an interrupted scenario still restores the cluster. It is never closed,
// because that would stop the nodes.
func (r *scenarioRun) openInjector(ctx context.Context) (*faults.Injector, error) {
	if r.DevDirectory == "" {
		return nil, errors.New("this scenario changes the nodes of a local cluster, so it needs --dev-dir")
	}
	injector, err := faults.Open(context.WithoutCancel(ctx), r.DevDirectory, NewSeed())
	if err != nil {
		return nil, err
	}
	injector.WaitUntilReady(injector.GetNodesExcept())
	return injector, getInjectionError(injector)
}

func getInjectionError(injector *faults.Injector) error {
	return context.Cause(injector.GetContext())
}

func runSmallCache(ctx context.Context, run *scenarioRun) (err error) {
	injector, err := run.openInjector(ctx)
	if err != nil {
		return err
	}
	nodes := injector.GetNodesExcept()
	restartNodes := func(settings config.Overrides) error {
		injector.Settings = settings
		injector.Terminate(nodes)
		injector.Start(nodes)
		injector.WaitUntilReady(nodes)
		return getInjectionError(injector)
	}
	run.Wave.Duration = cmp.Or(run.Wave.Duration, defaultSmallCacheDuration)
	uncapped, err := run.runWave(ctx, "uncapped", nil)
	if err != nil {
		return err
	}
	// The budget goes to memory, since a block on disk duplicates one in memory.
	nodeBytes := run.dataset.ObjectCount * cachedBytesPerKey / 4 / len(nodes)
	defer func() { err = errors.Join(err, restartNodes(nil)) }()
	if err := restartNodes(config.Overrides{"listing.memory_cache_bytes": strconv.Itoa(nodeBytes), "listing.disk_cache_bytes": "0"}); err != nil {
		return err
	}
	capped, err := run.runWave(ctx, "capped", nil)
	if err == nil {
		capped.Note = fmt.Sprintf("each of %d nodes has %d bytes of memory cache and no disk cache", len(nodes), nodeBytes)
		run.report.CompareWaves(capped, uncapped)
	}
	return err
}

// diskLocation names one disk of the local cluster.
type diskLocation struct {
	nodeIndex int
	path      string
}

func runSlowDisk(ctx context.Context, run *scenarioRun) (err error) {
	injector, err := run.openInjector(ctx)
	if err != nil {
		return err
	}
	disksBySet := map[int][]diskLocation{}
	for nodeIndex, node := range injector.Info.Nodes {
		for _, disk := range node.Disks {
			disksBySet[disk.Set] = append(disksBySet[disk.Set], diskLocation{nodeIndex, disk.Path})
		}
	}
	slowDisks := make([]diskLocation, len(disksBySet))
	for set, disks := range disksBySet {
		slowDisks[set] = disks[set%len(disks)]
	}
	healthy, err := run.runWave(ctx, "healthy", nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, run.setSlowdown(context.WithoutCancel(ctx), slowDisks, 1)) }()
	for _, step := range []struct {
		name  string
		disks []diskLocation
	}{{"slow in one set", slowDisks[:1]}, {"slow in every set", slowDisks}} {
		if err := run.setSlowdown(ctx, step.disks, slowdownFactor); err != nil {
			return err
		}
		result, err := run.runWave(ctx, step.name, nil)
		if err != nil {
			return err
		}
		run.report.CompareWaves(result, healthy)
	}
	return nil
}

func (r *scenarioRun) setSlowdown(ctx context.Context, disks []diskLocation, factor int) error {
	for _, disk := range disks {
		send := func(ctx context.Context, client *admin.Client) error {
			return client.SetSlowdown(ctx, disk.path, factor)
		}
		if err := r.target.postAdmin(ctx, disk.nodeIndex, send); err != nil {
			return err
		}
	}
	return nil
}

// nodeFault afflicts nodes until the given time.
type nodeFault func(ctx context.Context, injector *faults.Injector, nodes []int, until time.Time)

func slowNodes(ctx context.Context, injector *faults.Injector, nodes []int, until time.Time) {
	for ctx.Err() == nil && time.Now().Before(until) {
		pauseNodes(ctx, injector, nodes, time.Now().Add(slowdownPeriod-slowdownPeriod/slowdownFactor))
		time.Sleep(slowdownPeriod / slowdownFactor)
	}
}

func pauseNodes(ctx context.Context, injector *faults.Injector, nodes []int, until time.Time) {
	injector.Pause(nodes)
	timing.Sleep(ctx, time.Until(until))
	injector.Resume(nodes)
}

func killNodes(_ context.Context, injector *faults.Injector, nodes []int, _ time.Time) {
	injector.Kill(nodes)
}

// runNodeFailure afflicts one node for the last three quarters of each wave.
func runNodeFailure(ctx context.Context, run *scenarioRun) error {
	injector, err := run.openInjector(ctx)
	if err != nil {
		return err
	}
	candidates := slices.DeleteFunc(injector.GetNodesExcept(), func(index int) bool {
		return run.FailingNode != "" && injector.Info.Nodes[index].Name != run.FailingNode
	})
	if len(candidates) == 0 {
		return fmt.Errorf("failing node %q is not in the cluster, whose first node is %q", run.FailingNode, injector.Info.Nodes[0].Name)
	}
	failing := injector.PickNodes(candidates, injector.Info.Parity)[:1]
	run.Wave.Duration = run.getDuration()
	healthy, err := run.runWave(ctx, "healthy", nil)
	if err := errors.Join(err, getInjectionError(injector)); err != nil {
		return err
	}
	for _, step := range []struct {
		name  string
		fault nodeFault
	}{{"slowed", slowNodes}, {"paused", pauseNodes}, {"killed", killNodes}} {
		result, err := run.runWave(ctx, step.name, func(options *WaveOptions) {
			options.onStart = func(ctx context.Context) {
				if start := time.Now(); timing.Sleep(ctx, time.Until(start.Add(options.Duration/4))) {
					step.fault(ctx, injector, failing, start.Add(options.Duration))
				}
			}
		})
		injector.Start(failing)
		injector.WaitUntilReady(failing)
		if err := errors.Join(err, getInjectionError(injector)); err != nil {
			return err
		}
		result.Note = "the failing node is " + result.Endpoints[failing[0]].Endpoint
		others, healthyOthers := result.mergeEndpointsExcept(failing[0]), healthy.mergeEndpointsExcept(failing[0])
		label := step.name + ", other nodes: "
		run.report.addFigure(label+"page p99 / healthy", divide(others.Latency.getMilliseconds(0.99), healthyOthers.Latency.getMilliseconds(0.99)))
		run.report.addFigure(label+"slowest page (ms)", toMilliseconds(others.Latency.Max))
		run.report.addFigure(label+"write p99 (ms)", others.WriteLatency.getMilliseconds(0.99))
		run.report.addFigure(label+"errors", float64(others.ErrorCount))
	}
	return nil
}

func (r *Result) mergeEndpointsExcept(excludedIndex int) *EndpointResult {
	merged := new(EndpointResult)
	for index, endpoint := range r.Endpoints {
		if index != excludedIndex {
			merged.merge(endpoint)
		}
	}
	return merged
}
