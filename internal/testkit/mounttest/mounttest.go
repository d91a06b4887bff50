// Package mounttest gives tests small real file systems in a private mount namespace. Without the privilege or the
// programs for that, it skips the test.
package mounttest

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"shardwalk/internal/testkit/slowtest"
	"shardwalk/internal/testkit/subprocess"
)

const namespaceVariable = "SHARDWALK_TEST_IN_MOUNT_NAMESPACE"

// RunInNamespace runs body in a copy of the test process that has its own mounts, which end with it.
// The name of t must be free of special characters of regular expressions.
func RunInNamespace(t *testing.T, body func(*testing.T)) {
	t.Helper()
	if os.Getenv(namespaceVariable) != "" {
		body(t)
		return
	}
	slowtest.SkipIfShort(t)
	t.Parallel()
	runOrSkip(t, "unshare", "--mount", "true")
	command := subprocess.NewCommand(t, "unshare", "--mount", os.Args[0], "-test.v", "-test.run=^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$")
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	switch output, err := command.CombinedOutput(); {
	case err == nil && strings.Contains(string(output), "--- SKIP: "+t.Name()):
		t.Skipf("%s", output)
	case err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()):
		t.Fatalf("%v\n%s", err, output)
	}
}

func runOrSkip(t *testing.T, program string, arguments ...string) {
	t.Helper()
	if output, err := subprocess.NewCommand(t, program, arguments...).CombinedOutput(); err != nil {
		t.Skipf("%s %q: %v\n%s", program, arguments, err, output)
	}
}

// Mount runs "mount" with arguments and path, and unmounts path when the test ends.
func Mount(t *testing.T, path string, arguments ...string) {
	t.Helper()
	if os.Getenv(namespaceVariable) == "" {
		t.Fatal("Mount must be called inside RunInNamespace")
	}
	runOrSkip(t, "mount", append(arguments, path)...)
	t.Cleanup(func() { _ = exec.Command("umount", "--lazy", path).Run() }) // The test may have unmounted it.
}

// Unmount ends a Mount early.
func Unmount(t *testing.T, path string) {
	t.Helper()
	if output, err := exec.Command("umount", "--lazy", path).CombinedOutput(); err != nil {
		t.Fatalf("umount %s: %v\n%s", path, err, output)
	}
}

// MountTmpfs mounts an empty tmpfs on path.
func MountTmpfs(t *testing.T, path string, sizeBytes, inodeCount int) {
	t.Helper()
	Mount(t, path, "-t", "tmpfs", "-o", fmt.Sprintf("size=%d,nr_inodes=%d", sizeBytes, inodeCount), "tmpfs")
}

// Ext4 is a mounted ext4 file system on a loop device. As by default, it reserves 5% of its blocks for the superuser.
type Ext4 struct {
	// ImagePath is the device's content. A change to it bypasses the file system's page cache.
	ImagePath string
	path      string
}

// MountExt4 mounts an empty ext4 file system on path.
func MountExt4(t *testing.T, path string, sizeBytes, inodeCount int) Ext4 {
	t.Helper()
	// With the image in memory, a sync does not wait for the machine's own disk.
	imageDirectory := t.TempDir()
	MountTmpfs(t, imageDirectory, 2*sizeBytes, 16)
	volume := Ext4{filepath.Join(imageDirectory, "image"), path}
	runOrSkip(t, "mkfs.ext4", "-q", "-b", "4096", "-N", fmt.Sprint(inodeCount), volume.ImagePath, fmt.Sprint(sizeBytes>>10, "k"))
	Mount(t, path, "-o", "loop", volume.ImagePath)
	return volume
}

// Freeze makes every write to the file system hang until thaw is called or the test ends. A separate process
// thaws it, so that this happens even if the test is killed.
func (v Ext4) Freeze(t *testing.T) (thaw func()) {
	t.Helper()
	// A killed test keeps the pipe open while its write hangs, and it may have mounted another file system on the path.
	const script = `exec 3<"$0" && fsfreeze --freeze "$0" && { trap "" PIPE; echo frozen; timeout 300 cat; fsfreeze --unfreeze /dev/fd/3; }`
	command := exec.Command("sh", "-c", script, v.path)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if inputErr != nil || outputErr != nil || command.Start() != nil {
		t.Fatal("cannot start a shell")
	}
	thaw = sync.OnceFunc(func() { _, _ = input.Close(), command.Wait() })
	t.Cleanup(thaw)
	if _, err := bufio.NewReader(output).ReadString('\n'); err != nil {
		t.Skipf("fsfreeze %s failed", v.path)
	}
	return thaw
}
