package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"shardwalk/internal/config"
	"shardwalk/internal/system/timing"
	"shardwalk/internal/tools/devcluster"
	"shardwalk/internal/tools/faults"
	"shardwalk/internal/tools/history"
)

const (
	// faultDuration is how long a fault lasts.
	faultDuration = 5 * time.Second
	// healthyDuration is how long the load runs after a recovery.
	healthyDuration = 2 * time.Second
	// maintenanceInterval replaces the default of a minute, so that purges and
	// clean-ups overlap every fault.
	maintenanceInterval = 2 * time.Second
	scrubInterval       = 20 * time.Second
)

// Scenario is a named sequence of faults under load.
type Scenario struct {
	Name, Description string
	// settings are applied to every node, in addition to getCommonSettings.
	settings config.Overrides
	run      func(*scenarioRun)
	// gatewayCount is the number of nodes without disks that RunOnNewCluster adds.
	gatewayCount int
	// hasSpareNodes makes RunOnNewCluster start as many nodes again, which hold no data.
	hasSpareNodes bool
	// rackCount is the number of racks in which RunOnNewCluster puts the nodes.
	rackCount int
	// proxyCount is the number of proxies that receive a share of the load.
	proxyCount int
	// isExplicit excludes the scenario from "all".
	isExplicit bool
}

// GetScenarios returns every scenario.
func GetScenarios() []Scenario {
	return slices.Concat(getNodeScenarios(), getDiskScenarios(), getListingScenarios(), getProxyScenarios(), getResourceScenarios(), getMoveScenarios(), getRackScenarios(),
		getVersionScenarios(), getLifecycleScenarios())
}

// SelectScenarios returns the named scenarios. The name "all" stands for every
// scenario except quick and token-real-clock.
func SelectScenarios(names []string) (selected []Scenario, err error) {
	for _, name := range names {
		var known []string
		previousCount := len(selected)
		for _, scenario := range GetScenarios() {
			known = append(known, scenario.Name)
			if name == scenario.Name || name == "all" && !scenario.isExplicit {
				selected = append(selected, scenario)
			}
		}
		if len(selected) == previousCount {
			return nil, fmt.Errorf("unknown scenario %q, expected all or one of: %s", name, strings.Join(known, ", "))
		}
	}
	return selected, nil
}

func getCommonSettings() config.Overrides {
	return config.Overrides{
		"maintenance.purge_interval":  maintenanceInterval.String(),
		"maintenance.orphan_interval": maintenanceInterval.String(),
		"maintenance.scrub_interval":  scrubInterval.String(),
	}
}

// Run runs the scenario on the local cluster in dataDirectory. It can destroy
// the cluster's data, and leaves its nodes running with the scenario's settings.
func (s Scenario) Run(ctx context.Context, dataDirectory string, options Options) (result *Result, err error) {
	if err := options.Load.Validate(); err != nil {
		return nil, err
	}
	injector, err := faults.Open(ctx, dataDirectory, options.Load.Seed)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, injector.Close()) }()
	run := &scenarioRun{Injector: injector, ctx: injector.GetContext(), allNodes: injector.GetNodesExcept(), parity: injector.Info.Parity}
	clients := injector.Clients
	if s.proxyCount > 0 {
		if run.proxies, err = injector.NewProxies(s.proxyCount); err != nil {
			return nil, err
		}
		clients = slices.Concat(clients, run.proxies.Clients)
	}
	run.recording = newRecording(options, clients)
	run.Settings = getCommonSettings()
	maps.Copy(run.Settings, s.settings)
	run.Terminate(run.allNodes)
	run.Start(run.allNodes)
	run.WaitUntilReady(run.allNodes)
	if run.proxies != nil {
		run.proxies.Start(run.proxies.GetNodesExcept())
		run.proxies.WaitUntilReady(run.proxies.GetNodesExcept())
	}
	run.Abort(run.startLoad(run.ctx))
	run.expectHealthy()
	if run.ctx.Err() == nil {
		s.run(run)
	}
	run.CheckRunning()
	if result, err = run.finish(run.ctx, s.Name); err != nil {
		return nil, err
	}
	result.Measurements = run.measurements
	return result, nil
}

// scenarioRun is the state of one scenario. After the first error its steps do nothing.
type scenarioRun struct {
	*faults.Injector
	*recording
	// proxies is nil unless the scenario has some.
	proxies             *faults.Proxies
	ctx                 context.Context
	allNodes            []int
	parity              int
	measurements        []string
	abandonedWriteCount atomic.Int64
}

// beginPhase shadows that of recording, which must not run after an error.
func (r *scenarioRun) beginPhase(name string, expectation history.Expectation, faultyNodes ...int) {
	if r.CheckRunning(); r.ctx.Err() == nil {
		r.recording.beginPhase(name, expectation, faultyNodes...)
	}
}

