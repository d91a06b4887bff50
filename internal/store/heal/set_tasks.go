package heal

import (
	"context"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
)

// IsFirstWithQuorum reports whether the node of id should run the periodic tasks of its set: no disk before it is online on a
// node that this one reaches, and that reaches a quorum itself. Several nodes may find that at once.
func (s *Service) IsFirstWithQuorum(ctx context.Context, id layout.DiskID) bool {
	client := s.newSetClient(id.Set)
	for index := range id.Index {
		if node := client.getNode(index); !client.transport.IsSuspect(node) {
			reply, err := diskapi.Heartbeat.Call(ctx, client.transport, node, &diskapi.HeartbeatRequest{Disk: client.getDiskID(index)})
			if err == nil && reply.ReachesQuorum {
				return false
			}
		}
	}
	return true
}

// reachesQuorum reports whether at most P disks of the set are in excluded, or on nodes that seem down, paused or unreachable.
func (c setClient) reachesQuorum(excluded layout.DiskMask) bool {
	return (excluded | c.selectSuspects(c.layout.AllDisks())).Count() <= c.layout.Parity()
}
