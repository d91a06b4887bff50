package admin

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
)

func TestDisksOfOneSetAreHandledInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks := []DiskResult{{}, {id: layout.DiskID{Index: 1}}, {id: layout.DiskID{Set: 1}}, {id: layout.DiskID{Set: 1, Index: 1}}}
		var isBusy [2]atomic.Bool
		runInTurnBySet(disks, func(id layout.DiskID) error {
			if isBusy[id.Set].Swap(true) {
				t.Errorf("%v overlaps another disk of its set", id)
			}
			time.Sleep(time.Second)
			isBusy[id.Set].Store(false)
			return errors.New(id.String())
		})
		for _, disk := range disks {
			if disk.Error != disk.id.String() {
				t.Errorf("expected error %q, actual %q", disk.id, disk.Error)
			}
		}
	})
}
