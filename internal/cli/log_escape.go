package cli

import (
	"bytes"
	"fmt"
	"io"
	"unicode"
	"unicode/utf8"
)

// escapingWriter receives lines of JSON. It escapes the characters that JSON permits in a string, but with which
// an object's key could control the terminal of whoever reads the log.
type escapingWriter struct{ output io.Writer }

func isTerminalControl(character rune) bool {
	return character >= 0x7f && (unicode.IsControl(character) || unicode.Is(unicode.Bidi_Control, character))
}

func (w escapingWriter) Write(line []byte) (int, error) {
	if !bytes.ContainsFunc(line, isTerminalControl) {
		return w.output.Write(line)
	}
	var escaped []byte
	for _, character := range string(line) {
		if isTerminalControl(character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, character)
		} else {
			escaped = utf8.AppendRune(escaped, character)
		}
	}
	_, err := w.output.Write(escaped)
	return len(line), err
}
