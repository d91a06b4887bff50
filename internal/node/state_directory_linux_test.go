package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"shardwalk/internal/config"
	"shardwalk/internal/testkit/mounttest"
)

func TestOnlyAnEmptyReadOnlyStateDirectoryIsBypassed(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		var s server
		s.Cluster, s.Logger = &config.Cluster{Nodes: []config.Node{{CacheDir: "/cache"}}}, slog.New(slog.DiscardHandler)
		for _, hasRecord := range []bool{false, true} {
			s.StateDirectory = t.TempDir()
			expected := "/cache/state"
			if hasRecord {
				expected = s.StateDirectory
				if err := os.WriteFile(filepath.Join(expected, "revocations.json"), nil, 0o600); err != nil {
					t.Fatal(err)
				}
			}
			mounttest.Mount(t, s.StateDirectory, "--bind", "--read-only", s.StateDirectory)
			if actual := s.getStateDirectory(); actual != expected {
				t.Errorf("hasRecord=%t: expected %s, actual %s", hasRecord, expected, actual)
			}
		}
	})
}

func TestRenumberedGatewayStartsWithAReadOnlyStateDirectory(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		for _, hasRevocations := range []bool{false, true} {
			parent, gateway := t.TempDir(), config.Node{Name: "gateway", CacheDir: "/cache"}
			if path := openRevocationFile(t, parent, 1, config.Node{Name: "deleted"}, gateway); hasRevocations {
				writeFile(t, path, oneRevocation)
			}
			mounttest.Mount(t, parent, "--bind", "--read-only", parent)
			if actual := openRevocationFile(t, parent, 0, gateway); actual != "/cache/state/revocations.json" {
				t.Errorf("hasRevocations=%t: expected a file in the cache directory, actual %s", hasRevocations, actual)
			}
		}
	})
}

func TestRenamedGatewayStartsWithAReadOnlyStateDirectory(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		parent := t.TempDir()
		writeFile(t, openRevocationFile(t, parent, 0, config.Node{Name: "former", CacheDir: "/cache"}), oneRevocation)
		mounttest.Mount(t, parent, "--bind", "--read-only", parent)
		if actual := openRevocationFile(t, parent, 0, config.Node{Name: "current", CacheDir: "/cache"}); actual != "/cache/state/revocations.json" {
			t.Errorf("expected a file in the cache directory, actual %s", actual)
		}
	})
}
