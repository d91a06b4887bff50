package walk

import (
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/record"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Range groupRequest Objects
//msgp:replace record.BucketID with:uint64
//msgp:replace layout.SetIndex with:uint16

var walkGroupMethod = rpc.Method[groupRequest, Objects]{ID: 70, Lane: rpc.LaneBulk, Timeout: 15 * time.Second}

// Range selects the objects of a bucket whose names are in [Start, End).
type Range struct {
	Bucket     record.BucketID
	Start, End string
	// With a Delimiter, a walk may omit all objects but one under each common prefix. The search for it starts at PrefixSize.
	PrefixSize int
	Delimiter  string
}

type groupRequest struct {
	// Sets come from the caller's table. The walker's own table may differ, and mixing two would skip or repeat keys (I15).
	Sets  []layout.SetIndex
	Range Range
	// Limit bounds the records, tombstones included, that each disk returns.
	Limit int
}

// Objects is the result of a walk.
type Objects struct {
	// Block starts at the range's Start and covers at least one name. It may end before the range does.
	Block *block.Block
	// BucketFence is the highest fenced generation of the bucket that a disk reported.
	BucketFence uint64
}
