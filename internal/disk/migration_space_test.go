package disk

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/indexfs"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/damagefs"
	"shardwalk/internal/testkit/slowtest"
)

// extendVersion1Log leaves size incompressible bytes in the write-ahead log of a version 1 disk.
func (f *hostFixture) extendVersion1Log(size int) {
	options := indexfs.NewPebbleOptions(indexfs.NewGuard(f.options.FS), slog.New(slog.DiscardHandler))
	options.DisableWAL, options.MemTableSize = false, 16<<20
	database, err := pebble.Open("/disk/"+identity.IndexDirectory, options)
	f.requireSuccess(err)
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, size)
	_, _ = random.Read(value) // It never fails.
	f.requireSuccess(errors.Join(database.Set(keyspace.Metadata.EncodeKey("filler"), value, pebble.Sync), database.Close()))
}

func TestDriveWithoutAFreeByteMigrates(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const totalBytes, spareBytes = 256 << 20, 4 << 20
	for _, scenario := range []struct{ name, release, sparePath string }{
		{"ballast", "0.1.0", identity.BallastDirectory},
		{"recycled log", "0.1.0", identity.IndexDirectory + "/000002.log"},
		{"failed flush", "0.1.0", identity.IndexDirectory + "/000999.sst"},
		{"nothing to free", "0.1.0", ""},
		{"ballast of version 2", "0.2.0", ""},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			options, memory := loadReleaseDisk(t, scenario.release, int(scenario.release[2]-'0'))
			synctest.Test(t, func(t *testing.T) {
				f, limited := &hostFixture{TB: t, options: options}, damagefs.New(memory)
				defer f.closeHost()
				if f.options.FS = memory; scenario.release == "0.1.0" {
					f.extendVersion1Log(spareBytes * 15 / 16)
				} else {
					f.requireSuccess(limited.SetCapacity(totalBytes, totalBytes))
					f.requireSuccess(space.NewMonitor(drive.NewFS(t.Context(), limited), "/disk").Refresh(payloadlog.MinFileSize, 0))
				}
				if scenario.sparePath != "" {
					f.writeFile("/disk/"+scenario.sparePath, make([]byte, spareBytes))
				}
				f.options.FS = memory.CrashClone(vfs.CrashCloneCfg{})
				f.openHost()
				expected := f.describeContent()
				f.closeHost()

				f.requireSuccess(limited.SetCapacity(totalBytes, 0))
				f.options.FS = limited
				if f.openHost(); scenario.name == "nothing to free" {
					// The failed attempts must not use up the space that an operator frees in steps.
					for range 4 {
						f.requireError(f.host.GetStatus()[0].Err, syscall.ENOSPC)
						usage, err := limited.GetDiskUsage("/")
						f.requireSuccess(errors.Join(err, limited.SetCapacity(totalBytes, int64(usage.AvailBytes)+spareBytes/4)))
						time.Sleep(10*time.Second + time.Millisecond)
					}
				}
				requireEqual(t, "the content equals that with free space", f.describeContent() == expected, true)
				f.startVoting()
				f.write("a", record.KindTombstone, 1<<62)
			})
		})
	}
}
