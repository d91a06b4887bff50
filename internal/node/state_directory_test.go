package node

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"shardwalk/internal/config"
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
