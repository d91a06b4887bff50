// Package identity defines what makes a directory a disk of a cluster: the names of its entries, its format version,
// and an identity file with a backup. A read error never makes a directory count as blank.
package identity

import (
	"cmp"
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

// FirstFramedVersion introduced the current files of the journal and the payload log. Later versions add only values that earlier programs misread.
const FirstFramedVersion = 3

// The entries of a disk directory. All start with EntryPrefix.
const (
	EntryPrefix         = "shardwalk-"
	IndexDirectory      = EntryPrefix + "index"
	QuarantineDirectory = EntryPrefix + "index-corrupt"
	ShardDirectory      = EntryPrefix + "shards"
	BallastDirectory    = EntryPrefix + "ballast"
	// SpareBallastDirectory is used while BallastDirectory is unreadable.
	SpareBallastDirectory = EntryPrefix + "ballast-spare"
	FileName              = EntryPrefix + "disk.json"
	BackupFileName        = EntryPrefix + "disk-backup.json"
)

// ErrRefused marks a directory that is not a disk of this node, and is left unchanged.
var ErrRefused = errors.New("directory is refused")

var errDamagedIdentity = errors.New("identity file is damaged")

// Identity is the content of the identity file.
type Identity struct {
	FormatVersion int              `json:"format_version"`
	ClusterID     string           `json:"cluster_id"`
	Pool          int              `json:"pool"`
	Set           layout.SetIndex  `json:"set"`
	Index         layout.DiskIndex `json:"index"`
	Checksum      string           `json:"checksum"`
}

// New returns the identity of the disk id in the current FormatVersion.
func New(clusterID [16]byte, id layout.DiskID) Identity {
	created := Identity{FormatVersion: FormatVersion, ClusterID: hex.EncodeToString(clusterID[:]), Set: id.Set, Index: id.Index}
	created.Checksum = created.ComputeChecksum()
	return created
}

// ComputeChecksum returns the valid value of i.Checksum.
func (i Identity) ComputeChecksum() string {
	return fmt.Sprintf("%016x", xxh3.HashString(fmt.Sprintf("%d %s %d %d %d", i.FormatVersion, i.ClusterID, i.Pool, i.Set, i.Index)))
}

// hasDamagedVersion reports whether the checksum matches under a supported version. An unknown value of the
// version field is then damage, and not another format.
func (i Identity) hasDamagedVersion() bool {
	for i.FormatVersion = 1; i.FormatVersion <= FormatVersion; i.FormatVersion++ {
		if i.Checksum == i.ComputeChecksum() {
			return true
		}
	}
	return false
}

// GetDiskID returns the disk's position in its cluster.
func (i Identity) GetDiskID() layout.DiskID { return layout.DiskID{Set: i.Set, Index: i.Index} }

// Inspection is what a directory holds.
type Inspection struct {
	// Identity is nil for a directory without an intact identity file or foreign entries.
	Identity *Identity
	// HasBothCopies is set if the identity file and its backup are intact and equal.
	HasBothCopies bool
}

// IndexReader returns the identity that the index in the directory path names, or nil if there is no index.
type IndexReader func(fileSystem vfs.FS, path string, clusterID [16]byte) (*Identity, error)

// Inspect reads a directory's identity without changing anything. It calls readIndexIdentity if neither copy is readable.
func Inspect(fileSystem vfs.FS, path string, clusterID [16]byte, readIndexIdentity IndexReader) (Inspection, error) {
	names, err := fileSystem.List(path)
	if err != nil {
		return Inspection{}, fmt.Errorf("list disk directory %s: %w", path, err)
	}
	found, primaryErr := Read(fileSystem, fileSystem.PathJoin(path, FileName))
	backup, backupErr := Read(fileSystem, fileSystem.PathJoin(path, BackupFileName))
	switch {
	case primaryErr == nil:
	case backupErr == nil && !errors.Is(primaryErr, ErrRefused):
		found = backup
	case isIdentityLost(primaryErr) && isIdentityLost(backupErr):
		return Inspection{}, checkBlank(path, names)
	default:
		// A read error may pass, so it never makes a directory blank. Only an intact index stands in for the identity.
		if isReplaceable(primaryErr) && isReplaceable(backupErr) {
			if named, _ := readIndexIdentity(fileSystem, path, clusterID); named != nil {
				named.FormatVersion = FormatVersion // The flushed state may be older than the files.
				return Inspection{Identity: named}, nil
			}
		}
		return Inspection{}, errors.Join(primaryErr, backupErr)
	}
	if expected := hex.EncodeToString(clusterID[:]); found.ClusterID != expected {
		return Inspection{}, fmt.Errorf("%w: %s is a disk of cluster %s, not of this cluster %s", ErrRefused, path, found.ClusterID, expected)
	}
	hasBothCopies := primaryErr == nil && backupErr == nil && found == backup
	if backupErr == nil { // A conversion skips a copy whose lookup fails.
		found.FormatVersion = max(found.FormatVersion, backup.FormatVersion)
	}
	return Inspection{Identity: &found, HasBothCopies: hasBothCopies}, nil
}

func isIdentityLost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamagedIdentity)
}

