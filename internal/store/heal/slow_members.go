package heal

import (
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
)

// A session waits for each member in every step, and a drive can take many seconds for a sync without counting as hung. A purge
// needs that disk, and so waits for it. The sync of another disk does not: any Q members have every acknowledged write.

const (
	// slowSyncLatency is the mean time of a sync from which a member is slow.
	slowSyncLatency = time.Second
	// slowCallTimeout covers the three syncs that a write can wait for, on a drive that is just short of hung.
	slowCallTimeout = 75 * time.Second
)

func isSlow(status *diskapi.Status) bool { return status.SyncLatency >= slowSyncLatency }

// extendTimeout returns method with a timeout that the slow ones of m's members can meet.
func extendTimeout[Request, Reply any](m *membership, method rpc.Method[Request, Reply]) rpc.Method[Request, Reply] {
	if m.slow&m.members != 0 {
		method.Timeout = slowCallTimeout
	}
	return method
}

// excludeSlowMembers returns m without its slow members while another one waits for a sync, if Q remain. Otherwise it returns m.
func (m *membership) excludeSlowMembers(syncTokens [layout.MaxSetSize]uint64) *membership {
	reduced, isAwaited := *m, false
	reduced.members &^= m.slow
	for index := range reduced.members.All() {
		isAwaited = isAwaited || syncTokens[index] != 0
	}
	if !isAwaited || reduced.members == m.members || reduced.members.Count() < m.client.layout.Quorum() {
		return m
	}
	for index := range m.slow.All() {
		reduced.bootIDs[index] = 0
	}
	return &reduced
}
