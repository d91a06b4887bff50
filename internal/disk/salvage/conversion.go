package salvage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	pebblerecord "github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/indexfs"
	"shardwalk/internal/disk/journal"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/record"
)

// This file prepares the files of a quarantined index for ScanFile. The journal has the only copy of the last
// payloads. Pebble's tables and logs have those of format version 1.

// convertQuarantinedFile reports whether file may have payloads, and rewrites it so that each is contiguous.
// A second call does not change it again.
func (r *Reader) convertQuarantinedFile(file *QuarantinedFile) (hasPayloads bool, _ error) {
	var content, converted []byte
	var readErr error
	switch name := r.FS.PathBase(file.Path); {
	case strings.HasPrefix(name, "journal-"):
		content, readErr = r.readQuarantinedFile(file)
		if hasPayloads, converted = true, journal.RemoveBlockHeaders(content); len(converted) == len(content) {
			converted = nil
		} else {
			converted = append(converted, make([]byte, len(content)-len(converted))...) // A second call needs whole blocks.
		}
	case strings.HasSuffix(name, ".log"):
		content, readErr = r.readQuarantinedFile(file)
		converted, hasPayloads = r.extractFromVersion1Log(name, content), file.Size > 0
	case strings.HasSuffix(name, indexfs.TableSuffix):
		var err error
		converted, err = r.extractFromTable(file.Path)
		if hasPayloads = err != nil; drive.FindFailedRead(err) != nil || errors.Is(err, fs.ErrNotExist) {
			readErr = err
		}
	default:
		hasPayloads = strings.HasPrefix(name, payloadlog.FilePrefix)
	}
	if err := r.CheckRead(readErr); err != nil || len(converted) == 0 {
		return hasPayloads, err
	}
	// Without space, the scan still finds the payloads that are not compressed and do not span two blocks.
	if err := r.replaceQuarantinedFile(file, converted); !drive.IsOutOfSpace(err) {
		return true, err
	}
	return true, nil
}

// readQuarantinedFile returns zeros for unreadable sectors, and the error of one of them.
func (r *Reader) readQuarantinedFile(file *QuarantinedFile) ([]byte, error) {
	content, source := make([]byte, file.Size), drive.NewFileCache(1, func(uint64) (vfs.File, error) { return r.FS.Open(file.Path) })
	defer source.Close()
	return content, r.ReadIntactSectors(source, 0, content, 0)
}

func (r *Reader) replaceQuarantinedFile(replaced *QuarantinedFile, content []byte) error {
	temporaryPath := r.FS.PathJoin(r.Path, identity.EntryPrefix+"journal.tmp")
	file, err := r.FS.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = r.FS.Rename(temporaryPath, replaced.Path)
	}
	if err != nil {
		return errors.Join(err, r.FS.Remove(temporaryPath))
	}
	replaced.Size = uint64(len(content))
	return nil
}

// appendVersion1Frame appends a frame if key and value are an index entry with a payload.
func (r *Reader) appendVersion1Frame(frames, key, value []byte) []byte {
	if len(key) != 1+len(record.WriteID{}) || keyspace.Prefix(key[0]) != keyspace.Payload || len(value) == 0 || payloadlog.IsLocation(value) {
		return frames
	}
	payload, err := keyspace.DecodeVersion1Payload(value)
	if err != nil {
		return frames
	}
	return r.Log.AppendFrame(frames, record.WriteID(key[1:]), payload)
}

// extractFromTable returns the payloads before the first damaged block of a table, and after the last.
func (r *Reader) extractFromTable(path string) (frames []byte, _ error) {
	file, err := r.FS.Open(path)
	if err != nil {
		return nil, err
	}
	damage, err := r.Guard.VerifyTable(r.Guard.Context(), file, func(table *sstable.Reader) error {
		bounds := keyspace.Payload.GetBounds()
		iterator, err := table.NewIter(sstable.NoTransforms, bounds.LowerBound, bounds.UpperBound, sstable.AssertNoBlobHandles)
		if err != nil {
			return err
		}
		entry, advance := iterator.SeekGE(bounds.LowerBound, 0), iterator.Next
		for range 2 {
			for ; entry != nil; entry = advance() {
				if value, _, err := entry.Value(nil); err == nil {
					frames = r.appendVersion1Frame(frames, entry.K.UserKey, value)
				}
			}
			if iterator.Error() != nil {
				entry, advance = iterator.SeekLT(bounds.UpperBound, 0), iterator.Prev
			}
		}
		return iterator.Close()
	})
	return frames, errors.Join(damage, err)
}

// extractFromVersion1Log returns the payloads of a write-ahead log. After an error it resumes at the next block.
func (r *Reader) extractFromVersion1Log(name string, content []byte) (frames []byte) {
	const blockSize = 32 << 10
	number := pebble.SSTableInfo{}.BackingSSTNum // Its type is internal to Pebble.
	_, _ = fmt.Sscanf(name, "%d", &number)       // No record matches a wrong number.
	for len(content) > 0 {
		reader, readSize := pebblerecord.NewReader(bytes.NewReader(content), number), 0
		for next, err := reader.Next(); err == nil; next, err = reader.Next() {
			encoded, err := io.ReadAll(next)
			if err != nil {
				break
			}
			operations := batchrepr.Read(encoded)
			for _, key, value, isFound, _ := operations.Next(); isFound; _, key, value, isFound, _ = operations.Next() {
				frames = r.appendVersion1Frame(frames, key, value)
			}
			readSize = int(reader.Offset())
		}
		content = content[min(len(content), (readSize/blockSize+1)*blockSize):]
	}
	return frames
}