// isReplaceable reports whether Read has failed for a cause that a new file may not have.
func isReplaceable(err error) bool {
	return isIdentityLost(err) || drive.FindFailedRead(err) != nil && drive.IsDeviceError(err)
}

// listIdentityPaths returns the copies of the identity file, without one whose inode is damaged if the other's is not.
func listIdentityPaths(fileSystem vfs.FS, path string) []string {
	paths := []string{fileSystem.PathJoin(path, FileName), fileSystem.PathJoin(path, BackupFileName)}
	if usablePaths := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return drive.HasDamagedInode(fileSystem, path) }); len(usablePaths) > 0 {
		return usablePaths
	}
	return paths
}

func checkBlank(path string, names []string) error {
	for _, name := range names {
		if !strings.HasPrefix(name, EntryPrefix) && name != "lost+found" {
			return fmt.Errorf("%w: %s has no %s and is not empty: it contains %q", ErrRefused, path, FileName, name)
		}
	}
	return nil
}

// Read reads one copy of the identity file. The error wraps ErrRefused for a later format version.
func Read(fileSystem vfs.FS, path string) (Identity, error) {
	const maxIdentitySize = 64 << 10
	var found Identity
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
	if err != nil || found.Checksum != found.ComputeChecksum() {
		return found, fmt.Errorf("%w: %s", errDamagedIdentity, path)
	}
	return found, nil
}

func (i Identity) encode() ([]byte, error) {
	content, err := json.MarshalIndent(i, "", "  ")
	return append(content, '\n'), err
}

// Write atomically replaces both copies of the identity file.
func Write(fileSystem vfs.FS, path string, written Identity) error {
	content, err := written.encode()
	if err != nil {
		return err
	}
	temporaryPath := fileSystem.PathJoin(path, FileName+".tmp")
	for _, filePath := range listIdentityPaths(fileSystem, path) {
		file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = file.Write(slices.Clone(content)) // A vfs.File may change its argument.
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
		if err := fileSystem.Rename(temporaryPath, filePath); err != nil {
			return err
		}
	}
	return drive.SyncDirectory(fileSystem, path)
}

// Overwrite writes both copies of the identity file in place, which takes no block or inode. It fails unless they
// have the size of written, as in every version. One copy is synced before the other changes, so a torn write leaves one intact.
func Overwrite(fileSystem vfs.FS, path string, written Identity) error {
	content, err := written.encode()
	if err != nil {
		return err
	}
	for _, filePath := range listIdentityPaths(fileSystem, path) {
		if info, err := fileSystem.Stat(filePath); err != nil || info.Size() != int64(len(content)) {
			return cmp.Or(err, errDamagedIdentity)
		}
		file, err := fileSystem.OpenReadWrite(filePath, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = file.WriteAt(content, 0)
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return drive.SyncDirectory(fileSystem, path) // Write may have renamed the first copy.
}
