package disk

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestIdleDiskForgetsItsLatency(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var d Disk
		d.syncLatency.add(time.Second)
		time.Sleep(30 * time.Second)
		recent := d.syncLatency.get()
		time.Sleep(time.Minute)
		idle := d.syncLatency.get()
		d.syncLatency.add(time.Millisecond)
		if resumed := d.syncLatency.get(); recent != time.Second || idle != 0 || resumed != time.Millisecond {
			t.Errorf("expected the means 1s, 0s and 1ms, actual %v, %v and %v", recent, idle, resumed)
		}
	})
}
