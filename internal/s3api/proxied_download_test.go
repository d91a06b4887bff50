package s3api

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/store/object"
)

func TestProxiedDownloadMayStallForLonger(t *testing.T) {
	for credential, isProxied := range map[string]bool{
		"": false, "true": false, sigv4.NewProxyCredential("reader", "other"): false, sigv4.NewProxyCredential("reader", testSecret): true,
	} {
		synctest.Test(t, func(t *testing.T) {
			connection := startPipeServer(t, NewServer(newTestHandler(1, func(r *request) error {
				return r.writeBody(http.StatusOK, make([]byte, 64<<10))
			}))).connect()
			sent := signRequest(t, httptest.NewRequest(http.MethodGet, "/bucket/key", nil), "admin")
			sent.Header.Set(ProxiedHeader, credential)
			if err := sent.Write(connection); err != nil {
				t.Fatal(err)
			}
			time.Sleep(5 * stallTimeout)
			if _, _, err := readResponse(connection); (err == nil) != isProxied {
				t.Errorf("credential=%q: the download ended with error %v", credential, err)
			}
		})
	}
}

func TestContinuationExtendsOnlyItsOwnDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var handler *Handler
		info := new(object.Info)
		handler = newTestHandler(1, func(r *request) error {
			if _, err := handler.selectDownloadRange(r, info); err != nil {
				return err
			}
			return r.writeBody(http.StatusOK, nil)
		})
		send := func(original *http.Request, name, value string, expectedStatus int) (token string) {
			t.Helper()
			request, response := original.Clone(t.Context()), httptest.NewRecorder()
			request.Header.Set(name, value)
			if handler.ServeHTTP(response, request); response.Code != expectedStatus {
				t.Errorf("expected status %d, actual %d %s", expectedStatus, response.Code, response.Body)
			}
			return response.Header().Get(ContinuationHeader)
		}
		download := signRequest(t, httptest.NewRequest(http.MethodGet, "/bucket/key", nil), "admin")
		other := signRequest(t, httptest.NewRequest(http.MethodGet, "/bucket/other", nil), "admin")
		if token := send(download, ProxiedHeader, "true", http.StatusOK); token != "" {
			t.Error("a client without a key has received a continuation")
		}
		direct, credential := download.Clone(t.Context()), sigv4.NewProxyCredential("reader", testSecret)
		download.Header.Set(ProxiedHeader, credential)
		other.Header.Set(ProxiedHeader, credential)
		if token := send(download, "If-None-Match", "*", http.StatusNotModified); token != "" {
			t.Error("a response without content has a continuation")
		}
		token := send(download, ProxiedHeader, credential, http.StatusOK)
		time.Sleep(time.Hour)
		send(direct, ContinuationHeader, token, http.StatusForbidden)
		send(download, ContinuationHeader, "", http.StatusForbidden)
		send(download, ContinuationHeader, token, http.StatusOK)
		send(other, ContinuationHeader, token, http.StatusForbidden)
		info.ModifiedMillis++
		send(download, ContinuationHeader, token, http.StatusPreconditionFailed)
		info.ModifiedMillis--
		time.Sleep(maxContinuationAge)
		send(download, ContinuationHeader, token, http.StatusForbidden)
	})
}

func TestInvalidProxyCredentialIsCheckedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys, handler := sigv4.StaticKeys{"proxy": {Secret: "old"}}, newTestHandler(1, nil)
		handler.options.Verifier = sigv4.NewVerifier(sigv4.Options{Keys: keys})
		isFromProxy := func(secret string) bool {
			return handler.isFromProxy(&request{ctx: t.Context(), http: &http.Request{Header: http.Header{ProxiedHeader: {sigv4.NewProxyCredential("proxy", secret)}}}})
		}
		if isFromProxy("new") {
			t.Error("a wrong secret is accepted")
		}
		keys["proxy"] = sigv4.Key{Secret: "new", Reload: sigv4.StaticKeys{"proxy": {Secret: "rotated"}}.LookupKey}
		if time.Sleep(5 * time.Second); !isFromProxy("new") || !isFromProxy("rotated") {
			t.Error("a secret that has become valid is refused")
		}
		if clear(keys); isFromProxy("new") {
			t.Error("a revoked key is accepted")
		}
	})
}
