package page

import (
	"context"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"shardwalk/internal/block"
	"shardwalk/internal/listing/token"
	"shardwalk/internal/record"
)

type memorySource []*block.Block

func newMemorySource(names, cuts []string) (source memorySource) {
	cuts = slices.Concat([]string{""}, cuts, []string{block.EndOfBucket})
	for index, start := range cuts[:len(cuts)-1] {
		var builder block.Builder
		for _, name := range names {
			if start <= name && name < cuts[index+1] {
				builder.Add([]byte(name), &record.Summary{})
			}
		}
		source = append(source, builder.Finish(start, cuts[index+1]))
	}
	return source
}

func (s memorySource) ReadBlock(_ context.Context, demand Demand) (*block.Block, error) {
	return s[slices.IndexFunc(s, func(candidate *block.Block) bool { return candidate.Contains(demand.Start) })], nil
}

type nameSink struct{ names []string }

func (s *nameSink) AddObjects(source *block.Block, firstIndex, count int) {
	var iterator block.Iterator
	for iterator.SeekIndex(source, firstIndex); count > 0; count-- {
		s.names = append(s.names, string(iterator.Name))
		iterator.Next()
	}
}

func (s *nameSink) AddCommonPrefix(prefix []byte) { s.names = append(s.names, string(prefix)) }

func (s *nameSink) Reset() { s.names = nil }

func listReference(names []string, request *Request) (entries []string) {
	for _, name := range names {
		rest, hasPrefix := strings.CutPrefix(name, request.Prefix)
		if directory, _, isNested := strings.Cut(rest, request.Delimiter); isNested && request.Delimiter != "" {
			name = request.Prefix + directory + request.Delimiter
		}
		if hasPrefix && name > request.After {
			entries = append(entries, name)
		}
	}
	return slices.Compact(entries)
}

func TestPagesMatchReferenceForAnyBlockBoundaries(t *testing.T) {
	drawText := func(minSize, maxSize int) *rapid.Generator[string] {
		return rapid.StringOfN(rapid.SampledFrom([]rune("ab/0")), minSize, maxSize, -1)
	}
	rapid.Check(t, func(t *rapid.T) {
		names := slices.Sorted(slices.Values(rapid.SliceOfNDistinct(drawText(1, 6), 0, 200, rapid.ID).Draw(t, "names")))
		cuts := slices.Sorted(slices.Values(rapid.SliceOfNDistinct(drawText(1, 4), 0, 8, rapid.ID).Draw(t, "cuts")))
		request := &Request{
			Listing: token.Listing{Prefix: drawText(0, 2).Draw(t, "prefix"), Delimiter: drawText(0, 2).Draw(t, "delimiter")},
			After:   drawText(0, 3).Draw(t, "after"), MaxEntries: rapid.IntRange(1, 70).Draw(t, "maxEntries"),
		}
		source, sink, expected := newMemorySource(names, cuts), new(nameSink), listReference(names, request)
		for result := (Result{IsTruncated: true, NextPosition: request.GetPositionAfter(request.After)}); result.IsTruncated; {
			remainingCount := len(expected) - len(sink.names)
			var err error
			if result, err = Assemble(t.Context(), request, result.NextPosition, source, sink); err != nil {
				t.Fatal(err)
			}
			if result.EntryCount != min(remainingCount, request.MaxEntries) || result.IsTruncated != (remainingCount > request.MaxEntries) ||
				result.IsTruncated && result.LastEntry != sink.names[len(sink.names)-1] {
				t.Fatalf("remainingCount=%d, maxEntries=%d: unexpected result %+v", remainingCount, request.MaxEntries, result)
			}
		}
		if !slices.Equal(sink.names, expected) {
			t.Fatalf("expected %q, actual %q", expected, sink.names)
		}
	})
}
