package disk

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/record"
	"shardwalk/internal/testkit/damagefs"
	"shardwalk/internal/testkit/knownbug"
)

// reproduceBug runs findViolation in simulated time.
func reproduceBug(t *testing.T, id string, findViolation func(*testing.T) error) {
	t.Helper()
	var violation error
	synctest.Test(t, func(t *testing.T) { violation = findViolation(t) })
	knownbug.ReportOutcome(t, id, violation)
}

// checkReopening starts the disk, and returns an error if it is offline a minute later or has fewer than minRecordCount records.
func (f *hostFixture) checkReopening(minRecordCount uint64) error {
	f.openHost()
	time.Sleep(time.Minute)
	status := f.host.GetStatus()[0]
	if status.Err != nil {
		return fmt.Errorf("the disk stays offline: %w", status.Err)
	}
	if status.LiveRecords < minRecordCount {
		return fmt.Errorf("the disk has %d records, expected at least %d", status.LiveRecords, minRecordCount)
	}
	return nil
}

func TestKnownBugFullVersion1DiskWithoutAManifestStaysOffline(t *testing.T) {
	options, memory := loadVersion1Disk(t)
	reproduceBug(t, "C14", func(t *testing.T) error {
		f, limited := &hostFixture{TB: t, options: options}, damagefs.New(memory)
		defer f.closeHost()
		f.options.FS = limited
		f.removeManifest()
		f.requireSuccess(limited.SetCapacity(256<<20, 0))
		return f.checkReopening(0)
	})
}

func TestKnownBugOneDamagedTableCostsAllRecordsOfItsDisk(t *testing.T) {
	reproduceBug(t, "L14", func(t *testing.T) error {
		f, _ := startVotingFixture(t)
		f.writeObjects(20, 100)
		f.countKeys(keyspaceRecord)
		f.write("only in the journal", record.KindObject, 100)
		f.closeHost()
		path := f.listIndexFiles(".sst")[0]
		f.writeFile(path, make([]byte, len(f.readFile(path))))
		return f.checkReopening(1)
	})
}

// After a clean stop the tables have every record.
func TestKnownBugDamagedJournalHeaderCostsAnIntactIndex(t *testing.T) {
	reproduceBug(t, "L15", func(t *testing.T) error {
		const recordCount = 20
		f, _ := startVotingFixture(t)
		f.writeObjects(recordCount, 100)
		f.host.Close()
		paths := f.listIndexFiles("journal")
		requireEqual(t, "the journal has files", len(paths) > 0, true)
		for _, path := range paths {
			content := f.readFile(path)
			clear(content[:damagefs.SectorSize])
			f.writeFile(path, content)
		}
		return f.checkReopening(recordCount)
	})
}

func TestKnownBugReadOfASalvagedPayloadDelaysOtherWrites(t *testing.T) {
	reproduceBug(t, "C18", func(t *testing.T) error {
		const readTime = 200 * time.Millisecond
		f, memory := startVotingFixture(t)
		salvaged := f.writeObjects(1, minSyncedPayloadSize)[0]
		f.removeManifest()
		var isSlow atomic.Bool
		f.options.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "payloads") && isSlow.Swap(false) {
				time.Sleep(readTime)
			}
			return nil
		}))
		f.openHost()
		f.startVoting()
		f.writeBack(salvaged, 1)
		isSlow.Store(true)
		rebuilt := make(chan error)
		go func() {
			_, err := call(f, diskapi.StorePayload, salvaged.newPrepare())
			rebuilt <- err
		}()
		time.Sleep(readTime / 4)
		startTime := time.Now()
		err := f.tryWrite(newWrite("other", record.KindTombstone, 100))
		latency := time.Since(startTime)
		if f.requireSuccess(errors.Join(err, <-rebuilt)); latency > readTime/2 {
			return fmt.Errorf("a delete of another key took %v beside a read of %v", latency, readTime)
		}
		return nil
	})
}
