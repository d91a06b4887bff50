package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/system/timing"
)

// keysPerPage is the page size that S3 stores use by default.
const keysPerPage = 1000

// ListAPI is the way in which a lister asks for the next page.
type ListAPI string

// The ways of listing that stock clients use.
const (
	// APIV2 follows ListObjectsV2 continuation tokens.
	APIV2 ListAPI = "v2"
	// APIV1 follows ListObjects markers.
	APIV1 ListAPI = "v1"
	// APIStartAfter sends the last key as start-after, with no token.
	APIStartAfter ListAPI = "start-after"
	// APIDirectories lists each directory with delimiter=/, depth first, with several requests in flight.
	APIDirectories ListAPI = "directories"
)

// WaveOptions describes a listing wave. ListerCount and WritesPerSecond are
// totals over all client machines.
type WaveOptions struct {
	Name            string
	ListerCount     int
	WritesPerSecond float64
	API             ListAPI
	// Stagger spreads the listers' starts evenly over this time.
	Stagger time.Duration
	// Duration, if set, makes each lister repeat passes and stop in mid-pass when it is over.
	Duration time.Duration
	// Rotate sends each page to the next endpoint.
	Rotate    bool
	ForceWalk bool
	Gzip      bool
	// OwnPrefixes gives each lister a directory of its own, so that no two share a page.
	OwnPrefixes bool
	// MinPause and MaxPause bound the listers' pauses after each page. Each lister keeps one value.
	MinPause, MaxPause time.Duration
	// StartProxy, if set, selects the proxied route. Writes always go to the target.
	StartProxy func(context.Context) (*Proxy, error)
	// WriterClients, if set, replace the target's for writes: the same endpoints with another access key.
	WriterClients []*s3client.Client
	// Cold drops every node's listing cache before the wave.
	Cold  bool
	Share ClientShare

	// hasRandomStarts draws each start from Stagger, instead of spacing them evenly.
	hasRandomStarts bool
	// repeatCount makes a pass list the bucket that many times.
	repeatCount int
	// beforeStart runs when the wave is prepared, and delays its start.
	beforeStart func()
	// onStart runs concurrently with the wave; its context ends with the last lister.
	onStart func(context.Context)
}

// Validate returns an error that names the first invalid option.
func (o *WaveOptions) Validate() error {
	switch {
	case o.ListerCount < o.Share.getCount():
		return fmt.Errorf("lister count %d must be at least the client count %d", o.ListerCount, o.Share.getCount())
	case o.Stagger < 0 || o.Duration < 0:
		return fmt.Errorf("stagger %s and duration %s must not be negative", o.Stagger, o.Duration)
	case o.MinPause < 0 || o.MaxPause < o.MinPause || (o.MaxPause > 0 && o.API == APIDirectories):
		return fmt.Errorf("pauses from %s to %s must be an ascending range from 0 on, and exclude the directories API", o.MinPause, o.MaxPause)
	case !slices.Contains([]ListAPI{APIV2, APIV1, APIStartAfter, APIDirectories}, o.API):
		return fmt.Errorf("list API %q must be v2, v1, start-after or directories", o.API)
	}
	return validateWriteRate(o.WritesPerSecond)
}

// estimateDuration sizes the writers' supply of keys. A wave that takes longer
// keeps its write rate, with fewer overwrites.
func (o *WaveOptions) estimateDuration(objectCount int) time.Duration {
	const pageLatency = 10 * time.Millisecond
	if o.Duration > 0 {
		return min(o.Duration, 2*time.Minute)
	}
	return o.Stagger + time.Duration(objectCount/keysPerPage)*pageLatency
}

func (o *WaveOptions) pickStartDelay(listerIndex int) time.Duration {
	if o.hasRandomStarts {
		return rand.N(o.Stagger + 1)
	}
	return o.Stagger * time.Duration(listerIndex) / time.Duration(o.ListerCount)
}

// wave is the state that the listers of one run share.
type wave struct {
	options     WaveOptions
	target      *Target
	route       route
	ledger      *ledger
	recorder    *recorder
	writer      *writer
	canaryGroup sync.WaitGroup
	// deadline is zero when each lister makes one pass.
	deadline time.Time
}

