package walk

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
)

// maxConcurrentResolutions bounds the contested keys that one merge resolves at a time.
const maxConcurrentResolutions = 16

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
	var contestedKeys, excludedKeys []diskapi.ContestedKey
	for disk := range scan.boots.GetCurrent().All() {
		result := scan.results[disk]
		merger.AddRun(disk, result.State.Floor, result.Run)
		covered.next, covered.bucketFence = min(covered.next, result.Next), max(covered.bucketFence, result.State.BucketFence)
		contestedKeys = append(contestedKeys, result.ContestedKeys...)
		for _, key := range result.UnsyncedKeys {
			unsynced[key] = unsynced[key].With(disk)
		}
	}
	slices.SortFunc(contestedKeys, func(first, second diskapi.ContestedKey) int { return cmp.Compare(first.Key, second.Key) })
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
		for ; len(contestedKeys) > 0 && string(contestedKeys[0].Key) <= string(merger.Key); contestedKeys = contestedKeys[1:] {
			contested := contestedKeys[0]
			isAbsent := winner == nil || string(contested.Key) != string(merger.Key)
			if contested.Key >= skipUntil && (isAbsent || contested.Promise.Excludes(winner.Version)) {
				excludedKeys = append(excludedKeys, contested)
			}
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
	for _, contested := range contestedKeys {
		if skipUntil <= contested.Key && contested.Key < covered.next {
			excludedKeys = append(excludedKeys, contested)
		}
	}
	if err := w.resolveContestedKeys(ctx, scan.set, excludedKeys); err != nil {
		return covered, err
	}
	if len(writeBacks) == 0 {
		return covered, nil
	}
	w.metrics.writeBacks.Add(float64(len(writeBacks)))
	fence, err := w.client.WriteBack(ctx, scan.set, writeBacks)
	covered.bucketFence = max(covered.bucketFence, fence)
	return covered, err
}

// resolveContestedKeys resolves keys. Unless there are none, it returns quorum.ErrWriteBackRefused.
func (w *Walker) resolveContestedKeys(ctx context.Context, set layout.SetIndex, keys []diskapi.ContestedKey) error {
	if len(keys) == 0 {
		return nil
	}
	var tasks errgroup.Group
	tasks.SetLimit(maxConcurrentResolutions)
	for _, contested := range slices.Compact(keys) {
		tasks.Go(func() error { return w.client.ResolveContestedKey(ctx, set, contested.Key, contested.Promise) })
	}
	return cmp.Or(tasks.Wait(), fmt.Errorf("%w: set=%d, contestedKey=%v", quorum.ErrWriteBackRefused, set, keys[0].Key))
}

func hasLiveAnswer(answers []record.Answer) bool {
	for _, answer := range answers {
		if answer.Record != nil && answer.Record.Kind.IsLive() {
			return true
		}
	}
	return false
}
