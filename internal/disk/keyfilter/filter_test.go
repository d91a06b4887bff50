package keyfilter

import (
	"fmt"
	"testing"
)

const testKeyCount = 1 << 16

func TestFalsePositivesRiseGraduallyAndNoKeyIsMissed(t *testing.T) {
	for bitCount, maxShare := range map[int64]float64{20: 0.01, 6: 0.08, 2: 0.41} {
		filter := New(testKeyCount, testKeyCount*bitCount/8)
		for index := range testKeyCount {
			filter.AddExisting(fmt.Append(nil, "present", index))
		}
		falseCount := 0
		for index := range testKeyCount {
			if filter.IsAbsent(fmt.Sprint("present", index)) {
				t.Fatalf("bitCount=%d: key %d is missing", bitCount, index)
			} else if !filter.IsAbsent(fmt.Sprint("absent", index)) {
				falseCount++
			}
		}
		if share := float64(falseCount) / testKeyCount; share > maxShare {
			t.Errorf("bitCount=%d: %.3f false positives, expected at most %.2f", bitCount, share, maxShare)
		}
	}
}

func TestFilterAtItsLimitIsRebuiltOnlyForRemovedKeys(t *testing.T) {
	const maxBytes = 2 * testKeyCount
	filter := New(testKeyCount, maxBytes)
	for index := range testKeyCount {
		filter.Add(fmt.Sprint(index))
	}
	if filter.IsWorthRebuilding(2*testKeyCount, maxBytes) {
		t.Error("a filter of the same size and keys is worth a build")
	}
	if !filter.IsWorthRebuilding(testKeyCount, maxBytes) || !filter.IsWorthRebuilding(2*testKeyCount, 2*maxBytes) {
		t.Error("a filter with twice the bits for each key is not worth a build")
	}
}
