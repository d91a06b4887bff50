package inventory

import (
	"bytes"
	"unicode"
	"unicode/utf8"
)

// rclone writes a control character in a path as its Unicode symbol, and a literal symbol after a quote.
// Its backends never decode the symbol for NUL, which therefore names the key that has that symbol.
const (
	symbolForNUL = '␀'
	symbolForDEL = '␡'
	rcloneQuote  = '‛'
)

// AppendRcloneLine appends name as a line for "rclone --files-from". It returns false for a name that
// rclone cannot address: one with an empty, "." or ".." segment, a NUL, or rclone's quote character.
func AppendRcloneLine(line, name []byte) ([]byte, bool) {
	for segment := range bytes.SplitSeq(name, []byte("/")) {
		switch string(segment) {
		case "", ".", "..", "．", "．．":
			return line, false
		}
	}
	if bytes.ContainsRune(name, rcloneQuote) || bytes.ContainsRune(name, 0) || !utf8.Valid(name) {
		return line, false
	}
	// rclone removes the spaces around a line and skips comments, and only then removes the slashes around it.
	if first, _ := utf8.DecodeRune(name); first == '#' || first == ';' || unicode.IsSpace(first) {
		line = append(line, '/')
	}
	for _, character := range string(name) {
		switch {
		case character < ' ':
			character += symbolForNUL
		case character == 0x7f:
			character = symbolForDEL
		case (character > symbolForNUL && character < symbolForNUL+' ') || character == symbolForDEL:
			line = utf8.AppendRune(line, rcloneQuote)
		}
		line = utf8.AppendRune(line, character)
	}
	if last, _ := utf8.DecodeLastRune(name); unicode.IsSpace(last) {
		line = append(line, '/')
	}
	return append(line, '\n'), true
}
