package inventory

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/system/atomicfile"
)

const (
	// scopeMetadataKey names the scope record in the footer of a Parquet manifest.
	scopeMetadataKey    = "shardwalk.scope"
	scopeRecordVersion  = 2
	maxScopeRecordBytes = 4 << 20
)

// keySummary identifies a set of keys, in any format, text encoding and compression.
type keySummary struct {
	ObjectCount int `json:"objects"`
	// KeyDigest is the sum of the keys' XXH3 hashes, so that runs of keys can be hashed concurrently.
	KeyDigest uint64 `json:"key_digest,string"`
	// ETagDigest is the sum of the ETags' XXH3 hashes, each times the odd hash of its key. It tells the rows of one
	// pass from those of another with the same keys, to which the changes of the first do not apply.
	ETagDigest uint64 `json:"etag_digest,string,omitzero"`
}

func (s *keySummary) addEntry(entry *Entry) {
	keyHash := xxh3.Hash(entry.Key)
	s.addSummary(keySummary{1, keyHash, xxh3.Hash(entry.ETag) * (keyHash | 1)})
}

func (s *keySummary) addSummary(other keySummary) {
	s.ObjectCount += other.ObjectCount
	s.KeyDigest += other.KeyDigest
	s.ETagDigest += other.ETagDigest
}

// scopeRecord states what a complete listing covered. It applies to a manifest only if the
// manifest's keys match its summary: tools copy a Parquet footer's metadata to a subset of the rows,
// and a scope file outlives the replacement of its manifest.
type scopeRecord struct {
	Version int `json:"version"`
	Location
	bucketOrigin
	Filter Filter `json:"filter,omitzero"`
	keySummary
	// The next fields are those of PassEnd. Records of release 0.3.2 and before lack them.
	StartedAt       time.Time       `json:"started_at,omitzero"`
	IsExact         bool            `json:"exact"`
	Reason          string          `json:"reason,omitempty"`
	ChangeCount     int             `json:"changed_keys,omitzero"`
	RemovedVersions removedVersions `json:"removed_versions,omitzero"`
	// NeedsChanges means that the rows are incomplete without the changes. Release 0.4.0 did not record whether it had applied them.
	NeedsChanges bool `json:"needs_changes,omitzero"`
	// Replaced describes the scope file that this one has replaced, if that had NeedsChanges. Its rows may still be in use.
	Replaced passSummary `json:"replaced,omitzero"`
}

// encodeScopeRecord returns the record of the latest scan, without its changes.
func (s *Source) encodeScopeRecord(keys keySummary) ([]byte, error) {
	if s.end.ChangeCount == 0 {
		keys.ETagDigest = 0 // A resumed manifest may lack that of its first part.
	}
	return json.Marshal(scopeRecord{scopeRecordVersion, s.Location, s.origin, s.Filter, keys, s.end.StartedAt, s.end.IsExact, s.end.Reason, s.end.ChangeCount,
		s.end.removedVersions, !s.AppliesChanges && s.end.ChangeCount > 0, s.replaced})
}

// decodeScopeRecord refuses an unknown field, which could narrow the scope. It passes the record's changes to end.
func decodeScopeRecord(input io.Reader, end *PassEnd) (*scopeRecord, error) {
	members, err := splitScopeDocument(input, end)
	if err != nil {
		return nil, err
	}
	var record scopeRecord
	decoder := json.NewDecoder(bytes.NewReader(members))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&record); err != nil {
		return nil, err
	}
	if record.Version < 1 || record.Version > scopeRecordVersion {
		return nil, fmt.Errorf("expected version 1 to %d, actual %d", scopeRecordVersion, record.Version)
	}
	record.Filter.hasVersion1Patterns = record.Version == 1
	if record.Version > 1 {
		if err := record.Filter.Validate(); err != nil {
			return nil, err
		}
	}
	return &record, nil
}

// getScopePath returns the path of the file with the scope record of a manifest in a line format.
// Any line or column in the manifest itself would break its other readers (journal/decisions/tools/manifest-scope.md).
// The leading dot keeps the file out of their globs.
func getScopePath(manifestPath string) string {
	directory, name := filepath.Split(manifestPath)
	return directory + "." + strings.TrimSuffix(name, ".gz") + ".scope"
}

// writeScopeFile gives the record the permissions of the rows, which are at rowsPath so far.
func (s *Source) writeScopeFile(manifestPath, rowsPath string, keys keySummary) error {
	info, err := os.Stat(rowsPath)
	if err != nil {
		return err
	}
	return atomicfile.ReplaceWith(getScopePath(manifestPath), info.Mode().Perm(), func(output io.Writer) error { return s.WriteScope(output, Position{keySummary: keys}) })
}

// WriteScope writes the scope record of the manifest that ended at position, with the keys that changed during its pass.
func (s *Source) WriteScope(output io.Writer, position Position) error {
	record, err := s.encodeScopeRecord(position.keySummary)
	if err != nil {
		return err
	}
	return writeScopeDocument(output, record, s.end)
}

// readScopeFile returns nil if the manifest has no scope file.
func readScopeFile(path string, manifest *os.File, end *PassEnd) (*scopeRecord, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	record, decodeErr := decodeScopeRecord(file, end)
	info, statErr := file.Stat()
	manifestInfo, manifestStatErr := manifest.Stat()
	if err := cmp.Or(decodeErr, statErr, manifestStatErr); err != nil {
		return nil, err
	}
	// The redirected output of a failed command would match the record of an earlier listing without keys.
	if record.ObjectCount == 0 && manifestInfo.ModTime().After(info.ModTime()) {
		return nil, errors.New("the record describes an earlier listing without keys")
	}
	return record, nil
}

func removeScopeFile(manifestPath string) error {
	if err := os.Remove(getScopePath(manifestPath)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// findRedirectionTarget returns the path of output if it is an empty regular file, as after "> FILE".
func findRedirectionTarget(output io.Writer) (path string, found bool) {
	file, isFile := output.(*os.File)
	if !isFile {
		return "", false
	}
	path, err := filepath.EvalSymlinks(file.Name())
	if err != nil {
		return "", false
	}
	info, err := os.Stat(path)
	return path, err == nil && info.Mode().IsRegular() && info.Size() == 0
}