// RunWave runs a wave on a bucket that holds dataset. An error means that no
// measurement was made; violations and failed passes are in the result.
func RunWave(ctx context.Context, target *Target, dataset *Dataset, options WaveOptions) (*Result, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	run := &wave{options: options, target: target, ledger: newLedger(dataset), recorder: newRecorder(target, options.Name, dataset)}
	run.writer = newWriter(target.withClients(options.WriterClients), run.ledger, run.recorder, options.WritesPerSecond/float64(options.Share.getCount()))
	defer run.writer.removeKeys(ctx)
	listers, err := run.prepare(ctx)
	if err != nil {
		return nil, err
	}
	var closeRoute func()
	if run.route, closeRoute, err = run.recorder.openRoute(ctx, options.StartProxy); err != nil {
		return nil, err
	}
	defer closeRoute()
	expectedPageCount := 0
	if options.Duration == 0 && options.API != APIDirectories {
		expectedPageCount = len(listers) * max(options.repeatCount, 1) * (1 + dataset.ObjectCount/keysPerPage)
	}
	run.recorder.result.Concurrency = len(listers)
	if err := waitForOtherClients(ctx, target, options.Share, phasePrepared, 0); err != nil {
		return nil, err
	}
	run.recorder.beforeStart = options.beforeStart
	var waitErr error
	err = run.recorder.measure(ctx, options.Share, expectedPageCount, func(start time.Time) { waitErr = run.runListers(ctx, start, listers) })
	return run.recorder.result, cmp.Or(err, waitErr)
}

func (w *wave) prepare(ctx context.Context) (listers []*lister, err error) {
	dataset := w.ledger.dataset
	dataset.getFingerprints() // Outside the measured phase.
	prefixes := make([]string, w.options.ListerCount)
	if w.options.OwnPrefixes {
		if prefixes, err = dataset.pickDisjointPrefixes(w.options.ListerCount); err != nil {
			return nil, err
		}
	}
	var canaries []*transientKey
	for index := range w.options.ListerCount {
		if !w.options.Share.ownsItem(index) {
			continue
		}
		next := &lister{wave: w, index: index, prefix: prefixes[index], keys: dataset.findRange(prefixes[index])}
		next.pause = w.options.MinPause + rand.N(w.options.MaxPause-w.options.MinPause+1)
		next.endpointIndex.Store(int64(max(index, index*len(w.target.Clients)/w.options.ListerCount)))
		if w.options.WritesPerSecond > 0 {
			next.olderCanary, next.newerCanary = next.addCanaryKey(), next.addCanaryKey()
			canaries = append(canaries, next.olderCanary, next.newerCanary)
		}
		listers = append(listers, next)
	}
	if err := w.writer.createKeys(ctx, canaries); err != nil {
		return nil, err
	}
	if err := w.writer.prepare(ctx, w.options.estimateDuration(w.ledger.dataset.ObjectCount)); err != nil {
		return nil, err
	}
	if w.options.Cold && w.options.Share.Index == 0 {
		return listers, w.target.DropCaches(ctx)
	}
	return listers, nil
}

func (w *wave) runListers(ctx context.Context, start time.Time, listers []*lister) error {
	if w.options.Duration > 0 {
		w.deadline = start.Add(w.options.Duration)
	}
	stopWriter := w.writer.start(ctx, start)
	hookContext, cancelHook := context.WithCancel(ctx)
	var hookGroup, listerGroup sync.WaitGroup
	if w.options.onStart != nil {
		hookGroup.Go(func() { w.options.onStart(hookContext) })
	}
	for _, next := range listers {
		listerGroup.Go(func() {
			if timing.Sleep(ctx, time.Until(start.Add(w.options.pickStartDelay(next.index)))) {
				next.run(ctx)
			}
		})
	}
	listerGroup.Wait()
	w.recorder.recordEnd()
	cancelHook()
	err := waitForOtherClients(ctx, w.target, w.options.Share, phaseFinished, time.Since(start))
	stopWriter()
	w.canaryGroup.Wait()
	hookGroup.Wait()
	return err
}
