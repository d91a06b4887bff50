package inventory

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/gzip"

	"shardwalk/internal/inventory/parquetread"
)

const (
	gzipMagic    = "\x1f\x8b"
	maxKeyBytes  = 1024
	maxETagBytes = 1024
	// unknownValue is the Size or ModifiedMillis of an entry whose manifest does not state it.
	unknownValue = math.MinInt64
)

// keySpelling says how a tool that converted a manifest between CSV and another line format may have changed its keys.
type keySpelling int

const (
	exactSpelling keySpelling = iota
	mayKeepCSVEscapes
	mayLackCSVEscapes
)

// ManifestFile is the keys under Prefix of a saved manifest in any Format.
type ManifestFile struct {
	Path, Prefix string

	// scope is set before the first entry is visited, and does not change. It is valid only without a scopeErr.
	scope *scopeRecord
	// scopeOrigin names the file or the metadata that holds the record.
	scopeOrigin string
	scopeErr    error
	// end has the changes of scope from the first entry on, and changesErr says why it lacks them.
	end        *PassEnd
	changesErr error
	// keys summarizes the rows once they have been read.
	keys keySummary
	// unverifiedSpelling applies without a valid scope record.
	unverifiedSpelling keySpelling
}

// GetPrefix implements EntryStream.
func (m *ManifestFile) GetPrefix() string { return m.Prefix }

func (m *ManifestFile) getUnverifiedScope() *scopeRecord { return m.scope }

func (m *ManifestFile) getScope() *scopeRecord {
	if m.scopeErr != nil {
		return nil
	}
	return m.scope
}

func (m *ManifestFile) getKeySpelling() keySpelling {
	if m.getScope() != nil {
		return exactSpelling
	}
	return m.unverifiedSpelling
}

// GetScopeError reports, once the manifest has been read, a scope record that is invalid or describes other keys.
func (m *ManifestFile) GetScopeError() error {
	if m.scopeErr == nil {
		return nil
	}
	return fmt.Errorf("manifest %s does not match its scope record: %w; list again, or remove %s if the manifest was replaced or edited on purpose", m.Path, m.scopeErr, m.scopeOrigin)
}

// VisitEntries implements EntryStream.
func (m *ManifestFile) VisitEntries(ctx context.Context, visit func(*Entry) error) error {
	file, err := os.Open(m.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	m.end, m.changesErr = new(PassEnd), nil
	var previousKey, ambiguousKey []byte
	var keys keySummary
	prefix := []byte(m.Prefix)
	err = m.readEntries(file, func(entry *Entry) error {
		if err := entry.normalizeFields(); err != nil {
			return err
		}
		if bytes.Compare(entry.Key, previousKey) <= 0 {
			return fmt.Errorf(`key %q follows %q, but the keys must be unique and sorted by their bytes, as "ls" writes them; S3 Inventory's files are unsorted`, entry.Key, previousKey)
		}
		previousKey = append(previousKey[:0], entry.Key...)
		keys.addEntry(entry)
		// Diff checks the ambiguous keys that it sees, so only those that the prefix hides are left.
		if m.unverifiedSpelling == mayKeepCSVEscapes && entry.Key[0] == '\'' && !bytes.HasPrefix(entry.Key, prefix) {
			if decoded, _ := decodeCSV(string(entry.Key)); strings.HasPrefix(decoded, m.Prefix) {
				ambiguousKey = append(ambiguousKey[:0], entry.Key...)
			}
		}
		if err := ctx.Err(); err != nil || !bytes.HasPrefix(entry.Key, prefix) {
			return err
		}
		return visit(entry)
	})
	// A failure of TMPDIR says nothing about the scope record, which another comparison would apply.
	if err = cmp.Or(m.end.spoolErr, err); err != nil {
		return fmt.Errorf("read manifest %s: %w", m.Path, err)
	}
	if m.scope != nil && (m.scope.ObjectCount != keys.ObjectCount || m.scope.KeyDigest != keys.KeyDigest) {
		m.scopeErr = fmt.Errorf("expected %d keys with digest %d, actual %d with digest %d", m.scope.ObjectCount, m.scope.KeyDigest, keys.ObjectCount, keys.KeyDigest)
	}
	if m.getScope() == nil && ambiguousKey != nil {
		return fmt.Errorf("manifest %s has no valid scope record, and %w", m.Path, newCSVEscapeError(ambiguousKey))
	}
	if m.keys = keys; m.scope != nil {
		m.end.removedVersions = m.scope.RemovedVersions
	}
	m.verifyPassEnd(keys)
	return nil
}

// verifyPassEnd discards the changes unless they belong to the rows, which keys summarizes.
func (m *ManifestFile) verifyPassEnd(keys keySummary) {
	switch scope := m.getScope(); {
	case scope == nil:
		m.end.markInexact("it has no valid scope record")
	case !scope.IsExact:
		m.end.markInexact(cmp.Or(scope.Reason, "an earlier release wrote it"))
	case m.changesErr != nil:
		m.end.markInexact(m.changesErr.Error())
	case m.end.ChangeCount != scope.ChangeCount:
		m.end.markInexact(fmt.Sprintf("its scope record has %d of %d changed keys", m.end.ChangeCount, scope.ChangeCount))
	case scope.ChangeCount > 0 && scope.ETagDigest != keys.ETagDigest:
		m.end.markInexact("its scope record is of a pass with other ETags")
	default:
		m.end.IsExact = true
	}
}

// GetPassEnd returns, once the manifest has been read, the end of the pass that wrote it. The caller closes it.
func (m *ManifestFile) GetPassEnd() *PassEnd { return m.end }

// HasScope reports, once the manifest has been read, that it has a valid scope record.
func (m *ManifestFile) HasScope() bool { return m.getScope() != nil }

// HasLostChanges reports, once the manifest has been read, that its scope record counts changes which could not be applied.
func (m *ManifestFile) HasLostChanges() bool { return m.mayHaveChanges() && !m.end.IsExact }

func (m *ManifestFile) mayHaveChanges() bool { return m.scope != nil && m.scope.ChangeCount > 0 }

// readEntries loads the scope record, and visits the rows that are neither delete markers nor noncurrent versions.
func (m *ManifestFile) readEntries(file *os.File, visit func(*Entry) error) error {
	input := bufio.NewReaderSize(file, maxRowBytes)
	start, err := input.Peek(len(parquetread.Magic) + 1)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	m.unverifiedSpelling = mayKeepCSVEscapes
	if string(start) == parquetread.Magic+thriftFieldHeader {
		return m.readParquet(file, visit)
	}
	if bytes.HasPrefix(start, []byte(arrowStreamMarker)) {
		return errors.New("the format arrow is not read; list with --format parquet")
	}
	target, _ := filepath.EvalSymlinks(m.Path) // A pipe has no target.
	m.scopeOrigin = getScopePath(cmp.Or(target, m.Path))
	m.scope, m.scopeErr = readScopeFile(m.scopeOrigin, file, m.end)
	if !bytes.HasPrefix(start, []byte(gzipMagic)) {
		return m.readLineFormat(input, visit)
	}
	decompressed, err := gzip.NewReader(input)
	if err == nil {
		err = m.readLineFormat(decompressed, visit)
	}
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the gzip stream is truncated")
	}
	return err
}

