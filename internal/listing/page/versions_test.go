package page

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"shardwalk/internal/block"
	"shardwalk/internal/listing/token"
	"shardwalk/internal/record"
)

const testEnabledMillis = 1000

// listedVersion is a version, or a common prefix.
type listedVersion struct {
	key                string
	id                 record.VersionID
	isLatest, isPrefix bool
}

type versionCollector struct{ listed []listedVersion }

func (c *versionCollector) AddVersion(key []byte, _ *record.Summary, id record.VersionID, isLatest bool) {
	c.listed = append(c.listed, listedVersion{key: string(key), id: id, isLatest: isLatest})
}

func (c *versionCollector) AddCommonPrefix(prefix []byte) {
	c.listed = append(c.listed, listedVersion{key: string(prefix), isPrefix: true})
}

func (c *versionCollector) Reset() { c.listed = nil }

// modelBucket keeps each key's history, and the heads and entries that the write protocol leaves of it.
type modelBucket struct {
	random *rand.Rand
	// histories are ordered newest first.
	histories      map[string][]record.VersionID
	heads, entries map[string]record.Summary
	clockMillis    int64
	// beforeRead, if set, precedes each read of a block.
	beforeRead func()
	// maxBlockSize bounds the names of a block, those of tombstones included. passedCount counts them.
	maxBlockSize, passedCount int
	tombstones                map[string]bool
}

func newModelBucket(seed uint64) *modelBucket {
	return &modelBucket{
		random: rand.New(rand.NewPCG(seed, 0)), histories: map[string][]record.VersionID{}, clockMillis: testEnabledMillis, maxBlockSize: 12,
		heads: map[string]record.Summary{}, entries: map[string]record.Summary{}, tombstones: map[string]bool{},
	}
}

func (m *modelBucket) generateName(maxSegments int) (name string) {
	segments := []string{"a", "a", "v", "f", "/", "/", "\x00", "\x01", "é"}
	for range m.random.IntN(maxSegments + 1) {
		name += segments[m.random.IntN(len(segments))]
	}
	return name
}

func (m *modelBucket) setHead(key string) {
	delete(m.heads, key)
	if history := m.histories[key]; len(history) > 0 && !history[0].IsMarker {
		m.heads[key] = record.Summary{ModifiedMillis: history[0].Millis}
	}
}

func (m *modelBucket) addEntry(key string, id record.VersionID) {
	m.entries[record.NewEntryName(key, id)] = record.Summary{ModifiedMillis: id.Millis}
}

func (m *modelBucket) addVersion(key string, isMarker bool) {
	m.clockMillis++
	id := record.VersionID{Millis: m.clockMillis, IsMarker: isMarker}
	if history := m.histories[key]; len(history) > 0 {
		m.addEntry(key, history[0])
	} else if !isMarker && m.beforeRead == nil && m.random.IntN(3) == 0 {
		id = record.VersionID{}
	}
	if isMarker {
		m.addEntry(key, id)
	}
	m.histories[key] = slices.Insert(m.histories[key], 0, id)
	m.setHead(key)
}

func (m *modelBucket) removeVersion(key string, id record.VersionID) {
	m.histories[key] = slices.DeleteFunc(m.histories[key], func(other record.VersionID) bool { return other == id })
	delete(m.entries, record.NewEntryName(key, id))
	m.setHead(key)
}

func (m *modelBucket) applyRandomWrite() {
	key := m.generateName(2) + m.generateName(1)
	switch history, choice := m.histories[key], m.random.IntN(10); {
	case key == "":
	case choice < 2 && len(history) > 0:
		m.removeVersion(key, history[m.random.IntN(len(history))*m.random.IntN(2)])
	case choice == 2 && len(history) > 0:
		m.addEntry(key, history[0]) // A write has failed after the archive.
	default:
		m.addVersion(key, choice > 7)
	}
}

// modelSource cuts blocks at random. Like a walk, it has only the first name under each common prefix of its request.
type modelSource struct {
	bucket  *modelBucket
	records map[string]record.Summary
	rollup  record.Rollup
}

func (s modelSource) ReadBlock(_ context.Context, demand Demand) (*block.Block, error) {
	m := s.bucket
	if m.beforeRead != nil {
		m.beforeRead()
	}
	names := slices.AppendSeq(slices.Collect(maps.Keys(s.records)), maps.Keys(m.tombstones))
	names = slices.DeleteFunc(names, func(name string) bool { return name < demand.Start || name >= demand.End })
	slices.Sort(names)
	end := demand.End
	if count := 1 + m.random.IntN(m.maxBlockSize); count < len(names) {
		names, end = names[:count], []string{names[count], record.Successor(names[count-1])}[m.random.IntN(2)]
	}
	m.passedCount += len(names)
	var builder block.Builder
	skippedEnd := ""
	for _, name := range names {
		if summary, isLive := s.records[name]; isLive && name >= skippedEnd {
			builder.Add([]byte(name), &summary)
			if commonPrefix := s.rollup.FindCommonPrefix([]byte(name)); commonPrefix != nil {
				skippedEnd = record.PrefixEnd(string(commonPrefix))
			}
		}
	}
	return builder.Finish(demand.Start, end), nil
}

