//go:build browser

package operations

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"shardwalk/internal/admin"
	"shardwalk/internal/testkit/devcluster"
	"shardwalk/internal/testkit/devcluster/devtest"
)

// openPage returns the context of a tab that shows link. SHARDWALK_BROWSER selects the Chromium binary.
func openPage(t *testing.T, link string) context.Context {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(cmp.Or(os.Getenv("SHARDWALK_BROWSER"), "chromium")), chromedp.WindowSize(1280, 900), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	requireNoError(t, chromedp.Do(ctx, chromedp.Navigate(link)))
	return ctx
}

// waitForElement returns the document, without its script, once selector matches a visible element.
func waitForElement(tab context.Context, t *testing.T, selector chromedp.CSS) string {
	t.Helper()
	requireNoError(t, chromedp.Do(tab, chromedp.WaitVisible(selector)))
	document, err := chromedp.Run(tab, chromedp.Evaluate[string]("document.body.innerHTML"))
	requireNoError(t, err)
	document, _, _ = strings.Cut(document, "<script>")
	return document
}

func TestBrowserShowsStatus(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{DataDir: filepath.Join(t.TempDir(), "<b>data"), NodeCount: 8, SetSize: 8})
	client := newRootClient(t, cluster.Manifest, 0)
	requireNoError(t, client.CreateBucket(t.Context(), testBucket))
	putObjects(t, client, 10)
	listKeys(t, client, 2)
	link, err := (&admin.Client{S3: client}).CreatePageLink(t.Context(), time.Hour)
	requireNoError(t, err)
	tab := openPage(t, link)
	assertContains(t, waitForElement(tab, t, "#health.healthy"), "8 of 8 nodes ready", "2 of 2 disks")

	// The page follows the cluster without a reload.
	cluster.StopNode(5, syscall.SIGKILL)
	document := waitForElement(tab, t, "#health.degraded")
	assertContains(t, document, `class="badge degraded"`, "7 of 8 nodes ready", "1 of 2 disks", "may lose 1", "&lt;b&gt;data/node5/disk0", `<polyline points="0,`)
	// The legend has one more cell of each state.
	for class, expected := range map[string]int{`class="disk healthy"`: 14 + 1, `class="disk unreachable"`: 2 + 1} {
		if actual := strings.Count(strings.ReplaceAll(document, `class="disk slow" title="node`, `class="disk healthy"`), class); actual != expected {
			t.Errorf("%s: expected %d cells, actual %d", class, expected, actual)
		}
	}
	if path := os.Getenv("SHARDWALK_SCREENSHOT"); path != "" {
		picture, err := chromedp.Run(tab, chromedp.CaptureScreenshot())
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(path, picture, 0o644))
	}

	requireNoError(t, cluster.Stop())
	assertContains(t, waitForElement(tab, t, "#error"), "out of date")
}
