package usage

import (
	"strconv"
	"testing"
)

func TestManyBucketsOfOneKeyAreCountedTogether(t *testing.T) {
	meter := NewMeter()
	for index := range maxAccountCount {
		meter.AddCounts(Account{"busy", strconv.Itoa(index)}, Counts{Requests: 1})
	}
	meter.AddCounts(Account{"other", "results"}, Counts{Requests: 1})
	counts := meter.GetCounts()
	if len(counts) != maxBucketsPerKey+2 || counts[Account{"busy", ""}].Requests != maxAccountCount-maxBucketsPerKey || counts[Account{"other", "results"}].Requests != 1 {
		t.Errorf("unexpected counts in %d accounts: %v", len(counts), counts)
	}
}

func TestReportCannotOverflowACounter(t *testing.T) {
	for value, expectedBytes := range map[string]uint64{"2,1000,0": 1000, "0,18446744073701163008,0": 0, "4294967295,1000,0": 0} {
		if actual := ParseProxyHeader(value).SentBytes; actual != expectedBytes {
			t.Errorf("%s: expected %d bytes, actual %d", value, expectedBytes, actual)
		}
	}
}
