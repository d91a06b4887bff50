package listcache

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"shardwalk/internal/block"
	"shardwalk/internal/record"
)

func buildRollup(isLive map[string]bool, rollup record.Rollup) *block.Block {
	var builder block.Builder
	for _, name := range slices.Sorted(maps.Keys(isLive)) {
		if isLive[name] {
			builder.Add([]byte(name), &record.Summary{})
		}
	}
	return rollUp(builder.Finish("", block.EndOfBucket), "", rollup)
}

func listNames(source *block.Block) (names []string) {
	var iterator block.Iterator
	for hasEntry := iterator.Seek(source, ""); hasEntry; hasEntry = iterator.Next() {
		names = append(names, string(iterator.Name))
	}
	return names
}

func TestPatchedCachedWalkEqualsANewWalkOfItsRange(t *testing.T) {
	writeGenerator := rapid.MapOf(rapid.StringOfN(rapid.SampledFrom([]rune("ab/")), 1, 4, -1), rapid.Bool())
	rollup := record.Rollup{Delimiter: []byte("/")}
	rapid.Check(t, func(t *rapid.T) {
		isLive := writeGenerator.Draw(t, "initial")
		cachedWalk := buildRollup(isLive, rollup)
		for range 4 {
			writes, expectedEnd := writeGenerator.Draw(t, "writes"), cachedWalk.End
			maps.Copy(isLive, writes)
			var changes []block.Change
			for _, name := range slices.Sorted(maps.Keys(writes)) {
				change := block.Change{Name: name}
				if writes[name] {
					change.Record.Kind = record.KindObject
				} else if rollup.FindCommonPrefix([]byte(name)) != nil && slices.Contains(listNames(cachedWalk), name) {
					expectedEnd = min(expectedEnd, name)
				}
				if cachedWalk.Contains(name) {
					changes = append(changes, change)
				}
			}
			cachedWalk, _ = patchRollup(cachedWalk, rollup, changes, nil)
			if expected := listNames(buildRollup(isLive, rollup).Truncate(expectedEnd)); cachedWalk.End != expectedEnd || !slices.Equal(listNames(cachedWalk), expected) {
				t.Fatalf("expected %q up to %q, actual %q up to %q", expected, expectedEnd, listNames(cachedWalk), cachedWalk.End)
			}
		}
	})
}
