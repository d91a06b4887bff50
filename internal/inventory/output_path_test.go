package inventory

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestOverlappingRunsLeaveEachOthersFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "manifest")
	first, firstErr := OpenPartialFile(path)
	delayed, delayedErr := os.OpenFile(path+PartialSuffix, os.O_WRONLY, 0)
	if err := errors.Join(firstErr, delayedErr, first.Publish()); err != nil {
		t.Fatal(err)
	}
	defer delayed.Close()
	next, err := OpenPartialFile(path)
	if err := errors.Join(err, first.Discard()); err != nil {
		t.Fatal(err)
	}
	if lockPartialFile(delayed) == nil {
		t.Error("a run that opened the partial file before its publication locked the published file")
	}
	if err := errors.Join(next.Publish(), next.Discard()); err != nil {
		t.Errorf("the first run removed the partial file of the next: %v", err)
	}
}
