package walk

import (
	"context"
	"fmt"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/record"
)

// coverage describes the outcome of merging one set's answers.
type coverage struct {
	// next is the first key that a quorum has not covered.
	next record.Key
	// endsInSkippedPrefix is set if coverage ends because a disk skipped a prefix whose first key proved deleted.
	endsInSkippedPrefix bool
	bucketFence         uint64
}

// mergeSet calls visit for each live winner of scan, in order, and for only the first under each common
// prefix. The visited records are valid only if mergeSet succeeds, because write-back happens last.
func (w *Walker) mergeSet(ctx context.Context, scan *setScan, request *diskapi.ScanRequest, visit func(key []byte, winner *record.Record)) (coverage, error) {
	var merger record.Merger
	covered := coverage{next: request.End}
	unsynced := map[record.Key]layout.DiskMask{}
	for disk := range scan.boots.GetCurrent().All() {
		result := scan.results[disk]
		merger.AddRun(disk, result.State.Floor, result.Run)
		covered.next, covered.bucketFence = min(covered.next, result.Next), max(covered.bucketFence, result.State.BucketFence)
		for _, key := range result.UnsyncedKeys {
			unsynced[key] = unsynced[key].With(disk)
		}
	}
	rollup := record.Rollup{Offset: request.DelimiterOffset, Delimiter: request.Delimiter}
	var writeBacks []diskapi.WriteBackItem
	var skipUntil record.Key
	for merger.Next() && string(merger.Key) < string(covered.next) {
		if string(merger.Key) < string(skipUntil) {
			continue
		}
		winner, holders := record.Resolve(merger.Answers)
		if winner != nil && !w.client.IsStable(holders&^unsynced[record.Key(merger.Key)]) {
			writeBacks = append(writeBacks, diskapi.WriteBackItem{
				Key: record.Key(merger.Key), Record: *winner, HolderBoots: scan.boots.GetHolderBoots(holders, w.layout.SetSize()),
			})
		}
		commonPrefix := rollup.FindCommonPrefix(merger.Key)
		// Tombstones are dropped only here: dropping them on each disk would let a lagging disk revive a key.
		if winner != nil && winner.Kind.IsLive() {
			visit(merger.Key, winner)
			if commonPrefix != nil {
				skipUntil = record.PrefixEnd(record.Key(commonPrefix))
			}
		} else if commonPrefix != nil && hasLiveAnswer(merger.Answers) {
			covered.next, covered.endsInSkippedPrefix = record.Successor(record.Key(merger.Key)), true
		}
	}
	if err := merger.Err(); err != nil {
		return covered, fmt.Errorf("merge set %d: %w", scan.set, err)
	}
	covered.next = min(max(covered.next, skipUntil), request.End)
	if len(writeBacks) == 0 {
		return covered, nil
	}
	w.metrics.writeBacks.Add(float64(len(writeBacks)))
	fence, err := w.client.WriteBack(ctx, scan.set, writeBacks)
	covered.bucketFence = max(covered.bucketFence, fence)
	return covered, err
}

func hasLiveAnswer(answers []record.Answer) bool {
	for _, answer := range answers {
		if answer.Record != nil && answer.Record.Kind.IsLive() {
			return true
		}
	}
	return false
}
