package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/system/timing"
)

const (
	// ImportPrefix starts every imported key. It sorts after every key of a dataset.
	ImportPrefix = "zz-import/"
	// importDatasetSize is the number of keys after which an import continues in a new directory.
	importDatasetSize = 2_000_000
	// After each consecutive error, a worker of the closed loop waits for a random time
	// below a bound that doubles from minImportBackoff to maxImportBackoff.
	minImportBackoff = 50 * time.Millisecond
	maxImportBackoff = time.Second
)

// ImportOptions describes an import: PUTs of new small objects. Counts and rates are totals over all client machines.
type ImportOptions struct {
	Name string
	// Prefix follows ImportPrefix in every key.
	Prefix   string
	IsTiny   bool
	Duration time.Duration
	// PutsPerNode is the number of workers of the closed loop for each endpoint.
	PutsPerNode int
	// Rotate makes each worker send to the endpoints in turn.
	Rotate bool
	// WritesPerSecond, if set, selects an open loop, with at most MaxPutsPerNode in flight for each endpoint.
	WritesPerSecond float64
	MaxPutsPerNode  int
	// StartProxy, if set, selects the proxied route.
	StartProxy func(context.Context) (*Proxy, error)
	Share      ClientShare

	// warmUp precedes Duration, and is left out of the result.
	warmUp time.Duration
}

// Validate returns an error that names the first invalid option.
func (o *ImportOptions) Validate() error {
	switch {
	case o.Duration <= 0:
		return fmt.Errorf("duration %s must be positive", o.Duration)
	case o.PutsPerNode < 1 || o.MaxPutsPerNode < 1:
		return fmt.Errorf("PUTs per node %d and their maximum %d must be at least 1", o.PutsPerNode, o.MaxPutsPerNode)
	}
	return validateWriteRate(o.WritesPerSecond)
}

// ImportOutcomes counts the PUTs of an import, beside the acknowledged ones in Latency. Each attempt is one PUT.
type ImportOutcomes struct {
	OfferedCount int `json:"offered"`
	// RefusedCount counts answers of 503, and FailedCount all other errors, timeouts included.
	RefusedCount int `json:"refused"`
	FailedCount  int `json:"failed"`
	// UnsentCount counts the PUTs that exceeded MaxPutsPerNode.
	UnsentCount int `json:"unsent"`
	// AnswerLatency covers acknowledged, refused and failed PUTs.
	AnswerLatency Histogram `json:"answer_latency"`
}

func (o *ImportOutcomes) isPresent() bool {
	return o.OfferedCount+o.AnswerLatency.Count > 0
}

func (o *ImportOutcomes) merge(other *ImportOutcomes) {
	o.OfferedCount += other.OfferedCount
	o.RefusedCount += other.RefusedCount
	o.FailedCount += other.FailedCount
	o.UnsentCount += other.UnsentCount
	o.AnswerLatency.Merge(&other.AnswerLatency)
}

// importer is the state that the PUTs of one import share.
type importer struct {
	options  ImportOptions
	route    route
	recorder *recorder
	// dataset supplies keys and contents. Its seed is unique to this client machine and run.
	dataset      *Dataset
	order        loadOrder
	nextPutIndex atomic.Int64
	group        sync.WaitGroup
}

func newImporter(target *Target, options ImportOptions) (*importer, error) {
	dataset, err := NewShapedDataset(NewSeed(), importDatasetSize, DatasetShape{IsTiny: options.IsTiny})
	if err != nil {
		return nil, err
	}
	// The result names no dataset, because the results of client machines with different seeds must merge.
	return &importer{options: options, recorder: newRecorder(target, options.Name, &Dataset{}), dataset: dataset, order: newLoadOrder(dataset, ClientShare{})}, nil
}

// RunImport creates the target's bucket and runs an import. It sends for options.Duration, and then waits for the
// remaining answers. An error means that no measurement was made; refused and failed PUTs are in the result.
func RunImport(ctx context.Context, target *Target, options ImportOptions) (*Result, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	// A key that may not create buckets may still write to one that exists.
	if err := ensureBucket(ctx, target, target.Bucket); err != nil && s3client.GetStatusCode(err) != http.StatusForbidden {
		return nil, err
	}
	run, err := newImporter(target, options)
	if err != nil {
		return nil, err
	}
	var closeRoute func()
	if run.route, closeRoute, err = run.recorder.openRoute(ctx, options.StartProxy); err != nil {
		return nil, err
	}
	defer closeRoute()
	err = run.recorder.measure(ctx, options.Share, 0, func(start time.Time) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		end := start.Add(options.warmUp + options.Duration)
		run.recorder.update(func(result *Result) { result.End = end })
		if options.WritesPerSecond > 0 {
			run.runOpenLoop(ctx, start, end)
		} else {
			run.startWorkers(ctx, end)
		}
		run.group.Wait()
	})
	if err == nil && options.warmUp > 0 {
		return run.recorder.result.skipWarmUp(options.warmUp), nil
	}
	return run.recorder.result, err
}

