package heal

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
)

// blockingDisks blocks each LoadScrubState until resumed is closed, as a hung drive does.
type blockingDisks struct {
	LocalDisks
	resumed chan struct{}
}

func (d blockingDisks) LoadScrubState(id layout.DiskID) ([]byte, error) {
	<-d.resumed
	return d.LocalDisks.LoadScrubState(id)
}

func TestNewBootCatchesUpBesideABlockedTaskOfTheOldOne(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.stops[3]()
		options, disks := c.services[3].options, blockingDisks{c.Nodes[3].Host, make(chan struct{})}
		options.Disks = disks
		ctx, cancel := context.WithCancel(c.t.Context())
		var running sync.WaitGroup
		running.Go(func() { New(options).Run(ctx) })
		defer running.Wait()
		defer close(disks.resumed)
		defer cancel()
		time.Sleep(5 * time.Second)
		c.GetDisk(getDiskID(3)).Reopen(errors.New("the drive was replaced"))
		c.waitUntilVoting(3)
	})
}
