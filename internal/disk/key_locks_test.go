package disk

import (
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

func TestKeyLockEndsWithItsReleaseOrLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table keyLockTable
		expectLock := func(key record.Key, requestID uint64, expected bool) {
			t.Helper()
			if actual := table.apply(&diskapi.LockKeyRequest{Key: key, RequestID: requestID}); actual != expected {
				t.Errorf("key=%q, requestID=%d: expected isHeld=%t, actual %t", string(key), requestID, expected, actual)
			}
		}
		expectLock("a", 1, true)
		expectLock("b", 2, true)
		table.apply(&diskapi.LockKeyRequest{Key: "a", RequestID: 2, IsRelease: true})
		expectLock("a", 2, false)
		table.apply(&diskapi.LockKeyRequest{Key: "a", RequestID: 1, IsRelease: true})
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
