package rebalance

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk"
	"shardwalk/internal/system/timing"
	"shardwalk/internal/testkit/mounttest"
)

// The first run of the task blocks in a system call on the frozen drive, which no context ends.
func TestBlockedTaskStartsAgainOnTheSuccessorOfAHungDrive(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		hungPath, newPath, link := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "disk")
		volume := mounttest.MountExt4(t, hungPath, 64<<20, 1024)
		mounttest.MountTmpfs(t, newPath, 64<<20, 1024)
		view, err := layout.New(layout.Shape{DiskCounts: []int{1}, SetSize: 1})
		if err = errors.Join(err, os.Symlink(hungPath, link)); err != nil {
			t.Fatal(err)
		}
		host, err := disk.OpenHost(disk.HostOptions{FS: vfs.Default, Layout: view, Paths: []string{link}})
		if err != nil {
			t.Fatal(err)
		}
		defer host.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		waitUntil := func(description string, isDone func() bool) {
			for !isDone() {
				if !timing.Sleep(ctx, 10*time.Millisecond) {
					t.Fatalf("timeout while waiting until %s", description)
				}
			}
		}
		var runner sync.WaitGroup
		defer runner.Wait()
		defer cancel()
		waitUntil("the drive is online", func() bool { return host.DescribeDrive(0).Err == nil })
		defer volume.Freeze(t)()

		service := &Service{options: Options{Disks: host}}
		runner.Go(func() {
			service.runOnDrive(ctx, 0, func(context.Context) { _ = os.Mkdir(filepath.Join(link, "shardwalk-task"), 0o700) })
		})
		waitUntil("the drive counts as hung", func() bool { return host.DescribeDrive(0).Err != nil })
		if err := errors.Join(os.Remove(link), os.Symlink(newPath, link)); err != nil {
			t.Fatal(err)
		}
		waitUntil("the task has run on the new drive", func() bool {
			_, err := os.Stat(filepath.Join(newPath, "shardwalk-task"))
			return err == nil
		})
	})
}
