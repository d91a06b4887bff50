package inventory

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"unicode"

	"shardwalk/internal/s3/s3client"
)

// Format is the syntax of a manifest. Each has the columns key, size, etag and last_modified.
type Format string

// The manifest formats.
const (
	// Text separates columns with tabs. See AppendText.
	Text Format = "text"
	// CSV is RFC 4180 with a header and LF line ends. See appendCSV.
	CSV Format = "csv"
	// JSONLines has one object on each line.
	JSONLines Format = "jsonl"
)

// lineSyntax is the text before each column and after the last, and the encoder of string columns.
type lineSyntax struct {
	header                                                     string
	beforeKey, beforeSize, beforeETag, beforeLastModified, end string
	appendString                                               func(line, value []byte) []byte
}

var lineSyntaxes = map[Format]lineSyntax{
	Text:      {"", "", "\t", "\t", "\t", "\n", AppendText},
	CSV:       {"key,size,etag,last_modified\n", "", ",", ",", ",", "\n", appendCSV},
	JSONLines: {"", `{"key":`, `,"size":`, `,"etag":`, `,"last_modified":`, "}\n", appendJSON},
}

// ParseFormat accepts a format's name in any letter case.
func ParseFormat(name string) (Format, error) {
	format := Format(strings.ToLower(name))
	if _, ok := lineSyntaxes[format]; !ok {
		return "", fmt.Errorf("format %q must be text, csv or jsonl", name)
	}
	return format, nil
}

func (s lineSyntax) formatEntries(entries []s3client.ListEntry) []byte {
	const sizeAndQuoteBytes = 12
	capacity := len(entries) * (len(s.beforeKey) + len(s.beforeSize) + len(s.beforeETag) + len(s.beforeLastModified) + len(s.end) + sizeAndQuoteBytes)
	for index := range entries {
		capacity += len(entries[index].Key) + len(entries[index].ETag) + len(entries[index].LastModified)
	}
	lines := make([]byte, 0, capacity)
	for index := range entries {
		entry := &entries[index]
		lines = s.appendString(append(lines, s.beforeKey...), entry.Key)
		lines = strconv.AppendInt(append(lines, s.beforeSize...), entry.Size, 10)
		lines = s.appendString(append(lines, s.beforeETag...), entry.ETag)
		lines = s.appendString(append(lines, s.beforeLastModified...), entry.LastModified)
		lines = append(lines, s.end...)
	}
	return lines
}

// Classes of bytes that some format must escape.
const (
	controlByte = 1 << iota
	quoteByte
	backslashByte
	commaByte
	// latin1LeadByte starts the UTF-8 form of the C1 control characters.
	latin1LeadByte
)

var byteClasses = func() (classes [256]uint8) {
	for value := range ' ' {
		classes[value] = controlByte
	}
	classes[0x7f], classes['"'], classes['\\'], classes[','], classes[0xc2] = controlByte, quoteByte, backslashByte, commaByte, latin1LeadByte
	return classes
}()

func classifyBytes(value []byte) (classes uint8) {
	for _, character := range value {
		classes |= byteClasses[character]
	}
	return classes
}

// AppendText appends value unchanged, or as a quoted string with Go's escapes
// if it has a control character or starts with a double quote. A key can
// therefore neither add a line or column nor control a terminal.
func AppendText(line, value []byte) []byte {
	mayHaveControl := classifyBytes(value)&(controlByte|latin1LeadByte) != 0
	if bytes.HasPrefix(value, []byte(`"`)) || (mayHaveControl && bytes.ContainsFunc(value, unicode.IsControl)) {
		return strconv.AppendQuote(line, string(value))
	}
	return append(line, value...)
}

// appendCSV puts an apostrophe before a value that a spreadsheet would run as
// a formula, and before one that starts with an apostrophe, so that removing
// one leading apostrophe always restores the value.
func appendCSV(line, value []byte) []byte {
	if len(value) > 0 && strings.IndexByte("=+-@\t\r\n'", value[0]) >= 0 {
		value = append([]byte("'"), value...)
	}
	if classifyBytes(value)&(controlByte|quoteByte|commaByte) == 0 {
		return append(line, value...)
	}
	return append(append(append(line, '"'), bytes.ReplaceAll(value, []byte(`"`), []byte(`""`))...), '"')
}

func appendJSON(line, value []byte) []byte {
	if classifyBytes(value)&(controlByte|quoteByte|backslashByte) == 0 {
		return append(append(append(line, '"'), value...), '"')
	}
	encoded, _ := json.Marshal(string(value)) // A string always encodes.
	return append(line, encoded...)
}
