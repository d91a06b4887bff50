package object

import (
	"context"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/system/timing"
)

// leaseRenewalInterval is a quarter of the time for which a restarted disk keeps the files that its index does not list.
const leaseRenewalInterval = 5 * time.Second

// lease is the claim of one transfer on the shard files of a write, on all disks of its set.
type lease struct {
	store      *Store
	set        layout.SetIndex
	writeID    record.WriteID
	downloadID uint64
	// locateKey, if set, returns the set to which a download may turn. The lease applies there too.
	locateKey func() layout.SetIndex
}

func (s *Store) newLease(set layout.SetIndex, writeID record.WriteID) lease {
	return lease{store: s, set: set, writeID: writeID}
}

// sendAction ignores failures: the next renewal repeats the call, a lease expires, and a read reports a missing file.
func (l lease) sendAction(action diskapi.LeaseAction) {
	if l.sendToSet(l.set, action); l.locateKey != nil && l.locateKey() != l.set {
		l.sendToSet(l.locateKey(), action)
	}
}

func (l lease) sendToSet(set layout.SetIndex, action diskapi.LeaseAction) {
	for index := range l.store.layout.AllDisks().All() {
		request := &diskapi.LeaseRequest{Disk: layout.DiskID{Set: set, Index: index}, WriteID: l.writeID, Action: action, DownloadID: l.downloadID}
		diskapi.Lease.Start(l.store.client.Transport, l.store.layout.GetNode(request.Disk), request, func(*diskapi.EmptyReply, error) {})
	}
}

// startRenewal sends action after delay and then periodically, until ctx ends or stop is called. stop reports whether delay had passed.
func (l lease) startRenewal(ctx context.Context, action diskapi.LeaseAction, delay time.Duration) (stop func() bool) {
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	timer := time.AfterFunc(delay, func() {
		defer close(stopped)
		for ; ctx.Err() == nil; timing.Sleep(ctx, leaseRenewalInterval) {
			l.sendAction(action)
		}
	})
	return func() bool {
		if cancel(); timer.Stop() {
			return false
		}
		<-stopped
		return true
	}
}

// abandonSegment lets the disks delete the files of a segment soon, unless a prepare lists them.
func (s *Store) abandonSegment(stored storedSegment) {
	if stored.size > 0 && !stored.isCommitted {
		s.newLease(stored.set, stored.file.WriteID).sendAction(diskapi.AbandonUpload)
	}
}
