//go:build browser

package operations

import (
	"syscall"
	"testing"
	"time"

	"shardwalk/internal/admin"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

func TestBrowserShowsTheRacksThatMayFail(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{RackCount: 4})
	link, err := (&admin.Client{S3: newRootClient(t, cluster.Info, 0)}).CreatePageLink(t.Context(), time.Hour)
	requireNoError(t, err)
	tab := openPage(t, link)
	assertContains(t, waitForElement(tab, t, "#racks #rack-tolerance:not(.failing)"), `id="rack-tolerance"`, "node3 (rack3)")
	waitForCondition(tab, t, `document.getElementById("rack-tolerance").textContent === "1"`)
	cluster.StopNode(3, syscall.SIGKILL)
	assertContains(t, waitForElement(tab, t, "#rack-tolerance.failing"), `class="failing">0<`, "1 once all disks are healthy")
	saveScreenshot(tab, t, "-racks")
}
