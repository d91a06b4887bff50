package disk

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/testkit/slowtest"
)

var crashSeedCount = flag.Uint64("crash-seeds", 4, "number of seeds that each TestCrashLoop test runs")

// failingDrive runs out of space now and then, and stops for good after remainingCount writes.
type failingDrive struct {
	mutex                     sync.Mutex // Guards the fields below.
	random                    *rand.Rand
	remainingCount, fullCount int
}

func (d *failingDrive) injectError(operation errorfs.Op) error {
	if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.remainingCount--; d.remainingCount < 0 {
		return syscall.EIO
	}
	if d.random.IntN(300) == 0 {
		d.fullCount = 1 + d.random.IntN(6)
	}
	// An append to the journal allocates nothing.
	if d.fullCount == 0 || operation.Kind == errorfs.OpFileWriteAt && operation.Offset != 0 && strings.HasSuffix(operation.Path, ".log") {
		return nil
	}
	d.fullCount--
	return syscall.ENOSPC
}

// Concurrent overwrites keep checkpoints, recycling and the collector busy, across kills and power losses in a row.
func TestCrashLoopKeepsEveryPayload(t *testing.T) {
	t.Parallel()
	runCrashLoops(t, func(fileSystem vfs.FS) vfs.FS { return fileSystem })
}

// A write that runs out of space leaves its first bytes in the file, and later payloads overwrite them.
func TestCrashLoopWithPartialPayloadWrites(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	runCrashLoops(t, func(fileSystem vfs.FS) vfs.FS { return splitWriteFS{fileSystem} })
}

// splitWriteFS passes each write to the payload log on in four parts, each of which can fail.
type splitWriteFS struct{ vfs.FS }

func (s splitWriteFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	return splitPayloadWrites(file, name), err
}

func (s splitWriteFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.OpenReadWrite(name, category, options...)
	return splitPayloadWrites(file, name), err
}

func splitPayloadWrites(file vfs.File, name string) vfs.File {
	if file == nil || !strings.Contains(name, payloadlog.FilePrefix) {
		return file
	}
	return splitWriteFile{file}
}

type splitWriteFile struct{ vfs.File }

func (f splitWriteFile) WriteAt(data []byte, offset int64) (writtenSize int, _ error) {
	for part := range slices.Chunk(data, len(data)/4+1) {
		size, err := f.File.WriteAt(part, offset+int64(writtenSize))
		if writtenSize += size; err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

func runCrashLoops(t *testing.T, wrapFS func(vfs.FS) vfs.FS) {
	for seed := range *crashSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runCrashLoop(t, rand.New(rand.NewPCG(seed, 0)), wrapFS) })
		})
	}
}

// overwrittenKey has the last acknowledged write of a key, and the last attempted one.
type overwrittenKey struct{ acknowledged, attempted testWrite }

func runCrashLoop(t *testing.T, random *rand.Rand, wrapFS func(vfs.FS) vfs.FS) {
	memory := vfs.NewCrashableMem()
	f, keys, counter := newHostFixture(t, memory, "/disk"), make([]overwrittenKey, 40), uint64(0)
	f.options.ChangeLogBytes = 128 << 10
	for range 5 {
		f.options.FS = memory
		f.restart()
		for index := range keys {
			if key := &keys[index]; key.attempted.key != "" {
				if mustCall(f, diskapi.Read, diskapi.ReadRequest{Key: key.attempted.key}).Record.Version == key.attempted.record.Version {
					key.acknowledged = key.attempted
				}
				f.requireStored(testWrite{key.attempted.key, key.acknowledged.record})
			}
		}
		f.closeHost()

		drive := &failingDrive{random: rand.New(rand.NewPCG(random.Uint64(), 0)), remainingCount: random.IntN(1500)}
		f.options.FS = wrapFS(errorfs.Wrap(memory, errorfs.InjectorFunc(drive.injectError)))
		f.openHost()
		if d := f.host.disks[0].Load(); d != nil && d.VoteWithoutCatchUp(t.Context()) == nil {
			for ; d.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
				var writers sync.WaitGroup
				for _, index := range random.Perm(len(keys))[:1+random.IntN(4)] {
					counter++
					key := &keys[index]
					key.attempted = newSizedWrite(fmt.Sprint(index), counter, 10<<random.IntN(15))
					writers.Go(func() {
						if err := f.tryWrite(key.attempted); err == nil {
							key.acknowledged = key.attempted
						} else if !errors.Is(err, diskapi.ErrFull) && !errors.Is(err, diskapi.ErrOffline) {
							t.Error(err)
						}
					})
				}
				writers.Wait()
			}
		}
		if f.closeHost(); random.IntN(3) > 0 {
			memory = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(2), RNG: random})
		}
	}
}
