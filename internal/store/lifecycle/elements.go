package lifecycle

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
)

const (
	xmlNamespace = "http://s3.amazonaws.com/doc/2006-03-01/"
	// maxElementCount exceeds the elements of maxRuleCount rules, and maxElementDepth is that of a prefix in And.
	maxElementCount, maxElementDepth = 20 * maxRuleCount, 5
	xmlWhitespace                    = " \t\r\n"
)

// The classes of errors of ParseRules.
var (
	ErrMalformed       = errors.New("malformed lifecycle configuration")
	ErrInvalidArgument = errors.New("invalid lifecycle configuration")
	ErrUnsupported     = errors.New("unsupported lifecycle configuration")
)

// unsupportedElements are valid on S3.
var unsupportedElements = []string{"Tag", "Transition", "NoncurrentVersionTransition"}

// element is a node of an XML document. xml.Unmarshal is not used, because it ignores unknown elements, nested elements
// and stray text, keeps the last of duplicates, and reads an empty number as zero. Each of those can widen a filter.
type element struct {
	name     string
	text     []byte
	children []*element
}

// parseElements returns a nameless element whose children are the top-level elements of document.
func parseElements(document []byte) (*element, error) {
	decoder, path := xml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(document, []byte("\ufeff")))), []*element{{name: "the document"}}
	for elementCount := 0; ; {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return path[0], nil
		} else if err != nil {
			return nil, fmt.Errorf("%w: %.200v", ErrMalformed, err)
		}
		switch parent := path[len(path)-1]; token := token.(type) {
		case xml.StartElement:
			if err := checkStartElement(token); err != nil {
				return nil, err
			} else if elementCount++; elementCount > maxElementCount || len(path) > maxElementDepth {
				return nil, fmt.Errorf("%w: more than %d elements or %d levels", ErrMalformed, maxElementCount, maxElementDepth)
			}
			child := &element{name: token.Name.Local}
			parent.children, path = append(parent.children, child), append(path, child)
		case xml.EndElement:
			path = path[:len(path)-1]
		case xml.CharData:
			parent.text = append(parent.text, token...)
		case xml.Directive:
			return nil, fmt.Errorf("%w: the document has a directive", ErrMalformed)
		}
	}
}

func checkStartElement(start xml.StartElement) error {
	name := start.Name
	switch {
	case slices.Contains(unsupportedElements, name.Local):
		return fmt.Errorf("%w: the element %s is not implemented", ErrUnsupported, name.Local)
	case name.Space != "" && name.Space != xmlNamespace:
		return fmt.Errorf("%w: %.80q has the namespace %.80q, expected %q", ErrMalformed, name.Local, name.Space, xmlNamespace)
	case slices.ContainsFunc(start.Attr, func(attribute xml.Attr) bool {
		return attribute.Name.Local != "xmlns" && attribute.Name.Space != "xmlns"
	}):
		return fmt.Errorf("%w: %.80q has an attribute", ErrMalformed, name.Local)
	}
	return nil
}

// elementReader keeps the first error. Its methods accept nil for an absent element.
type elementReader struct{ err error }

func (r *elementReader) recordError(class error, format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", class, fmt.Sprintf(format, args...))
	}
}

// readChildren requires that parent has no text, and only children with names, each at most once.
func (r *elementReader) readChildren(parent *element, names ...string) map[string]*element {
	if parent == nil {
		return nil
	}
	r.checkNoText(parent)
	children := map[string]*element{}
	for _, child := range parent.children {
		if !slices.Contains(names, child.name) {
			r.recordError(ErrMalformed, "%s has the element %.80q, expected one of %q", parent.name, child.name, names)
		} else if children[child.name] != nil {
			r.recordError(ErrMalformed, "%s has %s twice", parent.name, child.name)
		}
		children[child.name] = child
	}
	return children
}

func (r *elementReader) checkNoText(parent *element) {
	if text := bytes.Trim(parent.text, xmlWhitespace); len(text) != 0 {
		r.recordError(ErrMalformed, "%s has the text %.80q, expected only elements", parent.name, text)
	}
}

// readText returns the exact text of leaf, with its whitespace.
func (r *elementReader) readText(leaf *element) string {
	if leaf == nil {
		return ""
	} else if len(leaf.children) != 0 {
		r.recordError(ErrMalformed, "%s has the element %.80q, expected only text", leaf.name, leaf.children[0].name)
	}
	return string(leaf.text)
}

func (r *elementReader) readTrimmedText(leaf *element) string {
	return strings.Trim(r.readText(leaf), xmlWhitespace)
}

// readInteger returns zero for an absent element.
func (r *elementReader) readInteger(leaf *element, minimum, maximum int64) int64 {
	if leaf == nil {
		return 0
	}
	text := r.readTrimmedText(leaf)
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil || value < minimum || value > maximum {
		r.recordError(ErrInvalidArgument, "%s is %.40q, expected an integer from %d to %d", leaf.name, text, minimum, maximum)
	}
	return value
}
