package diskapi

import (
	"time"

	"shardwalk/internal/cluster/rpc"
)

// SettleSet makes the node of a disk decide the failed writes of its set. SettleSetOrRetire retires the absent disks instead, if
// there are any, and then fails.
var (
	SettleSet         = rpc.Method[DiskRequest, EmptyReply]{ID: 59, Timeout: SettleTimeout}
	SettleSetOrRetire = rpc.Method[DiskRequest, EmptyReply]{ID: 60, Timeout: SettleTimeout}
)

// SettleTimeout covers the restart or the retirement of a disk, and is below the 60 s after which clients time out.
const SettleTimeout = 25 * time.Second
