package relay

import (
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple fanOutRequest fanOutReply
//msgp:replace layout.SetIndex with:uint16
//msgp:replace layout.DiskIndex with:uint8
//msgp:replace layout.NodeIndex with:uint16
//msgp:replace rpc.MethodID with:uint16

var fanOutMethod = rpc.Method[fanOutRequest, fanOutReply]{ID: 74, Timeout: 5 * time.Second}

// fanOutRequest holds one encoded request for each disk of a set.
type fanOutRequest struct {
	Set    layout.SetIndex
	Method rpc.MethodID
	// Requests are concatenated in the order of the disks. Sizes has the size of each.
	// The decoded slice refers to the frame, so it is valid only until the inline handler returns.
	Requests []byte `msg:",zerocopy"`
	Sizes    []uint32
}

// fanOutReply holds the first Q successful replies, or fewer if only failed disks and suspect nodes remain.
type fanOutReply struct {
	Relay layout.NodeIndex
	// Replies are concatenated in the order of Disks.
	Replies []byte
	Disks   []layout.DiskIndex
}
