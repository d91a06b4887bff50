// Package parquetread reads the top-level columns of a Parquet file in bounded memory, whatever the file declares.
//
// parquet-go's reader allocates the lengths that a footer, a page header, a compressed block or an
// encoded run declares, and Go cannot recover from a failed allocation (journal/decisions/tools/manifest-scope.md).
// This reader holds one page and one dictionary for each column, and decodes one value at a time.
package parquetread

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go/format"
)

// Magic starts and ends a Parquet file.
const Magic = "PAR1"

const (
	// TrailerBytes follow the footer: its size and Magic.
	TrailerBytes = 8
	// maxFooterBytes admits the footer of a manifest with billions of rows.
	maxFooterBytes = 32 << 20
)

// fileMetadata and columnChunk have only the fields in use, because format.ColumnChunk is ten times larger.
type fileMetadata struct {
	Schema    []format.SchemaElement `thrift:"2,required"`
	RowCount  int64                  `thrift:"3,required"`
	RowGroups []struct {
		Columns []struct {
			Chunk columnChunk `thrift:"3,required"`
		} `thrift:"1,required"`
		RowCount int64 `thrift:"3,required"`
	} `thrift:"4,required"`
	KeyValues []struct {
		Key   string `thrift:"1,required"`
		Value string `thrift:"2,optional"`
	} `thrift:"5,optional"`
}

type columnChunk struct {
	Codec            format.CompressionCodec `thrift:"4,required"`
	ValueCount       int64                   `thrift:"5,required"`
	CompressedBytes  int64                   `thrift:"7,required"`
	DataOffset       int64                   `thrift:"9,required"`
	DictionaryOffset int64                   `thrift:"11,optional"`
}

// Column is a column that is neither nested nor repeated.
type Column struct {
	*format.SchemaElement
	chunkIndex int
}

// File is an open Parquet file.
type File struct {
	Columns []Column
	// FooterOffset is where the footer starts.
	FooterOffset int64
	input        io.ReaderAt
	metadata     fileMetadata
}

// Open reads the footer of a file of size bytes.
func Open(input io.ReaderAt, size int64) (*File, error) {
	var trailer [TrailerBytes]byte
	if _, err := input.ReadAt(trailer[:], max(size-TrailerBytes, 0)); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if string(trailer[4:]) != Magic {
		return nil, errors.New("the Parquet file is truncated: it lacks the magic footer")
	}
	footerBytes := int64(binary.LittleEndian.Uint32(trailer[:]))
	if limit := min(size-TrailerBytes, maxFooterBytes); footerBytes > limit {
		return nil, fmt.Errorf("the Parquet footer declares %d bytes, expected at most %d", footerBytes, limit)
	}
	footer, file := make([]byte, footerBytes), &File{input: input, FooterOffset: size - TrailerBytes - footerBytes}
	if _, err := input.ReadAt(footer, file.FooterOffset); err != nil {
		return nil, err
	}
	_, err := decodeThrift(footer, &file.metadata)
	if err := cmp.Or(err, file.loadColumns()); err != nil {
		return nil, fmt.Errorf("the Parquet footer is damaged: %w", err)
	}
	return file, nil
}

// loadColumns sets Columns from the schema, a tree in depth-first order, and checks the row groups against it.
func (f *File) loadColumns() error {
	leafCount, pendingNestedCount := 0, 0
	for index := 1; index < len(f.metadata.Schema); index++ {
		element := &f.metadata.Schema[index]
		if element.Type.Valid {
			if pendingNestedCount == 0 && element.RepetitionType.V != format.Repeated {
				f.Columns = append(f.Columns, Column{element, leafCount})
			}
			leafCount++
		}
		pendingNestedCount = max(pendingNestedCount-1, 0) + int(element.NumChildren.V)
	}
	var rowCount int64
	for index, group := range f.metadata.RowGroups {
		if len(group.Columns) != leafCount || group.RowCount < 0 {
			return fmt.Errorf("row group %d has %d rows and %d of %d columns", index, group.RowCount, len(group.Columns), leafCount)
		}
		rowCount += group.RowCount
	}
	if rowCount != f.metadata.RowCount {
		return fmt.Errorf("it declares %d rows, but its row groups have %d", f.metadata.RowCount, rowCount)
	}
	return nil
}

// LookupMetadata returns the value of key in the footer.
func (f *File) LookupMetadata(key string) (value string, found bool) {
	for _, pair := range f.metadata.KeyValues {
		if pair.Key == key {
			return pair.Value, true
		}
	}
	return "", false
}

// VisitRows calls visit with each row's values of columns. They are valid until visit returns.
func (f *File) VisitRows(columns []Column, visit func([]Value) error) error {
	readers, row, rowNumber := make([]columnReader, len(columns)), make([]Value, len(columns)), 0
	totalBufferBytes := 0
	for index := range readers {
		readers[index].totalBufferBytes = &totalBufferBytes
	}
	for _, group := range f.metadata.RowGroups {
		for index, column := range columns {
			chunk := group.Columns[column.chunkIndex].Chunk
			if chunk.ValueCount != group.RowCount {
				return fmt.Errorf("the Parquet footer is damaged: column %q has %d values for %d rows", column.Name, chunk.ValueCount, group.RowCount)
			}
			readers[index].startChunk(f.input, column, chunk)
		}
		for range group.RowCount {
			err := readRow(readers, row)
			if err == nil {
				err = visit(row)
			}
			if rowNumber++; err != nil {
				return fmt.Errorf("row %d: %w", rowNumber, err)
			}
		}
	}
	return nil
}

func readRow(readers []columnReader, row []Value) (err error) {
	var index int
	defer func() {
		if recover() != nil { // The decoders rely on bounds checks.
			err = fmt.Errorf("column %q: a Parquet page is damaged: a length or an index is out of range", readers[index].column.Name)
		}
	}()
	for index = range readers {
		if row[index], err = readers[index].readValue(); err != nil {
			return fmt.Errorf("column %q: %w", readers[index].column.Name, err)
		}
	}
	return nil
}
