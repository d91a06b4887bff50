package inventory

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"shardwalk/internal/system/spool"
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

func TestBlockSpoolIsBoundedByTheFreeSpace(t *testing.T) {
	const billionKeyBytes = 26 << 30
	for _, testCase := range []struct {
		size, freeBytes int64
		expected        bool
	}{{unmeasuredSpoolBytes, 0, true}, {billionKeyBytes, billionKeyBytes, true}, {billionKeyBytes, billionKeyBytes - 1, false}} {
		if actual := hasSpoolSpace(testCase.size, func() int64 { return testCase.freeBytes }); actual != testCase.expected {
			t.Errorf("%+v: actual %t", testCase, actual)
		}
	}
	if spool.GetFreeBytes() <= 0 {
		t.Error("TMPDIR has no free space")
	}
}
