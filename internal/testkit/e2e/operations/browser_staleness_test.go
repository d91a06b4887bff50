//go:build browser

package operations

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/admin"
)

// heldPage is a status page behind a relay that holds each answer until the test releases it.
type heldPage struct {
	tab context.Context
	// answers receives a channel for each held answer. Closing that channel delivers the answer.
	answers chan chan struct{}
}

func openHeldPage(t *testing.T) *heldPage {
	_, client := startSmallCluster(t)
	link, err := (&admin.Client{S3: client}).CreatePageLink(t.Context(), time.Hour)
	requireNoError(t, err)
	target, err := url.Parse(client.Endpoint())
	requireNoError(t, err)
	page := &heldPage{answers: make(chan chan struct{}, 100)}
	relay := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(target) },
		ModifyResponse: func(response *http.Response) error {
			if response.Request.Header.Get("Accept") == "application/json" {
				release := make(chan struct{})
				page.answers <- release
				select {
				case <-release:
				case <-response.Request.Context().Done():
				}
			}
			return nil
		},
	})
	t.Cleanup(relay.Close)
	page.tab = openPage(t, strings.Replace(link, client.Endpoint(), relay.URL, 1))
	return page
}

func (p *heldPage) waitForAnswer(t *testing.T) chan struct{} {
	select {
	case release := <-p.answers:
		return release
	case <-p.tab.Done():
		t.Fatal("the page sends no further request")
		return nil
	}
}

// deliverUntilHealthy delivers held and further answers until the page is healthy, and returns the next one.
func (p *heldPage) deliverUntilHealthy(t *testing.T, held chan struct{}) chan struct{} {
	for {
		close(held)
		if held = p.waitForAnswer(t); p.getHealth(t) == "healthy" {
			return held
		}
	}
}

func (p *heldPage) getHealth(t *testing.T) string {
	return evaluateScript[string](p.tab, t, `document.getElementById("health").textContent`)
}

func TestBrowserStaysStaleAfterALateAnswer(t *testing.T) {
	page := openHeldPage(t)
	held := page.deliverUntilHealthy(t, page.waitForAnswer(t))
	deliverLateAnswer := func(cause string) {
		close(held)
		// The page sends its next request only after it has handled the answer.
		if held = page.waitForAnswer(t); page.getHealth(t) != "stale" {
			t.Errorf("%s: expected a stale page after the late answer, actual %q", cause, page.getHealth(t))
		}
		held = page.deliverUntilHealthy(t, held)
	}
	time.Sleep(5 * time.Second)
	waitForElement(page.tab, t, "#error")
	deliverLateAnswer("a slow network")

	// While a computer sleeps, only its wall clock advances.
	evaluateScript[bool](page.tab, t, `{ const getTime = Date.now; Date.now = () => getTime() + 60000; document.dispatchEvent(new Event("visibilitychange")); } true`)
	if actual := page.getHealth(t); actual != "stale" {
		t.Errorf("expected a stale page after a sleep, actual %q", actual)
	}
	deliverLateAnswer("a sleep")
}
