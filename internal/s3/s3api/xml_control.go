package s3api

import (
	"bytes"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Keys may contain characters that XML 1.0 forbids, and SDKs send them in DeleteObjects raw or
// as character references. encoding/xml rejects both forms, so those characters are replaced with
// substitutes, the last 256 code points of Unicode, before parsing, and restored afterwards.
const firstSubstitute = 0x10FF00

var substitutionCandidates = regexp.MustCompile(`&#x?[[:xdigit:]]+;|[\x00-\x1F\x{FFFE}\x{FFFF}\x{10FF00}-\x{10FFFF}]`)

// surrogateReference matches a character reference from U+D800 to U+DFFF, which encoding/xml would turn into U+FFFD.
var surrogateReference = regexp.MustCompile(`&#(x0*[dD][89a-fA-F][[:xdigit:]]{2}|0*(5529[6-9]|55[3-9]\d\d|56\d{3}|57[0-2]\d\d|573[0-3]\d|5734[0-3]));`)

func isForbiddenInXML(char rune) bool {
	return char >= 0 && char < ' ' && char != '\t' && char != '\n' && char != '\r' || char == 0xFFFE || char == 0xFFFF
}

// substituteForbiddenCharacters reports isReversible=false if content already contains a
// substitute, or a CDATA section, in which a character reference is ordinary text.
func substituteForbiddenCharacters(content []byte) (substituted []byte, isReversible bool) {
	isReversible = !bytes.Contains(content, []byte("<![CDATA["))
	substituted = substitutionCandidates.ReplaceAllFunc(content, func(match []byte) []byte {
		char := decodeCandidate(match)
		if char >= firstSubstitute {
			isReversible = false
		}
		if isForbiddenInXML(char) {
			return utf8.AppendRune(nil, firstSubstitute|char&0xFF)
		}
		return match
	})
	return substituted, isReversible
}

// decodeCandidate returns the character of a match of substitutionCandidates, or -1 for a malformed reference.
func decodeCandidate(match []byte) rune {
	digits, isReference := strings.CutPrefix(strings.TrimSuffix(string(match), ";"), "&#")
	if !isReference {
		char, _ := utf8.DecodeRune(match)
		return char
	}
	base := 10
	if digits[0] == 'x' {
		digits, base = digits[1:], 16
	}
	codePoint, err := strconv.ParseInt(digits, base, 32)
	if err != nil {
		return -1
	}
	return rune(codePoint)
}

func restoreForbiddenCharacters(text string) string {
	return strings.Map(func(char rune) rune {
		switch {
		case char < firstSubstitute:
			return char
		case char-firstSubstitute < ' ':
			return char - firstSubstitute
		}
		return char & 0xFFFF
	}, text)
}
