package walk

import (
	"context"
	"slices"
	"sync"
	"time"

	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

const (
	// A walk looks for a deleted span after scans of at least minSkipLimit records have found no object.
	minSkipLimit = 64
	// maxSkippedRecords bounds the time for which a disk adds up its digests to about two milliseconds. Where the disks
	// of a set differ, the span is shortened by skipDivisor, as long as it exceeds one scan.
	maxSkippedRecords, skipDivisor = 1 << 22, 16
	// maxSkipRounds bounds the requests for one set in one walk.
	maxSkipRounds = 6
	// A round ends without a span after skipTimeout. Once it has a quorum, it waits for a disk that could extend the
	// span until that is slow by lastDiskSlack, because the alternative is a scan of the span.
	skipTimeout, lastDiskSlack = 2 * time.Second, 100 * time.Millisecond
)

// deletedSpan is the merged answer of one set to a request with FindsDeletedSpan. Its keys are at least the request's start.
type deletedSpan struct {
	// No later read can return an object that was confirmed before the request and is deleted before provedEnd.
	provedEnd record.Key
	// Q disks have no live record before quorumEnd. The disks that have not answered could raise it to optimisticEnd.
	quorumEnd, optimisticEnd record.Key
	// The digests of enough disks for a proof reach digestEnd, but they may differ.
	digestEnd   record.Key
	bucketFence uint64
	replyCount  int
}

// skipDeleted returns a key, from start to end, before which sets have no live record, and the highest fence that their
// disks reported. It reads range digests, so a deleted prefix costs no scan (journal/decisions/listing/deleted-prefixes.md). After any
// failure it skips less, and the next scan reports the cause.
func (w *Walker) skipDeleted(ctx context.Context, sets []layout.SetIndex, start, end record.Key) (next record.Key, bucketFence uint64) {
	spans := w.requestDeletedSpans(ctx, sets, diskapi.ScanRequest{Start: start, End: end, Limit: maxSkippedRecords}, true)
	next = end
	for _, span := range spans {
		next = min(next, span.quorumEnd)
	}
	var tasks sync.WaitGroup
	for index := range spans {
		if spans[index].provedEnd < next {
			tasks.Go(func() { spans[index] = w.extendDeletedSpan(ctx, sets[index], spans[index], start, next) })
		}
	}
	tasks.Wait()
	for _, span := range spans {
		next, bucketFence = min(next, span.provedEnd), max(bucketFence, span.bucketFence)
	}
	return next, bucketFence
}

// extendDeletedSpan proves more of [start, end) than span, the answer of set for a longer range, does.
func (w *Walker) extendDeletedSpan(ctx context.Context, set layout.SetIndex, span deletedSpan, start, end record.Key) deletedSpan {
	request := diskapi.ScanRequest{Start: start, End: end, Limit: maxSkippedRecords}
	for round := 1; round < maxSkipRounds && span.provedEnd < min(end, span.quorumEnd); round++ {
		switch {
		case span.provedEnd > request.Start:
			request.Start, request.End = span.provedEnd, end
		case round == 1 || span.digestEnd < request.End:
			// The disks have ended their digests at different keys, as they do while deletes arrive.
			request.End = min(span.digestEnd, end)
		default:
			if request.Limit /= skipDivisor; request.Limit <= maxScanLimit {
				return span
			}
		}
		previous := span
		span = w.requestDeletedSpans(ctx, []layout.SetIndex{set}, request, previous.replyCount == w.layout.SetSize())[0]
		if span.bucketFence = max(span.bucketFence, previous.bucketFence); span.provedEnd == request.End {
			span.quorumEnd = end
		}
	}
	return span
}

// requestDeletedSpans asks all disks of sets, with one call for each node, and returns a span for each set, in order.
func (w *Walker) requestDeletedSpans(ctx context.Context, sets []layout.SetIndex, request diskapi.ScanRequest, awaitsAllDisks bool) []deletedSpan {
	type callResult struct {
		disks   []layout.DiskID
		results []diskapi.ScanResult
	}
	request.FindsDeletedSpan, request.DigestLevel = true, w.digestLevel.getLevel()
	plan, scans, spans := callPlan{layout: w.layout}, make([]setScan, len(sets)), make([]deletedSpan, len(sets))
	for index, set := range sets {
		scans[index].set = set
		plan.addBatched(&scans[index], w.layout.AllDisks(), 0)
		spans[index] = w.mergeDeletedSpans(&scans[index], &request)
	}
	replies, startTime, timer := make(chan callResult, len(plan.calls)), time.Now(), time.NewTimer(skipTimeout)
	defer timer.Stop()
	for _, call := range plan.calls {
		nodeRequest := request
		nodeRequest.Disks = call.disks
		diskapi.Scan.Start(w.client.Transport, call.node, &nodeRequest, func(reply *diskapi.ScanReply, err error) {
			if err != nil || len(reply.Results) != len(call.disks) {
				replies <- callResult{}
				return
			}
			replies <- callResult{call.disks, reply.Results}
		})
	}
	hadQuorums := false
	for range plan.calls {
		var reply callResult
		select {
		case reply = <-replies:
		case <-timer.C:
			return spans
		case <-ctx.Done():
			return spans
		}
		for resultIndex, disk := range reply.disks {
			if index, result := slices.Index(sets, disk.Set), &reply.results[resultIndex]; result.Failure.Err() == nil {
				w.digestLevel.recordLevel(result.DigestLevel)
				scans[index].acceptResult(disk.Index, result)
				spans[index] = w.mergeDeletedSpans(&scans[index], &request)
			}
		}
		if slices.ContainsFunc(spans, func(span deletedSpan) bool { return span.replyCount < w.layout.Quorum() }) {
			continue
		}
		if !awaitsAllDisks || !slices.ContainsFunc(spans, w.dependsOnOtherDisks) {
			break
		}
		if elapsed := time.Since(startTime); !hadQuorums {
			hadQuorums = true
			timer.Reset(min(hedge.ComputeSlowThreshold(elapsed, lastDiskSlack), skipTimeout) - elapsed)
		}
	}
	return spans
}

// dependsOnOtherDisks reports whether the disks that have not answered could extend span.
func (w *Walker) dependsOnOtherDisks(span deletedSpan) bool {
	return span.replyCount < w.layout.SetSize() && span.provedEnd < span.optimisticEnd
}

// mergeDeletedSpans stands in for the write-backs of a merge. An object that was acknowledged or read is on 2P+1 disks,
// and no read returns it again once 2P+1 disks have replaced it. Either of two facts proves that:
//
//   - No disk of the set has a live record, so each of the object's disks has replaced it. This needs no equal
//     digests, which disks lack while they purge at different paces.
//   - Q disks have no live record, and Q-P of them have the same tombstones, so one of those replaces the object. They
//     must also be 2P+1. This holds while P disks are absent or lag.
func (w *Walker) mergeDeletedSpans(scan *setScan, request *diskapi.ScanRequest) deletedSpan {
	disks := scan.boots.GetCurrent()
	span := deletedSpan{provedEnd: request.Start, quorumEnd: request.Start, digestEnd: request.Start, replyCount: disks.Count()}
	if span.replyCount < w.layout.Quorum() {
		return span
	}
	// A promise may exclude a tombstone, so only a merge can decide such a key.
	uncontestedEnd := request.End
	var deletedEnds, digestEnds []record.Key
	endsByDigest := map[string][]record.Key{}
	for disk := range disks.All() {
		result := scan.results[disk]
		for _, contested := range result.ContestedKeys {
			uncontestedEnd = min(uncontestedEnd, contested.Key)
		}
		deletedEnds, digestEnds = append(deletedEnds, result.DeletedEnd), append(digestEnds, result.Next)
		endsByDigest[result.RangeDigest] = append(endsByDigest[result.RangeDigest], result.Next)
		span.bucketFence = max(span.bucketFence, result.State.BucketFence)
	}
	// findCommonEnd returns the highest key that diskCount of ends reach.
	findCommonEnd := func(ends []record.Key, diskCount int) record.Key {
		if len(ends) < diskCount {
			return request.Start
		}
		slices.Sort(ends)
		return min(ends[len(ends)-diskCount], uncontestedEnd)
	}
	quorum, parity := w.layout.Quorum(), w.layout.Parity()
	holderCount := max(quorum-parity, 2*parity+1)
	span.quorumEnd, span.optimisticEnd = findCommonEnd(deletedEnds, quorum), findCommonEnd(deletedEnds, span.replyCount-parity)
	span.provedEnd, span.digestEnd = findCommonEnd(deletedEnds, w.layout.SetSize()), findCommonEnd(digestEnds, holderCount)
	for _, ends := range endsByDigest {
		span.provedEnd = max(span.provedEnd, min(findCommonEnd(ends, holderCount), span.quorumEnd))
	}
	return span
}
