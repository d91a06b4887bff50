package bench

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"shardwalk/internal/admin"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/system/timing"
)

const (
	maxSettleTime     = 5 * time.Second
	lockoutLoadFactor = 1.5
)

// The rates of the open loops, as multiples of the write capacity.
var (
	burstLoadFactors = []float64{1.3, 3}
	curveLoadFactors = []float64{0.25, 0.5, 1, 1.3, 2, 3, 4}
)

// overloadRun is a scenario that runs imports beside waves.
type overloadRun struct {
	*scenarioRun
	// otherBucket is a temporary bucket that no wave lists.
	otherBucket *Target
	// settleTime is an import's warm-up, and the time that the store has to recover from a burst.
	settleTime time.Duration
	// quietWave and importAlone are the references. The rate of importAlone is the write capacity.
	quietWave, importAlone *Result
}

// withOverloadReferences returns a scenario that measures both references and then calls runVariants.
func withOverloadReferences(runVariants func(context.Context, *overloadRun) error) func(context.Context, *scenarioRun) error {
	return func(ctx context.Context, scenario *scenarioRun) error {
		duration := max(scenario.getDuration().Round(seriesInterval), seriesInterval)
		scenario.Wave.Duration, scenario.Import.Duration = duration, duration
		if err := scenario.Import.Validate(); err != nil {
			return err
		}
		return scenario.useTemporaryBucket(ctx, 1, func(temporary *scenarioRun) (err error) {
			run := &overloadRun{scenarioRun: scenario, otherBucket: temporary.target}
			run.settleTime = min(max((duration/4).Round(seriesInterval), seriesInterval), maxSettleTime)
			for _, clients := range []*[]*s3client.Client{&run.Wave.WriterClients, &run.ImporterClients} {
				if *clients == nil && run.DevDirectory != "" {
					key, addErr := run.addAccessKey(ctx)
					if addErr != nil {
						return addErr
					}
					defer func() { err = errors.Join(err, run.revokeAccessKey(context.WithoutCancel(ctx), key)) }()
					if *clients, err = run.ConnectWithKey(key.ID, key.Secret); err != nil {
						return err
					}
				}
			}
			if run.quietWave, err = run.runWave(ctx, "quiet wave", nil); err != nil {
				return err
			}
			if run.importAlone, err = run.addResult(RunImport(ctx, run.otherBucket, run.getClosedLoop("import alone"))); err != nil {
				return err
			}
			return runVariants(ctx, run)
		})
	}
}

func (r *overloadRun) addAccessKey(ctx context.Context) (key *accesskey.Key, err error) {
	err = r.target.postAdmin(ctx, 0, func(ctx context.Context, client *admin.Client) (err error) {
		key, err = client.AddKey(ctx, accesskey.Grant{Description: "bench scenario", ReadWriteScopes: []string{r.target.Bucket, r.otherBucket.Bucket}})
		return err
	})
	return key, err
}

func (r *overloadRun) revokeAccessKey(ctx context.Context, key *accesskey.Key) error {
	return r.target.postAdmin(ctx, 0, func(ctx context.Context, client *admin.Client) error { return client.RevokeKey(ctx, key.ID) })
}

func (r *overloadRun) getClosedLoop(name string) ImportOptions {
	options := r.Import
	options.Name, options.warmUp = name, r.settleTime
	return options
}

// getOpenLoop has no warm-up, because the first answers of a burst may be its slowest.
func (r *overloadRun) getOpenLoop(loadFactor float64) ImportOptions {
	options := r.Import
	options.Name, options.WritesPerSecond = fmt.Sprintf("%gx", loadFactor), loadFactor*max(r.importAlone.GetRate(), 1) // A rate of 0 would select the closed loop.
	return options
}

// runBesideWave starts an import once the wave is prepared, and the wave after the import's warm-up.
func (r *overloadRun) runBesideWave(ctx context.Context, target *Target, options ImportOptions, changeWave func(*WaveOptions)) (imported, wave *Result, err error) {
	importTarget := *target
	importTarget.MetricsURLs = nil // The wave reads the metrics, which cover both.
	var group sync.WaitGroup
	var importErr error
	wave, err = r.runWave(ctx, "wave beside "+options.Name, func(waveOptions *WaveOptions) {
		waveOptions.beforeStart = func() {
			group.Go(func() { imported, importErr = RunImport(ctx, &importTarget, options) })
			timing.Sleep(ctx, options.warmUp)
		}
		if changeWave != nil {
			changeWave(waveOptions)
		}
	})
	group.Wait()
	imported, err = r.addResult(imported, errors.Join(err, importErr))
	return imported, wave, err
}

