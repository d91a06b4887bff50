package inventory

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
)

func TestSpooledEntriesMergeWithEveryKindOfChange(t *testing.T) {
	for seed := range uint64(300) {
		random, keyCount := rand.New(rand.NewPCG(seed, 0)), int(seed%10)
		if seed == 0 {
			keyCount = 60000 // These overflow into a file.
		}
		var entries entrySpool
		var end PassEnd
		var expected, actual []string
		formatEntry := func(entry *Entry) string {
			return fmt.Sprintf("%s %s %d %d", entry.Key, entry.ETag, entry.Size, entry.ModifiedMillis)
		}
		batch := new(entryBatch)
		for index := range keyCount {
			key := fmt.Appendf(nil, "%05d%s", index, strings.Repeat("é", random.IntN(100)))
			var final *Entry
			if random.IntN(2) == 0 {
				final = &Entry{key, []byte("listed")[:random.IntN(7)], random.Int64(), -random.Int64()}
				batch.appendEntry(final)
			}
			if state := KeyState(random.IntN(5)); state <= KeyAbsent {
				change := KeyChange{Entry: Entry{key, []byte("changed"), 1, 2}, State: state}
				requireSuccess(t, end.appendChange(&change))
				final = map[KeyState]*Entry{KeyAsListed: final, KeyPresent: &change.Entry}[state]
			}
			if final != nil {
				expected = append(expected, formatEntry(final))
			}
			if random.IntN(4) == 0 || index == keyCount-1 {
				requireSuccess(t, entries.appendBatch(batch))
				batch = new(entryBatch)
			}
		}
		requireSuccess(t, entries.visitWithChanges(&end, func(entry *Entry) error {
			actual = append(actual, formatEntry(entry))
			return nil
		}))
		entries.file.Close()
		end.Close()
		if !slices.Equal(actual, expected) {
			t.Fatalf("seed %d: %d entries differ from the %d expected", seed, len(actual), len(expected))
		}
	}
}

func TestArrowStreamHasEveryKeyAcrossBatches(t *testing.T) {
	f := newFixture(t)
	for index := range 2 * arrowBatchTextBytes / 1000 {
		f.keys = append(f.keys, fmt.Sprintf("\U0010FFFF%01000d", index))
		f.store.Put(testBucket, f.keys[len(f.keys)-1], []byte(f.keys[len(f.keys)-1]))
	}
	f.source.AppliesChanges = true
	var output bytes.Buffer
	_, err := Write(t.Context(), f.source, Arrow, &output)
	requireSuccess(t, err)
	path := filepath.Join(t.TempDir(), "manifest")
	requireSuccess(t, os.WriteFile(path, output.Bytes(), fileMode))
	if err := (&ManifestFile{Path: path}).VisitEntries(t.Context(), func(*Entry) error { return nil }); err == nil || !strings.Contains(err.Error(), "format arrow") {
		t.Errorf("expected a refusal of the format as input, actual %v", err)
	}
	reader, err := ipc.NewReader(&output)
	requireSuccess(t, err)
	var actual []string
	batchCount := 0
	for ; reader.Next(); batchCount++ {
		keys, sizes := reader.RecordBatch().Column(0).(*array.String), reader.RecordBatch().Column(1).(*array.Int64)
		for index := range keys.Len() {
			if actual = append(actual, strings.Clone(keys.Value(index))); sizes.Value(index) != int64(keys.ValueLen(index)) {
				t.Fatalf("the key %q has size %d", keys.Value(index), sizes.Value(index))
			}
		}
	}
	if requireSuccess(t, reader.Err()); !slices.Equal(actual, f.keys) || batchCount < 2 {
		t.Errorf("%d keys in %d batches differ from the %d stored", len(actual), batchCount, len(f.keys))
	}
}
