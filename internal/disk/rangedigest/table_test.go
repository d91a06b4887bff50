package rangedigest

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"shardwalk/internal/record"
)

// model is the records that a table must reflect.
type model struct {
	options Options
	records map[record.Key]record.Record
	// keys are those of records, in ascending order, as of the last call of sortKeys.
	keys []record.Key
}

func newModel(maxBytes int64) *model {
	return &model{options: Options{Seed: 7, Start: "a", End: "b", MaxBytes: maxBytes}, records: map[record.Key]record.Record{}}
}

func (m *model) sortKeys() { m.keys = slices.Sorted(maps.Keys(m.records)) }

func (m *model) sumRecords(start, end record.Key) (sum Sum) {
	for index, _ := slices.BinarySearch(m.keys, start); index < len(m.keys) && m.keys[index] < end; index++ {
		stored := m.records[m.keys[index]]
		sum = sum.Add(m.options.Seed.SumRecord([]byte(m.keys[index]), stored.Append(nil)))
	}
	return sum
}

func (m *model) buildTable() *Table {
	m.sortKeys()
	builder := NewBuilder(m.options)
	for _, key := range m.keys {
		stored := m.records[key]
		builder.AddRecord([]byte(key), stored.Append(nil))
	}
	return builder.Finish()
}

// replaceRecords returns table, or a coarser one, after count replacements from draw.
func (m *model) replaceRecords(table *Table, count int, draw func() (record.Key, record.Record)) *Table {
	var updates []Update
	for range count {
		key, incoming := draw()
		updates = append(updates, m.options.Seed.NewUpdate(key, new(m.records[key]), &incoming))
		if m.records[key] = incoming; incoming.Kind == record.KindAbsent {
			delete(m.records, key)
		}
	}
	m.sortKeys()
	for _, start := range table.AddUpdates(updates) {
		table.SplitRange(start, m.sumRecords(start, table.FindRangeEnd(start)))
	}
	for table.IsOversized() {
		table = table.Coarsen()
	}
	return table
}

// drawKey returns keys of which many are prefixes of others.
func drawKey(random *rand.Rand) record.Key {
	return record.Key(fmt.Sprintf("a%b", 1+random.IntN(1<<15)) + strings.Repeat("1", random.IntN(2)*300))
}

func newRecord(kind record.Kind, counter uint64) record.Record {
	return record.Record{Kind: kind, Version: record.Version{Counter: counter}}
}

func TestMaintainedTableMatchesItsRecordsAndANewTable(t *testing.T) {
	for _, maxBytes := range []int64{math.MaxInt64, 12 << 10} {
		random, records := rand.New(rand.NewPCG(1, 2)), newModel(maxBytes)
		table := records.buildTable()
		for round := range uint64(8) {
			table = records.replaceRecords(table, 6000, func() (record.Key, record.Record) {
				if round >= 6 {
					return records.keys[random.IntN(len(records.keys))], record.Record{}
				}
				return drawKey(random), newRecord(record.Kind(random.IntN(4)), round+1)
			})
			rebuilt := records.buildTable()
			for range 30 {
				first, second := drawKey(random), drawKey(random)
				query := Query{min(first, second), max(first, second) + "0", 1 + random.IntN(2000), max(table.GetLevel(), rebuilt.GetLevel()) + Level(random.IntN(2))}
				actual, other := table.FindSpan(query, 1<<20), rebuilt.FindSpan(query, 1<<20)
				expected := records.sumRecords(actual.Start, actual.End)
				if actual.Start > query.Start || actual.End <= query.Start || actual.Encode() != expected.Encode() || actual.liveCount != expected.liveCount ||
					actual.counterBound < expected.counterBound || actual.Start != other.Start || actual.End != other.End || actual.Encode() != other.Encode() {
					t.Fatalf("round=%d, query=%.40v: span %.40v, expected the sum %+v and the span %.40v", round, query, actual, expected, other)
				}
			}
			if size := max(table.GetMemorySize(), rebuilt.GetMemorySize()); size-maxLeafRanges*400 > maxBytes {
				t.Fatalf("round=%d: a table has %d bytes, expected about %d", round, size, maxBytes)
			}
		}
		if isCoarse := table.GetLevel() > 0; isCoarse != (maxBytes < math.MaxInt64) || !isCoarse && len(table.leaves) < 3 {
			t.Errorf("maxBytes=%d: level=%d, leafCount=%d", maxBytes, table.GetLevel(), len(table.leaves))
		}
	}
}

func TestDeletedSpanEndsAtTheFloorAndAtALiveRecord(t *testing.T) {
	const floor, purgedCount, deletedCount = 1, 5000, 10_000
	getKey := func(index int) record.Key { return record.Key(fmt.Sprintf("a%05d", index)) }
	records := newModel(math.MaxInt64)
	for index := range deletedCount + 1000 {
		records.records[getKey(index)] = newRecord(record.KindTombstone, floor+uint64(index/purgedCount))
	}
	records.records[getKey(deletedCount)] = newRecord(record.KindObject, 5)
	table := records.buildTable()
	findRangeStart := func(index int) record.Key {
		return table.FindSpan(Query{Start: getKey(index), End: "b", RecordCount: 1}, 1).Start
	}
	purged := table.FindDeletedSpan(Query{Start: getKey(0), End: "b", RecordCount: 1 << 20}, floor)
	if purged.End != findRangeStart(purgedCount) || purged.Sum != (Sum{}) {
		t.Errorf("the span below the floor is %+v", purged)
	}
	deleted := table.FindDeletedSpan(Query{Start: purged.End, End: "b", RecordCount: 1 << 20}, floor)
	if deleted.End != findRangeStart(deletedCount) || deleted.Encode() != records.sumRecords(purged.End, deleted.End).Encode() {
		t.Errorf("the span above the floor is %+v", deleted)
	}
	if live := table.FindDeletedSpan(Query{Start: getKey(deletedCount), End: "b", RecordCount: 1 << 20}, floor); live.End > getKey(deletedCount) {
		t.Errorf("the span at a live record is %+v", live)
	}
}
