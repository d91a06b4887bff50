package s3api

import (
	"sync"
	"sync/atomic"
	"time"
)

// Each key that succeeds only after slowDeleteTime raises its batch's concurrency by one, up to maxDeleteConcurrency.
// On a slow cluster the oldest batches thus take the slots of the others, and finish within their timeout.
const slowDeleteTime, maxDeleteConcurrency = time.Second, 4 * deleteConcurrency

// deleteGroup runs the deletes of one batch.
type deleteGroup struct {
	running sync.WaitGroup
	// permits has one element for each delete that may start.
	permits   chan struct{}
	slowCount atomic.Int32
}

func newDeleteGroup() *deleteGroup {
	group := &deleteGroup{permits: make(chan struct{}, maxDeleteConcurrency)}
	for range deleteConcurrency {
		group.permits <- struct{}{}
	}
	return group
}

// startDelete waits for a permit, and then calls run in a goroutine.
func (g *deleteGroup) startDelete(run func() error) {
	<-g.permits
	g.running.Go(func() {
		start := time.Now()
		if run() == nil && time.Since(start) >= slowDeleteTime && g.slowCount.Add(1) <= maxDeleteConcurrency-deleteConcurrency {
			g.permits <- struct{}{}
		}
		g.permits <- struct{}{}
	})
}
