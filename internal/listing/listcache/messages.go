package listcache

import (
	"time"

	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/record"
	"shardwalk/internal/listing/block"
	"shardwalk/internal/listing/changefeed"
	"shardwalk/internal/replication/walk"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple entry fetchRequest fetchReply walkRequest
//msgp:replace record.BucketID with:uint64

var (
	fetchMethod = rpc.Method[fetchRequest, fetchReply]{ID: 72, Lane: rpc.LaneBulk, Timeout: 15 * time.Second}
	// prepareMethod makes an owner start on a block that a lister will soon need. The reply is empty.
	prepareMethod = rpc.Method[fetchRequest, fetchReply]{ID: 73, Timeout: 5 * time.Second}
	// walkMethod's reply has no Block if no shared walk covered the request's start.
	walkMethod = rpc.Method[walkRequest, walk.Objects]{ID: 75, Lane: rpc.LaneBulk, Timeout: 5 * time.Second}
)

// entry is a block and the proof of its freshness. It is immutable. Its encoding is also the content of a saved file.
type entry struct {
	Bucket record.BucketID
	Block  *block.Block
	// Stamp is an epoch that was complete before the block's walk, or its last revalidation, began.
	Stamp uint64
	// Positions are those from which the block can be revalidated.
	Positions   []changefeed.Position
	BucketFence uint64
	// refreshTime is when Positions were current, on the local monotonic clock. It affects only speed.
	refreshTime time.Time `msg:"-"`
}

// fetchRequest asks a block's owner for the block that starts at Start.
type fetchRequest struct {
	Bucket     record.BucketID
	Start, End string
	// Epoch is the least stamp. Zero asks for a block that was refreshed recently.
	Epoch uint64
	// SliceCount, if not zero, limits the reply as block.Block.Slice does.
	SliceStart, SliceEnd string
	SliceCount           int
	// IsProbe asks the owner to walk the block only if it is requested often.
	IsProbe bool
}

type fetchReply struct {
	// Entry is nil if the owner declined a probe.
	Entry *entry
	// Age is the time since the entry was refreshed.
	Age time.Duration
}

// walkRequest holds the arguments of walk.Walker.WalkObjects.
type walkRequest struct {
	Range       walk.Range
	RecordCount int
}
