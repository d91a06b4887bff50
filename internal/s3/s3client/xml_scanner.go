package s3client

import (
	"bytes"
	"fmt"
	"strconv"
	"unicode/utf8"
)

// xmlScanner reads the elements of an XML document without allocating. It
// exists because encoding/xml needs about 100 times as long for a page. It
// does not validate: it ignores attributes and the names in end tags. After
// the first error every method returns zero values.
type xmlScanner struct {
	document []byte
	offset   int
	// ampersandOffset caches findAmpersand. It is stale when below offset.
	ampersandOffset int
	// isSelfClosed is set while the open element has the form <name/>.
	isSelfClosed bool
	err          error
}

func newXMLScanner(document []byte) xmlScanner {
	if bytes.IndexByte(document, '\r') >= 0 { // XML 1.0, section 2.11: line ends are normalized before parsing.
		document = bytes.ReplaceAll(bytes.ReplaceAll(document, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	}
	return xmlScanner{document: document, ampersandOffset: -1}
}

func hasPrefix(text []byte, prefix string) bool {
	return len(text) >= len(prefix) && string(text[:len(prefix)]) == prefix
}

func (s *xmlScanner) fail(reason string) {
	if s.err == nil {
		s.err = fmt.Errorf("%w: %s at byte %d of %d", ErrMalformedResponse, reason, s.offset, len(s.document))
	}
	s.offset = len(s.document)
}

// findAmpersand returns the offset of the next '&', or the document's length.
func (s *xmlScanner) findAmpersand() int {
	if s.ampersandOffset < s.offset {
		s.ampersandOffset = len(s.document)
		if index := bytes.IndexByte(s.document[s.offset:], '&'); index >= 0 {
			s.ampersandOffset = s.offset + index
		}
	}
	return s.ampersandOffset
}

// readUntil returns the text before terminator and moves past the terminator.
func (s *xmlScanner) readUntil(terminator string) []byte {
	text, _, found := bytes.Cut(s.document[s.offset:], []byte(terminator))
	if !found {
		s.fail("unexpected end of document")
		return nil
	}
	s.offset += len(text) + len(terminator)
	return text
}

// readSpecial consumes a comment, processing instruction or CDATA section
// whose '<' has been read, and returns its character data.
func (s *xmlScanner) readSpecial() (characterData []byte, ok bool) {
	switch rest := s.document[s.offset:]; {
	case hasPrefix(rest, "?"):
		s.readUntil("?>")
	case !hasPrefix(rest, "!"):
		return nil, false
	case hasPrefix(rest, "!--"):
		s.offset += len("!--")
		s.readUntil("-->")
	case hasPrefix(rest, "![CDATA["):
		s.offset += len("![CDATA[")
		return s.readUntil("]]>"), true
	default:
		s.fail("unsupported XML declaration")
	}
	return nil, true
}

// openChild opens the next child of the open element and returns its local
// name. If there is none, it closes the open element and returns false.
func (s *xmlScanner) openChild() (name []byte, ok bool) {
	if s.isSelfClosed {
		s.isSelfClosed = false
		return nil, false
	}
	for s.readUntil("<"); s.err == nil; s.readUntil("<") {
		if hasPrefix(s.document[s.offset:], "/") {
			s.readUntil(">")
			break
		}
		if _, isSpecial := s.readSpecial(); !isSpecial {
			name = s.readStartTag()
			return name, s.err == nil
		}
	}
	return nil, false
}

// readStartTag consumes a start tag whose '<' has been read.
func (s *xmlScanner) readStartTag() (localName []byte) {
	nameStart, nameEnd := s.offset, -1
	for s.offset < len(s.document) {
		character := s.document[s.offset]
		if nameEnd < 0 && (character <= ' ' || character == '/' || character == '>') {
			nameEnd = s.offset
		}
		s.offset++
		switch {
		case character == '>':
			s.isSelfClosed = s.document[s.offset-2] == '/'
			return s.document[nameStart:nameEnd]
		case character == ':' && nameEnd < 0:
			nameStart = s.offset
		case character == '"':
			s.readUntil(`"`)
		case character == '\'':
			s.readUntil("'")
		}
	}
	s.fail("unexpected end of document")
	return nil
}

// skipElement closes the open element, ignoring its content.
func (s *xmlScanner) skipElement() {
	for depth := 1; depth > 0; {
		if _, ok := s.openChild(); ok {
			depth++
		} else {
			depth--
		}
	}
}

// readText closes the open element and returns its unescaped text. The text is
// compacted in place: it is never longer than its source.
func (s *xmlScanner) readText() []byte {
	if s.isSelfClosed {
		s.isSelfClosed = false
		return nil
	}
	text := s.document[s.offset:s.offset]
	for s.err == nil {
		ampersandOffset := s.findAmpersand()
		if segment := s.readUntil("<"); ampersandOffset < s.offset {
			text = s.appendUnescaped(text, segment)
		} else {
			text = append(text, segment...)
		}
		if hasPrefix(s.document[s.offset:], "/") {
			s.readUntil(">")
			return text
		}
		characterData, isSpecial := s.readSpecial()
		if !isSpecial {
			s.fail("unexpected element inside text")
		}
		text = append(text, characterData...)
	}
	return nil
}

func (s *xmlScanner) appendUnescaped(text, segment []byte) []byte {
	for {
		literal, rest, found := bytes.Cut(segment, []byte("&"))
		text = append(text, literal...)
		if !found {
			return text
		}
		name, rest, found := bytes.Cut(rest, []byte(";"))
		character, ok := resolveReference(name)
		if !found || !ok {
			s.fail("invalid character reference")
			return nil
		}
		text, segment = utf8.AppendRune(text, character), rest
	}
}

// resolveReference returns the character that &name; stands for.
func resolveReference(name []byte) (rune, bool) {
	switch string(name) {
	case "quot", "#34":
		return '"', true
	case "amp":
		return '&', true
	case "lt":
		return '<', true
	case "gt":
		return '>', true
	case "apos":
		return '\'', true
	}
	digits, isNumeric := bytes.CutPrefix(name, []byte("#"))
	base := 10
	if hasPrefix(digits, "x") {
		digits, base = digits[1:], 16
	}
	codePoint, err := strconv.ParseUint(string(digits), base, 21)
	return rune(codePoint), isNumeric && err == nil && codePoint <= utf8.MaxRune
}
