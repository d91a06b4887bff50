package heal

import (
	"cmp"
	"context"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// twinVersion identifies a version, whichever of its records holds it.
type twinVersion struct {
	head           record.Key
	modifiedMillis int64
}

// waitForTwin waits until the pass rebuilds no other record of the version of item, whose files item can then link.
// The caller must call finish after its own rebuild.
func (p *rebuildPass) waitForTwin(ctx context.Context, item *diskapi.Change) (finish func()) {
	if item.Record.Size <= maxSingleStepSize && item.Record.PartCount == 0 {
		return func() {}
	}
	version, finished := twinVersion{cmp.Or(record.GetHeadKey(item.Key), item.Key), item.Record.ModifiedMillis}, make(chan struct{})
	if previous, isRunning := p.runningVersions.LoadOrStore(version, finished); isRunning {
		select {
		case <-previous.(chan struct{}):
		case <-ctx.Done():
		}
		return func() {}
	}
	return func() {
		p.runningVersions.Delete(version)
		close(finished)
	}
}
