package accesskey

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/s3/sigv4"
)

var errUnavailable = errors.New("set is unavailable")

type memoryRecords struct {
	mutex         sync.Mutex
	values        map[string][]byte
	readCount     int
	isUnavailable bool
}

func (r *memoryRecords) WriteValue(_ context.Context, name string, value []byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.values[name] = value; value == nil {
		delete(r.values, name)
	}
	return nil
}

func (r *memoryRecords) ReadValues(context.Context) (map[string][]byte, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.readCount++; r.isUnavailable {
		return nil, errUnavailable
	}
	return maps.Clone(r.values), nil
}

type fixture struct {
	records *memoryRecords
	store   *Store
	cache   *Cache
	// key is read-only on "audit" and read-write on "scratch".
	key *Key
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		records := &memoryRecords{values: map[string][]byte{}}
		store, err := NewStore(records, [32]byte{1}, time.Now, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		cache := NewCache(store, "root", "root secret")
		go cache.Run(t.Context())
		key, err := store.AddKey(t.Context(), Grant{ReadOnlyScopes: []string{"audit"}, ReadWriteScopes: []string{"scratch"}})
		if err != nil {
			t.Fatal(err)
		}
		f := &fixture{records, store, cache, key}
		f.assertLookup(t, key.ID, key.Secret, nil)
		test(t, f)
	})
}

func (f *fixture) assertLookup(t *testing.T, id, expectedSecret string, expectedErr error) sigv4.Permissions {
	t.Helper()
	key, err := f.cache.LookupKey(t.Context(), id)
	if key.Secret != expectedSecret || !errors.Is(err, expectedErr) {
		t.Errorf("key %s: expected secret %q and error %v, actual %q and %v", id, expectedSecret, expectedErr, key.Secret, err)
	}
	return key.Permissions
}

func TestKeyLifecycle(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		permissions := f.assertLookup(t, f.key.ID, f.key.Secret, nil)
		if permissions.Allows("audit", "", sigv4.ReadWrite) || !permissions.Allows("audit", "", sigv4.ReadOnly) ||
			!permissions.Allows("scratch", "", sigv4.ReadWrite) || permissions.Allows("other", "", sigv4.ReadOnly) {
			t.Errorf("unexpected permissions %+v", permissions)
		}
		added, err := f.store.AddKey(t.Context(), Grant{IsAdmin: true})
		if err != nil {
			t.Fatal(err)
		}
		f.assertLookup(t, added.ID, added.Secret, nil)

		rotated, err := f.store.RotateKey(t.Context(), f.key.ID)
		if err != nil || rotated.Secret == f.key.Secret {
			t.Fatalf("expected a new secret, error=%v", err)
		}
		time.Sleep(MaxStaleness)
		f.assertLookup(t, f.key.ID, rotated.Secret, nil)

		for range 2 {
			if err := f.store.RevokeKey(t.Context(), f.key.ID); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(MaxStaleness)
		f.assertLookup(t, f.key.ID, "", sigv4.ErrUnknownAccessKey)
		listed, err := f.store.ListKeys(t.Context())
		if err != nil || len(listed) != 1 || listed[0].ID != added.ID || listed[0].Secret != "" {
			t.Errorf("expected only %s, without its secret; actual %+v, error=%v", added.ID, listed, err)
		}
		if err := f.store.RevokeKey(t.Context(), "absent"); !errors.Is(err, ErrNotFound) {
			t.Errorf("expected ErrNotFound, actual %v", err)
		}
	})
}

func TestDelayedRotationDoesNotUndoRevocation(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		if err := f.store.RevokeKey(t.Context(), f.key.ID); err != nil {
			t.Fatal(err)
		}
		if _, err := f.store.writeWithNewSecret(t.Context(), f.key); err != nil {
			t.Fatal(err)
		}
		time.Sleep(MaxStaleness)
		f.assertLookup(t, f.key.ID, "", sigv4.ErrUnknownAccessKey)
	})
}

