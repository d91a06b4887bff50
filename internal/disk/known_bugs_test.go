package disk

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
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
	t.Parallel()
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
	t.Parallel()
	reproduceBug(t, "L14", func(t *testing.T) error {
		f, _ := startVotingFixture(t)
		f.writeObjects(20, 100)
		f.countKeys(keyspace.Record)
		f.write("only in the journal", record.KindObject, 100)
		f.closeHost()
		path := f.listIndexFiles(".sst")[0]
		f.writeFile(path, make([]byte, len(f.readFile(path))))
		return f.checkReopening(1)
	})
}
