package object

import (
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// The clock is simulated, so the bound shows that no call was waited for.
func TestRebuildFromFetchedPayloads(t *testing.T) {
	t.Parallel()
	for _, size := range []int{0, 1000} {
		runDefaultFixture(t, func(f *fixture) {
			f.put("key", newData(size))
			time.Sleep(time.Second)
			target, stored := f.readStored()
			disk, start := layout.DiskID{Set: target.Set, Index: 1}, time.Now()
			f.dropRequests(diskapi.ReadPayloadHeaders.ID, 1<<2)
			fetched := f.store.FetchPayloads(f.Context(), disk, []record.WriteID{{}, stored.Version.WriteID})
			if elapsed := time.Since(start); elapsed > 100*time.Millisecond {
				f.Errorf("size=%d: the fetch took %v with one stalled disk", size, elapsed)
			}
			rebuild := func(copies PayloadCopies) {
				if size > 0 {
					f.corruptShard(disk.Index)
				}
				_, err := f.store.RebuildPayload(f.Context(), target.Set, target.Key, stored, 1<<disk.Index, copies, nil)
				f.check(err)
				f.check(f.store.VerifyPayload(f.Context(), disk, stored, nil))
			}
			// Absent and corrupt copies are fetched again, and sufficient ones need no further call.
			rebuild(fetched[0])
			corrupt := make(PayloadCopies, len(fetched[1]))
			for index, copied := range fetched[1] {
				if copied != nil {
					corrupt[index] = &diskapi.Payload{Header: copied.Header, Shard: make([]byte, len(copied.Shard))}
				}
			}
			rebuild(corrupt)
			f.dropRequests(diskapi.ReadPayload.ID, f.Layout.AllDisks().Without(disk.Index))
			rebuild(fetched[1])
		})
	}
}
