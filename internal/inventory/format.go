package inventory

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Format is the syntax of a manifest. Each has a key, a size, an ETag and a modification time.
type Format string

// The manifest formats.
const (
	// Text separates columns with tabs. See AppendText.
	Text Format = "text"
	// CSV is RFC 4180 with a header and LF line ends. See appendCSV.
	CSV Format = "csv"
	// JSONLines has one object on each line.
	JSONLines Format = "jsonl"
	// Parquet has the column names of Amazon S3 Inventory.
	Parquet Format = "parquet"
	// Arrow is the Arrow IPC streaming format, for the Python package.
	Arrow Format = "arrow"
)

// lineSyntax is the text before each column and after the last, and the encoder of string columns.
type lineSyntax struct {
	header                                                     string
	beforeKey, beforeSize, beforeETag, beforeLastModified, end string
	appendString                                               func(line, value []byte) []byte
}

var lineSyntaxes = map[Format]*lineSyntax{
	Text:      {"", "", "\t", "\t", "\t", "\n", AppendText},
	CSV:       {"key,size,etag,last_modified\n", "", ",", ",", ",", "\n", appendCSV},
	JSONLines: {"", `{"key":`, `,"size":`, `,"etag":`, `,"last_modified":"`, "\"}\n", AppendJSON},
}

// ParseFormat accepts a format's name in any letter case.
func ParseFormat(name string) (Format, error) {
	format := Format(strings.ToLower(name))
	if lineSyntaxes[format] == nil && !format.IsBinary() {
		return "", fmt.Errorf("format %q must be text, csv, jsonl, parquet or arrow", name)
	}
	return format, nil
}

// IsBinary reports whether the format has no lines, and so no position to resume from.
func (f Format) IsBinary() bool { return f == Parquet || f == Arrow }

var lineBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// formatEntries returns a buffer of lineBufferPool.
func (s *lineSyntax) formatEntries(entries entrySequence) *[]byte {
	buffer := lineBufferPool.Get().(*[]byte)
	lines := (*buffer)[:0]
	for entry := range entries {
		lines = append(s.appendColumns(lines, entry), s.end...)
	}
	*buffer = lines
	return buffer
}

// appendColumns appends the line of entry without its end.
func (s *lineSyntax) appendColumns(line []byte, entry *Entry) []byte {
	line = s.appendString(append(line, s.beforeKey...), entry.Key)
	line = strconv.AppendInt(append(line, s.beforeSize...), entry.Size, 10)
	line = s.appendString(append(line, s.beforeETag...), entry.ETag)
	return appendTimestamp(append(line, s.beforeLastModified...), entry.ModifiedMillis)
}

// appendTimestamp appends a time such as 2027-01-08T02:22:56.000Z. Package time is several times
// faster with the layout RFC3339 than with one that has milliseconds.
func appendTimestamp(line []byte, unixMillis int64) []byte {
	instant := time.UnixMilli(unixMillis).UTC()
	line, millis := instant.AppendFormat(line, time.RFC3339), instant.Nanosecond()/1e6
	return append(line[:len(line)-len("Z")], '.', byte('0'+millis/100), byte('0'+millis/10%10), byte('0'+millis%10), 'Z')
}
