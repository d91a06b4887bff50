//go:build browser

package operations

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"shardwalk/internal/admin"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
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
func waitForElement(tab context.Context, t *testing.T, selector string) string {
	t.Helper()
	waitForCondition(tab, t, fmt.Sprintf("document.querySelector(%q)?.checkVisibility() === true", selector))
	document, err := chromedp.Run(tab, chromedp.Evaluate[string]("document.body.innerHTML"))
	requireNoError(t, err)
	document, _, _ = strings.Cut(document, "<script>")
	return document
}

func TestBrowserShowsStatus(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{DataDir: filepath.Join(t.TempDir(), "<b>data"), NodeCount: 8, SetSize: 8})
	client := newRootClient(t, cluster.Info, 0)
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
	assertContains(t, document, cluster.Info.AccessKey, "root key", "since the nodes started")
	saveScreenshot(tab, t, "")

	const selectedCell = `document.querySelector("#nodes tr").cells[1]`
	evaluateScript[bool](tab, t, `getSelection().selectAllChildren(`+selectedCell+`); window.firstUpdate = updated.textContent; true`)
	waitForCondition(tab, t, `updated.textContent !== firstUpdate && document.getElementById("hit-rate").textContent === "no pages"`)
	assertContains(t, evaluateScript[string](tab, t, "getSelection().toString()"), client.Endpoint())

	pid := cluster.Info.Nodes[0].PID
	requireNoError(t, syscall.Kill(pid, syscall.SIGSTOP))
	document = waitForElement(tab, t, "#error")
	saveScreenshot(tab, t, "-stale")
	requireNoError(t, syscall.Kill(pid, syscall.SIGCONT))
	assertContains(t, document, "This page is stale", "node0 (127.0.0.1:", `role="status">stale<`)
	waitForElement(tab, t, "#health.degraded")

	requireNoError(t, cluster.Stop())
	assertContains(t, waitForElement(tab, t, "#error"), "out of date")
}

func TestBrowserShowsOutageOnPhone(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{DisksPerNode: 4, SetSize: 16})
	client := newRootClient(t, cluster.Info, 0)
	requireNoError(t, client.CreateBucket(t.Context(), testBucket))
	link, err := (&admin.Client{S3: client}).CreatePageLink(t.Context(), time.Hour)
	requireNoError(t, err)
	tab := openPage(t, link)
	requireNoError(t, chromedp.Do(tab, chromedp.EmulateViewport(360, 1600)))
	cluster.StopNode(2, syscall.SIGKILL)
	cluster.StopNode(3, syscall.SIGKILL)
	waitUntil(t, func() error {
		_, err := client.Fetch(t.Context(), s3client.Request{Method: http.MethodGet, Path: "/" + testBucket})
		if !evaluateScript[bool](tab, t, `document.querySelector("#page-rate-detail.failing") !== null`) {
			return fmt.Errorf("the page does not show the failed listing: %v", err)
		}
		return nil
	})
	assertContains(t, waitForElement(tab, t, "#sets .no-quorum"), ">listings fail<", ">no quorum<")
	saveScreenshot(tab, t, "-phone")
	if hidden := evaluateScript[[]string](tab, t, `[...document.querySelectorAll("body *")].filter((e) => e.getBoundingClientRect().right > 360).map((e) => e.outerHTML)`); len(hidden) > 0 {
		t.Errorf("%d elements are off screen, first %.200s", len(hidden), hidden[0])
	}
	for _, url := range []string{client.Endpoint(), link[:len(link)-30], strings.Replace(link, admin.PagePath, "/-/statu", 1)} {
		requireNoError(t, chromedp.Do(tab, chromedp.Navigate(url)))
		assertContains(t, waitForElement(tab, t, "#directions"), "shardwalk status --link")
	}
	saveScreenshot(tab, t, "-error")
}

func TestBrowserExplainsACutOffNodeAndSumsEachKey(t *testing.T) {
	cluster, client := startSmallCluster(t)
	putObjects(t, client, 1)
	requireNoError(t, client.CreateBucket(t.Context(), "second"))
	link, err := (&admin.Client{S3: client}).CreatePageLink(t.Context(), time.Hour)
	requireNoError(t, err)
	for index := 1; index < 4; index++ {
		cluster.StopNode(index, syscall.SIGKILL)
	}
	assertContains(t, waitForElement(openPage(t, link), t, "#health.unavailable"), "reaches only 1 of 4 nodes", ">"+admin.AllBuckets+"<")
}

func evaluateScript[Result any](tab context.Context, t *testing.T, script string) Result {
	t.Helper()
	result, err := chromedp.Run(tab, chromedp.Evaluate[Result](script))
	requireNoError(t, err)
	return result
}

func waitForCondition(tab context.Context, t *testing.T, expression string) {
	t.Helper()
	waitUntil(t, func() error {
		if !evaluateScript[bool](tab, t, expression) {
			return fmt.Errorf("%s is false", expression)
		}
		return nil
	})
}

// saveScreenshot writes to the path in SHARDWALK_SCREENSHOT, if that is set, with suffix before ".png".
func saveScreenshot(tab context.Context, t *testing.T, suffix string) {
	t.Helper()
	if path := os.Getenv("SHARDWALK_SCREENSHOT"); path != "" {
		picture, err := chromedp.Run(tab, chromedp.CaptureScreenshot())
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(strings.TrimSuffix(path, ".png")+suffix+".png", picture, 0o644))
	}
}
