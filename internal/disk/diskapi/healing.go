package diskapi

import (
	"bytes"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/record"
)

//go:generate go tool msgp -io=false -tests=false

//msgp:tuple DiskRequest Status RegisterRequest OrphanMark OrphanMarksRequest OrphanMarksReply LookupRequest
//msgp:tuple AdvanceRequest OrphansRequest ReopenRequest HeartbeatRequest HeartbeatReply DamageRequest RecoverRequest ClockReply
//msgp:replace layout.DiskID with:wireDiskID
//msgp:replace layout.DiskIndex with:uint8
//msgp:replace layout.DiskMask with:uint32
//msgp:replace record.Key with:string
//msgp:replace record.WriteID with:wireWriteID

// The healing methods that a disk serves. Any online disk answers, except where noted.
var (
	// Inspect returns a disk's Status.
	Inspect = rpc.Method[DiskRequest, Status]{ID: 40, Timeout: callTimeout}
	// Register raises the boot number that a disk knows for a peer. Every change that the disk had applied
	// before is at or below the reply's Head, and every later reply carries the number.
	Register = rpc.Method[RegisterRequest, Status]{ID: 41, Timeout: callTimeout}
	// ListOrphanMarks pages through a disk's marked write ids.
	ListOrphanMarks = rpc.Method[OrphanMarksRequest, OrphanMarksReply]{ID: 42, Lane: rpc.LaneBulk, Timeout: callTimeout}
	// Lookup is a scan of given keys. The reply's Next is the first key that it had no room for, or KeyspaceEnd.
	Lookup = rpc.Method[LookupRequest, ScanResult]{ID: 43, Lane: rpc.LaneBulk, Timeout: bulkTimeout}
	// Advance applies a coordinator's step to a voting disk. Its reply is ordered like that of Register.
	Advance = rpc.Method[AdvanceRequest, Status]{ID: 44, Timeout: bulkTimeout}
	// ListOrphans returns writes that a disk has held for long without a record.
	ListOrphans = rpc.Method[OrphansRequest, OrphanMarksReply]{ID: 45, Timeout: callTimeout}
	// Reopen ends a disk's current start, so that it catches up again.
	Reopen = rpc.Method[ReopenRequest, EmptyReply]{ID: 46, Timeout: callTimeout}
)

// The healing methods that the healing service of a disk's node serves.
var (
	// Heartbeat is the periodic Inspect of a set's coordinator.
	Heartbeat = rpc.Method[HeartbeatRequest, HeartbeatReply]{ID: 50, Timeout: callTimeout}
	// ReportDamage asks for a check of one payload.
	ReportDamage = rpc.Method[DamageRequest, EmptyReply]{ID: 51, Timeout: callTimeout}
	// Recover lets a blank disk catch up from fewer than Q sources.
	Recover = rpc.Method[RecoverRequest, EmptyReply]{ID: 52, Timeout: callTimeout}
	// ReadClock returns the wall clock of a disk's node.
	ReadClock = rpc.Method[DiskRequest, ClockReply]{ID: 53, Timeout: callTimeout}
)

// ErrBootChanged means that the disk, or a peer that it knows of, has restarted since the caller looked. Nothing was changed.
var ErrBootChanged = &rpc.Error{Code: 40, Message: "a boot has changed"}

// IsRetiredBoot reports whether an element of State.KnownBoots marks its disk as retired. Disks boot with
// even numbers. A retirement registers a higher, odd one, which supersedes the disk's replies like a restart.
func IsRetiredBoot(boot uint32) bool { return boot%2 == 1 }

// DiskRequest names a disk.
type DiskRequest struct{ Disk layout.DiskID }

