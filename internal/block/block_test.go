package block

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"shardwalk/internal/record"
)

var nameGenerator = rapid.StringOfN(rapid.SampledFrom([]rune("ab/ <")), 1, 7, -1)

func buildBlock(sizes map[string]int64, end string) *Block {
	var builder Builder
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		builder.Add([]byte(name), &record.Summary{Size: sizes[name], ModifiedMillis: mask48, PartCount: 3})
	}
	return builder.Finish("", end)
}

func drawSizes(t *rapid.T) map[string]int64 {
	count := rapid.IntRange(0, 150).Draw(t, "count")
	return rapid.MapOfN(nameGenerator, rapid.Int64Range(0, mask48), count, count).Draw(t, "sizes")
}

// requireContent checks actual, after a round trip through its encoding, against the part of sizes in its range.
func requireContent(t *rapid.T, sizes map[string]int64, actual *Block) {
	encoded, _ := actual.MarshalMsg(nil)
	decoded := new(Block)
	isEqual := func(a, b chunk) bool { return a.count == b.count && slices.Equal(a.data, b.data) }
	if _, err := decoded.UnmarshalMsg(encoded); err != nil || !slices.EqualFunc(decoded.chunks, actual.chunks, isEqual) || decoded.count != actual.count {
		t.Fatalf("round trip: error=%v, chunks=%v, expected %v", err, decoded.chunks, actual.chunks)
	}
	expected := slices.DeleteFunc(slices.Sorted(maps.Keys(sizes)), func(name string) bool { return !actual.Contains(name) })
	var iterator Iterator
	var names []string
	for hasEntry := iterator.Seek(decoded, ""); hasEntry; hasEntry = iterator.Next() {
		name := string(iterator.Name)
		names = append(names, name)
		if iterator.GetSummary() != (record.Summary{Size: sizes[name], ModifiedMillis: mask48, PartCount: 3}) ||
			strings.Contains(name, "<") && !iterator.NeedsXMLEscape() || strings.ContainsAny(name, "< ") && !iterator.NeedsURLEscape() {
			t.Fatalf("%q has summary %+v and flags %b", name, iterator.GetSummary(), iterator.header[offsetFlags])
		}
	}
	if !slices.Equal(expected, names) {
		t.Fatalf("expected %q, actual %q", expected, names)
	}
	target := nameGenerator.Draw(t, "target")
	index, _ := slices.BinarySearch(expected, target)
	if found := iterator.Seek(actual, target); found != (index < len(expected)) || found && string(iterator.Name) != expected[index] {
		t.Fatalf("Seek(%q) in %q: found=%v, name=%q", target, expected, found, iterator.Name)
	}
}

func TestPatchAndSlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := drawSizes(t)
		current := buildBlock(sizes, EndOfBucket)
		for range 3 {
			isPut := rapid.MapOf(nameGenerator, rapid.Bool()).Draw(t, "changes")
			var changes []Change
			for _, name := range slices.Sorted(maps.Keys(isPut)) {
				change := Change{Name: name}
				if delete(sizes, name); isPut[name] {
					sizes[name], change.Record = 5, record.Record{Kind: record.KindObject, Summary: record.Summary{Size: 5, ModifiedMillis: mask48, PartCount: 3}}
				}
				changes = append(changes, change)
			}
			current = Patch(current, changes)
			requireContent(t, sizes, current)
			start, count := nameGenerator.Draw(t, "start"), rapid.IntRange(1, 70).Draw(t, "entryCount")
			slice := current.Slice(start, EndOfBucket, count)
			if !slice.Contains(start) || slice.Count() < count && slice.End != EndOfBucket {
				t.Fatalf("Slice(%q, %d) covers [%q, %q) with %d entries", start, count, slice.Start, slice.End, slice.Count())
			}
			requireContent(t, sizes, slice)
			requireContent(t, sizes, current.Truncate(start))
			if slice.Start != "" {
				requireContent(t, sizes, Concatenate([]*Block{current.Truncate(slice.Start), slice}))
			}
		}
	})
}

func TestPatchSharesUnchangedChunksAndBoundsMemory(t *testing.T) {
	sizes := map[string]int64{}
	for index := range 2000 {
		sizes[strconv.Itoa(index)] = 1
	}
	original := buildBlock(sizes, EndOfBucket).Compact()
	overwrite := []Change{{Name: "999", Record: record.Record{Kind: record.KindObject}}}
	patched := Patch(original, overwrite)
	if &patched.chunks[0].data[0] != &original.chunks[0].data[0] {
		t.Fatal("the first chunk was copied although it has no change")
	}
	for range 1000 {
		if patched = Patch(patched, overwrite); patched.GetMemorySize() > 2*original.GetMemorySize() {
			t.Fatalf("the patched block retains %d bytes, and the original %d", patched.GetMemorySize(), original.GetMemorySize())
		}
	}
}

func TestMergeStopsAtTheShortestSource(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes, end := drawSizes(t), nameGenerator.Draw(t, "end")
		parts := []map[string]int64{{}, {}, {}, {}, {}}
		for name, size := range sizes {
			if index := (size + int64(len(name))) % 5; index != 0 || name < end {
				parts[index][name] = size
			}
		}
		sources := []*Block{buildBlock(parts[0], end)}
		for _, part := range parts[1:] {
			sources = append(sources, buildBlock(part, EndOfBucket))
		}
		merged := Merge(sources)
		if merged.End != end {
			t.Fatalf("expected the end %q, actual %q", end, merged.End)
		}
		requireContent(t, sizes, merged)
	})
}

func FuzzUnmarshal(f *testing.F) {
	valid, _ := buildBlock(map[string]int64{"a": 1, "ab": 2, "b": 3}, EndOfBucket).MarshalMsg(nil)
	f.Add(valid, "a")
	f.Fuzz(func(t *testing.T, encoded []byte, name string) {
		decoded := new(Block)
		if _, err := decoded.UnmarshalMsg(encoded); err != nil {
			return
		}
		var iterator Iterator
		count := 0
		for hasEntry := iterator.Seek(decoded, ""); hasEntry; hasEntry = iterator.Next() {
			count++
		}
		if count > decoded.Count() || Patch(decoded.Slice(name, EndOfBucket, 1), []Change{{Name: name}}).Count() > decoded.Count() {
			t.Fatalf("iterated over %d of %d entries, or a removal added one", count, decoded.Count())
		}
	})
}
