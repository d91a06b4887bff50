package journal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/testkit/damagefs"
	"shardwalk/internal/testkit/slowtest"
)

// A power loss can destroy the whole physical sector that the drive is writing.
func TestTornWriteDestroysNoSyncedEntry(t *testing.T) {
	memory := vfs.NewCrashableMem()
	var w *writer
	w = createWriter(t, Directory{errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if w != nil && operation.Kind == errorfs.OpFileWriteAt {
			survivor := damagefs.New(memory.CrashClone(vfs.CrashCloneCfg{}))
			requireNoError(t, survivor.Apply(damagefs.Overwrite, operation.Path, operation.Offset&^(damagefs.SectorSize-1), damagefs.SectorSize))
			requireNoError(t, new(*w).reopen(t, Directory{survivor, "/"}))
		}
		return nil
	})), "/"})
	for range 20 {
		requireNoError(t, errors.Join(w.appendEntries(5), w.MarkEnd()))
	}
}

// A power loss keeps any subset of the 512-byte sectors of a write. The journal then continues on what is left.
func TestPartialWriteIsNeverTakenForLoss(t *testing.T) {
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	w := createWriter(t, Directory{memory, "/"})
	for range 500 {
		if requireNoError(t, w.appendEntries(random.IntN(4))); w.NeedsSegment(len(newBody(w.nextIndex))) {
			continue
		}
		path := w.directory.getPath(w.getLastSegment().FileIndex)
		previous, previousErr := memory.CrashClone(vfs.CrashCloneCfg{}).UnsafeGetFileDataBuffer(path)
		_, appendErr := w.Append(newBody(w.nextIndex))
		content, err := memory.UnsafeGetFileDataBuffer(path)
		requireNoError(t, errors.Join(previousErr, appendErr, err))
		for offset := 0; offset < len(previous); offset += sectorSize {
			if random.IntN(2) == 0 {
				copy(content[offset:], previous[offset:offset+sectorSize])
			}
		}
		requireNoError(t, w.reopen(t, w.directory))
	}
}

// Only the last entry before a crash may be lost without an error.
func TestDamagedEndIsReported(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, kind := range []damagefs.Kind{damagefs.Zero, damagefs.Overwrite, damagefs.Unreadable} {
		for _, isMarked := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isMarked=%t", kind, isMarked), func(t *testing.T) {
				for entryCount := 1; entryCount <= 16; entryCount++ {
					memory := vfs.NewCrashableMem()
					w := createWriter(t, Directory{memory, "/"})
					if requireNoError(t, w.appendEntries(entryCount)); isMarked {
						requireNoError(t, w.MarkEnd())
					} else {
						w.nextIndex--
					}
					damageEachRange(t, w, memory, kind)
				}
			})
		}
	}
}

func damageEachRange(t *testing.T, w *writer, memory *vfs.MemFS, kind damagefs.Kind) {
	for offset := int64(0); offset < testSegmentSize; offset += sectorSize {
		for _, size := range []int64{sectorSize, 4 << 10, 8 << 10, testSegmentSize} {
			damaged, reopened := damagefs.New(memory.CrashClone(vfs.CrashCloneCfg{})), new(*w)
			requireNoError(t, damaged.Apply(kind, w.directory.getPath(w.getLastSegment().FileIndex), offset, size))
			if err := reopened.reopen(t, Directory{damaged, "/"}); !errors.Is(err, ErrLost) && !errors.Is(err, syscall.EIO) {
				requireNoError(t, err)
			}
		}
	}
}

func TestUnreadableSectorWithoutNeededEntriesIsHarmless(t *testing.T) {
	damaged := damagefs.New(vfs.NewMem())
	w := createWriter(t, Directory{damaged, "/"})
	requireNoError(t, w.AddSegment(0, testSegmentSize))
	w.start = w.GetEnd()
	requireNoError(t, w.appendEntries(1))
	requireNoError(t, damaged.Apply(damagefs.Unreadable, w.directory.getPath(0), 0, damagefs.SectorSize))
	for offset := int64(2 * damagefs.SectorSize); offset < testSegmentSize; offset += damagefs.SectorSize {
		requireNoError(t, damaged.Apply(damagefs.Unreadable, w.directory.getPath(1), offset, damagefs.SectorSize))
		requireNoError(t, w.reopen(t, w.directory))
	}
	requireNoError(t, errors.Join(w.appendEntries(30), w.reopen(t, w.directory)))
}

// A header is synced before the link to it is written, so no crash damages both.
func TestDamagedLinkAndHeaderAreNoTornWrite(t *testing.T) {
	damaged := damagefs.New(vfs.NewMem())
	w := createWriter(t, Directory{damaged, "/"})
	requireNoError(t, errors.Join(w.AddSegment(0, testSegmentSize), w.appendEntries(1)))
	requireNoError(t, damaged.Apply(damagefs.Zero, w.directory.getPath(0), blockSize, blockSize))
	requireNoError(t, damaged.Apply(damagefs.Zero, w.directory.getPath(1), 0, blockSize))
	if _, _, err := Open(w.directory, w.start, func(Entry) error { return nil }); !errors.Is(err, ErrLost) {
		t.Fatalf("expected ErrLost, actual %v", err)
	}
}
