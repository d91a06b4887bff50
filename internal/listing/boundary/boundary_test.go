package boundary

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
)

const testBucket record.BucketID = 7

// newSamples returns count ascending samples, of which every tenth is deleted.
func newSamples(count int) []diskapi.Sample {
	samples := make([]diskapi.Sample, count)
	for index := range samples {
		samples[index] = diskapi.Sample{Key: record.NewKey(record.SpaceObject, testBucket, fmt.Sprintf("%06d", index)), IsLive: index%10 != 9}
	}
	return samples
}

// runWithSamples gives test an index of a 3+1 set whose disks hold *samples, and whose first node is down.
func runWithSamples(t *testing.T, samples *[]diskapi.Sample, test func(*testing.T, *Index)) {
	synctest.Test(t, func(t *testing.T) {
		cluster, err := layout.New(layout.Shape{DiskCounts: []int{1, 1, 1, 1, 0}, SetSize: 4, Parity: 1})
		if err != nil {
			t.Fatal(err)
		}
		network, mux := rpctest.NewNetwork(1), new(rpc.Mux)
		diskapi.Samples.HandleInline(mux, func(request *diskapi.SamplesRequest, respond func(*diskapi.SamplesReply, error)) {
			stored := *samples
			pivot := sort.Search(len(stored), func(index int) bool { return stored[index].Key >= request.Key })
			respond(&diskapi.SamplesReply{Samples: stored[max(0, pivot-request.CountBefore):min(len(stored), pivot+request.CountAfter)]}, nil)
		})
		for node := layout.NodeIndex(1); node < 4; node++ {
			network.Attach(node, mux)
		}
		test(t, NewIndex(t.Context(), quorum.NewClient(cluster, network.Attach(4, nil), time.Now)))
	})
}

func requireSpan(t *testing.T, index *Index, bucket record.BucketID, name string) Span {
	t.Helper()
	span, err := index.Locate(t.Context(), bucket, name)
	if err != nil || span.Start > name || name >= span.End {
		t.Fatalf("name=%q: span=%+v, error %v", name, span, err)
	}
	return span
}

func TestCutsDoNotDependOnTheFirstNameLocated(t *testing.T) {
	samples := newSamples(3 * samplesAfter)
	runWithSamples(t, &samples, func(t *testing.T, index *Index) {
		var spans []Span
		for position := ""; position != block.EndOfBucket; position = spans[len(spans)-1].End {
			if spans = append(spans, requireSpan(t, index, testBucket, position)); spans[len(spans)-1].Start != position {
				t.Fatalf("span %+v overlaps the one that ends at %q", spans[len(spans)-1], position)
			}
		}
		if meanSize := len(samples) / len(spans); meanSize < SamplesPerBlock-1 || meanSize > SamplesPerBlock+1 {
			t.Fatalf("a block has %d samples, expected about %d", meanSize, SamplesPerBlock)
		}
		for _, expected := range spans {
			index.Clear()
			if actual := requireSpan(t, index, testBucket, record.Successor(expected.Start)); actual != expected {
				t.Fatalf("expected %+v, actual %+v", expected, actual)
			}
			if actual := requireSpan(t, index, testBucket, ""); actual != spans[0] {
				t.Fatalf("after locating %q: expected %+v, actual %+v", expected.Start, spans[0], actual)
			}
		}
	})
}

func TestCachedCutsExpireAndAreBounded(t *testing.T) {
	var samples []diskapi.Sample
	runWithSamples(t, &samples, func(t *testing.T, index *Index) {
		for bucket := range record.BucketID(2 * maxWindows) {
			if span := requireSpan(t, index, bucket, "a\xff"); span != (Span{bucket, "", block.EndOfBucket}) || len(index.windows) != min(int(bucket)+1, maxWindows) {
				t.Fatalf("empty bucket %d: span=%+v, windowCount=%d", bucket, span, len(index.windows))
			}
		}
		requireSpan(t, index, testBucket, "")
		samples = newSamples(100)
		time.Sleep(windowTimeout)
		if span := requireSpan(t, index, testBucket, ""); span.End == block.EndOfBucket {
			t.Fatalf("span %+v ignores the new samples", span)
		}
	})
}

func TestSplitPointsAreLiveAscendingAndEven(t *testing.T) {
	samples := newSamples(3 * maxKeptSamples / 2)
	runWithSamples(t, &samples, func(t *testing.T, index *Index) {
		for _, test := range []struct {
			prefix     string
			rangeCount int
			expected   []string
		}{
			{"", 1, nil},
			{"", 3, []string{"0999", "1999"}},
			{"01", 2, []string{"01499"}},
			{"00001", 100, []string{"000010", "000011", "000012", "000013", "000014", "000015", "000016", "000017", "000018"}},
			{"\xff", 2, nil},
		} {
			actual, err := index.FindSplitPoints(t.Context(), testBucket, test.prefix, test.rangeCount)
			if err != nil || !slices.EqualFunc(actual, test.expected, strings.HasPrefix) {
				t.Errorf("prefix=%q, rangeCount=%d: expected names that start with %q, actual %q, error %v", test.prefix, test.rangeCount, test.expected, actual, err)
			}
		}
	})
}

func TestOnlyKeysThatStayLongAfterFrontCodingGetSmallerBlocks(t *testing.T) {
	padding := strings.Repeat("x", 1000)
	for format, expectedSize := range map[string]int{"%06d" + padding: 1, padding + "%06d": SamplesPerBlock} {
		samples := newSamples(2000)
		for index := range samples {
			samples[index].Key = record.NewKey(record.SpaceObject, testBucket, fmt.Sprintf(format, index))
		}
		runWithSamples(t, &samples, func(t *testing.T, index *Index) {
			cuts := selectCuts(record.Sampler{Layout: index.client.Layout}, samples, true, true)
			if meanSize := len(samples) / len(cuts); meanSize < expectedSize-1 || meanSize > expectedSize+1 {
				t.Errorf("format=%.10q: the mean block has %d samples, expected %d", format, meanSize, expectedSize)
			}
		})
	}
}
