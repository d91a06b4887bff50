package journal

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/testkit/slowtest"
)

// tearWrite returns the content of a file after a power loss on the way from synced to written. It has any subset of
// the new sectors and any size in between, and one of the changed blocks may be destroyed.
func tearWrite(random *rand.Rand, synced, written []byte) []byte {
	content := make([]byte, len(synced)+random.IntN(1+(len(written)-len(synced))/sectorSize)*sectorSize)
	copy(content, synced)
	var changedOffsets []int
	for offset, keptQuarters := 0, random.IntN(5); offset < len(content); offset += sectorSize {
		if sector := written[offset : offset+sectorSize]; !bytes.HasPrefix(content[offset:], sector) {
			if changedOffsets = append(changedOffsets, offset); random.IntN(4) < keptQuarters {
				copy(content[offset:], sector)
			}
		}
	}
	if len(changedOffsets) > 0 && random.IntN(2) == 0 {
		copy(content[changedOffsets[random.IntN(len(changedOffsets))]&^(blockSize-1):], bytes.Repeat([]byte{byte(random.IntN(2))}, blockSize))
	}
	return content
}

// The power fails during every few syncs: those of entries, end marks, links, new, recycled and extended files, and Open's own.
func TestRepeatedPowerLossIsNeverTakenForLoss(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(300) {
		memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 0))
		created, err := Create(Directory{memory, "/"}, 0, 0) // A large entry extends so small a file.
		requireNoError(t, err)
		w := &writer{start: created.GetEnd()}
		if seed%2 == 1 {
			w = createLegacyWriter(t, random, Directory{memory, "/"})
		}
		for lossIndex := range 20 {
			var survivor *vfs.MemFS
			directory := Directory{errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
				if survivor == nil && isSync && operation.Path != "/" && random.Uint64N(3+seed/2%8) == 0 {
					survivor = memory.CrashClone(vfs.CrashCloneCfg{})
					synced, _ := survivor.UnsafeGetFileDataBuffer(operation.Path)
					written, _ := memory.UnsafeGetFileDataBuffer(operation.Path)
					writeSyncedFile(t, survivor, operation.Path, tearWrite(random, synced, written))
				}
				if survivor != nil {
					return syscall.EIO
				}
				return nil
			})), "/"}
			reopened := *w
			if err = reopened.reopen(t, directory); err == nil {
				w = &reopened
			}
			for err == nil {
				switch choice := random.IntN(8); {
				case choice == 0:
					w.start, w.firstIndex = w.CloseFrame(), w.nextIndex
				case choice <= 2 && w.getLastSegment().HasFrames:
					err = w.MarkEnd()
				default:
					err = w.appendEntries(1)
				}
			}
			if memory = survivor; survivor == nil {
				t.Fatalf("seed=%d lossIndex=%d: %v", seed, lossIndex, err)
			}
		}
	}
}

// createLegacyWriter replaces a new journal with one of release 0.2.0, whose last append is torn.
func createLegacyWriter(t *testing.T, random *rand.Rand, directory Directory) *writer {
	segment := Segment{Number: 1, Size: testSegmentSize + sectorSize, Seed: random.Uint64()}
	header, _ := binary.Append(nil, binary.LittleEndian, segment)
	written, offset := make([]byte, segment.Size), sectorSize
	encodeLegacyEntry(written[:sectorSize], uint32(len(header)-1), header[:len(header)-1], 0)
	w := &writer{start: Position{SegmentNumber: 1, Offset: sectorSize}, nextIndex: random.IntN(13)}
	var synced []byte
	for index := range w.nextIndex + 1 {
		body := newBody(index)
		size := alignUp(legacyHeaderSize+len(body), sectorSize)
		synced = slices.Clone(written)
		encodeLegacyEntry(written[offset:offset+size], uint32(len(body)), body, segment.Seed+uint64(offset))
		offset += size
	}
	// That release did not survive the destruction of a block.
	for offset := 0; offset < len(written); offset += sectorSize {
		if random.IntN(2) == 0 {
			copy(written[offset:], synced[offset:offset+sectorSize])
		}
	}
	writeSyncedFile(t, directory.FS, directory.getPath(0), written)
	return w
}

func writeSyncedFile(t *testing.T, fileSystem vfs.FS, path string, content []byte) {
	file, err := fileSystem.OpenReadWrite(path, WriteCategory)
	requireNoError(t, err)
	_, err = file.WriteAt(slices.Clone(content), 0)
	requireNoError(t, err)
	requireNoError(t, file.Sync())
}