// Status is a disk's catch-up and repair state.
type Status struct {
	State State
	// Head has the id of the disk's current start and its last synced change.
	Head Cursor
	// CommitCutoff is the version counter at or below which client commits are refused.
	CommitCutoff uint64
	// ReservationCeiling is at least every counter that the disk has reserved. A catch-up adopts it as a highest version (I10).
	ReservationCeiling uint64
	// SyncCursors has, for each disk index, a cursor of that disk through which this one has every change
	// or a higher version. An unknown cursor is zero.
	SyncCursors []Cursor
	// PeerHeads has, for each other disk index, a head that the disk stored while it voted, or zero. It may lack changes before them.
	PeerHeads []Cursor
	// PrepareSequence is the log entry of the last prepare in this start. Peers that store a cursor at or after it
	// reveal a copy of the disk that lacks the prepare.
	PrepareSequence uint64
	// OrphanMarkDigest is equal on disks that have the same orphan marks.
	OrphanMarkDigest uint64
	// ExpiredWriteID is the highest write id whose mark has expired. It and all lower ids count as marked.
	ExpiredWriteID record.WriteID
	// TombstoneCount and MissingPayloadCount count the disk's records of those kinds.
	TombstoneCount, MissingPayloadCount uint64
	// MissingPayloadBytes estimates the total size of the objects whose payloads are missing.
	MissingPayloadBytes int64
	// MissingPayloadChangeCount counts this start's additions to and removals from the list of missing payloads.
	MissingPayloadChangeCount uint64
	// FloorTarget is a version counter that the next purges must reach. No aborted write has a higher one.
	FloorTarget uint64
	Integrity   Integrity
	// IsRolledBack is set until the disk has caught up, if its node knows that it had synced more than it had at the start of this boot.
	IsRolledBack bool
	// IsCopy is set on a complete disk whose files were copied, until it has caught up or a restore has adopted it.
	IsCopy bool
	// MayLackPrepares is set from every start until the disk holds each uncommitted write that can still win.
	// Until then, a shard that it lacks is no evidence that it never had one (I11).
	MayLackPrepares bool
	// HasLostState is set while MayLackPrepares is, if the disk is known to have been blank, retired or copied.
	HasLostState bool
	// WasSuperseded is set from a catch-up's choice of its boot until the disk votes, if a peer knew a higher boot of
	// this disk than the disk itself. Another directory may then have voted in its position.
	WasSuperseded bool
	Upgrade       UpgradeStep
	// JoinedRecovery is the version of the last recovery that this disk took part in, as a source too, or has caught up with.
	// FinishedRecovery is that of the last one after which it has finished a catch-up. A restore counts as a recovery, which the adoption finishes.
	JoinedRecovery, FinishedRecovery uint64
	// MarkedRecovery is the FinishedRecovery in the node's sync mark at the start of this boot, which may be another drive's.
	MarkedRecovery uint64
	// VotedBoot is the disk's boot number at the end of its last catch-up.
	VotedBoot uint32
	// IsDiverged is set until the disk votes again, once a voting quorum of its peers did not know VotedBoot.
	IsDiverged bool
	// RefusesDeletes is set by Inspect and Heartbeat if the disk lacks the space for records, or has just lacked it for a
	// reservation or a reproposal. Each of those waits for a purge.
	RefusesDeletes bool
	// SyncLatency is set by Inspect and Heartbeat. It is the mean time of the disk's recent batches.
	SyncLatency time.Duration
	// FaultCause is set by InspectFaulted and InspectDryRun for a disk that is faulted.
	FaultCause string
}

// UpgradeStep is how far any catch-up of a disk has come since the disk last ran a release that does not record this.
type UpgradeStep uint8

// The values are stored, and only rise.
const (
	UpgradeNotStarted UpgradeStep = iota
	UpgradeBootChosen
	UpgradeCaughtUp
)

// Integrity says what a disk is worth as the source of a catch-up.
type Integrity uint8

// The values of Integrity.
const (
	// IntegrityBlank is a blank or half-filled disk.
	IntegrityBlank Integrity = iota
	// IntegrityUnchecked is a complete disk that has not yet compared its log with its peers' cursors in this start.
	IntegrityUnchecked
	// IntegrityIntact is a complete disk that votes, or that has passed that comparison.
	IntegrityIntact
	// IntegrityRestored is an older copy of a complete disk: it has lost changes that it had synced (I12).
	IntegrityRestored
	// IntegrityRetired is a disk that has returned after its retirement and has not caught up yet.
	IntegrityRetired
)

// RegisterRequest announces that the disk at Index has started with Boot.
type RegisterRequest struct {
	Disk  layout.DiskID
	Index layout.DiskIndex
	Boot  uint32
	// Recovery raises Status.JoinedRecovery.
	Recovery uint64
	// CursorBootID is the boot of Disk that the caller's stored cursor names.
	CursorBootID uint64
}

// OrphanMark refuses the commit of one write. Once IsAborted, the write may have lost its shards.
type OrphanMark struct {
	WriteID   record.WriteID
	Key       record.Key
	IsAborted bool
	// IsIncomplete is set by ListOrphans if a part of the prepared payload is missing or damaged.
	IsIncomplete bool
}

// CompareOrphanMarks orders marks by write id.
func CompareOrphanMarks(a, b OrphanMark) int { return bytes.Compare(a.WriteID[:], b.WriteID[:]) }

