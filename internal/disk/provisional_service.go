package disk

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
)

// StartServing turns an unfinished copy into a blank disk for good. If more than P copies of a child did that while
// their sources only looked blank, the child would never have a quorum again. Such a copy therefore first serves
// provisionally: it answers as a blank disk, so that a recovery can assess its set, but stores nothing for the child.

// provisionalServiceTimeout outlasts the calls that fail while a recovery gives the nodes its table.
const provisionalServiceTimeout = 10 * time.Second

var errProvisionalServiceEnded = errors.New("its source is no longer known to be blank, so its copy continues")

// provisionalService is the state of ServeProvisionally. It lasts for one boot.
type provisionalService struct {
	// set is the child, or zero.
	set atomic.Uint32
	// canCatchUp is set once a catch-up has found Q complete disks, or the survivors of a confirmed recovery.
	canCatchUp atomic.Bool
	// renewalTime is that of the last call.
	renewalTime atomic.Pointer[time.Time]
	// isInspected is set once a recovery has assessed the copy, which was finished and had yet to release its source.
	isInspected atomic.Bool
}

// ServeProvisionally lets an unfinished copy answer for child, and reports whether the child can rebuild it without its source.
func (d *Disk) ServeProvisionally(child layout.SetIndex) (canCatchUp bool) {
	d.provisional.renewalTime.Store(new(time.Now()))
	d.provisional.set.Store(uint32(child))
	return d.provisional.canCatchUp.Load()
}

// EndProvisionalService ends the boot after a call of ServeProvisionally, and then returns an error. No catch-up that
// has seen the disk as blank may go on once the copy is finished.
func (d *Disk) EndProvisionalService() error {
	if d.provisional.set.Load() == 0 {
		return nil
	}
	d.Reopen(errProvisionalServiceEnded)
	return errProvisionalServiceEnded
}

// ExpireProvisionalService is EndProvisionalService once ServeProvisionally has not been called for a while. A disk whose
// source stays down must be offline, so that it can be retired.
func (d *Disk) ExpireProvisionalService() error {
	if renewed := d.provisional.renewalTime.Load(); renewed != nil && time.Since(*renewed) < provisionalServiceTimeout {
		return nil
	}
	return d.EndProvisionalService()
}

func (d *Disk) servesProvisionally(state *protocolState, set layout.SetIndex) bool {
	return set != 0 && state.Handoff.Set == 0 && d.provisional.set.Load() == uint32(set)
}

// checkServiceDurable fails the first change of a catch-up while the service is provisional.
func (b *batch) checkServiceDurable(id layout.DiskID) error {
	if !b.disk.servesProvisionally(b.state, id.Set) {
		return nil
	}
	b.disk.provisional.canCatchUp.Store(true)
	return fmt.Errorf("%w: %s has yet to release its source", diskapi.ErrMoving, id)
}

// findFinishedCopy returns nil unless the disk id has copied all of its source, and has yet to release it.
func (h *Host) findFinishedCopy(id layout.DiskID) *Disk {
	if d, err := h.getStoredDisk(id); err == nil && d.id == id && d.view.Load().state.Handoff.IsCopied {
		return d
	}
	return nil
}

// inspectFinishedCopy makes the copy its own dry-run disk, so that a dry run needs no answer from a faulted source.
func (d *Disk) inspectFinishedCopy() *diskapi.Status {
	d.provisional.isInspected.Store(true)
	status := d.view.Load().getHealingStatus()
	status.FaultCause = "it has copied all of its source, and starts once that answers"
	return status
}
