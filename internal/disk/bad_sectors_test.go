package disk

import (
	"bytes"
	"errors"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/disk/badsector"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/record"
)

// Each slow failure may end a boot, so a scan that starts over must not repeat one.
func TestSalvageReadsASlowSectorOnlyInItsFirstScan(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		memory, stored := vfs.NewMem(), bytes.Repeat([]byte{1}, 3*drive.SectorSize)
		created, err := memory.Create("file", vfs.WriteCategoryUnspecified)
		if err == nil {
			_, err = created.Write(bytes.Clone(stored))
		}
		if err != nil {
			t.Fatal(err)
		}
		failureCount := 0
		faulty := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpFileReadAt || operation.Offset > 0 {
				return nil
			}
			failureCount++
			time.Sleep(badsector.SlowFailureThreshold)
			return syscall.EIO
		}))
		f, _ := startVotingFixture(t)
		files := drive.NewFileCache(1, func(uint64) (vfs.File, error) { return faulty.Open("file") })
		defer files.Close()
		for scan := range 2 {
			content := make([]byte, len(stored))
			f.requireError(f.getDisk().salvage.files.ReadIntactSectors(files, 1000, content, 0), syscall.EIO)
			if !bytes.Equal(content[drive.SectorSize:], stored[drive.SectorSize:]) || failureCount != 2 {
				t.Errorf("scan %d: expected the other sectors and 2 failures in all, actual failureCount=%d", scan, failureCount)
			}
		}
	})
}

func TestSlowFailuresOutlastABootButNotTheirDrive(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		target := badsector.Read{FileNumber: 1, Start: 0, End: 1}
		readTarget := func() error { return f.getDisk().directory.badSectors.RunRead(target, func() error { return nil }) }
		f.requireError(f.getDisk().directory.badSectors.RunRead(target, func() error {
			time.Sleep(badsector.SlowFailureThreshold)
			return syscall.EIO
		}), syscall.EIO)
		f.getDisk().Reopen(syscall.EIO)
		time.Sleep(10 * time.Second)
		f.requireError(readTarget(), syscall.EIO)

		f.requireSuccess(memory.RemoveAll("/disk"))
		f.requireSuccess(memory.MkdirAll("/disk", drive.DirectoryMode))
		time.Sleep(10 * time.Second)
		f.startVoting()
		f.requireStored(f.write("a", record.KindObject, 1))
		f.requireSuccess(readTarget())
	})
}

func TestConcurrentSlowFailuresKeepTheRereadDelay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var sectors badsector.Table
		target := badsector.Read{FileNumber: 1, Start: 0, End: 1}
		for round, expected := range []error{nil, syscall.EIO} {
			var reads sync.WaitGroup
			for range 2 {
				reads.Go(func() {
					_ = sectors.RunRead(target, func() error { // The last read shows the effect.
						time.Sleep(badsector.SlowFailureThreshold)
						return syscall.EIO
					})
				})
			}
			reads.Wait()
			sectors.MarkChecked(sectors.ListUncheckedReads())
			if actual := sectors.RunRead(target, func() error { return nil }); !errors.Is(actual, expected) {
				t.Errorf("round %d: expected error %v, actual %v", round, expected, actual)
			}
		}
	})
}
