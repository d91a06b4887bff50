package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/system/timing"
)

// maxCanaryWait bounds how long a pass waits for its canaries. They go through
// other nodes, and one paused node must not hold back every lister.
const maxCanaryWait = 500 * time.Millisecond

// errPassCut ends a pass that is still running when the wave's duration is over.
var errPassCut = errors.New("the wave's duration is over")

// errPassAborted ends a pass after a violation from which it cannot continue.
var errPassAborted = errors.New("the pass was aborted")

// lister runs passes, one page at a time.
type lister struct {
	*wave
	// index is unique among all client machines.
	index         int
	endpointIndex atomic.Int64
	// prefix is empty unless the lister has a prefix of its own, and keys are the dataset's keys under it.
	prefix string
	keys   indexRange
	// pause stands for the time that a stock client spends on each page.
	pause time.Duration
	// olderCanary and newerCanary exist, and only this lister writes them.
	olderCanary, newerCanary *transientKey
	canariesInFlight         atomic.Int32

	checker     *passChecker
	isFirstPage atomic.Bool
}

func (l *lister) addCanaryKey() *transientKey {
	return l.ledger.addKey(l.keys.start + rand.IntN(l.keys.end-l.keys.start))
}

// run makes one pass, or passes until the deadline if there is one.
func (l *lister) run(ctx context.Context) {
	for {
		duration, err := l.runPass(ctx)
		l.recorder.update(func(result *Result) {
			switch {
			case err == nil:
				result.Passes.Record(duration)
			case errors.Is(err, errPassCut):
				result.CutPassCount++
			default:
				result.FailedCount++
			}
		})
		if err != nil || l.deadline.IsZero() || time.Now().After(l.deadline) {
			return
		}
	}
}

func (l *lister) runPass(ctx context.Context) (time.Duration, error) {
	var start time.Time
	l.isFirstPage.Store(true)
	for range max(l.options.repeatCount, 1) {
		request := s3client.ListRequest{
			Bucket: l.target.Bucket, Prefix: l.prefix, StartAfter: l.pickStart(),
			V1: l.options.API == APIV1, ForceWalk: l.options.ForceWalk, Gzip: l.options.Gzip,
		}
		l.prepareChecker(ctx, max(l.keys.start, l.ledger.dataset.findIndex(request.StartAfter)))
		if start.IsZero() {
			start = time.Now()
		}
		list := l.listPages
		if l.options.API == APIDirectories {
			list = l.walkDirectories
		}
		err := list(ctx, request)
		if err == nil {
			l.checker.finish()
		}
		l.recorder.update(func(result *Result) { result.FreshnessCheckCount += l.checker.freshnessCheckCount })
		if err != nil {
			return 0, err
		}
	}
	return time.Since(start), nil
}

// pickStart makes directory walkers begin in different projects, so that they
// do not all ask for the same directory at once. Other passes cover the bucket.
func (l *lister) pickStart() (startAfter string) {
	if dataset := l.ledger.dataset; l.options.API == APIDirectories && l.prefix == "" {
		return strings.TrimSuffix(dataset.getDirectory(dataset.ObjectCount*l.index/l.options.ListerCount, 1), "/")
	}
	return ""
}

// prepareChecker creates, overwrites and deletes one canary key each, directly
// before the pass begins: the writes that a stale cache is most likely to miss.
func (l *lister) prepareChecker(ctx context.Context, startIndex int) {
	var canaries map[*transientKey]int
	if l.options.WritesPerSecond > 0 && l.canariesInFlight.Load() == 0 {
		created, overwritten, deleted := l.addCanaryKey(), l.newerCanary, l.olderCanary
		l.olderCanary, l.newerCanary = overwritten, created
		canaries = map[*transientKey]int{created: pickObjectSize(), overwritten: pickObjectSize(), deleted: absentSize}
	}
	l.checker = newPassChecker(l.ledger, startIndex, l.recorder.recordViolation)
	l.checker.endIndex = l.keys.end
	if len(canaries) > 0 {
		l.writeCanaries(ctx, canaries)
	}
	l.checker.begin()
}