func (m *modelBucket) readPage(t *testing.T, request *VersionsRequest) ([]listedVersion, VersionsResult) {
	t.Helper()
	var sink versionCollector
	result, err := AssembleVersions(t.Context(), request, VersionSources{
		Heads: modelSource{m, m.heads, request.GetRollup()}, Entries: modelSource{m, m.entries, request.GetEntryRequest().GetRollup()}, EnabledMillis: testEnabledMillis,
	}, &sink)
	if err != nil || result.EntryCount != len(sink.listed) || result.IsTruncated && result.EntryCount == 0 {
		t.Fatalf("request=%#v: result=%+v, listedCount=%d, error %v", request, result, len(sink.listed), err)
	}
	return sink.listed, result
}

// listExpected returns all that follows the request's markers.
func (m *modelBucket) listExpected(request *VersionsRequest) (expected []listedVersion) {
	for _, key := range slices.Sorted(maps.Keys(m.histories)) {
		rest, hasPrefix := strings.CutPrefix(key, request.Prefix)
		for index, id := range m.histories[key] {
			listed := listedVersion{key: key, id: id, isLatest: index == 0}
			if segment, _, isNested := strings.Cut(rest, request.Delimiter); isNested && request.Delimiter != "" {
				listed = listedVersion{key: request.Prefix + segment + request.Delimiter, isPrefix: true}
			}
			isAfter := listed.key > request.After || listed.key == request.After && !listed.isPrefix && id.Compare(request.AfterVersion) < 0
			if hasPrefix && isAfter {
				expected = append(expected, listed)
			}
		}
	}
	return slices.Compact(expected)
}

func (m *modelBucket) generateRequest() *VersionsRequest {
	delimiters := []string{"", "", "/", "/", "a", "v", "f", "\x00", "\x01", "a/"}
	return &VersionsRequest{Request: Request{
		Listing:    token.Listing{Prefix: m.generateName(m.random.IntN(2)), Delimiter: delimiters[m.random.IntN(len(delimiters))]},
		MaxEntries: []int{1, 2, 5, 30, 1000}[m.random.IntN(5)],
	}}
}

// Between its pages, the pass loses the version of its marker or meets other writes. Each page must be exact (G4).
func TestVersionPagesMatchTheModel(t *testing.T) {
	for seed := range uint64(150) {
		m := newModelBucket(seed)
		for range 100 {
			m.applyRandomWrite()
		}
		request := m.generateRequest()
		if m.random.IntN(3) == 0 {
			request.After, request.AfterVersion = m.generateName(2), record.VersionID{Millis: m.random.Int64N(2) * (testEnabledMillis + 50)}
		}
		for isTruncated := true; isTruncated; {
			expected := m.listExpected(request)
			actual, result := m.readPage(t, request)
			if isTruncated = len(expected) > request.MaxEntries; result.IsTruncated != isTruncated || !slices.Equal(actual, expected[:min(len(expected), request.MaxEntries)]) {
				t.Fatalf("seed=%d request=%#v:\nexpected the start of %#v\nactual %#v, isTruncated=%t", seed, request, expected, actual, result.IsTruncated)
			}
			if request.After, request.AfterVersion = result.LastEntry, result.LastVersion; m.random.IntN(2) == 0 {
				m.removeVersion(request.After, request.AfterVersion)
			} else if m.random.IntN(2) == 0 {
				m.applyRandomWrite()
			}
		}
	}
}

// Versions move between heads and entries during each page (G2 and G3).
func TestVersionPassMissesNothingUnderWrites(t *testing.T) {
	for seed := range uint64(150) {
		m := newModelBucket(seed)
		for range 60 {
			m.applyRandomWrite()
		}
		request := m.generateRequest()
		original, initialMillis, writeCount := *request, m.clockMillis, 0
		m.beforeRead = func() {
			for count := 0; count < 8 && writeCount < 200; count, writeCount = count+1, writeCount+1 {
				m.applyRandomWrite()
			}
		}
		var pass []listedVersion
		for isTruncated := true; isTruncated; {
			listed, result := m.readPage(t, request)
			pass, isTruncated, request.After, request.AfterVersion = append(pass, listed...), result.IsTruncated, result.LastEntry, result.LastVersion
		}
		for index := 1; index < len(pass); index++ {
			if previous, next := pass[index-1], pass[index]; previous.key > next.key || previous.key == next.key && previous.id.Compare(next.id) <= 0 {
				t.Fatalf("seed=%d: %#v follows %#v", seed, next, previous)
			}
		}
		for key, history := range m.histories {
			m.histories[key] = slices.DeleteFunc(history, func(id record.VersionID) bool { return id.Millis > initialMillis })
		}
		for _, remaining := range m.listExpected(&original) {
			if !slices.ContainsFunc(pass, func(listed listedVersion) bool { return listed.key == remaining.key && listed.id == remaining.id }) {
				t.Fatalf("seed=%d request=%#v: the pass lacks %#v", seed, original, remaining)
			}
		}
	}
}

func TestVersionPagePassesOnlyItsOwnTombstones(t *testing.T) {
	const keyCount, pageSize = 1000, 20
	m := newModelBucket(1)
	for index := range keyCount {
		key := fmt.Sprintf("%04d", index)
		m.addVersion(key, false)
		m.addVersion(key, true)
		m.tombstones[key] = true
	}
	if listed, _ := m.readPage(t, &VersionsRequest{Request: Request{MaxEntries: pageSize}}); len(listed) != pageSize || m.passedCount > 5*pageSize {
		t.Errorf("expected %d versions for at most %d records, actual %d for %d", pageSize, 5*pageSize, len(listed), m.passedCount)
	}
}
