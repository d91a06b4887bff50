// Package verify checks an S3 store against the guarantees G1 to G5 of
// docs/user/guarantees.md, from outside.
//
// It records the requests and responses of a mixed load (package workload) and
// checks the record (package history). On a local cluster it also runs named
// fault scenarios (package faults). A result passes only if the run finished
// and no check found a violation.
package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/system/timing"
	"shardwalk/internal/tools/faults"
	"shardwalk/internal/tools/history"
	"shardwalk/internal/tools/workload"
)

// timelineInterval is the length of the phases of a run without scenarios.
const timelineInterval = 10 * time.Second

// minClientTimeout is the time after which an abandoned write cannot replace a newer one, even if its node never sees the
// close of the connection (docs/user/guarantees.md). Only a direct loopback connection delivers the close at once.
const minClientTimeout = 500 * time.Millisecond

// Options configures a run.
type Options struct {
	Load workload.Config
	// Progress receives a line for each phase.
	Progress io.Writer
}

// Result is the outcome of one run.
type Result struct {
	Name string `json:"name"`
	Seed uint64 `json:"seed"`
	// Error says why the run did not finish, or which assertion of a scenario failed.
	Error string `json:"error,omitempty"`
	// SkipReason says why a scenario cannot run on this machine or layout.
	SkipReason string `json:"skip_reason,omitempty"`
	// Measurements are figures that a scenario observed, such as heal times.
	Measurements []string         `json:"measurements,omitempty"`
	Report       *history.Report  `json:"report"`
	History      *history.History `json:"-"`
}

// Passed reports whether the run had neither an error nor a violation.
func (r *Result) Passed() bool { return r.Error == "" && r.Report.Passed() }

// checkHistory sets Report from History.
func (r *Result) checkHistory() (err error) {
	r.Report, err = history.Check(r.History)
	return err
}

// RunLoad records and checks a load of the given duration. It injects no fault,
// but tolerates any. skewedClocks suspends the check of token lifetimes. The
// buckets are deleted if the result passes.
func RunLoad(ctx context.Context, clients []*s3client.Client, duration time.Duration, skewedClocks bool, options Options) (*Result, error) {
	if err := options.Load.Validate(); err != nil {
		return nil, err
	}
	options.Load.CloseDelay = minClientTimeout
	run := newRecording(options, clients)
	run.skewedClocks = skewedClocks
	if err := run.startLoad(ctx); err != nil {
		return nil, err
	}
	for remaining := duration; remaining > 0 && ctx.Err() == nil; remaining -= timelineInterval {
		run.beginPhase("load", "")
		timing.Sleep(ctx, min(remaining, timelineInterval))
	}
	result, err := run.finish(ctx, "load")
	if err == nil && result.Passed() {
		if err := run.load.DeleteBuckets(ctx); err != nil {
			result.Error = fmt.Sprintf("delete bucket %s: %v", run.load.GetBucket(), err)
		}
	}
	return result, err
}

// recording runs a workload and divides its history into phases.
type recording struct {
	options Options
	load    *workload.Workload
	// stopLoad waits for the requests in flight.
	stopLoad     func()
	phase        *history.Phase
	skewedClocks bool
}

func newRecording(options Options, clients []*s3client.Client) *recording {
	if options.Progress == nil {
		options.Progress = io.Discard
	}
	return &recording{options: options, load: workload.New(options.Load, clients), stopLoad: func() {}}
}

func (r *recording) startLoad(ctx context.Context) error {
	r.beginPhase("populate "+r.load.GetBucket(), "")
	if err := r.load.Populate(ctx); err != nil {
		return err
	}
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		r.load.Run(ctx, stop)
	}()
	r.stopLoad = sync.OnceFunc(func() {
		close(stop)
		<-stopped
	})
	return nil
}

// beginPhase ends the current phase and begins the next.
func (r *recording) beginPhase(name string, expectation history.Expectation, faultyNodes ...int) {
	now := r.endPhase()
	r.phase = &history.Phase{Name: name, Start: now, Expectation: expectation, FaultyEndpoints: faultyNodes, SkewedClocks: r.skewedClocks}
	r.reportProgress(name)
}

func (r *recording) reportProgress(text string) {
	fmt.Fprintf(r.options.Progress, "%s %7.1fs %s\n", time.Now().Format(time.TimeOnly), r.load.GetElapsedTime().Seconds(), text)
}

func (r *recording) endPhase() time.Duration {
	now := r.load.GetElapsedTime()
	if r.phase != nil {
		r.phase.End = now
		r.load.AddPhase(*r.phase)
		r.phase = nil
	}
	return now
}

// finish stops the load, reads every key back and checks the history.
func (r *recording) finish(ctx context.Context, name string) (*Result, error) {
	runErr := context.Cause(ctx)
	if runErr != nil && r.phase != nil {
		r.phase.Expectation = "" // The client abandoned its requests.
	}
	r.stopLoad()
	if runErr == nil {
		r.beginPhase("read every key", history.Readable)
		runErr = r.load.ReadBack(ctx, r.skewedClocks)
	}
	if ctx.Err() != nil && r.phase != nil {
		r.phase.Expectation = "" // The reads were interrupted.
	}
	r.endPhase()
	result := &Result{Name: name, Seed: r.options.Load.Seed, History: r.load.GetHistory()}
	switch {
	case errors.Is(runErr, faults.ErrUnsupported):
		result.SkipReason = runErr.Error()
	case runErr != nil:
		result.Error = runErr.Error()
	}
	return result, result.checkHistory()
}
