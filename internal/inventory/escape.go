package inventory

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Classes of bytes that some format must escape.
const (
	// unusualByte is a control character or part of a character outside ASCII.
	unusualByte = 1 << iota
	quoteByte
	backslashByte
	commaByte
)

var byteClasses = func() (classes [256]uint8) {
	for value := range classes {
		if value < ' ' || value > '~' {
			classes[value] = unusualByte
		}
	}
	classes['"'], classes['\\'], classes[','] = quoteByte, backslashByte, commaByte
	return classes
}()

func classifyBytes(value []byte) (classes uint8) {
	for _, character := range value {
		classes |= byteClasses[character]
	}
	return classes
}

// needsEscape reports whether character can control a terminal, end a line, reorder the text around
// it, or be taken for a byte order mark.
func needsEscape(character rune) bool {
	return unicode.IsControl(character) || character == '\ufeff' || unicode.In(character, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
}

// AppendText appends value unchanged, or as a quoted string with Go's escapes if one of its
// characters needs an escape or it starts with a double quote. A key can therefore neither add a
// line or column nor control a terminal.
func AppendText(line, value []byte) []byte {
	if bytes.HasPrefix(value, []byte(`"`)) || (classifyBytes(value)&unusualByte != 0 && (bytes.ContainsFunc(value, needsEscape) || !utf8.Valid(value))) {
		return strconv.AppendQuote(line, string(value))
	}
	return append(line, value...)
}

func decodeText(field string) (string, error) {
	if !strings.HasPrefix(field, `"`) {
		return field, nil
	}
	value, err := strconv.Unquote(field)
	return value, checkQuotedKey(field, err)
}

// checkQuotedKey also refuses invalid UTF-8, for which the decoders substitute U+FFFD.
func checkQuotedKey(field string, decodeErr error) error {
	if !utf8.ValidString(field) {
		return newEncodingError([]byte(field))
	} else if decodeErr != nil {
		return fmt.Errorf("key %.120q has an invalid quote or escape: %w", field, decodeErr)
	}
	return nil
}

const csvEscapedInitials = "=+-@\t\n'"

// appendCSV puts an apostrophe before a value that a spreadsheet would run as a formula, and before
// one that starts with an apostrophe. A value with a character that needs an escape, other than a
// tab or LF, becomes an apostrophe and a JSON string. No other field starts with those two characters.
func appendCSV(line, value []byte) []byte {
	classes := classifyBytes(value)
	if classes&unusualByte != 0 && bytes.ContainsFunc(value, func(character rune) bool { return character != '\t' && character != '\n' && needsEscape(character) }) {
		value, classes = AppendJSON([]byte("'"), value), quoteByte
	} else if len(value) > 0 && strings.IndexByte(csvEscapedInitials, value[0]) >= 0 {
		value = append([]byte("'"), value...)
	}
	if classes == 0 || !bytes.ContainsAny(value, "\",\t\n") {
		return append(line, value...)
	}
	return append(append(append(line, '"'), bytes.ReplaceAll(value, []byte(`"`), []byte(`""`))...), '"')
}

// hasCSVEscape reports whether appendCSV can have added the first character of field. 0.1.0 also added it before a CR.
func hasCSVEscape(field string) bool {
	return len(field) > 1 && field[0] == '\'' && strings.IndexByte(csvEscapedInitials+"\"\r", field[1]) >= 0
}

// isAlteredByCSVDecoding reports whether reading key from a CSV file without escapes gives another key.
func isAlteredByCSVDecoding(key []byte) bool {
	return hasCSVEscape(string(key[:min(len(key), 2)])) || bytes.Contains(key, []byte("\r\n"))
}

func decodeCSV(field string) (string, error) {
	if !hasCSVEscape(field) {
		return field, nil
	} else if field[1] != '"' {
		return field[1:], nil
	}
	var value string
	err := json.Unmarshal([]byte(field[1:]), &value)
	return value, checkQuotedKey(field, err)
}

// decodeCSVFromParquet decodes a key of a Parquet manifest that another tool saved as CSV, without escapes.
func decodeCSVFromParquet(field string) (string, error) {
	if strings.Contains(field, "\n") { // csv.Reader turns CRLF into LF.
		return "", fmt.Errorf("key %.120q has a line end, which may be LF or CRLF; compare the Parquet manifest that this file was converted from", field)
	}
	return field, nil
}

// AppendJSON appends value as a JSON string. encoding/json would leave DEL, the C1 controls and the
// bidirectional controls unescaped.
func AppendJSON(line, value []byte) []byte {
	line = append(line, '"')
	if classifyBytes(value)&^commaByte == 0 {
		return append(append(line, value...), '"')
	}
	for _, character := range string(value) {
		switch {
		case character == '"' || character == '\\':
			line = append(line, '\\', byte(character))
		case needsEscape(character):
			line = fmt.Appendf(line, `\u%04x`, character)
		default:
			line = utf8.AppendRune(line, character)
		}
	}
	return append(line, '"')
}
