package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

// The defaults of the night scenario. The pauses span the CPU time that stock clients spend on a page.
const (
	defaultNightStagger  = 10 * time.Minute
	defaultNightMinPause = 10 * time.Millisecond
	defaultNightMaxPause = 100 * time.Millisecond
)

// runNight lists the loaded bucket and two temporary ones of ObjectCount objects at once.
func runNight(ctx context.Context, run *scenarioRun) error {
	run.Wave.Stagger, run.Wave.hasRandomStarts = cmp.Or(run.Wave.Stagger, defaultNightStagger), true
	if run.Wave.MaxPause == 0 {
		run.Wave.MinPause, run.Wave.MaxPause = defaultNightMinPause, defaultNightMaxPause
	}
	return run.useTemporaryBucket(ctx, run.ObjectCount, func(second *scenarioRun) error {
		return run.useTemporaryBucket(ctx, run.ObjectCount, func(third *scenarioRun) error {
			if err := cmp.Or(second.load(ctx), third.load(ctx)); err != nil {
				return err
			}
			return run.runConcurrentWaves(ctx, []*scenarioRun{run, second, third})
		})
	})
}

// runConcurrentWaves divides the reference wave's listers and writes evenly among the buckets. They share one proxy.
func (r *scenarioRun) runConcurrentWaves(ctx context.Context, buckets []*scenarioRun) error {
	shared := r.Wave
	if shared.StartProxy != nil {
		proxy, err := shared.StartProxy(ctx)
		if err != nil {
			return err
		}
		defer func() { r.report.addFigure("peak memory of the shared proxy (MiB)", proxy.Stop()) }()
		shared.StartProxy = proxy.share
	}
	results := make([]*Result, len(buckets))
	err := runConcurrently(ctx, len(buckets), len(buckets), func(ctx context.Context, index int) (err error) {
		options := shared
		options.Name = fmt.Sprint("bucket ", index+1)
		options.ListerCount = divideRoundingUp(shared.ListerCount-index, len(buckets))
		options.WritesPerSecond /= float64(len(buckets))
		results[index], err = RunWave(ctx, buckets[index].target, buckets[index].dataset, options)
		return err
	})
	if err == nil {
		r.report.Results = append(r.report.Results, results...)
	}
	return err
}
