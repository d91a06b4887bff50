package diskapi

import (
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/record"
)

//go:generate go tool msgp -io=false -tests=false

//msgp:tuple DecodeBlockRequest DecodeBlockReply
//msgp:replace layout.SetIndex with:uint16
//msgp:replace layout.DiskMask with:uint32
//msgp:replace record.Key with:string

// DecodeBlock makes any node read a run of stripes from the other disks of a set, and return only the blocks of Targets.
var DecodeBlock = rpc.Method[DecodeBlockRequest, DecodeBlockReply]{ID: 54, Lane: rpc.LaneBulk, Timeout: 5 * time.Second}

// DecodeBlockRequest names StripeCount stripes from the data offset Offset of a segment of Record.
type DecodeBlockRequest struct {
	Set     layout.SetIndex
	Targets layout.DiskMask
	Key     record.Key
	Record  record.Record
	// SegmentSize, DataShards and Seed are from the payload's header.
	SegmentIndex uint32
	SegmentSize  int64
	DataShards   int
	Seed         uint64
	Offset       int64
	StripeCount  int
	// Avoided are the disks to read last, and Reported those whose damage needs no further report.
	Avoided, Reported layout.DiskMask
}

// DecodeBlockReply has the blocks of each target with their checksums, in the order of the disks, and the new values of the request's masks.
type DecodeBlockReply struct {
	Runs              []Block
	Avoided, Reported layout.DiskMask
}
