package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"shardwalk/internal/system/atomicfile"
)

const clusterFileMode = 0o644

// CreateFiles validates f, generates secrets and writes both files. It never replaces an existing file.
// prepare runs after validation and before anything is written.
func (f *File) CreateFiles(path string, prepare func(*Cluster) error) (*Cluster, error) {
	cluster, err := f.Resolve(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	f.LayoutChecksum = cluster.ComputeLayoutChecksum()
	for _, target := range []string{path, cluster.SecretsFile} {
		if _, err := os.Lstat(target); err == nil {
			return nil, fmt.Errorf("%s already exists, and replacing it would make its cluster's data unreadable: use another directory", target)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	if err := prepare(cluster); err != nil {
		return nil, err
	}
	if err := atomicfile.Create(cluster.SecretsFile, GenerateSecrets().FormatFile(), SecretsFileMode); err != nil {
		return nil, err
	}
	return cluster, atomicfile.Create(path, f.Format(), clusterFileMode)
}

// ReplaceFile writes f to path. Comments that a user added are lost.
func (f *File) ReplaceFile(path string) error {
	return atomicfile.Replace(path, f.Format(), clusterFileMode)
}
