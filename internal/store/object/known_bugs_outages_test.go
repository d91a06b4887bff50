//go:build reproductions

package object

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/testkit/knownbug"
)

func TestKnownBugSecondOutageBeforeAReencodeFailsAnUpload(t *testing.T) {
	t.Parallel()
	_, violation := putDuringTwoOutages(t)
	knownbug.ReportOutcome(t, "objects-4", violation)
}

// As in TestDownloadOfADeletedObjectOutlastsSuccessivePartitions, but each partition outlasts the lease.
func TestKnownBugLongPartitionsAbortADownloadOfADeletedObject(t *testing.T) {
	t.Parallel()
	downloadObject := func(partitionCount layout.NodeIndex) (violation error) {
		runSmallFixture(t, func(f *fixture) {
			data := newData(20 << 20)
			f.put("key", data)
			reader, err := f.store.Get(f.Context(), testBucket, "key", nil)
			f.check(err)
			defer reader.Close()
			f.check(f.store.Delete(f.Context(), testBucket, "key"))
			time.Sleep(time.Second)
			for index := range partitionCount {
				f.Network.Partition([]layout.NodeIndex{index}, []layout.NodeIndex{4})
				time.Sleep(150 * time.Second)
				f.Network.Heal()
			}
			var actual bytes.Buffer
			if err := copyToWriter(reader, &actual); err != nil {
				violation = fmt.Errorf("the download ended after %d of %d bytes: %w", actual.Len(), len(data), err)
			}
		})
		return violation
	}
	if err := downloadObject(1); err != nil {
		t.Fatal("with partitionCount=1:", err)
	}
	knownbug.ReportOutcome(t, "leads-3", downloadObject(2))
}

// The gateway is paused in the middle of the body, so it cannot renew the lease of its upload.
func TestKnownBugLongPauseOfAGatewayFailsAnUpload(t *testing.T) {
	t.Parallel()
	uploadObject := func(pauseDuration time.Duration) (violation error) {
		runSmallFixture(t, func(f *fixture) {
			_, violation = f.putWithEvents(newData(12<<20), func() {
				time.Sleep(time.Second)
				f.Network.Pause(4)
				time.Sleep(pauseDuration)
				f.Network.Resume(4)
				time.Sleep(time.Second)
			})
		})
		return violation
	}
	if err := uploadObject(10 * time.Second); err != nil {
		t.Fatal("with pauseDuration=10s:", err)
	}
	knownbug.ReportOutcome(t, "leads-3", uploadObject(90*time.Second))
}

// The network holds the prepares of a PUT while new lifecycle rules fence the bucket's generation. The PUT starts over under
// another request id, and the disks report its own late prepares as a recent write of the key.
func TestKnownBugDelayedWriteIsOvertakenByItsOwnAttempt(t *testing.T) {
	t.Parallel()
	putObject := func(changesRules bool) (violation error) {
		runDefaultFixture(t, func(f *fixture) {
			f.put("other", newData(1)) // The gateway then has the bucket in its cache.
			time.Sleep(time.Minute)
			f.Network.SetFilter(func(rpctest.Envelope) rpctest.Action { return rpctest.Hold })
			results := make(chan error, 1)
			go func() {
				_, err := f.store.Put(f.newWaitingClientContext(), testBucket, "key", nil, newBody(newData(1)))
				results <- err
			}()
			time.Sleep(time.Second)
			f.Network.SetFilter(nil)
			if changesRules {
				f.check(f.newGateway(Options{}).options.Buckets.SetSetting(f.Context(), testBucket, bucket.SettingLifecycle, "rules"))
			}
			f.Network.ReleaseHeld()
			violation = <-results
		})
		return violation
	}
	if err := putObject(false); err != nil {
		t.Fatal("with changesRules=false:", err)
	}
	knownbug.ReportOutcome(t, "own-attempt", putObject(true))
}
