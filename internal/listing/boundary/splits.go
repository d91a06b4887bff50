package boundary

import (
	"context"
	"strings"

	"shardwalk/internal/record"
)

const (
	maxRangeCount = 100_000
	// maxKeptSamples bounds the memory of FindSplitPoints. Beyond it, it keeps every second sample, then every fourth, and so on.
	maxKeptSamples = 2 * maxRangeCount
	// These keep the memory of a request in proportion to its response.
	keptSamplesPerRange, minKeptRanges = 64, 128
)

// FindSplitPoints returns at most rangeCount-1 ascending names that cut the objects under prefix into
// ranges of similar size. It reads only the sample index.
func (i *Index) FindSplitPoints(ctx context.Context, bucket record.BucketID, prefix string, rangeCount int) ([]string, error) {
	var kept []string
	stride, liveCount := 1, 0
	for position, hasMore := prefix, true; hasMore; {
		samples, err := i.fetchSamples(ctx, bucket, position, 0, samplesAfter)
		if err != nil {
			return nil, err
		}
		hasMore = len(samples) == samplesAfter
		for _, sample := range samples {
			name := sample.Key.Name()
			if position = record.Successor(name); !strings.HasPrefix(name, prefix) {
				hasMore = false
				break
			}
			if !sample.IsLive {
				continue
			}
			if liveCount++; liveCount%stride == 0 {
				kept = append(kept, name)
			}
			if len(kept) == min(maxKeptSamples, keptSamplesPerRange*max(rangeCount, minKeptRanges)) {
				kept, stride = selectEvenly(kept, len(kept)/2), 2*stride
			}
		}
	}
	return selectEvenly(kept, min(len(kept), rangeCount-1, maxRangeCount-1)), nil
}

// selectEvenly returns count of names that leave count+1 gaps of similar size.
func selectEvenly(names []string, count int) []string {
	selected := make([]string, count)
	for index := range selected {
		selected[index] = names[(index+1)*(len(names)+1)/(count+1)-1]
	}
	return selected
}
