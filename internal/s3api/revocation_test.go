package s3api

import (
	"context"
	"crypto/md5"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/store/object"
)

// expiringKeys returns keys that are valid for a second.
type expiringKeys struct{ sigv4.StaticKeys }

func (k expiringKeys) LookupKey(ctx context.Context, accessKeyID string) (sigv4.Key, error) {
	key, err := k.StaticKeys.LookupKey(ctx, accessKeyID)
	key.ValidUntil = time.Now().Add(time.Second)
	return key, err
}

func TestRequestInProgressEndsWithItsAccessKey(t *testing.T) {
	finishBody := func(body object.Body) error {
		content, _ := io.ReadAll(body.Reader)
		_, err := body.Finish(md5.Sum(content))
		return err
	}
	steps := map[string]func(*Handler, *request) error{
		"upload": func(_ *Handler, r *request) error {
			body, err := r.openContent(nil)
			if err != nil {
				return err
			}
			return finishBody(body)
		},
		"copy": func(_ *Handler, r *request) error { return finishBody(r.newChecksummedBody(http.NoBody, 0, nil)) },
		"document": func(h *Handler, r *request) error {
			_, err := h.readDocument(r, checksumClaim{}, 0)
			return err
		},
		"batch key": func(h *Handler, r *request) error { return h.deleteBatchKey(r.ctx, r, &deleteTarget{Key: "key"}) },
	}
	for change, apply := range map[string]func(sigv4.StaticKeys){
		"none":       func(sigv4.StaticKeys) {},
		"revocation": func(keys sigv4.StaticKeys) { clear(keys) },
		"rotation":   func(keys sigv4.StaticKeys) { keys["admin"] = sigv4.Key{Secret: "other"} },
	} {
		for name, step := range steps {
			if name == "batch key" && change == "none" {
				continue // The handler has no store.
			}
			synctest.Test(t, func(t *testing.T) {
				keys := sigv4.StaticKeys{"admin": {Secret: testSecret, Permissions: sigv4.Permissions{Admin: true}}}
				var handler *Handler
				handler = newTestHandler(1, func(r *request) error {
					r.releaseSlots()
					apply(keys)
					time.Sleep(time.Second)
					return step(handler, r)
				})
				handler.options.Verifier = sigv4.NewVerifier(sigv4.Options{Keys: expiringKeys{keys}})
				response, expected := httptest.NewRecorder(), http.StatusForbidden
				handler.ServeHTTP(response, signRequest(t, httptest.NewRequest(http.MethodPut, "/bucket/key", strings.NewReader("body")), "admin"))
				if change == "none" {
					expected = http.StatusOK
				}
				if response.Code != expected {
					t.Errorf("%s, change=%s: expected status %d, actual %d %s", name, change, expected, response.Code, response.Body)
				}
			})
		}
	}
}

func TestCommitCheckRefusesOnlyARequestWithoutAnEffect(t *testing.T) {
	for hasCommitted, expectedStatus := range map[bool]int{false: http.StatusForbidden, true: http.StatusServiceUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			cluster := disktest.NewCluster(t, disktest.Options{SetSize: 4, Parity: 1})
			client, keys := quorum.NewClient(cluster.Layout, cluster.Client, time.Now), sigv4.StaticKeys{"admin": {Secret: testSecret, Permissions: sigv4.Permissions{Admin: true}}}
			commit := func(r *request) error {
				_, err := client.WriteRecord(r.ctx, quorum.Target{Key: record.NewKey(record.SpaceAccessKey, 0, "name")}, record.KindTombstone, nil)
				return err
			}
			handler := newTestHandler(1, func(r *request) error {
				if hasCommitted && commit(r) != nil {
					t.Error("a valid key could not commit")
				}
				clear(keys)
				time.Sleep(time.Second)
				return commit(r)
			})
			handler.options.Verifier = sigv4.NewVerifier(sigv4.Options{Keys: expiringKeys{keys}})
			response := httptest.NewRecorder()
			if handler.ServeHTTP(response, signRequest(t, httptest.NewRequest(http.MethodDelete, "/bucket/key", nil), "admin")); response.Code != expectedStatus {
				t.Errorf("hasCommitted=%t: expected status %d, actual %d %s", hasCommitted, expectedStatus, response.Code, response.Body)
			}
		})
	}
}
