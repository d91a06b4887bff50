//go:build linux

package e2e

import (
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"shardwalk/internal/config"
)

// The keys are long enough for a block's XML to be sent without a copy.
func TestPagesOfSharedXMLEqualThoseOfAWalk(t *testing.T) {
	t.Parallel()
	cluster := startLoggingCluster(t, config.Overrides{})
	f := newS3Fixture(t, cluster.Info)
	f.putObject("!", nil)
	f.sendConcurrently(cluster, 300, 32, http.StatusOK, func(index int) *http.Request {
		return f.newRequest(http.MethodPut, fmt.Sprintf("/%04d%s", index, strings.Repeat("%26x", 510)), "")
	})
	firstPage := f.sendRequest(f.newRequest(http.MethodGet, "?list-type=2&max-keys=1", ""))
	target := "?list-type=2&continuation-token=" + url.QueryEscape(regexp.MustCompile(`<NextContinuationToken>(.*?)<`).FindStringSubmatch(firstPage.body)[1])
	// Only a page that starts with a block's first object makes the node share that block.
	f.expectEqual("status of the delete", http.StatusNoContent, f.sendRequest(f.newRequest(http.MethodDelete, "/!", "")).statusCode)
	expected := f.sendRequest(f.newRequest(http.MethodGet, target, "", "X-Shardwalk-List-Mode", "walk")).body
	f.expectEqual("objects of the walk", 300, strings.Count(expected, "<Contents>"))
	f.waitUntil("20 pages had shared XML", func() bool {
		for range 20 {
			if actual := f.sendRequest(f.newRequest(http.MethodGet, target, "")); actual.body != expected {
				t.Fatalf("a page with status %d and %d bytes differs from the %d bytes of the walk", actual.statusCode, len(actual.body), len(expected))
			}
		}
		return f.sumCounter(cluster.Info.Nodes[0].MetricsURL, "shardwalk_s3_shared_pages_total") >= 20
	})
}
