package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shardwalk/internal/system/timing"
)

const defaultMemoryDuration = 30 * time.Minute

// waveVariant is a change to a scenario's reference wave.
type waveVariant struct {
	name   string
	change func(*WaveOptions)
}

// compareVariants runs each variant and adds its ratios to the first one.
func (r *scenarioRun) compareVariants(ctx context.Context, variants ...waveVariant) error {
	var reference *Result
	for _, variant := range variants {
		result, err := r.runWave(ctx, variant.name, variant.change)
		if err != nil {
			return err
		}
		if reference == nil {
			reference = result
		} else {
			r.report.CompareWaves(result, reference)
		}
	}
	return nil
}

// runBesideCeiling runs the reference wave and then the same listers on the ceiling.
func (r *scenarioRun) runBesideCeiling(ctx context.Context, name string) (result, ceiling *Result, err error) {
	if result, err = r.runWave(ctx, name, nil); err != nil {
		return nil, nil, err
	}
	if ceiling, err = r.addResult(r.RunCeiling(NewCeilingSpec(r.dataset, r.Wave), r.Wave)); err != nil {
		return nil, nil, err
	}
	ceiling.Name = name + " ceiling"
	r.report.CompareWaves(result, ceiling)
	return result, ceiling, nil
}

func runColdStart(ctx context.Context, run *scenarioRun) error {
	stagger := run.Wave.Stagger
	run.Wave.Stagger = 0
	simultaneous, simultaneousCeiling, err := run.runBesideCeiling(ctx, "simultaneous")
	if err != nil {
		return err
	}
	run.Wave.Stagger = cmp.Or(stagger, simultaneous.Passes.GetQuantile(0.5)/2)
	staggered, _, err := run.runBesideCeiling(ctx, "staggered")
	if err == nil {
		// Fewer passes overlap on the faster server, which inflates the ratio to the staggered ceiling (journal/decisions/listing/staggered-starts.md).
		run.report.addRatio(staggered, simultaneousCeiling, slowestPassMeasure, p99Measure)
	}
	return err
}

func runSingleLister(ctx context.Context, run *scenarioRun) error {
	run.Wave.ListerCount = 1
	_, _, err := run.runBesideCeiling(ctx, "one lister")
	return err
}

func runOwnPrefixes(ctx context.Context, run *scenarioRun) error {
	_, err := run.runWave(ctx, "own prefixes", func(options *WaveOptions) { options.OwnPrefixes = true })
	return err
}

func runRotate(ctx context.Context, run *scenarioRun) error {
	return run.compareVariants(ctx,
		waveVariant{"same node", func(options *WaveOptions) { options.Rotate = false }},
		waveVariant{"rotating", func(options *WaveOptions) { options.Rotate = true }})
}

func runMarkers(ctx context.Context, run *scenarioRun) error {
	var variants []waveVariant
	for _, api := range []ListAPI{APIV2, APIV1, APIStartAfter} {
		variants = append(variants, waveVariant{string(api), func(options *WaveOptions) { options.API = api }})
	}
	return run.compareVariants(ctx, variants...)
}

func runMemory(ctx context.Context, run *scenarioRun) error {
	if len(run.target.MetricsURLs) == 0 {
		return errors.New("the memory scenario needs --dev-dir or --metrics-urls")
	}
	run.Wave.Duration = cmp.Or(run.Wave.Duration, defaultMemoryDuration)
	result, err := run.runWave(ctx, "loop", nil)
	if err != nil {
		return err
	}
	addGrowthFigure(run.report, "peak node memory", result.Server.ResidentMiB)
	return nil
}

// addGrowthFigure leaves out the first quarter of the samples, in which caches and logs are still filling.
func addGrowthFigure[Sample int | int64](report *Report, name string, samples []Sample) {
	quarter := len(samples) / 4
	second, last := slices.Max(samples[quarter:2*quarter+1]), slices.Max(samples[len(samples)-1-quarter:])
	report.addFigure(name+": last quarter / second quarter", divide(float64(last), float64(second)))
}

// runAfterDelete deletes one contiguous range, the worst case: a single page must skip all of it.
func runAfterDelete(ctx context.Context, run *scenarioRun) error {
	run.Wave.ListerCount, run.Wave.WritesPerSecond, run.Wave.Duration = 1, 0, 0
	return run.useTemporaryBucket(ctx, run.ObjectCount, func(run *scenarioRun) error {
		if err := run.load(ctx); err != nil {
			return err
		}
		before, err := run.runWave(ctx, "before", nil)
		if err != nil {
			return err
		}
		leaves := run.dataset.leaves
		keptCount := len(leaves) / 20
		if keptCount == 0 {
			return fmt.Errorf("%d objects are too few to delete 90%% of their directories; use at least 5000", run.ObjectCount)
		}
		deleted := run.dataset.selectLeaves(leaves[keptCount : len(leaves)-keptCount])
		if err := deleteKeys(ctx, run.target, deleted.ObjectCount, deleted.getKey); err != nil {
			return err
		}
		run.dataset = run.dataset.selectLeaves(slices.Concat(leaves[:keptCount], leaves[len(leaves)-keptCount:]))
		if _, err := run.runWave(ctx, "deleted", nil); err != nil {
			return err
		}
		fmt.Fprintf(run.target.Progress, "waiting %s for the purge\n", run.PurgeWait)
		timing.Sleep(ctx, run.PurgeWait)
		purged, err := run.runWave(ctx, "purged", nil)
		if err == nil {
			run.report.addRatio(purged, before, p99Measure, scannedRecordsMeasure)
		}
		return err
	})
}
