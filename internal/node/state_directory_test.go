package node

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"shardwalk/internal/config"
	"shardwalk/internal/disk"
)

func TestStateInTheCacheDirectoryIsLogged(t *testing.T) {
	var log bytes.Buffer
	var s server
	s.Cluster, s.Logger = &config.Cluster{Nodes: []config.Node{{CacheDir: "/cache"}}}, slog.New(slog.NewTextHandler(&log, nil))
	s.StateDirectory = t.TempDir()
	if actual := s.getStateDirectory(); actual != s.StateDirectory || log.Len() > 0 {
		t.Errorf("writable directory: actual %s, log %q", actual, &log)
	}
	s.StateDirectory = filepath.Join(os.DevNull, "state")
	if actual := s.getStateDirectory(); actual != "/cache/state" || !strings.Contains(log.String(), actual) {
		t.Errorf("unwritable directory: actual %s, log %q", actual, &log)
	}
}

func TestStateInTheCacheDirectoryOutlastsANewStateDirectory(t *testing.T) {
	var s server
	s.Cluster, s.Logger = &config.Cluster{Nodes: []config.Node{{CacheDir: t.TempDir()}}}, slog.New(slog.DiscardHandler)
	s.StateDirectory = t.TempDir()
	for _, expected := range []string{filepath.Join(s.Cluster.Nodes[0].CacheDir, "state"), s.StateDirectory} {
		if err := errors.Join(os.MkdirAll(expected, 0o700), os.WriteFile(filepath.Join(expected, "revocations.json"), nil, 0o600)); err != nil {
			t.Fatal(err)
		}
		if actual := s.getStateDirectory(); actual != expected {
			t.Errorf("expected %s, actual %s", expected, actual)
		}
	}
}

func TestRenamedNodeKeepsItsStateDirectory(t *testing.T) {
	for _, test := range []struct {
		name string
		// diskPaths has the path that each existing directory has recorded.
		diskPaths      map[string]string
		expectedSource string
		expectsError   bool
	}{
		{name: "first start"},
		{name: "former name", diskPaths: map[string]string{"former": "/disk2", "copy": "/other", "peer": "/disk1"}, expectedSource: "former"},
		{name: "directories of other nodes", diskPaths: map[string]string{"copy": "/other", "peer": "/disk1"}},
		{name: "own directory", diskPaths: map[string]string{"former": "/disk1", "current": "/disk1"}, expectedSource: "current"},
		{name: "two former names", diskPaths: map[string]string{"first": "/disk1", "second": "/disk1"}, expectsError: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			parent := filepath.Join(t.TempDir(), "state")
			for name, diskPath := range test.diskPaths {
				directory := filepath.Join(parent, name)
				if err := errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(disk.GetMountRecordPath(directory, diskPath), nil, 0o600),
					os.WriteFile(filepath.Join(directory, "revocations.json"), []byte(name), 0o600)); err != nil {
					t.Fatal(err)
				}
			}
			var s server
			s.Cluster = &config.Cluster{Nodes: []config.Node{{Name: "current", Disks: []string{"/disk1", "/disk2"}}, {Name: "peer"}}}
			s.Logger, s.StateDirectory = slog.New(slog.DiscardHandler), filepath.Join(parent, "current")
			err := s.adoptFormerStateDirectory()
			source, _ := os.ReadFile(filepath.Join(s.StateDirectory, "revocations.json"))
			if string(source) != test.expectedSource || (err != nil) != test.expectsError {
				t.Errorf("expected the state of %q, actual that of %q, error %v", test.expectedSource, source, err)
			}
		})
	}
}
