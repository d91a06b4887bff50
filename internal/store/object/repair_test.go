package object

import (
	"context"
	"errors"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
)

// A failed write has k - 1 shards on reachable disks, and none on disk 0, which is under repair. P disks are
// down. Only if disk 0 lost data can the write have had k + P shards, and then P + 1 disks are out.
func TestRebuildPrepareWaitsOnlyBeyondParity(t *testing.T) {
	for _, size := range []int{100, 100_000} {
		runFixture(t, disktest.Options{SetSize: 8, Parity: 2}, Options{}, func(f *fixture) {
			f.dropRequests(diskapi.Prepare.ID, 0b111)
			// The timeout precedes the retry, whose prepares would have a lower k.
			ctx, cancel := context.WithTimeout(f.Context(), time.Second)
			defer cancel()
			_, err := f.store.Put(ctx, testBucket, "key", nil, newBody(newData(size)))
			if err == nil {
				f.Fatal("expected a Put without 3 of 8 disks to fail")
			}
			prepared, err := diskapi.ListOrphans.Call(f.Context(), f.Client, 7, &diskapi.OrphansRequest{Disk: layout.DiskID{Index: 7}, Limit: 1})
			f.check(err)
			f.StopNode(1)
			f.StopNode(2)
			rebuild := func(witnesses layout.DiskMask) error {
				return f.store.RebuildPrepare(f.Context(), layout.DiskID{}, prepared.Marks[0].Key, prepared.Marks[0].WriteID, witnesses)
			}
			f.expectError(rebuild(f.Layout.AllDisks()), ErrShardsLost)
			if err := rebuild(f.Layout.AllDisks().Without(0)); !errors.Is(err, ErrUnreadable) || errors.Is(err, ErrShardsLost) {
				f.Errorf("size=%d, disk 0 is no witness: expected ErrUnreadable but not ErrShardsLost, actual %v", size, err)
			}
		})
	}
}
