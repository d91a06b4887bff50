package object

import (
	"math/rand/v2"
	"sync"

	"shardwalk/internal/disk/diskapi"
)

// minPromptLeaseSize is the length from which a download takes its lease at once. A shorter one has usually ended before
// the first renewal, and relies until then on the time for which a disk keeps an overwritten file.
const minPromptLeaseSize = 16 << 20

// startLeaseRenewal keeps the reader's shard files on all disks until it is closed, however slowly its client reads.
// That includes those of parity disks, which are needed only later.
func (r *Reader) startLeaseRenewal() {
	held, delay := r.source.store.newLease(r.source.set, r.segments.first.file.WriteID), leaseRenewalInterval
	if held.downloadID, held.locateKey = rand.Uint64(), r.source.locateKey; r.Range.Length >= minPromptLeaseSize {
		delay = 0
	}
	stopRenewal := held.startRenewal(r.ctx, diskapi.RenewDownload, delay)
	r.endLease = sync.OnceFunc(func() {
		if stopRenewal() {
			held.sendAction(diskapi.EndDownload)
		}
	})
}
