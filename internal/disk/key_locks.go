package disk

import (
	"maps"
	"sync"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// keyLock is the advisory lock of one key.
type keyLock struct {
	requestID uint64
	expiry    time.Time
}

// keyLockTable holds the locks of diskapi.LockKey, only in memory. The zero value is empty. It is safe for concurrent use.
type keyLockTable struct {
	mutex sync.Mutex // Guards the fields below.
	locks map[record.Key]keyLock
	// sweepTime is when the expired locks, whose gateways have failed, are next removed.
	sweepTime time.Time
}

// apply reports whether the request holds the lock of its key afterwards. A repeat does not extend the lease.
func (t *keyLockTable) apply(request *diskapi.LockKeyRequest) (isHeld bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if now.After(t.sweepTime) {
		maps.DeleteFunc(t.locks, func(_ record.Key, lock keyLock) bool { return !now.Before(lock.expiry) })
		t.sweepTime = now.Add(diskapi.KeyLockLease)
	}
	current := t.locks[request.Key]
	switch {
	case request.IsRelease:
		if current.requestID == request.RequestID {
			delete(t.locks, request.Key)
		}
		return false
	case now.Before(current.expiry):
		return current.requestID == request.RequestID
	case t.locks == nil:
		t.locks = map[record.Key]keyLock{}
	}
	t.locks[request.Key] = keyLock{requestID: request.RequestID, expiry: now.Add(diskapi.KeyLockLease)}
	return true
}

func (d *Disk) lockKey(request *diskapi.LockKeyRequest, respond func(*diskapi.LockKeyReply, error)) {
	respond(&diskapi.LockKeyReply{IsHeld: d.keyLocks.apply(request)}, nil)
}
