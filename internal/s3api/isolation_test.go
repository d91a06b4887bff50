package s3api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/s3/usage"
	"shardwalk/internal/s3api/admission"
)

// queueRequests leaves requestCount requests for byteCount bytes running or waiting.
func queueRequests(t *testing.T, pool *admission.Pool, r *request, requestCount int, byteCount int64) {
	for range requestCount {
		go func() { _, _ = r.waitForSlot(t.Context(), pool, byteCount, true) }()
		synctest.Wait()
	}
}

func TestSmallRequestPassesTheBlockedRequestsOfOtherKeys(t *testing.T) {
	const largeBytes, mediumBytes, smallBytes = 64 << 20, 6 << 20, 3 << 20
	for name, occupy := range map[string]func(*testing.T, *admission.Pool){
		"batches of the same key": func(t *testing.T, pool *admission.Pool) {
			queueRequests(t, pool, newAdmissionRequest("first", ""), 3, largeBytes)
			queueRequests(t, pool, newAdmissionRequest("first", deleteObjectsName), 3, largeBytes)
		},
		"two keys": func(t *testing.T, pool *admission.Pool) {
			queueRequests(t, pool, newAdmissionRequest("first", ""), 3, largeBytes)
			queueRequests(t, pool, newAdmissionRequest("second", ""), 3, largeBytes)
		},
		"keys in the reserve": func(t *testing.T, pool *admission.Pool) {
			for index := range 8 {
				queueRequests(t, pool, newAdmissionRequest(fmt.Sprint("key", index), ""), 40, mediumBytes)
			}
		},
		"more than the capacity": func(t *testing.T, pool *admission.Pool) {
			queueRequests(t, pool, newAdmissionRequest("first", ""), 2, 2*pool.CapacityBytes)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			pool, start := newTestHandler(512, nil).documents, time.Now()
			occupy(t, pool)
			if _, err := newAdmissionRequest("small", deleteObjectsName).waitForSlot(t.Context(), pool, smallBytes, true); err != nil || time.Since(start) != 0 {
				t.Errorf("%s: the request waited for %v, error %v", name, time.Since(start), err)
			}
		})
	}
}

func TestRequestsThatPassDoNotStarveALargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newTestHandler(512, nil).documents
		first, _ := newAdmissionRequest("first", "").waitForSlot(t.Context(), pool, pool.CapacityBytes, true)
		time.AfterFunc(time.Second, first.Release)
		time.AfterFunc(time.Second/2, func() { queueRequests(t, pool, newAdmissionRequest("small", ""), 4, 1<<20) })
		if _, err := newAdmissionRequest("large", "").waitForSlot(t.Context(), pool, 2*pool.CapacityBytes, true); err != nil {
			t.Error(err)
		}
	})
}

func TestSmallListingNeedsNoMemoryOfAFullPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &modelNode{T: t}
		node.handler = newTestHandler(512, func(r *request) error {
			return node.handler.limitResponse(func(r *request) error {
				return r.writeBody(http.StatusOK, make([]byte, map[string]int{"writer": 3 << 20}[r.identity.AccessKeyID]))
			})(r)
		})
		node.measureSlowest(1, "writer", http.MethodGet, "/bucket")
		for index := range 20 {
			fillPool(t, node.handler.responses, fmt.Sprint("key", index), responseFactor*initialResponseSize)
		}
		if slowest := node.measureSlowest(8, "reader", http.MethodGet, "/bucket"); slowest != 0 {
			t.Errorf("the listing waited for %v", slowest)
		}
		if statusCode, _ := node.sendRequest(t.Context(), "writer", http.MethodGet, "/bucket?max-keys=999"); statusCode != http.StatusServiceUnavailable {
			t.Errorf("a large page without memory got status %d", statusCode)
		}
	})
}

// newLimitedHandler has the key "limited", which may use 100 long prefixes of "bucket".
func newLimitedHandler(serve func(*request) error) *Handler {
	var scopes []sigv4.Scope
	for index := range 100 {
		scopes = append(scopes, sigv4.Scope{Prefix: fmt.Sprintf("%070d/", index), Access: sigv4.ReadWriteDelete})
	}
	handler := newTestHandler(1, serve)
	handler.options.Verifier = sigv4.NewVerifier(sigv4.Options{Keys: sigv4.StaticKeys{
		"limited": {Secret: testSecret, Permissions: sigv4.Permissions{Buckets: map[string][]sigv4.Scope{"bucket": scopes}}},
	}})
	return handler
}

func TestLifecycleRulesNeedAGrantOnTheWholeBucket(t *testing.T) {
	handler, response := newLimitedHandler(func(r *request) error { return r.writeBody(http.StatusOK, nil) }), httptest.NewRecorder()
	if handler.ServeHTTP(response, signRequest(t, httptest.NewRequest(http.MethodGet, "/bucket?lifecycle", nil), "limited")); response.Code != http.StatusForbidden {
		t.Errorf("expected status 403, actual %d", response.Code)
	}
}

func TestRefusedBatchDeleteHasASmallResponse(t *testing.T) {
	for _, objects := range []string{
		strings.Repeat("<Object><Key>k</Key></Object>", maxDeleteKeyCount), "<Object><Key>" + strings.Repeat(`"`, 1<<20) + "</Key></Object>",
	} {
		var handler *Handler
		handler, response := newLimitedHandler(func(r *request) error { return handler.deleteObjects(r) }), httptest.NewRecorder()
		handler.ServeHTTP(response, signRequest(t, httptest.NewRequest(http.MethodPost, "/bucket?delete", strings.NewReader("<Delete>"+objects+"</Delete>")), "limited"))
		if response.Code != http.StatusOK || response.Body.Len() > 512<<10 {
			t.Errorf("a request of %d bytes got status %d with %d bytes", len(objects), response.Code, response.Body.Len())
		}
	}
}

func TestOverrideWithAControlCharacterIsRefused(t *testing.T) {
	handler := newTestHandler(1, func(r *request) error { return r.writeBody(http.StatusOK, nil) })
	for value, expectedStatus := range map[string]int{"a%09%C3%A9": 200, "%00": 400, "%1B": 400, "%7F": 400, "a%0D%0Ab": 400} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, signRequest(t, httptest.NewRequest(http.MethodGet, "/bucket/key?response-content-disposition="+value, nil), "admin"))
		if response.Code != expectedStatus {
			t.Errorf("%s: expected status %d, actual %d", value, expectedStatus, response.Code)
		}
	}
}

func TestUnsignedUsageIsNotCounted(t *testing.T) {
	handler := newTestHandler(1, func(r *request) error { return r.writeBody(http.StatusOK, nil) })
	request := signRequest(t, httptest.NewRequest(http.MethodGet, "/bucket/key", nil), "admin")
	request.Header.Set(usage.ProxyHeader, "40,1000,0")
	handler.ServeHTTP(httptest.NewRecorder(), request)
	for account, counts := range handler.options.Usage.GetCounts() {
		if counts.Requests != 1 {
			t.Errorf("%+v has %d requests", account, counts.Requests)
		}
	}
}

func TestDocumentWithMoreControlCharactersThanAnyKeysIsNotSubstituted(t *testing.T) {
	if _, err := parseDeleteRequest([]byte("<Delete><Object><Key>" + strings.Repeat("\x01", maxDeleteKeyCount*maxKeyBytes+1) + "</Key></Object></Delete>")); err == nil {
		t.Error("expected MalformedXML")
	}
}
