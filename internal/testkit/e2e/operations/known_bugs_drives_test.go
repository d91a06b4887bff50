//go:build reproductions

package operations

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"shardwalk/internal/testkit/knownbug"
	"shardwalk/internal/testkit/mounttest"
)

// The test runs in a child process, whose output has the outcome.
func TestKnownBugStoppedNodeRemainsBesideAHungDrive(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		cluster, client := startSmallCluster(t)
		path := cluster.Info.Nodes[1].Disks[0].Path
		cluster.StopNode(1, syscall.SIGTERM)
		volume := mounttest.MountExt4(t, path, 64<<20, 1024)
		startNodes(t, cluster, 1)
		waitForReadyNodes(t, cluster)
		thaw, stopped := volume.Freeze(t), make(chan struct{})
		waitForOfflineDisk(t, client, path, "does not respond")
		go func() {
			defer close(stopped)
			cluster.StopNode(1, syscall.SIGKILL)
		}()
		var violation error
		select {
		case <-stopped:
		case <-time.After(15 * time.Second):
			violation = errors.New("the process remains 15 s after SIGKILL")
		}
		thaw()
		<-stopped
		knownbug.ReportOutcome(t, "C17", violation)
	})
}
