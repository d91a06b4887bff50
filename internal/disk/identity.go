package disk

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/drive"
)

// FormatVersion is the version of a disk directory's layout and of its index's keys and values.
// A disk of an earlier version is migrated when it opens. Its identity is rewritten first, so that older programs refuse it.
const FormatVersion = 5

// firstFramedVersion introduced the current files of the journal and the payload log. Later versions add only values that earlier programs misread.
const firstFramedVersion = 3

// The entries of a disk directory. All start with entryPrefix.
const (
	entryPrefix         = "shardwalk-"
	indexDirectory      = entryPrefix + "index"
	quarantineDirectory = entryPrefix + "index-corrupt"
	shardDirectory      = entryPrefix + "shards"
	ballastDirectory    = entryPrefix + "ballast"
	// spareBallastDirectory is used while ballastDirectory is unreadable.
	spareBallastDirectory = entryPrefix + "ballast-spare"
	identityFile          = entryPrefix + "disk.json"
	identityBackupFile    = entryPrefix + "disk-backup.json"
)

// ErrRefused marks a directory that is not a disk of this node, and is left unchanged.
var ErrRefused = errors.New("directory is refused")

var errDamagedIdentity = errors.New("identity file is damaged")

// identity is the content of the identity file.
type identity struct {
	FormatVersion int              `json:"format_version"`
	ClusterID     string           `json:"cluster_id"`
	Pool          int              `json:"pool"`
	Set           layout.SetIndex  `json:"set"`
	Index         layout.DiskIndex `json:"index"`
	Checksum      string           `json:"checksum"`
}

func newIdentity(clusterID [16]byte, id layout.DiskID) identity {
	created := identity{FormatVersion: FormatVersion, ClusterID: hex.EncodeToString(clusterID[:]), Set: id.Set, Index: id.Index}
	created.Checksum = created.computeChecksum()
	return created
}

func (i identity) computeChecksum() string {
	return fmt.Sprintf("%016x", xxh3.HashString(fmt.Sprintf("%d %s %d %d %d", i.FormatVersion, i.ClusterID, i.Pool, i.Set, i.Index)))
}

// hasDamagedVersion reports whether the checksum matches under a supported version. An unknown value of the
// version field is then damage, and not another format.
func (i identity) hasDamagedVersion() bool {
	for i.FormatVersion = 1; i.FormatVersion <= FormatVersion; i.FormatVersion++ {
		if i.Checksum == i.computeChecksum() {
			return true
		}
	}
	return false
}

func (i identity) getDiskID() layout.DiskID { return layout.DiskID{Set: i.Set, Index: i.Index} }

// inspection is what a directory holds.
type inspection struct {
	// identity is nil for a directory without an intact identity file or foreign entries.
	identity *identity
	// hasBothCopies is set if the identity file and its backup are intact and equal.
	hasBothCopies bool
}

// inspectDirectory reads a directory's identity without changing anything.
func inspectDirectory(fileSystem vfs.FS, path string, clusterID [16]byte) (inspection, error) {
	names, err := fileSystem.List(path)
	if err != nil {
		return inspection{}, fmt.Errorf("list disk directory %s: %w", path, err)
	}
	found, primaryErr := readIdentity(fileSystem, fileSystem.PathJoin(path, identityFile))
	backup, backupErr := readIdentity(fileSystem, fileSystem.PathJoin(path, identityBackupFile))
	switch {
	case primaryErr == nil:
	case backupErr == nil && !errors.Is(primaryErr, ErrRefused):
		found = backup
	case isIdentityLost(primaryErr) && isIdentityLost(backupErr):
		return inspection{}, checkBlank(path, names)
	default:
		// A read error may pass, so it never makes a directory blank. Only an intact index stands in for the identity.
		if isReplaceable(primaryErr) && isReplaceable(backupErr) {
			if named, _ := readIndexIdentity(fileSystem, path, clusterID); named != nil {
				named.FormatVersion = FormatVersion // The flushed state may be older than the files.
				return inspection{identity: named}, nil
			}
		}
		return inspection{}, errors.Join(primaryErr, backupErr)
	}
	if expected := hex.EncodeToString(clusterID[:]); found.ClusterID != expected {
		return inspection{}, fmt.Errorf("%w: %s is a disk of cluster %s, not of this cluster %s", ErrRefused, path, found.ClusterID, expected)
	}
	hasBothCopies := primaryErr == nil && backupErr == nil && found == backup
	if backupErr == nil { // A conversion skips a copy whose lookup fails.
		found.FormatVersion = max(found.FormatVersion, backup.FormatVersion)
	}
	return inspection{identity: &found, hasBothCopies: hasBothCopies}, nil
}

func isIdentityLost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamagedIdentity)
}

// isReplaceable reports whether readIdentity has failed for a cause that a new file may not have.
func isReplaceable(err error) bool {
	return isIdentityLost(err) || drive.FindFailedRead(err) != nil && drive.IsDeviceError(err)
}

// listIdentityPaths returns the copies of the identity file, without one whose inode is damaged if the other's is not.
func listIdentityPaths(fileSystem vfs.FS, path string) []string {
	paths := []string{fileSystem.PathJoin(path, identityFile), fileSystem.PathJoin(path, identityBackupFile)}
	if usablePaths := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return drive.HasDamagedInode(fileSystem, path) }); len(usablePaths) > 0 {
		return usablePaths
	}
	return paths
}

func checkBlank(path string, names []string) error {
	for _, name := range names {
		if !strings.HasPrefix(name, entryPrefix) && name != "lost+found" {
			return fmt.Errorf("%w: %s has no %s and is not empty: it contains %q", ErrRefused, path, identityFile, name)
		}
	}
	return nil
}

func readIdentity(fileSystem vfs.FS, path string) (identity, error) {
	const maxIdentitySize = 64 << 10
	var found identity
	file, err := fileSystem.Open(path)
	if err != nil {
		return found, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxIdentitySize))
	if err != nil {
		return found, fmt.Errorf("read %s: %w", path, err)
	}
	err = json.Unmarshal(content, &found)
	if found.FormatVersion > FormatVersion && !found.hasDamagedVersion() {
		return found, fmt.Errorf("%w: %s has disk format version %d, and this program supports versions up to %d", ErrRefused, path, found.FormatVersion, FormatVersion)
	}
	if err != nil || found.Checksum != found.computeChecksum() {
		return found, fmt.Errorf("%w: %s", errDamagedIdentity, path)
	}
	return found, nil
}

func (i identity) encode() ([]byte, error) {
	content, err := json.MarshalIndent(i, "", "  ")
	return append(content, '\n'), err
}

// writeIdentity atomically replaces both copies of the identity file.
func writeIdentity(fileSystem vfs.FS, path string, written identity) error {
	content, err := written.encode()
	if err != nil {
		return err
	}
	temporaryPath := fileSystem.PathJoin(path, identityFile+".tmp")
	for _, filePath := range listIdentityPaths(fileSystem, path) {
		file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = file.Write(content)
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
		if err := fileSystem.Rename(temporaryPath, filePath); err != nil {
			return err
		}
	}
	return drive.SyncDirectory(fileSystem, path)
}
