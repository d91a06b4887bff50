package journal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const testSegmentSize = 24 << 10

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newBody returns runs of bodies that share a block, and of bodies of up to three blocks.
func newBody(index int) []byte {
	return bytes.Repeat([]byte{byte(1 + index)}, 1+index*977%[]int{450, 9000}[index/9%2])
}

// writer appends numbered entries, and recycles a segment once it has three.
type writer struct {
	*Journal
	// start is the position of entry firstIndex, and nextIndex follows the last synced entry.
	start                 Position
	firstIndex, nextIndex int
}

func (w *writer) appendEntries(count int) (err error) {
	for range count {
		body, segments := newBody(w.nextIndex), w.GetSegments()
		if w.NeedsSegment(len(body)) && len(segments) < 3 {
			err = w.AddSegment(uint64(w.nextIndex), testSegmentSize)
		} else if w.NeedsSegment(len(body)) {
			w.start, w.firstIndex = GetStartPosition(segments[1].Number), int(segments[1].BaseSequence)
			err = w.RecycleOldestSegment(uint64(w.nextIndex))
		}
		if err == nil {
			_, err = w.Append(body)
		}
		if err != nil {
			return err
		}
		w.nextIndex++
	}
	return nil
}

// reopen checks that the journal has every synced entry, and at most one more.
func (w *writer) reopen(t *testing.T, directory Directory) (err error) {
	t.Helper()
	index := w.firstIndex
	w.Journal, _, err = Open(directory, w.start, func(entry Entry) error {
		if !bytes.Equal(entry.Body, newBody(index)) {
			t.Fatalf("entry %d has a wrong body", index)
		}
		index++
		return nil
	})
	if err == nil && index != w.nextIndex && index != w.nextIndex+1 {
		t.Fatalf("the replay ended before entry %d, expected %d", index, w.nextIndex)
	}
	w.nextIndex = index
	return err
}

func createWriter(t *testing.T, directory Directory) *writer {
	t.Helper()
	created, err := Create(directory, 0, testSegmentSize)
	requireNoError(t, err)
	return &writer{Journal: created, start: created.GetEnd()}
}

func TestEntriesSurviveOnARealFileSystem(t *testing.T) {
	directory := Directory{vfs.Default, t.TempDir()}
	w := createWriter(t, directory)
	for range 2 {
		requireNoError(t, errors.Join(w.appendEntries(12), w.Close(), w.reopen(t, directory)))
	}
	requireNoError(t, w.Close())
}

// The process is killed at each operation in turn. The power fails at once, or after it has restarted and written more.
func TestKillAndPowerLossAreNeverTakenForLoss(t *testing.T) {
	for killIndex, wasKilled := 1, true; wasKilled; killIndex++ {
		memory, remainingCount := vfs.NewCrashableMem(), 1<<30
		w := createWriter(t, Directory{errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
			if remainingCount--; remainingCount <= 0 {
				return syscall.EIO
			}
			return nil
		})), "/"})
		remainingCount = killIndex
		wasKilled = w.appendEntries(20) != nil
		for _, keptPercent := range []int{50, 0} {
			survivor := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: rand.New(rand.NewPCG(uint64(killIndex), 0))})
			requireNoError(t, new(*w).reopen(t, Directory{survivor, "/"}))
			requireNoError(t, w.reopen(t, Directory{memory, "/"}))
			requireNoError(t, w.appendEntries(1))
		}
	}
}

func TestDamageIsReportedOrHarmless(t *testing.T) {
	memory := vfs.NewCrashableMem()
	w := createWriter(t, Directory{memory, "/"})
	requireNoError(t, w.appendEntries(14))
	w.nextIndex-- // Damage in the last entry looks like a torn write.
	lossCount := 0
	for _, segment := range w.GetSegments() {
		path := w.directory.getPath(segment.FileIndex)
		original, err := memory.UnsafeGetFileDataBuffer(path)
		requireNoError(t, err)
		for offset := 0; offset < len(original); offset += 64 {
			flipped := slices.Clone(original)
			flipped[offset] ^= 1
			for _, content := range [][]byte{flipped, original[:offset], nil} {
				damaged := memory.CrashClone(vfs.CrashCloneCfg{})
				if requireNoError(t, damaged.Remove(path)); content != nil {
					file, err := damaged.Create(path, WriteCategory)
					requireNoError(t, err)
					_, err = file.WriteAt(content, 0)
					requireNoError(t, err)
				}
				if err := new(*w).reopen(t, Directory{damaged, "/"}); errors.Is(err, ErrLost) {
					lossCount++
				} else {
					requireNoError(t, err)
				}
			}
		}
	}
	if lossCount == 0 {
		t.Error("no damage was reported")
	}
}

// A copy-on-write or thinly provisioned file system can accept the header of a recycled file, and fail its sync.
func TestFailedRecyclingLeavesNoSecondFileOfASegment(t *testing.T) {
	// Either file may be listed first, so the failure meets each position of the recycling order.
	for recycledCount := range 12 {
		memory, isFull := vfs.NewMem(), false
		w := createWriter(t, Directory{errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull && operation.Kind == errorfs.OpFileSync {
				isFull = false
				return syscall.ENOSPC
			}
			return nil
		})), "/"})
		requireNoError(t, errors.Join(w.AddSegment(0, testSegmentSize), w.AddSegment(0, testSegmentSize)))
		for range recycledCount {
			requireNoError(t, w.RecycleOldestSegment(0))
		}
		w.start, isFull = w.GetEnd(), true
		if err := w.RecycleOldestSegment(0); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("expected ENOSPC, actual %v", err)
		}
		requireNoError(t, errors.Join(w.RecycleOldestSegment(0), w.appendEntries(2), w.reopen(t, Directory{memory, "/"})))
	}
}
