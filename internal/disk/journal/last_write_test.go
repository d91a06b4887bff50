package journal

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A repeated frame alternates between two blocks, so every second one is followed by two end marks.
func TestRecoveryGivesUpOnlyTheLastFrame(t *testing.T) {
	for entryCount := 1; entryCount <= 6; entryCount++ {
		for _, hasLaterFrame := range []bool{false, true} {
			memory := vfs.NewMem()
			w := createWriter(t, Directory{memory, "/"})
			appendMarked := func(body string) {
				_, err := w.Append([]byte(body))
				requireNoError(t, errors.Join(err, w.MarkEnd()))
			}
			appendMarked("earlier")
			w.CloseFrame()
			for range entryCount - 1 {
				appendMarked("repeated")
			}
			if appendMarked("damaged"); hasLaterFrame {
				w.CloseFrame()
				appendMarked("later")
			}
			content, err := memory.UnsafeGetFileDataBuffer(w.directory.getPath(w.getLastSegment().FileIndex))
			requireNoError(t, err)
			content[bytes.Index(content, []byte("damaged"))] ^= 1

			isDiscarded, err := DiscardLastWrite(w.directory, w.start)
			requireNoError(t, err)
			hasEarlierEntry := false
			_, _, err = Open(w.directory, w.start, func(entry Entry) error {
				hasEarlierEntry = hasEarlierEntry || string(entry.Body) == "earlier"
				return nil
			})
			if isDiscarded == hasLaterFrame || hasLaterFrame && !errors.Is(err, ErrLost) || !hasLaterFrame && (err != nil || !hasEarlierEntry) {
				t.Errorf("entryCount=%d, hasLaterFrame=%t: isDiscarded=%t, hasEarlierEntry=%t, error %v", entryCount, hasLaterFrame, isDiscarded, hasEarlierEntry, err)
			}
		}
	}
}
