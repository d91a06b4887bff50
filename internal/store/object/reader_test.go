package object

import (
	"runtime"
	"slices"
	"testing"

	"shardwalk/internal/disk/diskapi"
)

// The readers share one payload whose header lists MaxPartNumber parts. Only the first part has files.
func TestOpenReaderHoldsNoCopyOfThePartList(t *testing.T) {
	const readerCount, maxReaderBytes = 100, 300 << 10
	runDefaultFixture(t, func(f *fixture) {
		measureHeap := func() int64 {
			var statistics runtime.MemStats
			runtime.GC()
			runtime.GC() // The second collection empties each sync.Pool.
			runtime.ReadMemStats(&statistics)
			return int64(statistics.HeapAlloc)
		}
		f.put("key", newData(MaxInlineSize+1))
		target, _ := f.readStored()
		f.check(f.store.readPayload(f.Context(), target, diskapi.DetailShard, func(current *payload) error {
			current.header.segments = slices.Repeat(current.header.segments, MaxPartNumber)
			initialBytes := measureHeap()
			for range readerCount {
				reader, err := f.store.openPayload(f.Context(), current, Range{Length: 1})
				f.check(err)
				defer reader.Close()
				reader.releaseAll()
			}
			if actual := (measureHeap() - initialBytes) / readerCount; actual > maxReaderBytes {
				t.Errorf("expected at most %d bytes for each reader, actual %d", maxReaderBytes, actual)
			}
			return nil
		}))
	})
}