func TestOnlyRootKeyWorksWithoutQuorum(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.records.isUnavailable = true
		time.Sleep(MaxStaleness)
		f.assertLookup(t, f.key.ID, "", errUnavailable)
		if !f.assertLookup(t, "root", "root secret", nil).Admin {
			t.Error("the root key is not an admin key")
		}
	})
}

func TestUnknownKeysCauseBoundedReads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const lookupCount = 5000
		initialCount, start := f.records.readCount, time.Now()
		var group sync.WaitGroup
		for index := range lookupCount {
			group.Go(func() { f.assertLookup(t, fmt.Sprint("unknown", index), "", sigv4.ErrUnknownAccessKey) })
			time.Sleep(time.Millisecond)
		}
		group.Wait()
		if actual, limit := f.records.readCount-initialCount, int(time.Since(start)/minRefreshInterval)+1; actual > limit {
			t.Errorf("%d lookups caused %d reads, expected at most %d", lookupCount, actual, limit)
		}
	})
}

func TestRecordsAreEncryptedAndBoundToTheirID(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		value := f.records.values[f.key.ID]
		if bytes.Contains(value, []byte(f.key.Secret)) {
			t.Error("the record contains the secret in plain text")
		}
		f.records.values["copied"] = value
		f.assertLookup(t, "copied", "", sigv4.ErrUnknownAccessKey)
		f.assertLookup(t, f.key.ID, f.key.Secret, nil)
	})
}

func TestInvalidGrantsAreRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, grant := range []Grant{
			{},
			{IsAdmin: true, ReadOnlyScopes: []string{"audit"}},
			{ReadOnlyScopes: []string{"*"}},
			{ReadOnlyScopes: []string{"audit"}, ReadWriteScopes: []string{"audit"}},
			{ReadOnlyScopes: []string{"audit", "audit/"}},
			{ReadOnlyScopes: []string{"audit/p001"}},
			{ReadOnlyScopes: []string{"audit/*/"}},
			{ReadOnlyScopes: []string{"audit/\x1b/"}},
			{ReadOnlyScopes: []string{"s3://audit/p001/"}},
			{IsAdmin: true, DeniesDelete: true},
			{ReadOnlyScopes: []string{"audit"}, ManagesVersions: true},
			{ReadWriteScopes: []string{"audit"}, DeniesDelete: true, ManagesVersions: true},
			{IsAdmin: true, Description: "two\nlines"},
			{IsAdmin: true, Description: "reversed \u202e text"},
		} {
			if _, err := f.store.AddKey(t.Context(), grant); !errors.Is(err, ErrInvalid) {
				t.Errorf("grant %+v: expected ErrInvalid, actual %v", grant, err)
			}
		}
	})
}

func TestLastUseIsStoredRarely(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		initialCount := f.records.readCount
		go f.cache.SaveLastUses(t.Context(), func() map[string]time.Time { return map[string]time.Time{f.key.ID: time.Now(), "root": time.Now()} })
		time.Sleep(3*lastUseResolution + time.Minute)
		synctest.Wait()
		if readCount := f.records.readCount - initialCount; readCount != 4 {
			t.Errorf("expected 4 reads, actual %d", readCount)
		}
		listed, err := f.store.ListKeys(t.Context())
		if err != nil || len(listed) != 1 || time.Since(listed[0].LastUsed) > time.Minute {
			t.Errorf("expected one recently used key, actual %+v, error=%v", listed, err)
		}
	})
}

func TestRotatedSecretWorksAtOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		rotated, err := f.store.RotateKey(t.Context(), f.key.ID)
		if err != nil {
			t.Fatal(err)
		}
		for _, step := range []struct {
			secret  string
			isValid bool
		}{{rotated.Secret, true}, {f.key.Secret, false}} {
			request := httptest.NewRequest(http.MethodGet, "/", nil)
			if err := sigv4.NewSigner(f.key.ID, step.secret, "us-east-1").Sign(request, sigv4.UnsignedPayload, time.Now()); err != nil {
				t.Fatal(err)
			}
			if _, err := sigv4.NewVerifier(sigv4.Options{Keys: f.cache}).Authenticate(request); (err == nil) != step.isValid {
				t.Errorf("expected isValid=%t, actual error %v", step.isValid, err)
			}
		}
	})
}
