package reservation

import (
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// applyLock returns the reply, which stays zero while the request waits.
func applyLock(table *KeyLocks, request diskapi.LockKeyRequest) *diskapi.LockKeyReply {
	reply := new(diskapi.LockKeyReply)
	table.Apply(&request, func(received diskapi.LockKeyReply) { *reply = received })
	return reply
}

func TestKeyLockGoesToTheLowestCounter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table KeyLocks
		send := func(requestID, counter uint64, action diskapi.LockAction) *diskapi.LockKeyReply {
			return applyLock(&table, diskapi.LockKeyRequest{Key: "a", RequestID: requestID, Counter: counter, Action: action})
		}
		expectReply := func(actual *diskapi.LockKeyReply, isHeld bool, grantedCounter uint64) {
			t.Helper()
			if expected := (diskapi.LockKeyReply{IsHeld: isHeld, GrantedCounter: grantedCounter}); *actual != expected {
				t.Errorf("expected %+v, actual %+v", expected, *actual)
			}
		}
		expectReply(send(1, 20, diskapi.LockJoin), true, 20)
		highest, middle := send(2, 40, diskapi.LockWait), send(3, 30, diskapi.LockWait)
		expectReply(send(4, 10, diskapi.LockJoin), false, 20)
		// The request that was passed keeps the front until it has a new counter.
		send(1, 0, diskapi.LockRelease)
		expectReply(middle, false, 0)
		expectReply(send(4, 50, diskapi.LockJoin), false, 30)
		expectReply(middle, true, 30)
		send(3, 0, diskapi.LockRelease)
		expectReply(highest, true, 40)

		for range 3 {
			time.Sleep(diskapi.KeyLockLease / 2)
			expectReply(send(2, 0, diskapi.LockRenew), true, 40)
			expectReply(send(4, 50, diskapi.LockJoin), false, 40)
		}
		send(2, 0, diskapi.LockRelease)
		send(4, 0, diskapi.LockRelease)
		expectReply(send(2, 0, diskapi.LockRenew), false, 50)
	})
}

func TestKeyLockEndsWithItsReleaseOrLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table KeyLocks
		expectLock := func(key record.Key, requestID uint64, expected bool) {
			t.Helper()
			if actual := applyLock(&table, diskapi.LockKeyRequest{Key: key, RequestID: requestID}).IsHeld; actual != expected {
				t.Errorf("key=%q, requestID=%d: expected isHeld=%t, actual %t", string(key), requestID, expected, actual)
			}
		}
		expectLock("a", 1, true)
		expectLock("b", 2, true)
		applyLock(&table, diskapi.LockKeyRequest{Key: "a", RequestID: 2, Action: diskapi.LockRelease})
		expectLock("a", 2, false)
		applyLock(&table, diskapi.LockKeyRequest{Key: "a", RequestID: 1, Action: diskapi.LockRelease})
		expectLock("a", 2, true)

		time.Sleep(diskapi.KeyLockLease - time.Millisecond)
		expectLock("a", 2, true)
		expectLock("a", 3, false)
		time.Sleep(2 * time.Millisecond)
		expectLock("a", 3, true)
		if len(table.locks) != 1 {
			t.Errorf("expected the expired lock to be removed, actual %d locks", len(table.locks))
		}
	})
}
