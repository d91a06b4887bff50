package s3api

import (
	"bytes"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Keys may contain characters that XML 1.0 forbids, and SDKs send them in DeleteObjects raw or
// as character references. encoding/xml rejects both forms, so those characters are replaced with
// escapeCharacter and their low byte in hexadecimal before parsing, and restored afterwards. So is escapeCharacter itself.
const escapeCharacter = '\x7F'

var escapeSequence = regexp.MustCompile(`\x7F[[:xdigit:]]{2}`)

var substitutionCandidates = regexp.MustCompile(`&#x?[[:xdigit:]]+;|[\x00-\x1F\x{FFFE}\x{FFFF}\x7F]`)

// surrogateReference matches a character reference from U+D800 to U+DFFF, which encoding/xml would turn into U+FFFD.
var surrogateReference = regexp.MustCompile(`&#(x0*[dD][89a-fA-F][[:xdigit:]]{2}|0*(5529[6-9]|55[3-9]\d\d|56\d{3}|57[0-2]\d\d|573[0-3]\d|5734[0-3]));`)

func isForbiddenInXML(char rune) bool {
	return char >= 0 && char < ' ' && char != '\t' && char != '\n' && char != '\r' || char == 0xFFFE || char == 0xFFFF
}

// substituteForbiddenCharacters reports isReversible=false if content contains
// a CDATA section, in which a character reference is ordinary text, or more such characters than all valid keys together.
func substituteForbiddenCharacters(content []byte) (substituted []byte, isReversible bool) {
	forbiddenCount := 0
	for _, char := range content {
		if isForbiddenInXML(rune(char)) || char == escapeCharacter {
			forbiddenCount++
		}
	}
	if forbiddenCount > maxDeleteKeyCount*maxKeyBytes {
		return nil, false
	}
	isReversible = !bytes.Contains(content, []byte("<![CDATA["))
	substituted = substitutionCandidates.ReplaceAllFunc(content, func(match []byte) []byte {
		if char := decodeCandidate(match); isForbiddenInXML(char) || char == escapeCharacter {
			return fmt.Appendf(nil, "%c%02X", escapeCharacter, char&0xFF)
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
	return escapeSequence.ReplaceAllStringFunc(text, func(match string) string {
		codePoint, _ := strconv.ParseInt(match[1:], 16, 32) // The pattern admits only digits.
		if codePoint > escapeCharacter {
			codePoint |= 0xFF00
		}
		return string(rune(codePoint))
	})
}
