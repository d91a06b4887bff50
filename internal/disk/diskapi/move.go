package diskapi

import (
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/record"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple wireHashRange ExportHeader ExportRecordsRequest ExportRecordsReply ExportChangesRequest ExportChangesReply
//msgp:tuple ExportPayloadsRequest ExportedPayload ExportPayloadsReply ExportStateRequest ExportedPrepare ExportStateReply ReleaseRequest
//msgp:tuple ExportedActivity KeyActivity
//msgp:replace layout.DiskID with:wireDiskID
//msgp:replace layout.HashRange with:wireHashRange
//msgp:replace layout.SetIndex with:uint16
//msgp:replace record.Key with:string
//msgp:replace record.WriteID with:wireWriteID

type wireHashRange struct{ Start, End uint64 }

// The methods with which a child's disk copies its parent's. The parent's disk answers whether or not it votes or is sealed.
var (
	// ExportRecords reads the records of a hash range in key order.
	ExportRecords = rpc.Method[ExportRecordsRequest, ExportRecordsReply]{ID: 120, Lane: rpc.LaneBulk, Timeout: bulkTimeout}
	// ExportChanges reads the change log of a hash range.
	ExportChanges = rpc.Method[ExportChangesRequest, ExportChangesReply]{ID: 121, Lane: rpc.LaneBulk, Timeout: callTimeout, IsUrgent: true}
	// ExportPayloads reads payloads by write id.
	ExportPayloads = rpc.Method[ExportPayloadsRequest, ExportPayloadsReply]{ID: 122, Lane: rpc.LaneBulk, Timeout: bulkTimeout, IsUrgent: true}
	// ExportState reads the protocol state and the uncommitted prepares of a hash range.
	ExportState = rpc.Method[ExportStateRequest, ExportStateReply]{ID: 123, Lane: rpc.LaneBulk, Timeout: callTimeout, IsUrgent: true}
	// ExportOrphanMarks is ListOrphanMarks for a copy.
	ExportOrphanMarks = rpc.Method[OrphanMarksRequest, OrphanMarksReply]{ID: 124, Lane: rpc.LaneBulk, Timeout: callTimeout, IsUrgent: true}
	// ExportSegment is ReadSegment for a copy.
	ExportSegment = rpc.Method[ReadSegmentRequest, ReadSegmentReply]{ID: 126, Lane: rpc.LaneBulk, Timeout: bulkTimeout}
	// Release records on a sealed disk that a child has finished its copy, and may serve.
	Release = rpc.Method[ReleaseRequest, EmptyReply]{ID: 125, Timeout: callTimeout, IsUrgent: true}
)

// ErrMoving means that the callee does not serve the named set or group now, because a move has replaced it or
// has yet to hand it over. The caller fetches the placement table and tries again. A write may have been stored.
var ErrMoving = &rpc.Error{Code: 49, Message: "set is moving"}

// ExportHeader names the parent's disk and the child that copies it.
type ExportHeader struct {
	Disk   layout.DiskID
	Child  layout.SetIndex
	Hashes layout.HashRange
	// BootID, unless it is zero, makes the call fail with ErrBootChanged in any other start of the disk.
	BootID uint64
}

// ExportRecordsRequest reads up to Limit records from Start on.
type ExportRecordsRequest struct {
	Header ExportHeader
	Start  record.Key
	Limit  int
}

// ExportRecordsReply has every record of the hash range in [Start, Next). Next is KeyspaceEnd after the last one.
type ExportRecordsReply struct {
	Records []Change
	Next    record.Key
}

// KeyspaceEnd is above every key.
const KeyspaceEnd record.Key = "\xff"

// ExportChangesRequest reads up to about Limit changes after Cursor.
type ExportChangesRequest struct {
	Header ExportHeader
	Cursor Cursor
	Limit  int
}

// ExportChangesReply has the changes in the order of the log.
type ExportChangesReply struct {
	Changes []Change
	Next    Cursor
	HasMore bool
}

// ExportPayloadsRequest names committed or prepared writes.
type ExportPayloadsRequest struct {
	Header   ExportHeader
	WriteIDs []record.WriteID
}

// ExportedPayload is what a disk holds of one write. Its Header is empty if that is nothing, or is unreadable.
type ExportedPayload struct {
	Payload  Payload
	Segments []Segment
	// IsIncomplete is set if a part of it is missing, damaged or unreadable.
	IsIncomplete bool
}

// ExportPayloadsReply answers the first of the requested writes, at least one, in order.
type ExportPayloadsReply struct {
	Payloads []ExportedPayload
	// IsBlank is set if the directory was never complete as a disk of the parent, so that it may stand in for one with more payloads.
	IsBlank bool
}

// ExportStateRequest reads a disk's state.
type ExportStateRequest struct {
	Header ExportHeader
	// Cursor is how far the child has read the disk's change log, or zero.
	Cursor Cursor
	// DelaysLargeWrites announces a switch. For a short time the disk then holds back prepares with large shard
	// files, since the set would be unavailable while the child copied them.
	DelaysLargeWrites bool
}

// ExportedPrepare is an uncommitted prepare.
type ExportedPrepare struct {
	WriteID      record.WriteID
	Key          record.Key
	IsIncomplete bool
}

// ExportStateReply describes a disk at one instant.
type ExportStateReply struct {
	// IsUsable is false if the child can copy nothing: the disk is blank, was dropped, or has lost changes before the
	// child's cursor and has not caught up since. The other fields are then zero.
	IsUsable bool
	// IsReleased is set once the child may have served. A new copy lacks the writes since then, and is never complete.
	IsReleased bool
	Head       Cursor
	// IsSealed is set once the disk has stopped serving the parent for good. WasVoting says that it voted until then, in this start.
	IsSealed, WasVoting bool
	// ProtocolState is encoded as on the disk.
	ProtocolState    []byte
	Highest          uint64
	OrphanMarkDigest uint64
	Prepares         []ExportedPrepare
	// Activity is set if WasVoting is.
	Activity ExportedActivity
}

// ExportedActivity says how long ago the writes of each key began, at least. A child that did not know would have
// to refuse the writes that have waited for its handoff (I10).
type ExportedActivity struct {
	// Seed is that of the hashes in Keys. Age applies to all other keys.
	Seed uint64
	Age  time.Duration
	Keys []KeyActivity
}

// KeyActivity has the age of a key's latest request, and a lower bound on that of its others.
type KeyActivity struct {
	Hash, LatestRequestID uint64
	LatestAge, OtherAge   time.Duration
	// Requester stands for the only request of the key, for none or for several.
	Requester uint32
}

// ReleaseRequest ends a child's copy.
type ReleaseRequest struct{ Header ExportHeader }
