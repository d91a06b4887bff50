package diskapi

import "shardwalk/internal/cluster/rpc"

// The methods for a recovery of a set with faulted disks, which are offline because they keep a damaged index.
var (
	// InspectFaulted is Inspect, but describes a faulted disk by its dry-run disk or, without one, as blank and with a zero Head.
	InspectFaulted = rpc.Method[DiskRequest, Status]{ID: 47, Timeout: callTimeout}
	// InspectDryRun is InspectFaulted, and first opens the dry-run disk: a read-only view of the disk after its discard.
	InspectDryRun = rpc.Method[DiskRequest, Status]{ID: 48, Timeout: bulkTimeout}
	// AllowDiscard lets a faulted disk discard what is damaged without a quorum.
	AllowDiscard = rpc.Method[DiskRequest, EmptyReply]{ID: 49, Timeout: callTimeout}
)
