package rebalance

import (
	"fmt"
	"strings"
	"testing"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

func TestFindDifferences(t *testing.T) {
	newChange := func(key record.Key, counter uint64) diskapi.Change {
		change := diskapi.Change{Key: key}
		change.Record.Kind, change.Record.Version.Counter, change.Record.Size = record.KindObject, counter, 10
		return change
	}
	source := []diskapi.Change{newChange("b", 1), newChange("c", 1), newChange("e", 3)}
	held := []diskapi.Change{newChange("a", 1), newChange("b", 1), newChange("c", 2), newChange("d", 1), newChange("f", 1)}
	for _, test := range []struct {
		end            record.Key
		maxObjectBytes int64
		// expected has each write's key and counter, which is 0 for a removal.
		expected string
	}{
		{"z", 100, "a0 c1 d0 e3 f0 until z"},
		{"z", 5, "a0 c1 d0 until e"},
		{"c", 100, "a0 until c"},
	} {
		writes, end := findDifferences(source, held, test.end, test.maxObjectBytes)
		var description strings.Builder
		for _, write := range writes {
			fmt.Fprint(&description, string(write.Key), write.Record.Version.Counter, " ")
		}
		if actual := description.String() + "until " + string(end); actual != test.expected {
			t.Errorf("expected %q, actual %q", test.expected, actual)
		}
	}
}
