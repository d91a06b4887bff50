package heal

import (
	"context"

	"shardwalk/internal/cluster/background"
)

// Throttle waits until byteCount more bytes may be read.
type Throttle = func(ctx context.Context, byteCount int) error

// describeRepair returns the work of a repair in a set that lacks unhealthyCount disks.
func (c setClient) describeRepair(unhealthyCount int) background.Work {
	return background.Work{Class: background.ClassRepair, LostRedundancy: float64(unhealthyCount) / float64(max(c.layout.Parity(), 1))}
}

func (d *diskSupervisor) describeRepair() background.Work {
	return d.client.describeRepair(int(d.unhealthyCount.Load()))
}

// newScrubPacer returns the pacer of a task that reads the disk's content back.
func (d *diskSupervisor) newScrubPacer(class background.Class) *background.Pacer {
	pacer := d.service.options.Background.NewPacer(class)
	pacer.Limit = d.service.scrubLimit
	return pacer
}

// yieldToClients precedes each page of a catch-up. It does not wait in a set without a quorum, whose clients wait for this disk.
// readCount is the number of disks that have read the last page.
func (c *catchUp) yieldToClients(ctx context.Context, readCount int) error {
	voting := c.registered.selectDisks(isVoting)
	absentCount := c.client.layout.SetSize() - (voting &^ c.client.selectSuspects(voting)).Count()
	if absentCount > c.client.layout.Parity() {
		return nil
	}
	if c.pacer.Work = c.client.describeRepair(absentCount); 2*readCount <= c.client.layout.SetSize() {
		c.pacer.Work.Class = background.ClassCatchUp
	}
	return c.pacer.Yield(ctx)
}
