package heal

import (
	"cmp"
	"context"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// twinVersion identifies a version in a set, whichever of its records holds it.
type twinVersion struct {
	set            layout.SetIndex
	head           record.Key
	modifiedMillis int64
}

// waitForTwin waits until the node rebuilds no other record of the version of item, whose files item can then link, and
// does not rebuild item for another of its disks. The caller must call finish after its own rebuild.
func (d *diskSupervisor) waitForTwin(ctx context.Context, item *diskapi.Change) (finish func()) {
	if item.Record.Size <= maxSingleStepSize && item.Record.PartCount == 0 {
		return func() {}
	}
	running := &d.service.runningVersions
	version, finished := twinVersion{d.id.Set, cmp.Or(record.GetHeadKey(item.Key), item.Key), item.Record.ModifiedMillis}, make(chan struct{})
	for {
		previous, isRunning := running.LoadOrStore(version, finished)
		if !isRunning {
			return func() {
				running.Delete(version)
				close(finished)
			}
		}
		select {
		case <-previous.(chan struct{}):
		case <-ctx.Done():
			return func() {}
		}
	}
}
