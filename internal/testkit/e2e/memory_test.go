//go:build reproductions && linux

package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"shardwalk/internal/config"
)

// The node's limit is low, so that 4,000 listers of long keys stand for a dense disk under the default one.
func TestNodeKeepsToItsMemoryLimit(t *testing.T) {
	const limitMiB = 136
	cluster := startLoggingCluster(t, config.Overrides{"runtime.memory_limit_bytes": fmt.Sprint(limitMiB, "MiB")})
	f := newS3Fixture(t, cluster.Info)
	f.sendConcurrently(cluster, 1200, 32, http.StatusOK, func(index int) *http.Request {
		return f.newRequest(http.MethodPut, fmt.Sprintf("/%04d%s", index, strings.Repeat("%26", 1020)), "")
	})
	f.sendConcurrently(cluster, 4000, 4000, http.StatusOK, func(index int) *http.Request {
		return f.newRequest(http.MethodGet, fmt.Sprintf("?marker=%04d", index%200), "")
	})
	process, err := procfs.NewProc(f.clusterInfo.Nodes[0].PID)
	f.expectSuccess(err)
	status, err := process.NewStatus()
	f.expectSuccess(err)
	if peakMiB := status.VmHWM >> 20; peakMiB > limitMiB {
		t.Errorf("the peak resident memory is %d MiB, and the limit %d MiB", peakMiB, limitMiB)
	}
	t.Logf("peak resident memory: %d MiB", status.VmHWM>>20)
}
