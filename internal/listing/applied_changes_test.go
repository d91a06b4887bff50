package listing_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"

	"shardwalk/internal/inventory"
)

func TestAppliedChangesGiveTheObjectsAtTheEndOfThePass(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		f.put("a-overwritten")
		source := f.newHookedSource(passHooks{afterFirstBlock: f.changeBehindThePass})
		source.TracksChanges, source.AppliesChanges = false, true
		var output bytes.Buffer
		position, err := inventory.Write(t.Context(), source, inventory.Arrow, &output)
		requireNoError(t, err)
		reader, err := ipc.NewReader(&output)
		requireNoError(t, err)
		var actual, expected []string
		for reader.Next() {
			keys, etags := reader.RecordBatch().Column(0).(*array.String), reader.RecordBatch().Column(2).(*array.String)
			for index := range keys.Len() {
				actual = append(actual, keys.Value(index)+" "+etags.Value(index))
			}
		}
		requireNoError(t, reader.Err())
		for _, key := range slices.Sorted(maps.Keys(f.objects)) {
			expected = append(expected, key+" "+f.objects[key].ETag)
		}
		if !slices.Equal(actual, expected) || position.ObjectCount != len(expected) {
			t.Errorf("%d rows, counted as %d, differ from the %d objects", len(actual), position.ObjectCount, len(expected))
		}
	})
}

func TestManifestWithAppliedChangesMatchesItsScopeRecord(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		f.put("a-overwritten")
		older := f.writeManifest(f.newHookedSource(passHooks{}), inventory.Text)
		source := f.newHookedSource(passHooks{afterFirstBlock: f.changeBehindThePass})
		source.AppliesChanges = true
		requireDiff(t, older, f.writeManifest(source, inventory.Parquet), changesBehindThePass...)
	})
}
