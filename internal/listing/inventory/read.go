package inventory

import (
	"bufio"
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	parquetMagic    = "PAR1"
	readBufferBytes = 64 << 10
)

// ManifestFile is the keys under Prefix of a saved manifest in any Format.
type ManifestFile struct {
	Path, Prefix string
}

func (m *ManifestFile) getPrefix() string { return m.Prefix }

// visitEntries refuses keys that do not ascend.
func (m *ManifestFile) visitEntries(ctx context.Context, visit func(*Entry) error) error {
	file, err := os.Open(m.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	var previousKey []byte
	prefix := []byte(m.Prefix)
	err = readManifest(file, func(entry *Entry) error {
		if bytes.Compare(entry.Key, previousKey) <= 0 {
			return fmt.Errorf("key %q follows %q, but the keys must ascend by their bytes, as \"ls\" writes them", entry.Key, previousKey)
		}
		previousKey = append(previousKey[:0], entry.Key...)
		if err := ctx.Err(); err != nil || !bytes.HasPrefix(entry.Key, prefix) {
			return err
		}
		return visit(entry)
	})
	if err != nil {
		return fmt.Errorf("read manifest %s: %w", m.Path, err)
	}
	return nil
}

// readManifest tells the formats apart by the first line: only a text manifest has a tab there.
func readManifest(file *os.File, visit func(*Entry) error) error {
	input := bufio.NewReaderSize(transform.NewReader(bufio.NewReaderSize(file, readBufferBytes), unicode.BOMOverride(transform.Nop)), readBufferBytes)
	start, err := input.Peek(readBufferBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	firstLine, _, _ := bytes.Cut(bytes.TrimLeft(start, "\r\n"), []byte("\n"))
	switch {
	// A Thrift field header follows the magic number. In a text manifest, that byte would be escaped.
	case bytes.HasPrefix(start, []byte(parquetMagic+"\x15")):
		size, err := file.Seek(0, io.SeekEnd)
		if err != nil {
			return fmt.Errorf("a Parquet manifest must be a regular file: %w", err)
		}
		return readParquet(file, size, visit)
	case len(firstLine) == 0 || bytes.Contains(firstLine, []byte("\t")):
		return readLines(input, parseTextLine, visit)
	case firstLine[0] == '{':
		return readLines(input, parseJSONLine, visit)
	default:
		return readCSV(input, visit)
	}
}

func readLines(input io.Reader, parseLine func([]byte, *Entry) error, visit func(*Entry) error) error {
	var entry Entry
	scanner := bufio.NewScanner(input)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
			continue
		}
		err := parseLine(scanner.Bytes(), &entry)
		if err == nil {
			err = visit(&entry)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	return scanner.Err()
}

func (e *Entry) parseFields(decodeKey func(string) (string, error), keyField, sizeField, etagField, timeField string) error {
	key, err := decodeKey(keyField)
	if err != nil {
		return fmt.Errorf("key %q has an invalid escape: %w", keyField, err)
	}
	if e.Size, err = strconv.ParseInt(strings.TrimSpace(sizeField), 10, 64); err != nil {
		return fmt.Errorf("size %q is not an integer", sizeField)
	}
	modified, err := time.Parse(time.RFC3339, strings.TrimSpace(timeField))
	if err != nil {
		return fmt.Errorf("last_modified %q is not an RFC 3339 time", timeField)
	}
	e.ModifiedMillis = modified.UnixMilli()
	e.Key, e.ETag = append(e.Key[:0], key...), append(e.ETag[:0], strings.TrimSpace(etagField)...)
	return nil
}

func parseTextLine(line []byte, entry *Entry) error {
	fields := strings.Split(string(bytes.TrimRight(line, " \t")), "\t")
	if len(fields) != 4 {
		return fmt.Errorf("expected 4 tab-separated columns, actual %d", len(fields))
	}
	return entry.parseFields(decodeText, fields[0], fields[1], fields[2], fields[3])
}

func parseJSONLine(line []byte, entry *Entry) error {
	var fields struct {
		Key, ETag *string
		Size      *int64
		Modified  time.Time `json:"last_modified"`
	}
	if err := json.Unmarshal(line, &fields); err != nil {
		return err
	}
	if fields.Key == nil || fields.Size == nil || fields.ETag == nil || fields.Modified.IsZero() {
		return errors.New("expected the fields key, size, etag and last_modified")
	}
	*entry = Entry{Key: []byte(*fields.Key), Size: *fields.Size, ETag: []byte(*fields.ETag), ModifiedMillis: fields.Modified.UnixMilli()}
	return nil
}

func readCSV(input io.Reader, visit func(*Entry) error) error {
	reader := csv.NewReader(input)
	reader.ReuseRecord = true
	header, _ := reader.Read() // A malformed header lacks the columns.
	findColumn := func(name string) int {
		return slices.IndexFunc(header, func(field string) bool { return strings.EqualFold(strings.TrimSpace(field), name) })
	}
	keyIndex, sizeIndex, etagIndex, timeIndex := findColumn("key"), findColumn("size"), findColumn("etag"), findColumn("last_modified")
	if firstLine := strings.Join(header, ","); strings.Contains(firstLine, "\r") {
		return errors.New("its lines end in CR; save it with LF or CRLF line ends")
	} else if min(keyIndex, sizeIndex, etagIndex, timeIndex) < 0 {
		return fmt.Errorf("expected output of \"ls\", or a comma-separated header with key, size, etag and last_modified, actual %.80q", firstLine)
	}
	var entry Entry
	for {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err = entry.parseFields(decodeCSV, fields[keyIndex], fields[sizeIndex], fields[etagIndex], fields[timeIndex]); err == nil {
			err = visit(&entry)
		}
		if err != nil {
			lineNumber, _ := reader.FieldPos(0)
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
}