// writeCanaries writes the given size to each key, and waits for at most maxCanaryWait.
func (l *lister) writeCanaries(ctx context.Context, canaries map[*transientKey]int) {
	waitContext, cancel := context.WithTimeout(ctx, maxCanaryWait)
	defer cancel()
	l.canariesInFlight.Store(int32(len(canaries)))
	for key, size := range canaries {
		l.canaryGroup.Go(func() {
			l.writer.writeKey(ctx, key, size)
			if l.canariesInFlight.Add(-1) == 0 {
				cancel()
			}
		})
	}
	<-waitContext.Done()
}

// listPages follows a listing without a delimiter to its end.
func (l *lister) listPages(ctx context.Context, request s3client.ListRequest) error {
	var waitTime, pauseTime time.Duration
	for isTruncated := true; isTruncated; {
		start := time.Now()
		page, err := l.fetchPage(ctx, request)
		if err != nil {
			return err
		}
		waitTime, isTruncated = waitTime+time.Since(start), page.IsTruncated
		l.advanceRequest(&request, page)
		isValid := l.checkCommonPrefixes(request, page) && l.checker.checkPage(page.Objects)
		page.Release()
		if !isValid {
			return errPassAborted
		}
		if l.pause > 0 {
			pauseTime += l.pause
			timing.Sleep(ctx, l.pause)
		}
	}
	if pauseTime > 0 {
		l.recorder.update(func(result *Result) {
			result.WaitPercents = append(result.WaitPercents, 100*waitTime.Seconds()/pauseTime.Seconds())
		})
	}
	return nil
}

func (l *lister) advanceRequest(request *s3client.ListRequest, page *s3client.ListPage) {
	if l.options.API != APIStartAfter {
		request.Advance(page)
	} else if marker := page.GetNextMarker(); marker != "" {
		request.StartAfter, request.ContinuationToken = marker, ""
	} else { // An empty page can only be continued by its token.
		request.ContinuationToken = page.NextContinuationToken
	}
}

// checkCommonPrefixes returns false after reporting a common prefix that request cannot have.
func (l *lister) checkCommonPrefixes(request s3client.ListRequest, page *s3client.ListPage) bool {
	for _, directory := range page.CommonPrefixes {
		if request.Delimiter == "" || len(directory) <= len(request.Prefix) || !strings.HasPrefix(string(directory), request.Prefix) {
			l.recorder.recordViolation(newViolation(UnknownKey, "common prefix %q cannot occur under prefix %q with delimiter %q", directory, request.Prefix, request.Delimiter))
			return false
		}
	}
	return true
}

func (l *lister) fetchPage(ctx context.Context, request s3client.ListRequest) (page *s3client.ListPage, err error) {
	start := time.Now()
	if !l.deadline.IsZero() && start.After(l.deadline) {
		return nil, errPassCut
	}
	last := l.route.Send(ctx, int(l.endpointIndex.Load()), func(ctx context.Context, client *s3client.Client) (err error) {
		page, err = client.ListObjects(ctx, request)
		return err
	}, s3client.IsTransient, func(failed s3client.Attempt) { l.recorder.recordFailure(l.route.toResultAttempt(failed)) })
	end := time.Now()
	if last.Err != nil {
		if request.ContinuationToken != "" && s3client.GetStatusCode(last.Err) == http.StatusBadRequest {
			l.recorder.recordViolation(newViolation(RejectedToken, "%s refused the token of the previous page: %v", l.route.Clients[last.EndpointIndex].Endpoint(), last.Err))
		}
		return nil, last.Err
	}
	l.recorder.update(func(result *Result) {
		result.addRequest(start, l.route.toResultAttempt(last), end, page.WireBytes)
		if l.isFirstPage.Swap(false) {
			result.FirstPageLatency.Record(end.Sub(start))
		}
		if page.Source != "" {
			result.Sources[page.Source]++
		}
	})
	if l.options.Rotate {
		last.EndpointIndex++
	}
	l.endpointIndex.Store(int64(last.EndpointIndex))
	return page, nil
}
