package node

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"shardwalk/internal/disk"
	"shardwalk/internal/store/heal"
)

func TestDiskStatusHasTheUndecidedObjects(t *testing.T) {
	if status := describeDisk(new(disk.Status), &heal.DiskStatus{UnrecoverableCount: 3, UndecidedCount: 2}); status.UndecidedObjects != 2 {
		t.Errorf("expected 2 undecided objects, actual %+v", status)
	}
}

// A node may keep its revoked access keys in that subdirectory of its cache directory.
func TestRestoreProcedureKeepsTheStateSubdirectory(t *testing.T) {
	manual, err := os.ReadFile(filepath.Join("..", "..", "docs", "operations.md"))
	if err != nil {
		t.Fatal(err)
	}
	if !regexp.MustCompile("(?s)### Restore a whole cluster[^#]*\n[0-9]\\. [^\n]*cache director[^\n]*`state`").Match(manual) {
		t.Error("expected the step of the restore that empties the cache directories to name the subdirectory `state`")
	}
}
