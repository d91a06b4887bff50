package quorum

import (
	"context"
	"time"

	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
)

// keyLockHedgeDelay is the least wait for the disk that keeps a key's lock. It is long, because the next disk grants the same lock again.
const keyLockHedgeDelay = 250 * time.Millisecond

// keyLock is the advisory lock that a conditional write holds from its deciding read to the end of its commit.
//
// Safety does not depend on it. Without it, the promise of one contender interrupts the commit of another, whose outcome
// is then often unknown. The first of P + 1 disks that answers keeps the lock, so no write waits for a single one (I7).
type keyLock struct {
	write *Write
	// askedDisks may have granted the lock.
	askedDisks layout.DiskMask
}

// tryAcquire reports whether the write may go on: it has the lock, or no disk can say who has.
func (l *keyLock) tryAcquire(ctx context.Context) bool {
	client, target := l.write.client, l.write.target
	firstIndex := int(client.Layout.HashName(0, string(target.Key)) % layout.MaxSetSize)
	disks, nodes := make([]layout.DiskID, client.Layout.Parity()+1), make([]layout.NodeIndex, client.Layout.Parity()+1)
	for rank := range disks {
		disks[rank] = layout.DiskID{Set: target.Set, Index: layout.DiskIndex((firstIndex + rank) % client.Layout.SetSize())}
		nodes[rank] = client.Layout.GetNode(disks[rank])
	}
	reply, err := hedge.CallEach(ctx, client.keyLockPolicy, diskapi.LockKey, nodes, func(rank int) *diskapi.LockKeyRequest {
		l.askedDisks = l.askedDisks.With(disks[rank].Index)
		return &diskapi.LockKeyRequest{Disk: disks[rank], Key: target.Key, RequestID: l.write.request.id}
	})
	return err != nil || reply.IsHeld
}

// release ignores failures, after which the lease ends the lock.
func (l *keyLock) release() {
	client, target := l.write.client, l.write.target
	for index := range l.askedDisks.All() {
		request := &diskapi.LockKeyRequest{Disk: layout.DiskID{Set: target.Set, Index: index}, Key: target.Key, RequestID: l.write.request.id, IsRelease: true}
		diskapi.LockKey.Start(client.Transport, client.Layout.GetNode(request.Disk), request, func(*diskapi.LockKeyReply, error) {})
	}
	l.askedDisks = 0
}
