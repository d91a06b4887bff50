package bench

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// bucketGrowth is the ratio between the bounds of consecutive buckets, and so
// the most by which a quantile can overstate the true value.
const bucketGrowth = 1.01

// Histogram counts latencies in logarithmic buckets, so that the histograms of
// several client machines merge exactly. The zero value is empty.
type Histogram struct {
	Count int
	Max   time.Duration
	// buckets maps i to the count of latencies in (bucketGrowth^(i-1), bucketGrowth^i] microseconds.
	buckets map[int]int
}

// Record adds one latency.
func (h *Histogram) Record(latency time.Duration) {
	microseconds := max(float64(latency)/float64(time.Microsecond), 1)
	h.addToBucket(int(math.Ceil(math.Log(microseconds)/math.Log(bucketGrowth))), 1)
	h.Max = max(h.Max, latency)
}

// Merge adds every latency of other.
func (h *Histogram) Merge(other *Histogram) {
	for bucket, count := range other.buckets {
		h.addToBucket(bucket, count)
	}
	h.Max = max(h.Max, other.Max)
}

func (h *Histogram) addToBucket(bucket, count int) {
	if h.buckets == nil {
		h.buckets = map[int]int{}
	}
	h.buckets[bucket] += count
	h.Count += count
}

// GetQuantile returns the latency that the given fraction of samples do not
// exceed, or 0 for an empty histogram.
func (h *Histogram) GetQuantile(fraction float64) time.Duration {
	remaining := int(math.Ceil(fraction * float64(h.Count)))
	for _, bucket := range slices.Sorted(maps.Keys(h.buckets)) {
		if remaining -= h.buckets[bucket]; remaining <= 0 {
			return min(time.Duration(math.Pow(bucketGrowth, float64(bucket))*float64(time.Microsecond)), h.Max)
		}
	}
	return 0
}

func (h *Histogram) getMilliseconds(fraction float64) float64 {
	return toMilliseconds(h.GetQuantile(fraction))
}

func toMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}

type histogramJSON struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	Max   float64 `json:"max_ms"`
	// Buckets is "bucket:count" pairs in one string, which keeps indented JSON readable.
	Buckets string `json:"buckets"`
}

// MarshalJSON writes the quantiles for readers and the buckets for merging.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	var pairs []string
	for _, bucket := range slices.Sorted(maps.Keys(h.buckets)) {
		pairs = append(pairs, fmt.Sprintf("%d:%d", bucket, h.buckets[bucket]))
	}
	return json.Marshal(histogramJSON{h.Count, h.getMilliseconds(0.5), h.getMilliseconds(0.99), toMilliseconds(h.Max), strings.Join(pairs, " ")})
}

// UnmarshalJSON reads the output of MarshalJSON.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	var decoded histogramJSON
	if err := json.Unmarshal(data, &decoded); err != nil {
		return err
	}
	*h = Histogram{Max: time.Duration(math.Round(decoded.Max*1000)) * time.Microsecond}
	for pair := range strings.FieldsSeq(decoded.Buckets) {
		var bucket, count int
		if _, err := fmt.Sscanf(pair, "%d:%d", &bucket, &count); err != nil {
			return fmt.Errorf("histogram bucket %q is not a bucket:count pair", pair)
		}
		h.addToBucket(bucket, count)
	}
	return nil
}
