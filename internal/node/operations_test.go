package node

import (
	"testing"

	"shardwalk/internal/disk"
	"shardwalk/internal/store/heal"
)

func TestDiskStatusHasTheUndecidedObjects(t *testing.T) {
	if status := describeDisk(new(disk.Status), &heal.DiskStatus{UnrecoverableCount: 3, UndecidedCount: 2}); status.UndecidedObjects != 2 {
		t.Errorf("expected 2 undecided objects, actual %+v", status)
	}
}
