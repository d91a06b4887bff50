package inventory

import (
	"bytes"
	"reflect"
	"testing"
)

func TestBatchReturnsItsEntriesAcrossSegments(t *testing.T) {
	var batch entryBatch
	for _, keyLengths := range [][]int{{}, {0, 1}, {segmentTextBytes - 2, 0, 1}, {3, 2 * segmentTextBytes, 3}, {40_000, 40_000, 40_000}} {
		var expected, actual []Entry
		for index, keyLength := range keyLengths {
			expected = append(expected, Entry{bytes.Repeat([]byte{byte(index)}, keyLength), []byte{'e'}, int64(index), int64(keyLength)})
			batch.appendEntry(&expected[index])
		}
		for entry := range batch.visitEntries {
			actual = append(actual, *entry)
		}
		if !reflect.DeepEqual(expected, actual) || batch.entryCount != len(expected) {
			t.Errorf("keyLengths=%v: the batch counts %d entries, and returns %d other ones", keyLengths, batch.entryCount, len(actual))
		}
		batch.release()
	}
}
