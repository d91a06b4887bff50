package listing_test

import (
	"maps"
	"slices"
	"testing"

	"shardwalk/internal/inventory"
	"shardwalk/internal/testkit/slowtest"
)

func TestListedCursorFindsTheEntriesOfTheScanAndNotItsChanges(t *testing.T) {
	slowtest.SkipIfShort(t)
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		source := f.newHookedSource(passHooks{afterFirstBlock: func() { f.rename("d0/k0000", "a-renamed") }})
		source.KeepsListedEntries = true
		etags := map[string]string{"a-renamed": ""}
		requireNoError(t, source.VisitEntries(t.Context(), func(entry *inventory.Entry) error {
			etags[string(entry.Key)], etags[string(entry.Key)+"-absent"] = string(entry.ETag), ""
			return nil
		}))
		defer source.GetPassEnd().Close()
		keys := slices.Sorted(maps.Keys(etags))
		// The larger stride skips blocks.
		for _, stride := range []int{1, len(keys)/3 | 1} {
			cursor := source.GetPassEnd().NewListedCursor()
			for index := 0; index < len(keys); index += stride {
				entry, err := cursor.FindEntry([]byte(keys[index]))
				if expected := etags[keys[index]]; err != nil || (entry == nil) != (expected == "") || entry != nil && string(entry.ETag) != expected {
					t.Fatalf("stride=%d key=%s: expected the ETag %q, actual %v (%v)", stride, keys[index], expected, entry, err)
				}
			}
		}
	})
}
