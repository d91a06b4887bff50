package record

import (
	"bytes"
	"reflect"
	"testing"

	"shardwalk/internal/cluster/layout"
)

func newRecord(kind Kind, counter uint64) *Record {
	return &Record{Kind: kind, Version: Version{Counter: counter}}
}

func TestResolve(t *testing.T) {
	object, tombstone := newRecord(KindObject, 10), newRecord(KindTombstone, 20)
	tie := &Record{Kind: KindObject, Version: Version{10, WriteID{1}}}
	for name, test := range map[string]struct {
		answers         []Answer
		expected        *Record
		expectedHolders layout.DiskMask
	}{
		"highest version":           {[]Answer{{1, object, 0}, {2, tombstone, 0}, {4, tombstone, 0}}, tombstone, 6},
		"write id breaks a tie":     {[]Answer{{1, tie, 0}, {2, object, 0}}, tie, 1},
		"absent below the version":  {[]Answer{{1, object, 0}, {2, nil, 9}}, object, 1},
		"absent at the version":     {[]Answer{{1, object, 0}, {2, nil, 10}}, nil, 0},
		"floor of a holder is moot": {[]Answer{{1, object, 50}, {2, &Record{}, 0}}, object, 1},
	} {
		if winner, holders := Resolve(test.answers); winner != test.expected || holders != test.expectedHolders {
			t.Errorf("%s: winner=%+v, holders=%b", name, winner, holders)
		}
	}
}

func buildRun(keys ...string) Run {
	var writer RunWriter
	for _, key := range keys {
		writer.Add([]byte(key), newRecord(KindObject, 1).Append(nil))
	}
	return writer.Run
}

func TestMergerAlignsRuns(t *testing.T) {
	var merger Merger
	for disk, run := range []Run{buildRun("a", "abc"), buildRun("ab", "abc", "b"), buildRun("a", "abc"), nil} {
		merger.AddRun(layout.DiskIndex(disk), 0, run)
	}
	actual := map[string]layout.DiskMask{}
	for merger.Next() {
		_, actual[string(merger.Key)] = Resolve(merger.Answers)
	}
	if expected := (map[string]layout.DiskMask{"a": 5, "ab": 2, "abc": 7, "b": 2}); !reflect.DeepEqual(expected, actual) || merger.Err() != nil {
		t.Fatalf("expected %v, actual %v, error %v", expected, actual, merger.Err())
	}
}

func TestPrefixEnd(t *testing.T) {
	for prefix, expected := range map[string]string{"": "\xff", "lane/": "lane0", "a\xff": "b"} {
		if actual := PrefixEnd(prefix); actual != expected {
			t.Errorf("PrefixEnd(%q): expected %q, actual %q", prefix, expected, actual)
		}
	}
}

func FuzzRunReader(f *testing.F) {
	f.Add([]byte(buildRun("a", "ab")))
	f.Fuzz(func(t *testing.T, run []byte) {
		for reader := NewRunReader(run); reader.Next(); {
			if encoded := reader.Record.Append(nil); !bytes.Contains(run, encoded) {
				t.Fatalf("record %+v does not encode to the bytes that it was read from", reader.Record)
			}
		}
	})
}
