package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const maxFileSize = 4 * MiB

// document is a parsed TOML file that remembers the line of each key.
type document struct {
	path string
	root map[string]any
	// lines maps a lower-case dotted key to its line. An array of tables has indexes: "nodes.0.host".
	lines map[string]int
}

// readText accepts any line ends, and UTF-8 or UTF-16 with a byte order mark.
func readText(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoded := transform.NewReader(file, unicode.BOMOverride(unicode.UTF8.NewDecoder()))
	content, err := io.ReadAll(io.LimitReader(decoded, int64(maxFileSize)+1))
	if err != nil {
		return nil, err
	}
	if len(content) > int(maxFileSize) {
		return nil, fmt.Errorf("%s exceeds the size limit of %s", path, maxFileSize)
	}
	return []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content))), nil
}

func readDocument(path string) (*document, error) {
	content, err := readText(path)
	if err != nil {
		return nil, err
	}
	return parseDocument(path, content)
}

func parseDocument(path string, content []byte) (*document, error) {
	parsed := &document{path: path, lines: map[string]int{}}
	if err := toml.Unmarshal(content, &parsed.root); err != nil {
		if syntaxErr, found := errors.AsType[*toml.DecodeError](err); found {
			line, column := syntaxErr.Position()
			// The parser reports only the first byte of a character, and this one is invisible.
			if lines := strings.Split(string(content), "\n"); line <= len(lines) && strings.ContainsRune(lines[line-1], '\u00a0') {
				return nil, fmt.Errorf("%s:%d: invalid TOML: replace the line's no-break spaces (U+00A0) with ordinary spaces", path, line)
			}
			return nil, fmt.Errorf(`%s:%d: invalid TOML at column %d (%s): write each key once, as key = value, with text and sizes in straight quotes (")`,
				path, line, column, strings.TrimPrefix(syntaxErr.Error(), "toml: "))
		}
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	parsed.indexLines(content)
	return parsed, nil
}

// indexLines fills d.lines from content, which is valid TOML.
func (d *document) indexLines(content []byte) {
	var parser unstable.Parser
	parser.Reset(content)
	tablePrefix, arrayLengths := "", map[string]int{}
	line, lineOffset := 1, 0
	for parser.NextExpression() {
		expression := parser.Expression()
		var segments []string
		for keys := expression.Key(); keys.Next(); {
			segments = append(segments, strings.ToLower(string(keys.Node().Data)))
			offset := int(keys.Node().Raw.Offset)
			line, lineOffset = line+bytes.Count(content[lineOffset:offset], []byte("\n")), offset
		}
		key := strings.Join(segments, ".")
		switch expression.Kind {
		case unstable.KeyValue:
			key = tablePrefix + key
		case unstable.ArrayTable:
			if arrayLengths[key]++; arrayLengths[key] == 1 {
				d.lines[key] = line
			}
			key += "." + strconv.Itoa(arrayLengths[key]-1)
			tablePrefix = key + "."
		default:
			tablePrefix = key + "."
		}
		d.lines[key] = line
	}
}

// locateError prefixes err with the file and, for a keyError, the line of its key or of the nearest parent.
func (d *document) locateError(err error) error {
	invalid, found := errors.AsType[*keyError](err)
	if !found {
		return fmt.Errorf("%s: %w", d.path, err)
	}
	for key := invalid.key; key != ""; key = key[:max(0, strings.LastIndexByte(key, '.'))] {
		if line, found := d.lines[key]; found {
			return fmt.Errorf("%s:%d: %w", d.path, line, err)
		}
	}
	return fmt.Errorf("%s: %w", d.path, err)
}

// assignFields sets fields from table, whose keys are reported under keyPrefix. Keys are case-insensitive.
// Each key in requiredKeys must be present.
func assignFields(table map[string]any, keyPrefix string, fields []Field, requiredKeys ...string) error {
	values := map[string]any{}
	if err := flattenTable(table, "", values); err != nil {
		return &keyError{keyPrefix + err.key, err.cause}
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		index := slices.IndexFunc(fields, func(field Field) bool { return field.Key == key })
		if index < 0 {
			return &keyError{keyPrefix + key, describeUnknownKey(key, fields)}
		}
		if err := assignValue(fields[index], values[key]); err != nil {
			return &keyError{keyPrefix + key, err}
		}
	}
	for _, key := range requiredKeys {
		if _, found := values[key]; !found {
			return &keyError{keyPrefix + key, errors.New("this required key is missing")}
		}
	}
	return nil
}

// flattenTable copies the values of table and its subtables into values, under dotted keys.
func flattenTable(table map[string]any, keyPrefix string, values map[string]any) *keyError {
	for name, value := range table {
		key := keyPrefix + strings.ToLower(name)
		if subtable, isTable := value.(map[string]any); isTable {
			if err := flattenTable(subtable, key+".", values); err != nil {
				return err
			}
			continue
		}
		if _, isDuplicate := values[key]; isDuplicate {
			return &keyError{key, errors.New("the key is set twice: remove one")}
		}
		values[key] = value
	}
	return nil
}

func assignValue(field Field, value any) error {
	elements, isArray := value.([]any)
	if isArray && field.Type() != listType {
		return errors.New("expected a single value: remove the brackets")
	}
	if !isArray {
		elements = []any{value}
	}
	for _, element := range elements {
		switch element.(type) {
		case string, int64, float64, bool:
		default:
			return fmt.Errorf("expected a value of type %s", field.Type())
		}
		text := fmt.Sprint(element)
		// The decoder replaced invalid bytes with U+FFFD. Accepting that would silently change a path.
		if strings.ContainsRune(text, '\uFFFD') {
			return errors.New("the value is not valid UTF-8: save the file as UTF-8")
		}
		if err := field.Set(text); err != nil {
			return err
		}
	}
	return nil
}

// describeUnknownKey names the table in which key is valid, or else the valid keys of its table.
func describeUnknownKey(key string, fields []Field) error {
	table, name := splitKey(key)
	var siblings, allKeys []string
	for _, field := range fields {
		fieldTable, fieldName := splitKey(field.Key)
		switch {
		case fieldName == name && fieldTable == "":
			return errors.New("unknown key: move it above the first [table]")
		case fieldName == name:
			return fmt.Errorf("unknown key: move it under [%s]", fieldTable)
		case fieldTable == table:
			siblings = append(siblings, fieldName)
		}
		allKeys = append(allKeys, field.Key)
	}
	if len(siblings) == 0 {
		siblings = allKeys
	}
	return fmt.Errorf("unknown key: the valid keys here are %s", strings.Join(siblings, ", "))
}

func splitKey(key string) (table, name string) {
	index := strings.LastIndexByte(key, '.')
	return key[:max(0, index)], key[index+1:]
}
