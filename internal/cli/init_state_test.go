package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"shardwalk/internal/config"
)

func TestInitRefusesACacheDirectoryAroundTheDefaultStateDirectory(t *testing.T) {
	t.Setenv("STATE_DIRECTORY", "")
	cacheDir, diskPath := t.TempDir(), filepath.Join(t.TempDir(), "disk")
	options := initOptions{clusterPath: filepath.Join(cacheDir, config.ClusterFileName), disks: []string{diskPath}, cacheDir: cacheDir, setSize: 1, basePort: config.DefaultS3Port}
	err := initializeCluster(io.Discard, &options, true)
	if _, diskErr := os.Stat(diskPath); err == nil || !strings.Contains(err.Error(), "--state-dir") || diskErr == nil {
		t.Errorf("expected an error that names --state-dir and no formatted disk, actual %v and %v", err, diskErr)
	}
	options.stateDir = t.TempDir()
	if err := initializeCluster(io.Discard, &options, true); err != nil {
		t.Error(err)
	}
}
