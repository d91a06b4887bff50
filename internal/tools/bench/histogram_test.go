package bench

import (
	"encoding/json"
	"testing"
	"time"
)

func TestHistogramQuantilesSurviveJSONAndMerge(t *testing.T) {
	var halves [2]Histogram
	for milliseconds := 1; milliseconds <= 1000; milliseconds++ {
		halves[milliseconds%2].Record(time.Duration(milliseconds) * time.Millisecond)
	}
	encoded, err := json.Marshal(&halves[0])
	var merged Histogram
	if err != nil || json.Unmarshal(encoded, &merged) != nil {
		t.Fatalf("round trip of %s failed: %v", encoded, err)
	}
	merged.Merge(&halves[1])
	for fraction, expected := range map[float64]time.Duration{0.5: 500 * time.Millisecond, 0.99: 990 * time.Millisecond, 1: time.Second} {
		if actual := merged.GetQuantile(fraction); actual < expected || float64(actual) > bucketGrowth*float64(expected) {
			t.Errorf("quantile %g: expected %s within 1%%, actual %s", fraction, expected, actual)
		}
	}
}
