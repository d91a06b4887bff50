package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/system/timing"
)

const progressInterval = 2 * time.Second

// recorder builds a Result from concurrent requests.
type recorder struct {
	target *Target
	// beforeStart, if set, runs directly before the measured phase.
	beforeStart func()

	mutex  sync.Mutex // Guards result.
	result *Result
}

func newRecorder(target *Target, name string, dataset *Dataset) *recorder {
	result := &Result{Name: name, Seed: dataset.Seed, ObjectCount: dataset.ObjectCount, Sources: map[string]int{}, Violations: map[ViolationKind]int{}}
	for _, client := range target.Clients {
		result.Endpoints = append(result.Endpoints, &EndpointResult{Endpoint: client.Endpoint()})
	}
	return &recorder{target: target, result: result}
}

// measure runs the measured phase, with progress output and CPU accounting.
// expectedCount is the number of requests in the phase, or 0 if it is unknown.
func (r *recorder) measure(ctx context.Context, share ClientShare, expectedCount int, run func(start time.Time)) error {
	monitor := newServerMonitor(r.target.MetricsURLs)
	if err := monitor.sample(ctx); err != nil {
		return err
	}
	if err := share.waitForStart(ctx); err != nil {
		return err
	}
	if r.beforeStart != nil {
		r.beforeStart()
	}
	stopMonitor := timing.RunPeriodically(monitor.getInterval(), func() {
		_ = monitor.sample(ctx) // A node may be down; its counters resume with its next sample.
	})
	previousCount := 0
	stopProgress := timing.RunPeriodically(progressInterval, func() { previousCount = r.printProgress(previousCount, expectedCount) })
	start, startCPU := time.Now(), getProcessCPUSeconds()
	r.update(func(result *Result) { result.Start = start })

	run(start)

	r.update(func(result *Result) { result.ClientCPUSeconds = getProcessCPUSeconds() - startCPU })
	stopProgress()
	stopMonitor()
	r.result.Server = monitor.finish(ctx)
	return ctx.Err()
}

func (r *recorder) printProgress(previousCount, expectedCount int) (count int) {
	var line string
	r.update(func(result *Result) {
		count = result.Latency.Count
		line = fmt.Sprintf("%s: %3.0f s, %d requests", result.Name, time.Since(result.Start).Seconds(), count)
		if expectedCount > 0 {
			line += fmt.Sprintf(" (%d%%)", min(100*count/expectedCount, 100))
		}
		line += fmt.Sprintf(", %.0f/s, %d errors, %d violations", float64(count-previousCount)/progressInterval.Seconds(), result.ErrorCount, result.CountViolations())
	})
	fmt.Fprintln(r.target.Progress, line)
	return count
}

func getProcessCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

func (r *recorder) update(change func(*Result)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(r.result)
}

// addRequest records a successful request whose first attempt began at start.
func (r *Result) addRequest(start time.Time, last s3client.Attempt, end time.Time, byteCount int) {
	r.Latency.Record(end.Sub(start))
	r.getCurrentPoint().Latency.Record(end.Sub(start))
	r.Endpoints[last.EndpointIndex].Latency.Record(last.Latency)
	r.Bytes += int64(byteCount)
}

func (r *recorder) recordWrite(scheduled time.Time, last s3client.Attempt) {
	latency := time.Since(scheduled)
	r.update(func(result *Result) {
		result.WriteLatency.Record(latency)
		result.getCurrentPoint().WriteLatency.Record(latency)
		result.Endpoints[last.EndpointIndex].WriteLatency.Record(latency)
	})
}

// recordWriteFailure counts an offered write that was not acknowledged.
func (r *recorder) recordWriteFailure(cause string) {
	r.update(func(result *Result) {
		if _, isKnown := result.WriteFailures[cause]; !isKnown && len(result.WriteFailures) >= maxFailureCauses {
			cause = "other causes"
		}
		result.WriteFailures = addCounts(result.WriteFailures, map[string]int{cause: 1})
	})
}

// getFailureCause returns the text of the innermost error, which omits the request's key and endpoint.
func getFailureCause(err error) string {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err.Error()
}

func (r *recorder) recordFailure(failed s3client.Attempt) {
	r.update(func(result *Result) {
		result.ErrorCount++
		result.getCurrentPoint().ErrorCount++
		result.Endpoints[failed.EndpointIndex].merge(&EndpointResult{ErrorCount: 1, FirstError: failed.Err.Error()})
	})
}

func (r *recorder) recordViolation(violation *ViolationError) {
	r.update(func(result *Result) {
		result.Violations[violation.Kind]++
		if len(result.ViolationExamples) < maxViolationExamples {
			result.ViolationExamples = append(result.ViolationExamples, violation)
		}
	})
}

// filterViolation records err and returns nil if it is a violation, and otherwise returns it.
func (r *recorder) filterViolation(err error) error {
	if violation, ok := errors.AsType[*ViolationError](err); ok {
		r.recordViolation(violation)
		return nil
	}
	return err
}

// recordEnd ends the run's wall time; background writes may still finish.
func (r *recorder) recordEnd() {
	r.update(func(result *Result) { result.End = time.Now() })
}
