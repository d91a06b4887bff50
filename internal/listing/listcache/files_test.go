package listcache

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/block"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/listing/changefeed"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
)

func newTestEntry(start, end string) *entry {
	var builder block.Builder
	builder.Add([]byte(start), &record.Summary{Size: 1})
	return &entry{Bucket: 1, Block: builder.Finish(start, end), BlockEpoch: 5, Positions: []changefeed.Position{{Node: 1, FeedID: 2, Clock: 3}}}
}

func TestSavedFileRejectsEveryBitFlipAndTruncation(t *testing.T) {
	content := encodeFile(newTestEntry("a", "b"), 1)
	if loaded, err := decodeFile(content, 1); err != nil || loaded.BlockEpoch != 5 || loaded.Block.Count() != 1 {
		t.Fatalf("entry=%+v, error=%v", loaded, err)
	}
	if _, err := decodeFile(content, 2); err == nil {
		t.Error("another cluster accepted the file")
	}
	for bit := range 8 * len(content) {
		flipped := bytes.Clone(content)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, damaged := range [][]byte{flipped, content[:bit/8]} {
			if _, err := decodeFile(damaged, 1); err == nil {
				t.Fatalf("damage at bit %d was accepted", bit)
			}
		}
	}
}

func FuzzDecodeFile(f *testing.F) {
	valid := encodeFile(newTestEntry("a", "b"), 1)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, err := decodeFile(content, 1); (err == nil) != bytes.Equal(content, valid) {
			t.Fatalf("content=%x, error=%v", content, err)
		}
	})
}

func TestMemoryTierEvictsLeastRecentlyUsed(t *testing.T) {
	first, second, third := newTestEntry("a", "b"), newTestEntry("b", "c"), newTestEntry("c", "d")
	tier := newMemoryTier(2 * first.getMemorySize())
	tier.put(first)
	tier.put(second)
	tier.find(1, "ax")
	tier.put(third)
	if tier.find(1, "ax") != first || tier.find(1, "b") != nil || tier.find(1, "c") != third || tier.find(2, "c") != nil || tier.getSize() != tier.capacity {
		t.Fatalf("unexpected content with size=%d", tier.getSize())
	}
}

// Many small buckets make blocks of a few bytes, each of which still takes a page of the file system and an index entry.
func TestSmallBlocksCountTheirOverhead(t *testing.T) {
	const capacity = 64 << 10
	cluster, err := layout.New(layout.Shape{DiskCounts: []int{1}, SetSize: 1})
	if err != nil {
		t.Fatal(err)
	}
	fileSystem, memory := vfs.NewMem(), newMemoryTier(capacity)
	files := newFileTier(&Options{Client: &quorum.Client{Layout: cluster}, FileSystem: fileSystem, Directory: "/cache", FileBytes: capacity}, nil)
	for index := range 1000 {
		added := newTestEntry(strconv.Itoa(index), "a")
		memory.put(added)
		if err := files.save(added); err != nil {
			t.Fatal(err)
		}
	}
	names, err := fileSystem.List("/cache")
	if err != nil || len(names) != capacity/filePageSize || memory.recency.Len() > capacity/entryOverhead {
		t.Fatalf("fileCount=%d, entryCount=%d, error %v", len(names), memory.recency.Len(), err)
	}
}
