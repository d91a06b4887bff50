package diskapi

import (
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/record"
)

//go:generate go tool msgp -io=false -tests=false

//msgp:tuple LinksRequest LinkedWrite LinksReply RetainLinksReply LinkSourcesRequest FileLink LinkSourcesReply
//msgp:replace layout.DiskID with:wireDiskID
//msgp:replace record.Key with:string
//msgp:replace record.WriteID with:wireWriteID

// LinkRetention is how long a disk prunes no link after RetainLinks.
const LinkRetention = 2 * time.Minute

// A disk records each Segment.LinkFrom of a prepare. The methods that read those links work whether or not it votes.
var (
	// ListLinks returns writes that have linked shard files of other writes.
	ListLinks = rpc.Method[LinksRequest, LinksReply]{ID: 62, Lane: rpc.LaneBulk, Timeout: callTimeout}
	// RetainLinks suspends the pruning of links for LinkRetention.
	RetainLinks = rpc.Method[DiskRequest, RetainLinksReply]{ID: 64, Timeout: callTimeout}
	// ReadLinkSources returns the files that writes have linked.
	ReadLinkSources = rpc.Method[LinkSourcesRequest, LinkSourcesReply]{ID: 63, Lane: rpc.LaneBulk, Timeout: callTimeout}
)

// LinksRequest selects the writes that link a file of one of Sources or, without Sources, those among the next Limit write ids above After.
type LinksRequest struct {
	Disk    layout.DiskID
	Sources []record.WriteID
	After   record.WriteID
	Limit   int
}

// LinkedWrite is a write that has linked shard files. The disk may have dropped it since.
type LinkedWrite struct {
	WriteID record.WriteID
	Key     record.Key
}

// LinksReply has only Writes if the request has Sources.
type LinksReply struct {
	Writes []LinkedWrite
	// Next is the After of the next request, or zero. No write with a link has a higher id than Last.
	Next, Last record.WriteID
}

// RetainLinksReply has the number of links that this start of the disk has pruned.
type RetainLinksReply struct{ PruneCount uint64 }

// LinkSourcesRequest names writes, which the disk need not hold.
type LinkSourcesRequest struct {
	Disk     layout.DiskID
	WriteIDs []record.WriteID
}

// FileLink says that File has the bytes of Source.
type FileLink struct{ File, Source SegmentID }

// LinkSourcesReply has the recorded links of the requested writes.
type LinkSourcesReply struct{ Links []FileLink }
