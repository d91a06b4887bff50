package parquetread

import (
	"errors"
	"fmt"

	"github.com/parquet-go/parquet-go/encoding/thrift"
)

const (
	// maxListLength bounds the row groups of a file, and the decoder's recursion.
	maxListLength = 1 << 16
	// maxStructCount bounds the structs in all lists together.
	maxStructCount = 1 << 21
)

var (
	errThriftSyntax = errors.New("its Thrift encoding is invalid")
	errThriftLimit  = fmt.Errorf("it declares more than %d row groups, columns or nested structs, or %d structs in all", maxListLength, maxStructCount)
)

// decodeThrift decodes the struct at the start of data, and returns its length. The result refers to data.
func decodeThrift(data []byte, result any) (byteCount int, err error) {
	defer func() {
		if recover() != nil {
			err = errThriftSyntax
		}
	}()
	reader := &boundedReader{thriftReader: new(thrift.CompactProtocol).NewReaderFromBytes(data).(thriftReader)}
	// The decoder's own message has a clause for each level of nesting.
	if err := thrift.NewDecoder(reader).Decode(result); errors.Is(err, errThriftLimit) {
		return 0, errThriftLimit
	} else if err != nil {
		return 0, errThriftSyntax
	}
	return reader.BytesRead(), nil
}

// thriftReader includes Discard, without which the decoder cannot skip a string.
type thriftReader interface {
	thrift.Reader
	Discard(byteCount int) (int, error)
}

// boundedReader refuses a declaration before the decoder allocates memory or stack for it.
// Parquet's structs have no maps, sets or lists of lists.
type boundedReader struct {
	thriftReader
	// openCount counts the structs that were declared and have not ended, so it is at least the nesting depth.
	openCount, structCount int
}

func (r *boundedReader) ReadField() (thrift.Field, error) {
	field, err := r.thriftReader.ReadField()
	switch field.Type {
	case thrift.STRUCT:
		r.openCount++
	case thrift.STOP:
		r.openCount--
	case thrift.MAP, thrift.SET:
		return field, errThriftSyntax
	}
	if r.openCount > maxListLength {
		return field, errThriftLimit
	}
	return field, err
}

func (r *boundedReader) ReadList() (thrift.List, error) {
	list, err := r.thriftReader.ReadList()
	if list.Size < 0 || list.Type == thrift.LIST || list.Type == thrift.MAP || list.Type == thrift.SET {
		return list, errThriftSyntax
	}
	if list.Type == thrift.STRUCT {
		r.openCount, r.structCount = r.openCount+int(list.Size), r.structCount+int(list.Size)
	}
	if list.Size > maxListLength || r.structCount > maxStructCount {
		return list, errThriftLimit
	}
	return list, err
}
