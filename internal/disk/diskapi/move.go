package diskapi

import "shardwalk/internal/cluster/rpc"

// ErrMoving means that the callee does not serve the named set or group now, because a move has replaced it or
// has yet to hand it over. The caller fetches the placement table and tries again. A write may have been stored.
var ErrMoving = &rpc.Error{Code: 49, Message: "set is moving"}
