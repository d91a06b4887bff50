package object

import (
	"crypto/md5"
	"testing"
	"time"

	"shardwalk/internal/disk/disktest"
)

// putDuringTwoOutages stops node 1 after node 0 has returned, but before the bytes that node 0 missed are encoded again.
// leakedCount is the number of units of the gateway's download budget that are in use a minute after the PUT.
func putDuringTwoOutages(t *testing.T) (leakedCount int, putErr error) {
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1}, Options{}, func(f *fixture) {
		gateway := f.newGateway(Options{})
		body := newHookedBody(newData(1<<20), func() error { f.StopNode(0); return nil })
		body.Finish = func([md5.Size]byte) (Checksum, error) {
			time.Sleep(time.Second) // The stripe in flight fails on node 0.
			f.StartNode(0)
			f.StopNode(1)
			return Checksum{}, nil
		}
		_, putErr = gateway.Put(f.Context(), testBucket, "key", nil, body)
		time.Sleep(time.Minute)
		gateway.downloadBudget.mutex.Lock()
		defer gateway.downloadBudget.mutex.Unlock()
		leakedCount = gateway.downloadBudget.usedCount
	})
	return leakedCount, putErr
}

func TestRetriedReencodeReleasesItsReader(t *testing.T) {
	t.Parallel()
	if leakedCount, _ := putDuringTwoOutages(t); leakedCount > 0 {
		t.Errorf("the idle download budget has usedCount=%d, expected 0", leakedCount)
	}
}