// runImportScenario imports into the listed bucket last, because later passes list the imported keys too.
func runImportScenario(ctx context.Context, run *overloadRun) (err error) {
	useV1 := func(options *WaveOptions) { options.API = APIV1 }
	quietV1, err := run.runWave(ctx, "quiet V1 wave", useV1)
	if err != nil {
		return err
	}
	_, busyV1, err := run.runBesideWave(ctx, run.otherBucket, run.getClosedLoop("other bucket, V1"), useV1)
	if err != nil {
		return err
	}
	run.report.addRatio(busyV1, quietV1, p50Measure, p99Measure)

	run.Import.Prefix = fmt.Sprintf("scenario-%d/", NewSeed())
	defer func() { err = errors.Join(err, deletePrefix(ctx, run.target, ImportPrefix+run.Import.Prefix)) }()
	for _, variant := range []struct {
		name         string
		target       *Target
		usesOtherKey bool
	}{
		{"other bucket", run.otherBucket, false},
		{"other bucket, other key", run.otherBucket.withClients(run.ImporterClients), true},
		{"listed bucket", run.target, false},
		{"listed bucket, other key", run.target.withClients(run.ImporterClients), true},
	} {
		if variant.usesOtherKey && run.ImporterClients == nil {
			continue
		}
		imported, wave, err := run.runBesideWave(ctx, variant.target, run.getClosedLoop(variant.name), nil)
		if err != nil {
			return err
		}
		run.report.addRatio(wave, run.quietWave, rateMeasure)
		run.report.addRatio(imported, run.importAlone, rateMeasure)
	}
	return nil
}

func runBurstScenario(ctx context.Context, run *overloadRun) error {
	during := Window{0, run.Import.Duration}
	after := Window{during.To + run.settleTime, during.To + 2*run.settleTime}
	for _, loadFactor := range burstLoadFactors {
		burst, wave, err := run.runBesideWave(ctx, run.otherBucket, run.getOpenLoop(loadFactor), func(options *WaveOptions) { options.Duration = after.To })
		if err != nil {
			return err
		}
		run.report.addRatio(burst, run.importAlone, rateMeasure)
		for _, part := range []*Result{wave.selectWindow("wave during "+burst.Name, during), wave.selectWindow("wave after "+burst.Name, after)} {
			run.report.Results = append(run.report.Results, part)
			run.report.addRatio(part, run.quietWave, rateMeasure)
		}
	}
	return nil
}

// runLockout sends an open loop through a proxy of its own, and then through the listers' proxy.
func runLockout(ctx context.Context, scenario *scenarioRun) error {
	if scenario.Wave.StartProxy == nil {
		return errors.New("the lockout scenario needs --route proxied")
	}
	return withOverloadReferences(func(ctx context.Context, run *overloadRun) error {
		writes := run.getOpenLoop(lockoutLoadFactor)
		writes.Name, writes.StartProxy = "writes at another proxy", run.Wave.StartProxy
		_, separate, err := run.runBesideWave(ctx, run.otherBucket, writes, nil)
		if err != nil {
			return err
		}
		timing.Sleep(ctx, run.settleTime)
		proxy, err := run.Wave.StartProxy(ctx)
		if err != nil {
			return err
		}
		defer proxy.Stop()
		writes.Name, writes.StartProxy = "writes at the same proxy", proxy.share
		_, shared, err := run.runBesideWave(ctx, run.otherBucket, writes, func(options *WaveOptions) { options.StartProxy = proxy.share })
		if err == nil {
			run.report.addRatio(shared, separate, rateMeasure)
		}
		return err
	})(ctx, scenario)
}

// runLoadCurve writes each row as soon as it is measured, so that a failed step keeps the earlier ones.
func runLoadCurve(ctx context.Context, run *overloadRun) (err error) {
	file, err := os.Create(run.CurvePath)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	writer := csv.NewWriter(file)
	_ = writer.Write([]string{ // It is buffered, and WriteAll reports the error.
		"load_factor", "offered_per_second", "acknowledged_per_second", "refused_per_second", "failed_per_second", "unsent_per_second",
		"acknowledged_p99_ms", "answer_p99_ms", "pages_per_second", "page_p99_ms",
	})
	for _, loadFactor := range curveLoadFactors {
		burst, wave, err := run.runBesideWave(ctx, run.otherBucket, run.getOpenLoop(loadFactor), nil)
		if err != nil {
			return err
		}
		row := slices.Concat([]string{fmt.Sprint(loadFactor)},
			formatMeasures(burst, offeredRateMeasure, rateMeasure, refusedRateMeasure, failedRateMeasure, unsentRateMeasure, p99Measure, answerP99Measure),
			formatMeasures(wave, rateMeasure, p99Measure))
		if err := writer.WriteAll([][]string{row}); err != nil {
			return err
		}
		timing.Sleep(ctx, run.settleTime)
	}
	return nil
}

// formatMeasures leaves a cell empty if its measure does not apply to result.
func formatMeasures(result *Result, measures ...measure) []string {
	cells := make([]string, len(measures))
	for index, column := range measures {
		if value, ok := column.getValue(result); ok {
			cells[index] = formatNumber(value)
		}
	}
	return cells
}
