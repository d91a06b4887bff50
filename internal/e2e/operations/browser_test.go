//go:build browser

package operations

import (
	"cmp"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"shardwalk/internal/devcluster"
	"shardwalk/internal/devcluster/devtest"
)

// renderPage returns the document after the page's script has polled once. SHARDWALK_BROWSER selects
// the Chromium binary, and SHARDWALK_SCREENSHOT a path for a screenshot.
func renderPage(t *testing.T, link string) string {
	t.Helper()
	profile := t.TempDir()
	// The budget ends before the second poll. With a budget of several polls, Chromium may never exit.
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--user-data-dir=" + profile, "--window-size=1280,900", "--virtual-time-budget=500", "--dump-dom",
		"--screenshot=" + cmp.Or(os.Getenv("SHARDWALK_SCREENSHOT"), filepath.Join(profile, "page.png")),
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	document := requireOutput(t, exec.CommandContext(ctx, cmp.Or(os.Getenv("SHARDWALK_BROWSER"), "chromium"), append(arguments, link)...))
	document, _, _ = strings.Cut(document, "<script>")
	return document
}

func TestBrowserShowsStatus(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{DataDir: filepath.Join(t.TempDir(), "<b>data"), NodeCount: 8, SetSize: 8})
	client := newRootClient(t, cluster.Manifest, 0)
	requireNoError(t, client.CreateBucket(t.Context(), testBucket))
	putObjects(t, client, 10)
	listKeys(t, client, 2)
	cluster.StopNode(5, syscall.SIGKILL)

	document := renderPage(t, strings.TrimSpace(runShardwalk(t, "status", "--link", "--cluster", cluster.ClusterFilePath)))
	assertContains(t, document, `class="badge degraded"`, "7 of 8 nodes ready", "1 of 2 disks", "may lose 1", "&lt;b&gt;data/node5/disk0", `<polyline points="0,`)
	// The legend has one more cell of each state.
	for class, expected := range map[string]int{`class="disk healthy"`: 14 + 1, `class="disk unreachable"`: 2 + 1} {
		if actual := strings.Count(strings.ReplaceAll(document, `class="disk slow" title="node`, `class="disk healthy"`), class); actual != expected {
			t.Errorf("%s: expected %d cells, actual %d", class, expected, actual)
		}
	}
}
