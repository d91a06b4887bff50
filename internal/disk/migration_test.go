package disk

import (
	"archive/zip"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

// loadVersion1Disk returns the first disk of the fixture that release 0.1.0 wrote.
func loadVersion1Disk(t *testing.T) (HostOptions, *vfs.MemFS) { return loadReleaseDisk(t, "0.1.0", 1) }

// loadReleaseDisk returns the first disk of the fixture that release wrote.
func loadReleaseDisk(t *testing.T, release string, formatVersion int) (HostOptions, *vfs.MemFS) {
	f, memory, directory := newHostFixture(t, vfs.NewMem(), "/disk"), vfs.NewCrashableMem(), t.TempDir()
	archive, err := zip.OpenReader("../testkit/e2e/operations/testdata/release-" + release + ".zip")
	f.requireSuccess(err)
	defer archive.Close()
	files, err := fs.Sub(archive, "node0/disk0")
	f.requireSuccess(errors.Join(err, os.CopyFS(directory, files)))
	_, err = vfs.Clone(vfs.Default, memory, directory, "/disk", vfs.CloneSync)
	f.requireSuccess(errors.Join(err, drive.SyncDirectory(memory, "/")))
	found, err := identity.Read(memory, "/disk/"+identity.FileName)
	f.requireSuccess(err)
	requireEqual(t, "format version", found.FormatVersion, formatVersion)
	_, err = hex.Decode(f.options.ClusterID[:], []byte(found.ClusterID))
	f.requireSuccess(err)
	return f.options, memory
}

// describeContent returns the disk's records with their payloads, its totals and its change log.
func (f *hostFixture) describeContent() string {
	d := f.getDisk()
	records, _, err := d.listRecords("", diskapi.KeyspaceEnd, 1000, func(record.Key) bool { return true })
	f.requireSuccess(err)
	current := d.view.Load()
	changes := f.readChanges(diskapi.Cursor{BootID: current.state.BootID}, 1000)
	var text strings.Builder
	fmt.Fprintln(&text, current.state.WasComplete, current.totals, records, changes.Failure, changes.Changes)
	for _, stored := range records {
		if stored.Record.Kind == record.KindObject {
			fmt.Fprintln(&text, mustCall(f, diskapi.ReadPayload, diskapi.ReadPayloadRequest{WriteID: stored.Record.Version.WriteID}))
		}
	}
	f.requireSuccess(changes.Failure.Err())
	requireEqual(f, "the change log covers the records", len(changes.Changes) >= len(records), true)
	return text.String()
}

func TestMigrationSurvivesACrashAtEveryOperation(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for release, formatVersion := range map[string]int{"0.1.0": 1, "0.2.0": 2, "0.2.0+e9d423d": 3, "0.3.0": 3, "0.3.2": 4} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			options, original := loadReleaseDisk(t, release, formatVersion)
			checkMigrationCrashes(t, options, original)
		})
	}
}

// cloneBeforeEachWrite wraps memory, and sends to survivors what crashes before each write could leave.
func cloneBeforeEachWrite(memory *vfs.MemFS, survivors chan<- *vfs.MemFS) vfs.FS {
	var operationCount atomic.Uint64
	return errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, keptPercent := range []int{0, 50, 100} {
				survivors <- memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: rand.New(rand.NewPCG(operationCount.Add(1), 0))})
			}
		}
		return nil
	}))
}

func checkMigrationCrashes(t *testing.T, options HostOptions, original *vfs.MemFS) {
	migrate := func(fileSystem vfs.FS) (content string) {
		synctest.Test(t, func(t *testing.T) {
			f := &hostFixture{TB: t, options: options}
			f.options.FS = fileSystem
			f.options.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
			f.openHost()
			defer f.closeHost()
			content = f.describeContent()
			requireEqual(t, "format version of the index", f.getDisk().view.Load().state.FormatVersion, identity.FormatVersion)
			for _, name := range []string{identity.FileName, identity.BackupFileName} {
				found, err := identity.Read(fileSystem, "/disk/"+name)
				f.requireSuccess(err)
				requireEqual(t, "format version of "+name, found.FormatVersion, identity.FormatVersion)
			}
		})
		return content
	}
	memory, survivors := original.CrashClone(vfs.CrashCloneCfg{}), make(chan *vfs.MemFS, 10000)
	expected := migrate(cloneBeforeEachWrite(memory, survivors))
	close(survivors)
	if !strings.HasPrefix(expected, "true") || !strings.Contains(expected, "a/medium") || len(survivors) < 100 {
		t.Fatalf("%d crash points; the migrated disk has: %.2000s", len(survivors), expected)
	}
	for survivor := range survivors {
		if actual := migrate(survivor); actual != expected {
			t.Fatalf("with %d crash points left, expected %.2000s, actual %.2000s", len(survivors), expected, actual)
		}
	}
}

func TestVersion1DiskWithoutItsLogCountsAsLost(t *testing.T) {
	options, memory := loadVersion1Disk(t)
	f := &hostFixture{TB: t, options: options}
	f.options.FS = memory
	for _, path := range f.listIndexFiles(".log") {
		f.requireSuccess(memory.Remove(path))
	}
	f.openHost()
	defer f.closeHost()
	requireEqual(t, "WasComplete", f.getDisk().GetState().WasComplete, false)
}
