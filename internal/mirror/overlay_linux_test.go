package mirror

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOverwriteThroughAMemoryMappingOfAnOverlayOnTmpfsIsCopied(t *testing.T) {
	mountFileSystem := func(fileSystemType, options string) string {
		path := t.TempDir()
		if err := unix.Mount(fileSystemType, path, fileSystemType, 0, options); err != nil {
			t.Skipf("mount %s: %v", fileSystemType, err)
		}
		t.Cleanup(func() { _ = unix.Unmount(path, unix.MNT_DETACH) })
		return path
	}
	layers := mountFileSystem("tmpfs", "")
	for _, name := range []string{"/lower", "/upper", "/work"} {
		if err := os.Mkdir(layers+name, 0o700); err != nil {
			t.Fatal(err)
		}
	}
	checkMappedOverwrite(t, mountFileSystem("overlay", fmt.Sprintf("lowerdir=%[1]s/lower,upperdir=%[1]s/upper,workdir=%[1]s/work", layers)))
}
