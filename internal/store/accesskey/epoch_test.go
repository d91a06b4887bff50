package accesskey

import (
	"errors"
	"log/slog"
	"maps"
	"testing"
	"time"

	"shardwalk/internal/s3/sigv4"
)

// A key is revoked after the backup. The node of a new machine has no revocation file, and the epoch of the restore.
func TestRestoreOntoNewMachinesRevivesNoRevokedKey(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		backup := maps.Clone(f.records.values)
		if err := f.store.RevokeKey(t.Context(), f.key.ID); err != nil {
			t.Fatal(err)
		}
		f.records.values = backup
		restored, err := NewStore(f.records, [32]byte{1}, time.Now, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		restored.GetEpoch = func() uint64 { return 7 }
		cache := NewCache(restored, "ROOT", "root secret")
		go cache.Run(t.Context())
		if _, err := cache.LookupKey(t.Context(), f.key.ID); !errors.Is(err, sigv4.ErrUnknownAccessKey) {
			t.Fatalf("after the restore: expected error %v, actual %v", sigv4.ErrUnknownAccessKey, err)
		}
		rotated, err := restored.RotateKey(t.Context(), f.key.ID)
		if err != nil {
			t.Fatal(err)
		}
		if found, err := cache.LookupKey(t.Context(), f.key.ID); err != nil || found.Secret != rotated.Secret {
			t.Errorf("after a rotation: expected the new secret, actual error %v", err)
		}
	})
}
