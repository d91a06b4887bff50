package disk

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/indexfs"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/payloadlog"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// This file identifies a directory that has lost both identity files. The protocol state in its index names the disk too.

// readIndexIdentity returns the identity of the index in path, or nil if there is no index. It changes nothing.
func readIndexIdentity(fileSystem vfs.FS, path string, clusterID [16]byte) (*identity.Identity, error) {
	indexPath := fileSystem.PathJoin(path, identity.IndexDirectory)
	if _, err := fileSystem.Stat(indexPath); err != nil {
		return nil, drive.IgnoreNotExist(err)
	}
	state, err := readFlushedState(fileSystem, indexPath)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s has no %s, and its index is of unknown origin: %w", path, identity.FileName, err)
	case state.ClusterID != clusterID:
		return nil, fmt.Errorf("%w: %s has the index of a disk of cluster %x, not of this cluster %x", identity.ErrRefused, path, state.ClusterID, clusterID)
	case state.FormatVersion > identity.FormatVersion:
		return nil, fmt.Errorf("%w: %s has disk format version %d, and this program supports versions up to %d", identity.ErrRefused, indexPath, state.FormatVersion, identity.FormatVersion)
	}
	found := identity.New(clusterID, state.Disk)
	found.FormatVersion = max(state.FormatVersion, 1)
	return &found, nil
}

// readFlushedState returns the protocol state of an index without replaying its journal.
func readFlushedState(fileSystem vfs.FS, indexPath string) (state protocolState, err error) {
	err = indexfs.ReadFlushedValue(fileSystem, indexPath, keyspace.GetStateKey(), func(value []byte) error { return json.Unmarshal(value, &state) })
	return state, err
}

// wasIndexOpened is false only if path has no index, or the unused one of an interrupted Format.
func wasIndexOpened(fileSystem vfs.FS, path string) bool {
	indexPath := fileSystem.PathJoin(path, identity.IndexDirectory)
	names, err := fileSystem.List(indexPath)
	if err != nil {
		return drive.IgnoreNotExist(err) != nil
	}
	// The first boot creates a payload file, and its id may be only in the journal.
	state, err := readFlushedState(fileSystem, indexPath)
	return err != nil || state.BootID != 0 || slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, payloadlog.FilePrefix) })
}
