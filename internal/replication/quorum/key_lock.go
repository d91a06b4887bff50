package quorum

import (
	"cmp"
	"context"
	"time"

	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/system/timing"
)

const (
	// keyLockHedgeDelay is the least wait for the disk that keeps a key's lock. It is long, because the next disk grants the same lock again.
	keyLockHedgeDelay      = 250 * time.Millisecond
	keyLockRenewalInterval = diskapi.KeyLockLease / 4
)

// keyLock is the advisory lock that a conditional write holds from its deciding read to the end of its commit.
//
// Safety does not depend on it. Without it, the promise of one contender interrupts the commit of another, whose outcome
// is then often unknown. The first of P + 1 disks that answers keeps the lock, so no write waits for a single one (I7).
type keyLock struct {
	client    *Client
	set       layout.SetIndex
	key       record.Key
	requestID uint64
	// askedDisks may have queued the request.
	askedDisks layout.DiskMask
	// isHeld is also set if no disk can say who has the lock.
	isHeld bool
}

// newKeyLock returns the lock of key. The entries of a versioned key share that of their head.
func (c *Client) newKeyLock(set layout.SetIndex, key record.Key) *keyLock {
	return &keyLock{client: c, set: set, key: cmp.Or(record.GetHeadKey(key), key), requestID: NewRequestID()}
}

// request sends diskapi.LockJoin or diskapi.LockWait, updates isHeld, and returns diskapi.LockKeyReply.GrantedCounter.
func (l *keyLock) request(ctx context.Context, action diskapi.LockAction, counter uint64) (grantedCounter uint64) {
	client := l.client
	firstIndex := int(client.Layout.HashName(0, string(l.key)) % layout.MaxSetSize)
	disks, nodes := make([]layout.DiskID, client.Layout.Parity()+1), make([]layout.NodeIndex, client.Layout.Parity()+1)
	for rank := range disks {
		disks[rank] = layout.DiskID{Set: l.set, Index: layout.DiskIndex((firstIndex + rank) % client.Layout.SetSize())}
		nodes[rank] = client.Layout.GetNode(disks[rank])
	}
	reply, err := hedge.CallEach(ctx, client.keyLockPolicy, diskapi.LockKey, nodes, func(rank int) *diskapi.LockKeyRequest {
		l.askedDisks = l.askedDisks.With(disks[rank].Index)
		return &diskapi.LockKeyRequest{Disk: disks[rank], Key: l.key, RequestID: l.requestID, Counter: counter, Action: action}
	})
	if l.isHeld = err != nil || reply.IsHeld; err != nil {
		return 0
	}
	return reply.GrantedCounter
}

// startRenewal extends the lease until stop is called.
func (l *keyLock) startRenewal(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	disks := l.askedDisks
	timer := time.AfterFunc(keyLockRenewalInterval, func() {
		for isActive := ctx.Err() == nil; isActive; isActive = timing.Sleep(ctx, keyLockRenewalInterval) {
			l.notifyDisks(disks, diskapi.LockRenew)
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

func (l *keyLock) release() {
	l.notifyDisks(l.askedDisks, diskapi.LockRelease)
	l.askedDisks, l.isHeld = 0, false
}

// notifyDisks ignores failures, after which the lease ends the lock.
func (l *keyLock) notifyDisks(disks layout.DiskMask, action diskapi.LockAction) {
	for index := range disks.All() {
		request := &diskapi.LockKeyRequest{Disk: layout.DiskID{Set: l.set, Index: index}, Key: l.key, RequestID: l.requestID, Action: action}
		diskapi.LockKey.Start(l.client.Transport, l.client.Layout.GetNode(request.Disk), request, func(*diskapi.LockKeyReply, error) {})
	}
}
