package inventory

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
)

// changesMember is the array of a scope document. It has no bound, so it is streamed.
const changesMember = "changes"

// changesStart ends the first line of a document with changes.
const changesStart = `,"` + changesMember + `":[` + "\n"

// writeScopeDocument writes record, which is a JSON object, with the changes of end as its last member, one a line.
func writeScopeDocument(output io.Writer, record []byte, end *PassEnd) error {
	// A bufio.Writer keeps its first error for Flush.
	buffered := bufio.NewWriter(output)
	_, _ = buffered.Write(bytes.TrimSuffix(record, []byte("}")))
	separator, ending := changesStart, "}\n"
	for change, err := range end.Changes() {
		if err != nil {
			return err
		}
		_, _ = buffered.Write(change.appendJSON(append(buffered.AvailableBuffer(), separator...)))
		separator, ending = ",\n", "\n]}\n"
	}
	_, _ = buffered.WriteString(ending)
	return buffered.Flush()
}

func (c *KeyChange) appendJSON(line []byte) []byte {
	line = AppendJSON(append(line, `{"key":`...), c.Key)
	switch c.State {
	case KeyPresent:
		line = strconv.AppendInt(append(line, `,"size":`...), c.Size, 10)
		line = AppendJSON(append(line, `,"etag":`...), c.ETag)
		line = append(appendTimestamp(append(line, `,"last_modified":"`...), c.ModifiedMillis), '"')
	case KeyAbsent:
		line = append(line, `,"deleted":true`...)
	}
	if c.IsUndecided {
		line = append(line, `,"undecided":true`...)
	}
	return append(line, '}')
}

// scopeDecoder reads a scope document, of which no value but the array of changes may exceed maxScopeRecordBytes.
type scopeDecoder struct {
	*json.Decoder
	input *io.LimitedReader
}

func (d scopeDecoder) expectDelimiter(expected json.Delim) error {
	token, err := d.Token()
	if err == nil && token != expected {
		return fmt.Errorf("expected %q, actual %.40q", expected, fmt.Sprint(token))
	}
	return err
}

// splitScopeDocument passes the changes of a document to end, and returns its other members as a JSON object.
func splitScopeDocument(input io.Reader, end *PassEnd) ([]byte, error) {
	limited := &io.LimitedReader{R: input, N: maxScopeRecordBytes}
	decoder, members, memberBytes := scopeDecoder{json.NewDecoder(limited), limited}, map[string]json.RawMessage{}, 0
	decoder.DisallowUnknownFields()
	if err := decoder.expectDelimiter('{'); err != nil {
		return nil, err
	}
	for decoder.More() && memberBytes < maxScopeRecordBytes {
		token, err := decoder.Token()
		if name, _ := token.(string); err == nil && name == changesMember {
			err = decoder.readChanges(end)
		} else if err == nil {
			var value json.RawMessage
			err = decoder.Decode(&value)
			members[name], memberBytes = value, memberBytes+len(name)+len(value)
		}
		if err != nil {
			return nil, err
		}
	}
	if err := decoder.expectDelimiter('}'); err != nil {
		return nil, err
	}
	return json.Marshal(members)
}

func (d scopeDecoder) readChanges(end *PassEnd) error {
	if err := d.expectDelimiter('['); err != nil {
		return err
	} else if end.ChangeCount > 0 {
		return errors.New("the changes appear twice")
	}
	for previousKey := ""; d.More(); d.input.N = maxScopeRecordBytes {
		var fields struct {
			Key, ETag          string
			Size               int64
			Time               string `json:"last_modified"`
			Deleted, Undecided bool
		}
		if err := d.Decode(&fields); err != nil {
			return err
		}
		modifiedMillis, err := parseTimestamp(fields.Time)
		if err != nil {
			return err
		}
		if fields.Key <= previousKey {
			return fmt.Errorf("the changed key %.120q follows %.120q", fields.Key, previousKey)
		}
		change := KeyChange{Entry: Entry{[]byte(fields.Key), []byte(fields.ETag), fields.Size, modifiedMillis}, IsUndecided: fields.Undecided}
		if previousKey = fields.Key; fields.Deleted {
			change.State = KeyAbsent
		} else if fields.ETag != "" {
			change.State = KeyPresent
		}
		if err := end.appendChange(&change); err != nil {
			return err
		}
	}
	return d.expectDelimiter(']')
}
