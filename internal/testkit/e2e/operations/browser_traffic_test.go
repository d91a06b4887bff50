//go:build browser

package operations

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"shardwalk/internal/admin"
	"shardwalk/internal/s3/s3client"
)

// renderScript shows the cluster's status after a change to it, and returns the document before the next poll replaces it.
const renderScript = `{ const status = structuredClone(window.realStatus); %s; renderStatus(status); document.querySelector("header").outerHTML + document.querySelector("main").outerHTML }`

func TestBrowserDescribesTrafficAndMoves(t *testing.T) {
	_, client := startSmallCluster(t)
	link, err := (&admin.Client{S3: client}).CreatePageLink(t.Context(), time.Hour)
	requireNoError(t, err)
	tab := openPage(t, link)
	waitUntil(t, func() error {
		_, err := client.Fetch(t.Context(), s3client.Request{Method: http.MethodGet, Path: "/" + testBucket})
		if !evaluateScript[bool](tab, t, `document.getElementById("busiest-key").textContent.startsWith("Busiest: root key (")`) {
			return fmt.Errorf("the page does not name the busiest key; the listing returned %v", err)
		}
		return nil
	})
	saveScreenshot(tab, t, "-traffic")

	evaluateScript[bool](tab, t, `fetch(location.href, {headers: {Accept: "application/json"}}).then((response) => response.json()).then((status) => { window.realStatus = status }); true`)
	waitForCondition(tab, t, "window.realStatus !== undefined")
	for change, expected := range map[string][]string{
		`Object.assign(status.listing, {pages_per_second: 0, proxied_pages_per_second: 5000})`: {`id="hit-rate">at the proxies<`, "5,000 from proxies"},
		`status.listing.fallbacks_per_second = 12`:                                             {`class="failing">12 fallbacks a second<`},
		`status.overload = {access_key: "KEY", description: "import", delayed: 7, refused: 3}`: {`role="alert">The cluster is overloaded by import (KEY): 7 requests`},
		`status.move = {stage: "copying", copied_fraction: 0.25}`:                              {`aria-label="Copied data" value="0.25">`},
		`status.move = {stage: "deleting", copied_fraction: 1}`:                                {`aria-label="Copied data">`},
		`status.sets[0].switching = true; status.nodes.forEach((node) => node.ready = false)`:  {"4 of 4 nodes running (4 not fully healed)", `class="tolerance">switching<`},
	} {
		assertContains(t, evaluateScript[string](tab, t, fmt.Sprintf(renderScript, change)), expected...)
	}
}