// normalizeFields removes the quotes around the ETag, with their escapes, and refuses values that no object has.
func (e *Entry) normalizeFields() error {
	e.ETag = bytes.TrimFunc(e.ETag, func(character rune) bool {
		return character <= ' ' || character == '"' || character == '\'' || character == '\\'
	})
	switch {
	case len(e.Key) == 0 || len(e.Key) > maxKeyBytes:
		return fmt.Errorf("key %.80q has %d bytes, expected 1 to %d", e.Key, len(e.Key), maxKeyBytes)
	case len(e.ETag) > maxETagBytes:
		return fmt.Errorf("the ETag of key %q has %d bytes, expected at most %d", e.Key, len(e.ETag), maxETagBytes)
	case e.Size == unknownValue && len(e.ETag) == 0:
		return fmt.Errorf("key %q has neither a size nor an ETag; a delete marker needs the column is_delete_marker", e.Key)
	case e.Size < 0 && e.Size != unknownValue:
		return fmt.Errorf("key %q has the negative size %d", e.Key, e.Size)
	case len(e.ETag) > 1 && e.ETag[1] == '.' && bytes.Contains(e.ETag, []byte("+")):
		return fmt.Errorf("the ETag of key %q was converted to the number %.80q; save that column as text", e.Key, e.ETag)
	}
	return nil
}

// The columns that a comparison reads. Those from isLatestColumn on are optional.
const (
	keyColumn = iota
	sizeColumn
	etagColumn
	timeColumn
	isLatestColumn
	isDeleteMarkerColumn
	columnCount
)

// columnsByName lacks LastModifiedDate, the name in S3 Inventory's CSV schema, whose keys are percent-encoded.
var columnsByName = map[string]int{
	"key": keyColumn, "size": sizeColumn, "etag": etagColumn, "e_tag": etagColumn, "last_modified": timeColumn, "last_modified_date": timeColumn,
	"is_latest": isLatestColumn, "islatest": isLatestColumn, "is_delete_marker": isDeleteMarkerColumn, "isdeletemarker": isDeleteMarkerColumn,
}

// findColumns returns each column's index in names, or -1 for an absent optional column.
func findColumns(names []string) ([columnCount]int, error) {
	indexes := [columnCount]int{-1, -1, -1, -1, -1, -1}
	for index, name := range names {
		if column, found := columnsByName[strings.ToLower(strings.TrimSpace(name))]; found {
			if indexes[column] >= 0 {
				return indexes, fmt.Errorf("column %q duplicates column %q", name, names[indexes[column]])
			}
			indexes[column] = index
		}
	}
	if min(indexes[keyColumn], indexes[sizeColumn], indexes[etagColumn], indexes[timeColumn]) < 0 {
		return indexes, fmt.Errorf("expected the columns key, size, etag or e_tag, and last_modified or last_modified_date, actual %.120q", strings.Join(names, ","))
	}
	return indexes, nil
}

func newEncodingError(text []byte) error {
	return fmt.Errorf("%.120q is not valid UTF-8; save the manifest as UTF-8", text)
}

func newCSVEscapeError(key []byte) error {
	return fmt.Errorf("key %.120q may have an escape of the CSV manifest that this file was converted from; compare the original manifest", key)
}