func (r *scenarioRun) sleep(duration time.Duration) { timing.Sleep(r.ctx, duration) }

func (r *scenarioRun) addMeasurement(format string, arguments ...any) {
	if r.ctx.Err() == nil {
		r.measurements = append(r.measurements, fmt.Sprintf(format, arguments...))
	}
}

// require aborts the scenario unless condition holds.
func (r *scenarioRun) require(condition bool, format string, arguments ...any) {
	if !condition {
		r.Abort(fmt.Errorf(format, arguments...))
	}
}

// expectHealthy requires every node to serve.
func (r *scenarioRun) expectHealthy() {
	r.beginPhase("healthy", history.Available)
	r.sleep(healthyDuration)
}

// pickTolerableNodes returns as many nodes, outside excluded, as the sets can lose.
func (r *scenarioRun) pickTolerableNodes(excluded ...int) []int {
	return r.PickNodes(r.GetNodesExcept(excluded...), r.parity)
}

// iterateNodeBatches yields every storage node once, in batches that the sets can lose.
func (r *scenarioRun) iterateNodeBatches(yield func([]int) bool) {
	var visited []int
	for r.ctx.Err() == nil && len(r.CountDisksBySet(r.GetNodesExcept(visited...))) > 0 {
		batch := r.pickTolerableNodes(visited...)
		if !yield(batch) {
			return
		}
		visited = append(visited, batch...)
	}
}

// injectTolerableFault requires the other nodes to serve while nodes have a
// fault and while they recover from it.
func (r *scenarioRun) injectTolerableFault(name string, nodes []int, inject, repair func([]int)) {
	r.holdFault(name, nodes, inject)
	r.recoverNodes(nodes, repair)
}

func (r *scenarioRun) holdFault(name string, nodes []int, inject func([]int)) {
	r.beginPhase(fmt.Sprint(name, " ", nodes), history.Available, nodes...)
	inject(nodes)
	r.sleep(faultDuration)
}

// recoverNodes repairs nodes, and returns the time until every node is ready.
func (r *scenarioRun) recoverNodes(nodes []int, repair func([]int)) time.Duration {
	r.beginPhase(fmt.Sprint("recover ", nodes), history.Available, nodes...)
	start := time.Now()
	repair(nodes)
	r.WaitUntilReady(r.allNodes)
	elapsed := time.Since(start)
	r.sleep(healthyDuration)
	return elapsed.Round(10 * time.Millisecond)
}

// recoverCluster ends an outage with repair, and requires service to return.
func (r *scenarioRun) recoverCluster(repair func()) {
	r.beginPhase("end the outage", "")
	start := time.Now()
	repair()
	r.WaitUntilReady(r.allNodes)
	r.addMeasurement("every node was ready %v after an outage ended", time.Since(start).Round(10*time.Millisecond))
	r.sleep(healthyDuration)
	r.expectHealthy()
}

// restartCluster kills every node, calls whileStopped and starts them again.
func (r *scenarioRun) restartCluster(whileStopped func()) {
	r.beginPhase("kill every node", "")
	r.Kill(r.allNodes)
	whileStopped()
	r.recoverCluster(func() { r.Start(r.allNodes) })
}

// readEveryKey requires every key to be readable without faultyNodes.
func (r *scenarioRun) readEveryKey(faultyNodes ...int) {
	r.beginPhase(fmt.Sprint("read every key without ", faultyNodes), history.Available, faultyNodes...)
	r.Abort(r.load.ReadBack(r.ctx, r.skewedClocks))
}

// readDuringFault is injectTolerableFault, and reads every key before the repair.
func (r *scenarioRun) readDuringFault(name string, nodes []int, inject, repair func([]int)) {
	r.holdFault(name, nodes, inject)
	r.readEveryKey(nodes...)
	r.recoverNodes(nodes, repair)
}

// checkRedundancy requires the data to survive without as many other nodes as
// the sets can lose, which proves that the disks of repairedNodes are complete.
func (r *scenarioRun) checkRedundancy(repairedNodes []int) {
	others := r.pickTolerableNodes(repairedNodes...)
	r.readDuringFault("kill", others, r.Kill, r.Start)
}

// RunOnNewCluster runs the scenario on a cluster that it creates in
// cluster.DataDir, with free ports unless cluster.BasePort is set.
func (s Scenario) RunOnNewCluster(ctx context.Context, cluster devcluster.Options, options Options) (*Result, error) {
	cluster.GatewayCount, cluster.RackCount, cluster.ReservesPorts = s.gatewayCount, s.rackCount, true
	if s.hasSpareNodes {
		cluster.SpareNodeCount = cmp.Or(cluster.NodeCount, devcluster.DefaultNodeCount)
	}
	started, err := devcluster.Start(ctx, cluster)
	if err != nil {
		return nil, err
	}
	result, err := s.Run(ctx, cluster.DataDir, options)
	return result, errors.Join(err, started.Stop())
}
