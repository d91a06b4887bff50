package diskapi

import "shardwalk/internal/cluster/rpc"

// The methods for a recovery of a set with withheld disks, which are offline because they keep a damaged index.
var (
	// InspectWithheld is Inspect, but describes a withheld disk by its preview or, without one, as blank and with a zero Head.
	InspectWithheld = rpc.Method[DiskRequest, Status]{ID: 47, Timeout: callTimeout}
	// InspectPreview is InspectWithheld, and first opens the preview: a read-only view of the disk after its discard.
	InspectPreview = rpc.Method[DiskRequest, Status]{ID: 48, Timeout: bulkTimeout}
	// AllowDiscard lets a withheld disk give up what is damaged without a quorum.
	AllowDiscard = rpc.Method[DiskRequest, EmptyReply]{ID: 49, Timeout: callTimeout}
)
