package disk

import (
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// LinkTwinSegment makes a shard file a hard link to the copy's own file of the write twin, and reports whether that worked.
// StoreWrites syncs the link.
func (c ChildCopy) LinkTwinSegment(twin record.WriteID, segment diskapi.SegmentID) bool {
	if err := c.disk.acquire(); err != nil {
		return false
	}
	defer c.disk.release()
	return c.disk.shards.LinkFromWrite(c.disk.shards, twin, segment)
}
