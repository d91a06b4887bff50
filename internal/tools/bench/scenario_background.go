package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"shardwalk/internal/admin"
	"shardwalk/internal/system/timing"
	"shardwalk/internal/tools/devcluster"
	"shardwalk/internal/tools/faults"
)

const (
	churnLoadFactor      = 0.4
	defaultChurnDuration = 30 * time.Minute
	bytesPerMiB          = 1 << 20
)

// backgroundRun is a scenario that measures a wave beside the background work of a local cluster.
type backgroundRun struct {
	*scenarioRun
	injector *faults.Injector
	// failing are as many nodes as every set may lose. The waves call only the others.
	failing   []int
	quietWave *Result
}

// withQuietWave returns a scenario that measures the reference wave and then calls runVariants.
func withQuietWave(runVariants func(context.Context, *backgroundRun) error) func(context.Context, *scenarioRun) error {
	return func(ctx context.Context, scenario *scenarioRun) (err error) {
		run := &backgroundRun{scenarioRun: scenario}
		if run.injector, err = scenario.openInjector(ctx); err != nil {
			return err
		}
		if run.failing = run.injector.PickNodes(run.injector.GetNodesExcept(), run.injector.Info.Parity); len(run.failing) == 0 {
			return errors.New("this scenario needs a cluster that tolerates the loss of a node")
		}
		others := run.injector.GetNodesExcept(run.failing...)
		run.target = new(*run.target.withClients(selectItems(run.target.Clients, others)))
		run.target.MetricsURLs, run.Wave.WriterClients = selectItems(run.target.MetricsURLs, others), selectItems(run.Wave.WriterClients, others)
		run.Wave.Duration, run.Wave.Cold = run.getDuration(), false
		if run.quietWave, err = run.runWave(ctx, "quiet wave", nil); err != nil {
			return err
		}
		return errors.Join(runVariants(ctx, run), getInjectionError(run.injector))
	}
}

// selectItems returns nil for empty items.
func selectItems[Item any](items []Item, indexes []int) (selected []Item) {
	for _, index := range indexes {
		if index < len(items) {
			selected = append(selected, items[index])
		}
	}
	return selected
}

// runBesideWork starts work with a wave, and compares the pages until work returns. Work that outlasts the wave finishes without clients.
func (r *backgroundRun) runBesideWork(ctx context.Context, name string, work func()) error {
	var elapsed time.Duration
	wave, err := r.runWave(ctx, "wave beside the "+name, func(options *WaveOptions) {
		options.onStart = func(context.Context) {
			start := time.Now()
			work()
			elapsed = time.Since(start)
		}
	})
	if err != nil {
		return err
	}
	if elapsed > r.Wave.Duration {
		wave.Note = "the " + name + " outlasted the wave; use a longer --duration to see whether it ends beside clients"
	}
	during := wave.selectWindow("wave during the "+name, Window{0, max(min(elapsed, r.Wave.Duration).Round(seriesInterval), seriesInterval)})
	r.report.Results = append(r.report.Results, during)
	r.report.addRatio(during, r.quietWave, rateMeasure)
	r.report.addFigure(name+" (s)", elapsed.Seconds())
	return nil
}

func (r *backgroundRun) restartNodes(nodes []int) {
	r.injector.Start(nodes)
	r.injector.WaitUntilReady(nodes)
}

func runCatchUp(ctx context.Context, run *backgroundRun) error {
	defer run.restartNodes(run.failing)
	run.injector.Kill(run.failing)
	down, err := run.runWave(ctx, fmt.Sprintf("%d nodes down", len(run.failing)), nil)
	if err != nil {
		return err
	}
	run.report.addRatio(down, run.quietWave, rateMeasure)
	return run.runBesideWork(ctx, "catch-up", func() { run.restartNodes(run.failing) })
}

// runRebuild empties the disks of one node twice: on an idle cluster, and beside a wave.
func runRebuild(ctx context.Context, run *backgroundRun) error {
	nodes := run.failing[:1]
	rebuildNode := func() {
		run.injector.Terminate(nodes)
		run.injector.WipeDisks(nodes)
		run.restartNodes(nodes)
	}
	start := time.Now()
	rebuildNode()
	seconds := time.Since(start).Seconds()
	run.report.addFigure("idle rebuild (s)", seconds)
	run.report.addFigure("idle rebuild (MiB/s on the node's disks)", float64(run.injector.MeasureDiskUsage(nodes))/bytesPerMiB/seconds)
	return run.runBesideWork(ctx, "rebuild", rebuildNode)
}

// runMove grows the cluster by half.
func runMove(ctx context.Context, run *backgroundRun) error {
	names, err := devcluster.RequestNodes(ctx, run.DevDirectory, divideRoundingUp(len(run.injector.Info.Nodes), 2), 0)
	if err != nil {
		return err
	}
	grown, err := run.openInjector(ctx)
	if err != nil {
		return err
	}
	run.injector = grown
	return run.runBesideWork(ctx, "move", func() {
		// Only the added nodes have the new cluster file.
		if _, err := (&admin.Client{S3: grown.Clients[len(grown.Clients)-1]}).ChangeNodes(ctx, admin.Change{Added: names}); err != nil {
			grown.Abort(fmt.Errorf("add the nodes %q: %w", names, err))
		}
		grown.WaitUntilMoved()
	})
}

// runChurn measures the write capacity, and then loops a wave whose PUTs and DELETEs take a fixed share of it.
func runChurn(ctx context.Context, scenario *scenarioRun) error {
	injector, err := scenario.openInjector(ctx)
	if err != nil {
		return err
	}
	duration := cmp.Or(scenario.Wave.Duration, defaultChurnDuration)
	quarter := max((duration / 4).Round(seriesInterval), seriesInterval)
	scenario.Wave.Duration = min(duration, defaultScenarioDuration)
	var capacity float64
	// The import's bucket is deleted before the churn, so that its objects do not hide a growth.
	err = withOverloadReferences(func(_ context.Context, run *overloadRun) error {
		capacity = run.importAlone.GetRate()
		return nil
	})(ctx, new(*scenario))
	if err != nil {
		return err
	}
	var diskBytes []int64
	wave, err := scenario.runWave(ctx, "churn", func(options *WaveOptions) {
		options.Duration, options.WritesPerSecond = 4*quarter, churnLoadFactor*capacity
		options.onStart = func(ctx context.Context) {
			for isRunning := true; isRunning; isRunning = timing.Sleep(ctx, quarter/4) {
				diskBytes = append(diskBytes, injector.MeasureDiskUsage(injector.GetNodesExcept()))
			}
		}
	})
	if err := errors.Join(err, getInjectionError(injector)); err != nil {
		return err
	}
	scenario.report.addRatio(wave.selectWindow("last quarter", Window{3 * quarter, 4 * quarter}), wave.selectWindow("first quarter", Window{0, quarter}), rateMeasure)
	addGrowthFigure(scenario.report, "peak disk use", diskBytes)
	addGrowthFigure(scenario.report, "peak node memory", wave.Server.ResidentMiB)
	return nil
}
