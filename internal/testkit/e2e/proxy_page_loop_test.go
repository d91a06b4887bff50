package e2e

import (
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"shardwalk/internal/proxy"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

// The proxy serves a connection's consecutive pages without the loop of net/http.
func TestProxyAnswersAnyRequestAfterConsecutivePages(t *testing.T) {
	t.Parallel()
	clusterInfo := devtest.StartCluster(t, devcluster.Options{}).Info
	direct := newS3Fixture(t, clusterInfo)
	proxied := direct.withClusterInfo(devtest.StartProxy(t, clusterInfo).Info)
	proxied.httpClient = &http.Client{Transport: &http.Transport{MaxConnsPerHost: 1}}
	defer proxied.httpClient.CloseIdleConnections()
	for index := range 40 {
		direct.putObject(fmt.Sprintf("%03d%s", index, strings.Repeat("x", 200)), generateContent(index))
	}
	content := generateContent(3 << 20)
	direct.putObject("large", content)
	tokenPattern := regexp.MustCompile(`<NextContinuationToken>(.*?)<`)
	firstPage := direct.sendRequest(direct.newRequest(http.MethodGet, "?list-type=2&max-keys=1", ""))
	target := "?list-type=2&continuation-token=" + url.QueryEscape(tokenPattern.FindStringSubmatch(firstPage.body)[1])
	expectedPage := direct.sendRequest(direct.newRequest(http.MethodGet, target, "")).body
	proxied.waitForResponse(target, isFromBlocks)

	altered := proxied.newRequest(http.MethodGet, target, "")
	altered.URL.RawQuery += "&max-keys=5"
	for _, test := range []struct {
		name           string
		request        *http.Request
		expectedStatus int
		expectedText   string
	}{
		{"altered query", altered, http.StatusForbidden, "SignatureDoesNotMatch"},
		{"corrupted token", proxied.newRequest(http.MethodGet, target+"A", ""), http.StatusBadRequest, "InvalidArgument"},
		{"forced walk", proxied.newRequest(http.MethodGet, target, "", "X-Shardwalk-List-Mode", "walk"), http.StatusOK, expectedPage},
		{"download with a marker", proxied.newRequest(http.MethodGet, "/large?marker=a", ""), http.StatusOK, string(content)},
		{"write", proxied.newRequest(http.MethodPut, "/0", "content"), http.StatusOK, ""},
	} {
		for range 8 {
			direct.expectEqual("page before the "+test.name, expectedPage, proxied.sendRequest(proxied.newRequest(http.MethodGet, target, "")).body)
		}
		response := proxied.sendRequest(test.request)
		if response.statusCode != test.expectedStatus || !strings.Contains(response.body, test.expectedText) || response.header.Get(proxy.RouteHeader) != proxy.RouteForwarded {
			t.Errorf("%s: expected a forwarded %d, actual %d, %v, %.300q", test.name, test.expectedStatus, response.statusCode, response.header, response.body)
		}
	}
}
