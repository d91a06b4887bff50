package reservation

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// lockContender is a request that holds a key's lock or waits for it.
type lockContender struct {
	requestID, counter uint64
	expiry             time.Time
	// respond is set while a call of the request waits for the lock.
	respond func(diskapi.LockKeyReply)
}

// keyLock is the advisory lock of one key. It goes to the contender with the lowest counter, because a write that is
// passed by a higher counter must reserve and confirm another.
type keyLock struct {
	contenders []*lockContender
	// holder is nil or an element of contenders.
	holder *lockContender
	// grantedCounter is the highest counter that has held the lock.
	grantedCounter uint64
	expiry         time.Time
}

// KeyLocks holds the locks of diskapi.LockKey, only in memory. The zero value is empty. It is safe for concurrent use.
type KeyLocks struct {
	mutex sync.Mutex // Guards the fields below, and the locks.
	locks map[record.Key]*keyLock
	// sweepTime is when the unused locks are next removed.
	sweepTime time.Time
}

// Apply calls respond once: at once, or for a request that waits, within diskapi.KeyLockPollTimeout.
func (t *KeyLocks) Apply(request *diskapi.LockKeyRequest, respond func(diskapi.LockKeyReply)) {
	t.mutex.Lock()
	now := time.Now()
	lock := t.getLockLocked(request.Key, now)
	own := lock.updateContender(request, now)
	granted := lock.grantNext()
	reply := diskapi.LockKeyReply{IsHeld: own != nil && own == lock.holder, GrantedCounter: lock.grantedCounter}
	// A second call of a request, which a hedge may send, does not wait.
	isWaiting := request.Action == diskapi.LockWait && !reply.IsHeld && own.respond == nil
	if isWaiting {
		own.respond = respond
		time.AfterFunc(diskapi.KeyLockPollTimeout, func() { t.endWait(own) })
	}
	t.mutex.Unlock()
	if granted != nil {
		granted(diskapi.LockKeyReply{IsHeld: true, GrantedCounter: reply.GrantedCounter})
	}
	if !isWaiting {
		respond(reply)
	}
}

func (t *KeyLocks) getLockLocked(key record.Key, now time.Time) *keyLock {
	if now.After(t.sweepTime) {
		maps.DeleteFunc(t.locks, func(_ record.Key, lock *keyLock) bool { return !now.Before(lock.expiry) })
		t.sweepTime = now.Add(diskapi.KeyLockLease)
	}
	if t.locks == nil {
		t.locks = map[record.Key]*keyLock{}
	}
	lock := t.locks[key]
	if lock == nil {
		lock = new(keyLock)
		t.locks[key] = lock
	}
	lock.expiry = now.Add(diskapi.KeyLockLease)
	return lock
}

func (t *KeyLocks) endWait(contender *lockContender) {
	t.mutex.Lock()
	respond := contender.respond
	contender.respond = nil
	t.mutex.Unlock()
	if respond != nil {
		respond(diskapi.LockKeyReply{})
	}
}

// updateContender drops the contenders whose lease has ended, applies request, and returns its contender or nil.
func (l *keyLock) updateContender(request *diskapi.LockKeyRequest, now time.Time) (own *lockContender) {
	l.contenders = slices.DeleteFunc(l.contenders, func(contender *lockContender) bool {
		isOwn := contender.requestID == request.RequestID
		isEnded := !now.Before(contender.expiry) || isOwn && request.Action == diskapi.LockRelease
		if isOwn && !isEnded {
			own = contender
		}
		// A holder with a new counter yields to the lower ones.
		if contender == l.holder && (isEnded || isOwn && request.Counter > contender.counter) {
			l.holder = nil
		}
		return isEnded
	})
	if own == nil && (request.Action == diskapi.LockJoin || request.Action == diskapi.LockWait) {
		own = &lockContender{requestID: request.RequestID}
		l.contenders = append(l.contenders, own)
	}
	if own != nil && (own != l.holder || request.Action == diskapi.LockRenew) {
		own.counter, own.expiry = max(own.counter, request.Counter), now.Add(diskapi.KeyLockLease)
	}
	return own
}

// grantNext chooses a holder if there is none, and returns the response that its call waits for, or nil.
func (l *keyLock) grantNext() (respond func(diskapi.LockKeyReply)) {
	if l.holder != nil || len(l.contenders) == 0 {
		return nil
	}
	l.holder = slices.MinFunc(l.contenders, func(first, second *lockContender) int { return cmp.Compare(first.counter, second.counter) })
	l.grantedCounter = max(l.grantedCounter, l.holder.counter)
	respond, l.holder.respond = l.holder.respond, nil
	return respond
}
