package inventory

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxRowBytes is ten times the length of a row whose key has an escape for each byte.
const maxRowBytes = 64 << 10

var errRowTooLong = fmt.Errorf("the row exceeds %d bytes, so a closing quote or a line end is missing", maxRowBytes)

// readLineFormat tells the formats apart by the first line: only a text manifest has a tab there.
func (m *ManifestFile) readLineFormat(encoded io.Reader, visit func(*Entry) error) error {
	input := bufio.NewReaderSize(transform.NewReader(encoded, unicode.BOMOverride(transform.Nop)), maxRowBytes)
	start, err := input.Peek(maxRowBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	firstLine, _, _ := bytes.Cut(bytes.TrimLeft(start, "\r\n"), []byte("\n"))
	switch {
	case bytes.Contains(firstLine, []byte{0}):
		return errors.New("line 1 has a NUL byte; expected a Parquet file, or text in UTF-8 that is uncompressed or gzipped")
	case bytes.Contains(bytes.TrimSpace(firstLine), []byte("\r")):
		return errors.New("its lines end in CR; save it with LF or CRLF line ends")
	case len(firstLine) == 0 || bytes.Contains(firstLine, []byte("\t")):
		return readLines(input, parseTextLine, visit)
	case bytes.HasPrefix(bytes.TrimSpace(firstLine), []byte("{")):
		return readLines(input, parseJSONLine, visit)
	default:
		m.unverifiedSpelling = mayLackCSVEscapes
		return readCSV(input, visit)
	}
}

// textRow holds the fields of a row, with the key unescaped. A null or absent field is empty.
type textRow [columnCount]string

// visitEntry parses the row into entry, and visits it unless it is a delete marker or a noncurrent version.
func (r *textRow) visitEntry(entry *Entry, visit func(*Entry) error) (err error) {
	isLatest, latestErr := strconv.ParseBool(cmp.Or(strings.TrimSpace(r[isLatestColumn]), "true"))
	isDeleteMarker, markerErr := strconv.ParseBool(cmp.Or(strings.TrimSpace(r[isDeleteMarkerColumn]), "false"))
	if latestErr != nil || markerErr != nil {
		return fmt.Errorf("is_latest %.80q and is_delete_marker %.80q must be true, false or empty", r[isLatestColumn], r[isDeleteMarkerColumn])
	}
	if isDeleteMarker || !isLatest {
		return nil
	}
	// pandas writes an integer column that has a null as floating-point numbers.
	if size := strings.TrimSpace(r[sizeColumn]); size == "" {
		entry.Size = unknownValue
	} else if entry.Size, err = strconv.ParseInt(strings.TrimSuffix(size, ".0"), 10, 64); err != nil {
		return fmt.Errorf("size %.80q is not an integer", size)
	}
	if entry.ModifiedMillis, err = parseTimestamp(strings.TrimSpace(r[timeColumn])); err != nil {
		return err
	}
	entry.Key, entry.ETag = append(entry.Key[:0], r[keyColumn]...), append(entry.ETag[:0], r[etagColumn]...)
	if !utf8.Valid(entry.Key) {
		return newEncodingError(entry.Key)
	}
	return visit(entry)
}

// parseTimestamp also accepts the layouts of pandas, DuckDB and Polars. A time that is empty or has no zone is unknownValue.
func parseTimestamp(text string) (unixMillis int64, err error) {
	if text == "" {
		return unknownValue, nil
	}
	const localLayout = "2006-01-02T15:04:05"
	for _, layout := range []string{time.RFC3339, localLayout + "Z07", localLayout + "Z0700", localLayout} {
		if instant, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil {
			if layout == localLayout {
				return unknownValue, nil
			}
			return instant.UnixMilli(), nil
		}
	}
	return 0, fmt.Errorf("last_modified %.80q is not an RFC 3339 time", text)
}

const trailingWhitespace = " \t\r\n"

func readLines(input *bufio.Reader, parseLine func([]byte, *textRow) error, visit func(*Entry) error) error {
	var entry Entry
	var row textRow
	for lineNumber, isLastLine := 1, false; !isLastLine; lineNumber++ {
		line, err := input.ReadSlice('\n')
		if isLastLine = errors.Is(err, io.EOF); errors.Is(err, bufio.ErrBufferFull) {
			return fmt.Errorf("line %d: %w", lineNumber, errRowTooLong)
		} else if err != nil && !isLastLine {
			return err
		}
		if len(bytes.TrimRight(line, trailingWhitespace)) == 0 {
			continue
		}
		if err = parseLine(line, &row); err == nil {
			err = row.visitEntry(&entry, visit)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	return nil
}

func parseTextLine(line []byte, row *textRow) (err error) {
	if bytes.Count(line, []byte("\t")) != 3 { // The third tab may precede an empty time.
		line = bytes.TrimRight(line, trailingWhitespace)
	}
	if fieldCount := bytes.Count(line, []byte("\t")) + 1; fieldCount != 4 {
		return fmt.Errorf("expected 4 tab-separated columns, actual %d", fieldCount)
	}
	key, rest, _ := strings.Cut(string(line), "\t")
	row[sizeColumn], rest, _ = strings.Cut(rest, "\t")
	row[etagColumn], row[timeColumn], _ = strings.Cut(rest, "\t")
	if strings.EqualFold(row[sizeColumn], "size") {
		return errors.New("a tab-separated manifest must have no header")
	}
	row[keyColumn], err = decodeText(key)
	return err
}

// jsonTimestamp is text for parseTimestamp.
type jsonTimestamp string

// UnmarshalJSON takes null, or a number, which pandas writes without its unit, for a time without a zone: all are unknown.
func (t *jsonTimestamp) UnmarshalJSON(value []byte) error {
	if '0' <= value[0] && value[0] <= '9' || string(value) == "null" {
		*t = jsonTimestamp(time.Time{}.Format(time.DateTime))
		return nil
	}
	return json.Unmarshal(value, (*string)(t))
}

func parseJSONLine(line []byte, row *textRow) error {
	if !utf8.Valid(line) { // Unmarshal would substitute U+FFFD.
		return newEncodingError(line)
	}
	fields := struct {
		Key, ETag                string
		Size                     json.Number
		IsLatest, IsDeleteMarker bool
		Time                     jsonTimestamp `json:"last_modified"`
		ParquetETag              string        `json:"e_tag"`
		ParquetTime              jsonTimestamp `json:"last_modified_date"`
		ParquetIsLatest          bool          `json:"is_latest"`
		ParquetIsDeleteMarker    bool          `json:"is_delete_marker"`
	}{IsLatest: true, ParquetIsLatest: true}
	if err := json.Unmarshal(line, &fields); err != nil {
		return fmt.Errorf("expected one JSON object with the strings key, etag and last_modified and the number size: %w", err)
	}
	*row = textRow{fields.Key, fields.Size.String(), cmp.Or(fields.ETag, fields.ParquetETag), string(cmp.Or(fields.Time, fields.ParquetTime)),
		strconv.FormatBool(fields.IsLatest && fields.ParquetIsLatest), strconv.FormatBool(fields.IsDeleteMarker || fields.ParquetIsDeleteMarker)}
	if row[keyColumn] == "" || row[timeColumn] == "" {
		return errors.New("expected the fields key, size, etag and last_modified")
	}
	return nil
}

// rowLimitReader bounds the memory of a csv.Reader, which buffers a quoted field of any length.
type rowLimitReader struct {
	input io.Reader
	// byteCount is the number of bytes read since the last complete row.
	byteCount int
}

func (r *rowLimitReader) Read(buffer []byte) (int, error) {
	if r.byteCount > maxRowBytes {
		return 0, errRowTooLong
	}
	count, err := r.input.Read(buffer)
	r.byteCount += count
	return count, err
}

func readCSV(input io.Reader, visit func(*Entry) error) error {
	limiter := &rowLimitReader{input: input}
	reader := csv.NewReader(limiter)
	reader.ReuseRecord = true
	header, headerErr := reader.Read()
	indexes, err := findColumns(header)
	if err := cmp.Or(headerErr, err); err != nil {
		return fmt.Errorf(`line 1 is neither output of "ls" nor a comma-separated header, which S3 Inventory's CSV files lack: %w`, err)
	}
	decodeKey := decodeCSV
	if strings.Contains(header[indexes[etagColumn]], "_") {
		decodeKey = decodeCSVFromParquet
	}
	var entry Entry
	var row textRow
	for lineNumber := 1; ; {
		limiter.byteCount = 0
		fields, err := reader.Read()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case limiter.byteCount > maxRowBytes:
			return fmt.Errorf("after line %d: %w", lineNumber, errRowTooLong)
		case (err == nil || errors.Is(err, csv.ErrFieldCount)) && !slices.ContainsFunc(fields, func(field string) bool { return strings.TrimSpace(field) != "" }):
			continue
		case err != nil:
			return err
		}
		for column, index := range indexes {
			if index >= 0 {
				row[column] = fields[index]
			}
		}
		if row[keyColumn], err = decodeKey(row[keyColumn]); err == nil {
			err = row.visitEntry(&entry, visit)
		}
		if lineNumber, _ = reader.FieldPos(0); err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
}
