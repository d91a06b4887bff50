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
)

// maxProbeWait bounds how long a pass waits for its probes. They go through
// other nodes, and one paused node must not hold back every lister.
const maxProbeWait = 500 * time.Millisecond

// errPassCut ends a pass that is still running when the wave's duration is over.
var errPassCut = errors.New("the wave's duration is over")

// errPassAborted ends a pass after a violation from which it cannot continue.
var errPassAborted = errors.New("the pass was aborted")

// lister runs passes, one page at a time.
type lister struct {
	*wave
	// index is unique among all client machines.
	index         int
	endpointIndex int
	// olderProbe and newerProbe exist, and only this lister writes them.
	olderProbe, newerProbe *transientKey
	probesInFlight         atomic.Int32

	checker     *passChecker
	isFirstPage bool
}

func (l *lister) addProbeKey() *transientKey {
	return l.ledger.addKey(rand.IntN(l.ledger.dataset.ObjectCount))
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
	l.isFirstPage = true
	for range max(l.options.repeatCount, 1) {
		startAfter := l.pickStart()
		l.prepareChecker(ctx, l.ledger.dataset.findIndex(startAfter))
		if start.IsZero() {
			start = time.Now()
		}
		_, err := l.listPrefix(ctx, "", startAfter)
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
	if dataset := l.ledger.dataset; l.options.API == APIDirectories {
		return strings.TrimSuffix(dataset.getDirectory(dataset.ObjectCount*l.index/l.options.ListerCount, 1), "/")
	}
	return ""
}

// prepareChecker creates, overwrites and deletes one probe key each, directly
// before the pass begins: the writes that a stale cache is most likely to miss.
func (l *lister) prepareChecker(ctx context.Context, startIndex int) {
	var probes map[*transientKey]int
	if l.options.WritesPerSecond > 0 && l.probesInFlight.Load() == 0 {
		created, overwritten, deleted := l.addProbeKey(), l.newerProbe, l.olderProbe
		l.olderProbe, l.newerProbe = overwritten, created
		probes = map[*transientKey]int{created: pickObjectSize(), overwritten: pickObjectSize(), deleted: absentSize}
	}
	l.checker = newPassChecker(l.ledger, startIndex, l.recorder.recordViolation)
	if len(probes) > 0 {
		l.writeProbes(ctx, probes)
	}
	l.checker.begin()
}

// writeProbes writes the given size to each key, and waits for at most maxProbeWait.
func (l *lister) writeProbes(ctx context.Context, probes map[*transientKey]int) {
	waitContext, cancel := context.WithTimeout(ctx, maxProbeWait)
	defer cancel()
	l.probesInFlight.Store(int32(len(probes)))
	for key, size := range probes {
		l.probeGroup.Go(func() {
			l.writer.writeKey(ctx, key, size)
			if l.probesInFlight.Add(-1) == 0 {
				cancel()
			}
		})
	}
	<-waitContext.Done()
}

// listPrefix lists every key under prefix in order, and returns how many entries the prefix itself has.
func (l *lister) listPrefix(ctx context.Context, prefix, startAfter string) (entryCount int, err error) {
	request := s3client.ListRequest{
		Bucket: l.target.Bucket, Prefix: prefix, StartAfter: startAfter,
		V1: l.options.API == APIV1, ForceWalk: l.options.ForceWalk, Gzip: l.options.Gzip,
	}
	if l.options.API == APIDirectories {
		request.Delimiter = "/"
	}
	for isTruncated := true; isTruncated; {
		page, err := l.fetchPage(ctx, request)
		if err != nil {
			return 0, err
		}
		isTruncated, entryCount = page.IsTruncated, entryCount+len(page.Objects)+len(page.CommonPrefixes)
		l.advanceRequest(&request, page)
		directories := make([]string, len(page.CommonPrefixes))
		for index, directory := range page.CommonPrefixes {
			directories[index] = string(directory)
		}
		isAscending := l.checker.checkPage(page.Objects)
		page.Release()
		if !isAscending {
			return 0, errPassAborted
		}
		if err := l.listDirectories(ctx, request, directories); err != nil {
			return 0, err
		}
	}
	return entryCount, nil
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

// listDirectories descends depth first. The dataset has files only in leaves,
// so the keys reach the checker in ascending order.
func (l *lister) listDirectories(ctx context.Context, parent s3client.ListRequest, directories []string) error {
	for _, directory := range directories {
		if parent.Delimiter == "" || len(directory) <= len(parent.Prefix) || !strings.HasPrefix(directory, parent.Prefix) {
			l.recorder.recordViolation(newViolation(UnknownKey, "common prefix %q cannot occur under prefix %q with delimiter %q", directory, parent.Prefix, parent.Delimiter))
			return errPassAborted
		}
		entryCount, err := l.listPrefix(ctx, directory, "")
		if err != nil {
			return err
		}
		if entryCount == 0 {
			l.recorder.recordViolation(newViolation(EmptyPrefix, "common prefix %q has no key under it", directory))
		}
	}
	return nil
}

func (l *lister) fetchPage(ctx context.Context, request s3client.ListRequest) (page *s3client.ListPage, err error) {
	start := time.Now()
	if !l.deadline.IsZero() && start.After(l.deadline) {
		return nil, errPassCut
	}
	last := l.target.Send(ctx, l.endpointIndex, func(ctx context.Context, client *s3client.Client) (err error) {
		page, err = client.ListObjects(ctx, request)
		return err
	}, s3client.IsTransient, l.recorder.recordFailure)
	end := time.Now()
	if last.Err != nil {
		if request.ContinuationToken != "" && s3client.GetStatusCode(last.Err) == http.StatusBadRequest {
			l.recorder.recordViolation(newViolation(RejectedToken, "%s refused the token of the previous page: %v", l.target.Clients[last.EndpointIndex].Endpoint(), last.Err))
		}
		return nil, last.Err
	}
	l.recorder.update(func(result *Result) {
		result.addRequest(start, last, end, page.WireBytes)
		if l.isFirstPage {
			result.FirstPageLatency.Record(end.Sub(start))
		}
		if page.Source != "" {
			result.Sources[page.Source]++
		}
	})
	l.isFirstPage, l.endpointIndex = false, last.EndpointIndex
	if l.options.Rotate {
		l.endpointIndex++
	}
	return page, nil
}
