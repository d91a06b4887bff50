package inventory

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
)

// A comparison with a part of the delivered blocks would miss the deletions in the others.
func TestPrefixIsNotReadAgainWithoutAllItsBlocks(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	var listed blockSpool
	for range 3 {
		listed.appendBlock("a", "b", make([]byte, 1<<20))
	}
	watchErr := errors.New("the watch is lost")
	err := new(Source).recoverWatch(t.Context(), nil, &listed, watchErr)
	if !errors.Is(err, watchErr) || !strings.Contains(err.Error(), "TMPDIR") || listed.file.Size() != 0 {
		t.Errorf("expected an error that names TMPDIR and an empty spool, actual %v and %d bytes", err, listed.file.Size())
	}
}
