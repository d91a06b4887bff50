package accesskey

import (
	"log/slog"
	"maps"
	"path/filepath"
	"testing"
	"time"

	"shardwalk/internal/s3/sigv4"
)

// Another node has seen the change, and restarts after the restore. The fixture's node has no file.
func TestRestoreRevivesNoSecret(t *testing.T) {
	for _, change := range []string{"revocation", "rotation"} {
		t.Run(change, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "state", "revocations.json")
			runWithFixture(t, func(t *testing.T, f *fixture) {
				requireNoError := func(_ any, err error) {
					if t.Helper(); err != nil {
						t.Fatal(err)
					}
				}
				startNode := func() *Store {
					store, err := NewStore(f.records, [32]byte{1}, time.Now, slog.New(slog.DiscardHandler))
					requireNoError(store, err)
					store.OpenRevocationFile(path)
					store.ReapplyRevocations(t.Context())
					return store
				}
				backup, other := maps.Clone(f.records.values), startNode()
				if change == "rotation" {
					requireNoError(other.RotateKey(t.Context(), f.key.ID))
				} else {
					requireNoError(nil, other.RevokeKey(t.Context(), f.key.ID))
				}
				requireNoError(other.ListKeys(t.Context()))

				f.records.values = backup
				time.Sleep(MaxStaleness)
				startNode()
				f.assertLookup(t, f.key.ID, "", sigv4.ErrUnknownAccessKey)
				if change == "rotation" {
					rotated, err := f.store.RotateKey(t.Context(), f.key.ID)
					requireNoError(rotated, err)
					startNode()
					f.assertLookup(t, f.key.ID, rotated.Secret, nil)
				}
			})
		})
	}
}

// The write of the first rotation takes effect only after two later rotations.
func TestConcurrentRotationsDisableNoKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "revocations.json")
	runWithFixture(t, func(t *testing.T, f *fixture) {
		rotateKey := func() *Key {
			time.Sleep(MaxStaleness)
			rotated, err := f.store.RotateKey(t.Context(), f.key.ID)
			if err != nil {
				t.Fatal(err)
			}
			return rotated
		}
		original := maps.Clone(f.records.values)
		delayed, delayedValues := rotateKey(), f.records.values
		f.records.values = original
		f.store.OpenRevocationFile(path)
		rotateKey()
		f.assertLookup(t, f.key.ID, rotateKey().Secret, nil)
		time.Sleep(MaxStaleness)
		f.records.values = delayedValues
		f.assertLookup(t, f.key.ID, delayed.Secret, nil)
	})
}

// Backup 0 has the first secret, and backup 1 the second. Only a rotation between their restores replaces the second.
func TestRestoresOfTwoBackups(t *testing.T) {
	for name, isRotatedBetween := range map[string]bool{"with a rotation": true, "without a rotation": false} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "revocations.json")
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.store.OpenRevocationFile(path)
				rotateKey := func() (secret string) {
					rotated, err := f.store.RotateKey(t.Context(), f.key.ID)
					if err != nil {
						t.Fatal(err)
					}
					time.Sleep(MaxStaleness)
					f.assertLookup(t, f.key.ID, rotated.Secret, nil)
					return rotated.Secret
				}
				restoreBackup := func(backup map[string][]byte) {
					time.Sleep(MaxStaleness)
					f.records.values = backup
					f.store.OpenRevocationFile(path)
				}
				firstBackup := maps.Clone(f.records.values)
				secondSecret := rotateKey()
				secondBackup := maps.Clone(f.records.values)
				restoreBackup(firstBackup)
				f.assertLookup(t, f.key.ID, "", sigv4.ErrUnknownAccessKey)
				if isRotatedBetween {
					rotateKey()
					restoreBackup(secondBackup)
					f.assertLookup(t, f.key.ID, "", sigv4.ErrUnknownAccessKey)
				} else {
					restoreBackup(secondBackup)
					f.assertLookup(t, f.key.ID, secondSecret, nil)
				}
			})
		})
	}
}

// An earlier release has changed the key. The node then only starts, and reads no key for a client.
func TestRestoreRevivesNoSecretFromBeforeAnUpgrade(t *testing.T) {
	for _, change := range []string{"revocation", "rotation"} {
		t.Run(change, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "revocations.json")
			runWithFixture(t, func(t *testing.T, f *fixture) {
				backup := maps.Clone(f.records.values)
				var err error
				if change == "rotation" {
					_, err = f.store.writeWithNewSecret(t.Context(), new(*f.key))
				} else {
					err = f.store.RevokeKey(t.Context(), f.key.ID)
				}
				if err != nil {
					t.Fatal(err)
				}
				f.store.OpenRevocationFile(path)
				f.store.ReapplyRevocations(t.Context())
				f.records.values = backup
				time.Sleep(MaxStaleness)
				f.assertLookup(t, f.key.ID, "", sigv4.ErrUnknownAccessKey)
			})
		})
	}
}