// OrphanMarksRequest reads up to Limit marks with write ids above After.
type OrphanMarksRequest struct {
	Disk  layout.DiskID
	After record.WriteID
	Limit int
}

// OrphanMarksReply lists writes in ascending order of write id.
type OrphanMarksReply struct {
	Marks   []OrphanMark
	HasMore bool
	// MarkBudgetBytes is set by ListOrphans. It is the size of the orphan marks that one clean-up may add to the disk.
	MarkBudgetBytes int
}

// LookupRequest reads Keys, which ascend strictly.
type LookupRequest struct {
	Disk layout.DiskID
	Keys []record.Key
}

// AdvanceRequest raises parts of a disk's state. Zero values change nothing.
// It fails with ErrBootChanged unless the disk votes in the start BootID and knows no boot above KnownBoots.
type AdvanceRequest struct {
	Disk   layout.DiskID
	BootID uint64
	// KnownBoots are registered with the disk.
	KnownBoots          []uint32
	CommitCutoff, Floor uint64
	// Recovery raises Status.FinishedRecovery, at the end of a catch-up only.
	Recovery uint64
	// FloorTarget also raises the disk's highest version.
	FloorTarget uint64
	// OrphanMarks are added.
	OrphanMarks []OrphanMark
	// DroppedWrites lose their payloads, unless the disk has their records.
	DroppedWrites []record.WriteID
	// ExpiredWriteID refuses the writes at or below it, and forgets their orphan marks if the floor has reached its target.
	ExpiredWriteID record.WriteID
	// SyncCursors and PeerHeads are empty, or have an element for each disk index.
	SyncCursors, PeerHeads []Cursor
}

// OrphansRequest reads up to Limit uncommitted writes that have been idle for MinAgeMillis, in the order of their ids above After.
type OrphansRequest struct {
	Disk         layout.DiskID
	After        record.WriteID
	MinAgeMillis int64
	Limit        int
}

// ReopenRequest applies only to the start BootID.
type ReopenRequest struct {
	Disk   layout.DiskID
	BootID uint64
}

// HeartbeatRequest comes from the coordinator on the node of the disk at Coordinator.
type HeartbeatRequest struct {
	Disk        layout.DiskID
	Coordinator layout.DiskIndex
	// SessionID changes with the set's voting disks. It is zero while the coordinator has no quorum.
	SessionID uint64
	// WasUnreachable is set if the coordinator's last heartbeat to this disk failed.
	WasUnreachable bool
	// Unreachable are all the disks whose last heartbeat failed. The receiver calls them too.
	Unreachable layout.DiskMask
	// NonMembers are the disks that did not vote at the last heartbeats, or did not answer. Slow are the voting ones with slow syncs.
	NonMembers, Slow layout.DiskMask
	// UnhealthyCount is the number of the set's disks whose last heartbeat failed or had no IsHealthy.
	UnhealthyCount int
	// SyncedToken is the disk's last SyncToken that the coordinator has served.
	SyncedToken uint64
}

// HeartbeatReply is a disk's answer to its coordinator.
type HeartbeatReply struct {
	Status Status
	// SyncToken, if not zero, asks for a confirmation that the disk has every record written before this reply.
	SyncToken uint64
	// IsCaughtUp is set if the disk votes, and a coordinator has copied any backlog that its catch-up deferred.
	IsCaughtUp bool
	// IsHealthy is set if the disk votes, has the payloads of all committed writes, and is not about to be discarded.
	// If it may lack a shard of an uncommitted write, Status.MayLackPrepares is set.
	IsHealthy bool
	// ReachesQuorum is set unless more than P disks of the set are NonMembers, or on nodes that the disk's node suspects.
	ReachesQuorum bool
	// Absent are the disks that neither a coordinator nor this node reaches. Overdue ones have been so for the time to retire them.
	Absent, Overdue layout.DiskMask
}

// ClockReply is a reading of a wall clock.
type ClockReply struct{ UnixMicros int64 }

// DamageRequest names a record whose payload on Disk may be damaged.
type DamageRequest struct {
	Disk   layout.DiskID
	Key    record.Key
	Record record.Record
}

// RecoverRequest applies only to the start BootID. All of Survivors are the disk's sources.
type RecoverRequest struct {
	Disk      layout.DiskID
	BootID    uint64
	Survivors layout.DiskMask
	// Version is the counter from which the set continues.
	Version uint64
	// Records are stored before the disk votes, so that the set never serves without them.
	Records []Change
	// A recovery with many records has several requests. FirstIndex counts the records of the earlier ones.
	FirstIndex int
	HasMore    bool
}
