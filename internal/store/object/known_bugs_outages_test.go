//go:build reproductions

package object

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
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
