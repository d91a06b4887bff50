package object

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/testkit/slowtest"
)

func sumPayloadLogBytes(fileSystem vfs.FS, path string) (byteCount int64) {
	if info, err := fileSystem.Stat(path); err == nil && !info.IsDir() && strings.Contains(path, "payloads-") {
		return info.Size()
	}
	names, _ := fileSystem.List(path) // A file has no entries.
	for _, name := range names {
		byteCount += sumPayloadLogBytes(fileSystem, fileSystem.PathJoin(path, name))
	}
	return byteCount
}

// A set of one disk stores k = 1 shards, which are the largest that a payload log gets.
func TestLargestInlineObjectsTakeNoFilesAndFreeTheirSpace(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	runFixture(t, disktest.Options{SetSize: 1}, Options{}, func(f *fixture) {
		const objectCount = 20
		data := newData(MaxInlineSize)
		for index := range objectCount {
			f.put(fmt.Sprint(index), data)
		}
		time.Sleep(time.Second)
		f.expectShardFileCount(0)
		if actual := sumPayloadLogBytes(f.Nodes[0].FS, "/"); actual < objectCount*MaxInlineSize {
			f.Fatalf("the payload log has %d bytes, expected %d shards of %d", actual, objectCount, MaxInlineSize)
		}
		for index := 1; index < objectCount; index++ {
			f.check(f.store.Delete(f.Context(), testBucket, fmt.Sprint(index)))
		}
		time.Sleep(2 * time.Minute)
		if actual := sumPayloadLogBytes(f.Nodes[0].FS, "/"); actual > 3*MaxInlineSize {
			f.Errorf("the payload log has %d bytes after the deletes, expected at most %d", actual, 3*MaxInlineSize)
		}
		f.expectContent("0", data)
	})
}
