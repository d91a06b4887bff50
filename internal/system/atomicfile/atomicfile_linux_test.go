package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestUpdateByAnOwnerOutsideTheGroup(t *testing.T) {
	const userID, groupID, path = 12345, 54321, "cluster.toml"
	t.Chdir(t.TempDir())
	for mode, expectedContent := range map[fs.FileMode]string{0o644: "new", 0o600: "new", 0o640: "old"} {
		if err := errors.Join(os.WriteFile(path, []byte("old"), mode), os.Chmod(path, mode), os.Chown(path, userID, groupID), os.Chown(".", userID, -1)); err != nil {
			t.Skip("the test needs root:", err)
		}
		// The file system's user id belongs to one thread.
		runtime.LockOSThread()
		updateErr := errors.Join(unix.Setfsuid(userID), Update(path, []byte("new")), unix.Setfsuid(0))
		runtime.UnlockOSThread()
		if content, err := os.ReadFile(path); string(content) != expectedContent || (updateErr == nil) != (expectedContent == "new") {
			t.Errorf("mode %v: expected content %q, actual %q with errors %v and %v", mode, expectedContent, content, updateErr, err)
		}
	}
}
