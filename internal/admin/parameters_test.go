package admin

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/config"
	"shardwalk/internal/s3/sigv4"
)

// The handler has no stores, so a request that passes the check panics.
func TestEveryRouteRefusesParametersThatItWouldIgnore(t *testing.T) {
	handler := NewHandler(Options{
		Cluster: new(config.Cluster), Logger: slog.New(slog.DiscardHandler),
		Verifier: sigv4.NewVerifier(sigv4.Options{Keys: sigv4.StaticKeys{"root": {Secret: "secret", Permissions: sigv4.Permissions{Admin: true}}}}),
	})
	for _, line := range []string{
		"POST " + revokeKeyPath + "?id=A&id=B", "POST " + keysPath + "?read-write=a&manage-versions=True", "POST " + keysPath + "?read-write=a&no-delete",
		"POST " + recoverPath + "?set=0&confirm=1", "POST " + pageLinkPath + "?lifetime=1h&unknown=1", "POST " + pageLinkPath + "?lifetime=1h&lifetime=2h",
		"POST " + dropCachePath + "?X-Amz-Unknown=1", "GET " + PagePath + "?unknown=1", "GET " + profilePath + "heap?unknown=1",
	} {
		method, target, _ := strings.Cut(line, " ")
		request, response := httptest.NewRequest(method, target, nil), httptest.NewRecorder()
		if err := sigv4.NewSigner("root", "secret", config.Region).Sign(request, sigv4.EmptyPayloadHash, time.Now()); err != nil {
			t.Fatal(err)
		}
		if handler.ServeHTTP(response, request); response.Code != http.StatusBadRequest {
			t.Errorf("%s: expected status 400, actual %d", line, response.Code)
		}
	}
}