func (i *importer) startWorkers(ctx context.Context, end time.Time) {
	for workerIndex := range i.options.PutsPerNode * len(i.recorder.target.Clients) {
		if i.options.Share.ownsItem(workerIndex) {
			i.recorder.update(func(result *Result) { result.Concurrency++ })
			i.group.Go(func() { i.runWorker(ctx, workerIndex/i.options.PutsPerNode, end) })
		}
	}
}

func (i *importer) runWorker(ctx context.Context, endpointIndex int, end time.Time) {
	for backoff := minImportBackoff; ; {
		i.recordOutcome(func(outcomes *ImportOutcomes) { outcomes.OfferedCount++ })
		if i.sendPut(ctx, endpointIndex, time.Now()) {
			backoff = minImportBackoff
		} else {
			timing.Sleep(ctx, min(rand.N(backoff), time.Until(end)))
			backoff = min(2*backoff, maxImportBackoff)
		}
		if ctx.Err() != nil || time.Now().After(end) {
			return
		}
		if i.options.Rotate {
			endpointIndex++
		}
	}
}

// runOpenLoop sends to the endpoints in turn, on a fixed schedule. The caller cancels ctx after the last answer.
func (i *importer) runOpenLoop(ctx context.Context, start, end time.Time) {
	share, inFlightCounts := i.options.Share, make([]atomic.Int64, len(i.route.Clients))
	maxInFlight := divideRoundingUp(i.options.MaxPutsPerNode*len(i.recorder.target.Clients), share.getCount()*len(inFlightCounts))
	pacer := startConnectionPacer(ctx, i.route.Clients, maxInFlight)
	for index, scheduled := range iterateSchedule(ctx, start, i.options.WritesPerSecond/float64(share.getCount())) {
		if !scheduled.Before(end) {
			return
		}
		i.recordOutcome(func(outcomes *ImportOutcomes) { outcomes.OfferedCount++ })
		endpointIndex := (index + share.Index) % len(inFlightCounts)
		if inFlightCounts[endpointIndex].Load() >= int64(maxInFlight) {
			i.recordOutcome(func(outcomes *ImportOutcomes) { outcomes.UnsentCount++ })
			continue
		}
		inFlightCounts[endpointIndex].Add(1)
		i.group.Go(func() {
			defer inFlightCounts[endpointIndex].Add(-1)
			pacer.acquire(endpointIndex)
			defer pacer.release(endpointIndex)
			i.sendPut(ctx, endpointIndex, scheduled)
		})
	}
}

// sendPut makes one attempt to write a new key, and records its latency from start.
func (i *importer) sendPut(ctx context.Context, endpointIndex int, start time.Time) (isAcknowledged bool) {
	putIndex, byteCount := int(i.nextPutIndex.Add(1)-1), 0
	object := i.dataset.newCursor(i.order.getKeyIndex(putIndex % importDatasetSize))
	object.key = fmt.Appendf(nil, "%s%s%08x-%d/%s", ImportPrefix, i.options.Prefix, i.dataset.Seed, putIndex/importDatasetSize, object.key)
	last := i.route.Send(ctx, endpointIndex, func(ctx context.Context, client *s3client.Client) (err error) {
		byteCount, err = putDatasetObject(ctx, client, i.recorder.target.Bucket, object)
		return i.recorder.filterViolation(err)
	}, func(error) bool { return false }, func(failed s3client.Attempt) { i.recorder.recordFailure(i.route.toResultAttempt(failed)) })
	end := time.Now()
	if last.Err == nil {
		i.recorder.update(func(result *Result) { result.addRequest(start, i.route.toResultAttempt(last), end, byteCount) })
	}
	statusCode := s3client.GetStatusCode(last.Err)
	i.recordOutcome(func(outcomes *ImportOutcomes) {
		outcomes.AnswerLatency.Record(end.Sub(start))
		if statusCode == http.StatusServiceUnavailable {
			outcomes.RefusedCount++
		} else if last.Err != nil {
			outcomes.FailedCount++
		}
	})
	return last.Err == nil
}

// recordOutcome applies change to the totals and to the current series point.
func (i *importer) recordOutcome(change func(*ImportOutcomes)) {
	i.recorder.update(func(result *Result) {
		change(&result.Import)
		change(&result.getCurrentPoint().Import)
	})
}
