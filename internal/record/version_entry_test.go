package record

import (
	"cmp"
	"testing"
)

func TestEntriesSortByKeyAndThenNewestFirst(t *testing.T) {
	keys := []string{"", "a", "a\x00", "a\x00\x00", "a\x01", "a/b", "b"}
	ids := []VersionID{{Millis: 1 << 47}, {Millis: 7, Tag: 9, IsMarker: true}, {Millis: 7, Tag: 9}, {Millis: 7, Tag: 8}, {Millis: 1, Tag: 1 << 31}, {}}
	previous := ""
	for _, key := range keys {
		for index, id := range ids {
			name := NewEntryName(key, id)
			if name <= previous {
				t.Errorf("key=%q, id=%v: expected name %q to follow %q", key, id, name, previous)
			}
			previous = name
			if actualKey, actualID, isEntry := ParseEntryName(name); !isEntry || actualKey != key || actualID != id {
				t.Errorf("name=%q: expected key=%q, id=%v, actual %q, %v, isEntry=%t", name, key, id, actualKey, actualID, isEntry)
			}
			if bucket, head := getHead(GetEntryBucket(5), name); bucket != 5 || head != key {
				t.Errorf("name=%q: expected head %q in bucket 5, actual %q in bucket %d", name, key, head, bucket)
			}
			if actual, isValid := ParseVersionID(id.String()); !isValid || actual != id {
				t.Errorf("expected id %v, actual %v, isValid=%t", id, actual, isValid)
			}
			for otherIndex, other := range ids {
				if expected := cmp.Compare(otherIndex, index); id.Compare(other) != expected {
					t.Errorf("%v compared with %v: expected %d, actual %d", id, other, expected, id.Compare(other))
				}
			}
		}
	}
}

func TestMalformedVersionIDIsRefused(t *testing.T) {
	for _, text := range []string{"", "NULL", "00000000000000000000v", "00000000000100000000x", "0000000000010000000gv", "00000000000100000000vv"} {
		if id, isValid := ParseVersionID(text); isValid {
			t.Errorf("text=%q: expected a refusal, actual id %+v", text, id)
		}
	}
}
