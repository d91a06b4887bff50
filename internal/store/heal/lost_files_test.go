package heal

import (
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/store/object"
)

func TestSampleFindsTheLossOfTheNewestShardFiles(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		var sizes []int
		for index := range initialFileCount + 20 {
			sizes = append(sizes, object.MaxInlineSize+8000+index)
		}
		c.putObjects(sizes[:len(sizes)-1]...)
		time.Sleep(time.Second)
		c.putObjects(sizes[len(sizes)-1])
		time.Sleep(time.Second)
		c.stopNode(0)
		newest := slices.MaxFunc(listDiskFiles(c.Nodes[0].FS, shardDirectory), func(a, b string) int { return strings.Compare(path.Base(a), path.Base(b)) })
		c.check(c.Nodes[0].FS.Remove(newest))
		c.StartNode(0)
		c.waitUntilReady()
		c.expectIntactPayloads(sizes...)
	})
}
