package inventory

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/tinylib/msgp/msgp"
	"github.com/zeebo/xxh3"

	"shardwalk/internal/system/spool"
)

// The keys that change during a pass are known only at its end, when the join has passed them. So a comparison
// keeps a fingerprint of every entry that it has seen, and reports only afterwards (journal/decisions/tools/exact-pass.md).

const (
	// hashBytes of a name's hash tell it from the others of its chunk, and as many of an ETag's hash from another ETag.
	hashBytes        = 6
	fingerprintBytes = hashBytes + 4
	commonRowBytes   = hashBytes + fingerprintBytes
	commonChunkBytes = 64 * commonRowBytes
)

// appendFingerprint appends the hash of the ETag, and the time in seconds or zero. It appends nothing for nil.
func appendFingerprint(buffer []byte, entry *Entry) []byte {
	if entry == nil {
		return buffer
	}
	// Bit 5 is set in the digits, the hyphen and the lower-case letters.
	var storage [48]byte
	lowered, seconds := append(storage[:0], entry.ETag...), uint32(0)
	for index := range lowered {
		lowered[index] |= 'a' - 'A'
	}
	if entry.ModifiedMillis != unknownValue {
		seconds = uint32(entry.ModifiedMillis / 1000)
	}
	return binary.LittleEndian.AppendUint32(appendHash(buffer, lowered), seconds)
}

func appendHash(buffer, text []byte) []byte {
	return binary.LittleEndian.AppendUint64(buffer, xxh3.Hash(text))[:len(buffer)+hashBytes]
}

// pairRow is a name with the fingerprints of its older and newer entry, which are empty for an absent one.
type pairRow struct {
	name         []byte
	fingerprints [2][]byte
}

// differenceSpool holds the names whose entries differ, in ascending order.
type differenceSpool struct {
	file   spool.File
	buffer []byte
	reader *msgp.Reader
	// row is the result of readNext, unless isAtEnd.
	row     pairRow
	isAtEnd bool
}

func (s *differenceSpool) addPair(name []byte, older, newer *Entry) error {
	var storage [2 * fingerprintBytes]byte
	s.buffer = msgp.AppendBytes(s.buffer[:0], name)
	s.buffer = msgp.AppendBytes(s.buffer, appendFingerprint(storage[:0], older))
	s.buffer = msgp.AppendBytes(s.buffer, appendFingerprint(storage[:0], newer))
	_, err := s.file.Write(s.buffer)
	return err
}

// readNext must follow the last addPair.
func (s *differenceSpool) readNext() error {
	if s.reader == nil {
		s.reader = msgp.NewReaderSize(s.file.NewReader(), spoolReadBytes)
	}
	var err error
	s.isAtEnd, err = readByteFields(s.reader, &s.row.name, &s.row.fingerprints[0], &s.row.fingerprints[1])
	return err
}

// readByteFields reads one record of a spool into the storage of fields.
func readByteFields(reader *msgp.Reader, fields ...*[]byte) (isAtEnd bool, err error) {
	if _, err := reader.NextType(); errors.Is(err, io.EOF) {
		return true, nil
	}
	for _, field := range fields {
		if *field, err = reader.ReadBytes(*field); err != nil {
			break
		}
	}
	return false, err
}

// commonSpool holds the names that both listings have with equal entries, in commonRowBytes each. A chunk
// is its last name, and a row for each name: its hash and its fingerprint.
type commonSpool struct {
	file                   spool.File
	lastName, rows, buffer []byte
	reader                 *msgp.Reader
	isAtEnd                bool
	// err is that of the first failed write. It matters only if a key has changed.
	err error
}

func (s *commonSpool) addEntry(name []byte, entry *Entry) {
	s.lastName, s.rows = append(s.lastName[:0], name...), appendFingerprint(appendHash(s.rows, name), entry)
	if len(s.rows) == commonChunkBytes {
		s.writeChunk()
	}
}

func (s *commonSpool) writeChunk() {
	if s.err == nil && len(s.rows) > 0 {
		s.buffer = msgp.AppendBytes(msgp.AppendBytes(s.buffer[:0], s.lastName), s.rows)
		if _, s.err = s.file.Write(s.buffer); s.err != nil {
			s.file.Close() // The differences may need the space.
		}
	}
	s.rows = s.rows[:0]
}

// finishWriting must precede findFingerprint.
func (s *commonSpool) finishWriting() error {
	s.writeChunk()
	s.reader = msgp.NewReaderSize(s.file.NewReader(), spoolReadBytes)
	return s.err
}

// findFingerprint returns nil if name was not added. The names of its calls must ascend.
func (s *commonSpool) findFingerprint(name []byte) (fingerprint []byte, err error) {
	for err == nil && !s.isAtEnd && (len(s.rows) == 0 || bytes.Compare(s.lastName, name) < 0) {
		s.isAtEnd, err = readByteFields(s.reader, &s.lastName, &s.rows)
	}
	if err != nil || s.isAtEnd {
		return nil, err
	}
	s.buffer = appendHash(s.buffer[:0], name)
	for rows := s.rows; len(rows) > 0; rows = rows[commonRowBytes:] {
		if bytes.HasPrefix(rows, s.buffer) {
			return rows[hashBytes:commonRowBytes], nil
		}
	}
	return nil, nil
}

// getFingerprintMillis returns the time of a fingerprint, or unknownValue.
func getFingerprintMillis(fingerprint []byte) int64 {
	if seconds := binary.LittleEndian.Uint32(fingerprint[hashBytes:]); seconds != 0 {
		return int64(seconds) * 1000
	}
	return unknownValue
}
