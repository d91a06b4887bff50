package heal

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/object"
)

func TestRefusedPutLeavesNothingToMarkOrRebuild(t *testing.T) {
	runWithTwoFullDrives(t, 0, func(c *testCluster) {
		const size = 100
		_, err := c.objects.Put(c.t.Context(), bucketName, "refused", nil, object.Body{Reader: bytes.NewReader(generateBody(size)), Size: size})
		if !errors.Is(err, diskapi.ErrFull) {
			c.t.Fatalf("expected ErrFull, actual %v", err)
		}
		if time.Sleep(time.Second); c.hasOrphans(2) || c.hasOrphans(3) {
			c.t.Error("expected no prepare of the refused PUT")
		}
	})
}
