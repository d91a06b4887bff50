//go:build reproductions

package accesskey

import (
	"errors"
	"log/slog"
	"maps"
	"path/filepath"
	"testing"
	"time"

	"shardwalk/internal/testkit/knownbug"
)

// A key is revoked after the backup. The node of a new machine has an empty state directory.
func TestKnownBugRestoreOntoNewMachinesRevivesARevokedKey(t *testing.T) {
	restoreBackup := func(originalDirectory, restoredDirectory string) (violation error) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			startNode := func(stateDirectory string) *Store {
				store, err := NewStore(f.records, [32]byte{1}, time.Now, slog.New(slog.DiscardHandler))
				if err != nil {
					t.Fatal(err)
				}
				store.OpenRevocationFile(filepath.Join(stateDirectory, "revocations.json"))
				store.ReapplyRevocations(t.Context())
				return store
			}
			backup, original := maps.Clone(f.records.values), startNode(originalDirectory)
			if err := original.RevokeKey(t.Context(), f.key.ID); err != nil {
				t.Fatal(err)
			}
			if _, err := original.ListKeys(t.Context()); err != nil {
				t.Fatal(err)
			}
			f.records.values = backup
			time.Sleep(MaxStaleness)
			startNode(restoredDirectory)
			if key, err := f.cache.LookupKey(t.Context(), f.key.ID); err == nil && key.Secret == f.key.Secret {
				violation = errors.New("the secret of a revoked key is valid after the restore")
			}
		})
		return violation
	}
	stateDirectory := t.TempDir()
	if err := restoreBackup(stateDirectory, stateDirectory); err != nil {
		t.Fatal("with the original state directory:", err)
	}
	knownbug.ReportOutcome(t, "leads-8", restoreBackup(t.TempDir(), t.TempDir()))
}
