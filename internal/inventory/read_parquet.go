package inventory

import (
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"

	"shardwalk/internal/inventory/parquetread"
)

// parquetColumnTypes includes the types that pandas, DuckDB and Spark give the columns when they save a manifest again.
var parquetColumnTypes = [columnCount][]format.Type{
	keyColumn:            {format.ByteArray},
	sizeColumn:           {format.Int64, format.Int32, format.Double},
	etagColumn:           {format.ByteArray},
	timeColumn:           {format.Int64, format.Int96, format.ByteArray},
	isLatestColumn:       {format.Boolean, format.Int64, format.Int32},
	isDeleteMarkerColumn: {format.Boolean, format.Int64, format.Int32},
}

func (m *ManifestFile) readParquet(input *os.File, visit func(*Entry) error) error {
	size, err := input.Seek(0, io.SeekEnd)
	if err != nil {
		return fmt.Errorf("a Parquet manifest must be a regular file: %w", err)
	}
	file, err := parquetread.Open(input, size)
	if err != nil {
		return err
	}
	if record, found := file.LookupMetadata(scopeMetadataKey); found {
		m.scopeOrigin = "its metadata key " + scopeMetadataKey
		m.scope, m.scopeErr = decodeScopeRecord(strings.NewReader(record), m.end)
		if m.scope != nil && m.scope.ChangeCount > 0 {
			m.changesErr = readParquetChanges(input, file, m.scope, m.end)
		}
	}
	schema, err := newParquetSchema(file.Columns)
	if err != nil {
		return err
	}
	var entry Entry
	return file.VisitRows(schema.columns, func(row []parquetread.Value) error {
		for index, flag := range row[isLatestColumn:] {
			if !flag.IsNull && (flag.Integer != 0) != schema.currentObjectFlags[index] {
				return nil
			}
		}
		if err := schema.parseRow(row, &entry); err != nil {
			return err
		}
		return visit(&entry)
	})
}

// parquetSchema converts the rows of one file to entries.
type parquetSchema struct {
	// columns holds the required columns in their order, and then the optional ones that exist.
	columns []parquetread.Column
	// currentObjectFlags holds the value of each of those optional columns for the current version of an object.
	currentObjectFlags []bool
	// unitsPerMillisecond is 0 if the time column is not a timestamp.
	unitsPerMillisecond int64
}

func newParquetSchema(columns []parquetread.Column) (*parquetSchema, error) {
	var names []string
	for _, column := range columns {
		names = append(names, column.Name)
	}
	indexes, err := findColumns(names)
	if err != nil {
		return nil, err
	}
	var schema parquetSchema
	for column, index := range indexes {
		if index < 0 {
			continue
		}
		if actual := columns[index].Type.V; !slices.Contains(parquetColumnTypes[column], actual) {
			return nil, fmt.Errorf("column %q has the type %s, expected one of %s", names[index], actual, parquetColumnTypes[column])
		}
		if columns[index].Scale.V != 0 {
			return nil, fmt.Errorf("column %q is a decimal with the scale %d, expected no fraction", names[index], columns[index].Scale.V)
		}
		if schema.columns = append(schema.columns, columns[index]); column >= isLatestColumn {
			schema.currentObjectFlags = append(schema.currentObjectFlags, column == isLatestColumn)
		}
	}
	schema.unitsPerMillisecond = getUnitsPerMillisecond(schema.columns[timeColumn])
	return &schema, nil
}

// getUnitsPerMillisecond returns 0 if the column has no time zone, no unit, or two different ones: a footer has no checksum.
func getUnitsPerMillisecond(column parquetread.Column) int64 {
	legacyUnits := map[deprecated.ConvertedType]int64{deprecated.TimestampMillis: 1, deprecated.TimestampMicros: 1e3}[column.ConvertedType.V]
	units := legacyUnits
	if timestamp, ok := column.LogicalType.Value.(*format.TimestampType); ok && !timestamp.IsAdjustedToUTC {
		return 0
	} else if ok {
		switch timestamp.Unit.Value.(type) {
		case *format.MilliSeconds:
			units = 1
		case *format.MicroSeconds:
			units = 1e3
		case *format.NanoSeconds:
			units = 1e6
		}
	} else if column.Type.V == format.Int96 {
		units = 1e6
	}
	if legacyUnits != 0 && legacyUnits != units {
		return 0
	}
	return units
}

func (s *parquetSchema) parseRow(row []parquetread.Value, entry *Entry) (err error) {
	*entry = Entry{Key: row[keyColumn].Bytes, ETag: row[etagColumn].Bytes, Size: row[sizeColumn].Integer, ModifiedMillis: unknownValue}
	if !utf8.Valid(entry.Key) {
		return newEncodingError(entry.Key)
	}
	if s.columns[etagColumn].Name == "etag" && hasCSVEscape(string(entry.Key)) {
		return newCSVEscapeError(entry.Key)
	}
	switch {
	case row[sizeColumn].IsNull:
		entry.Size = unknownValue
	case s.columns[sizeColumn].ConvertedType.V == deprecated.Uint32:
		entry.Size = int64(uint32(entry.Size))
	case s.columns[sizeColumn].Type.V == format.Double:
		size := math.Float64frombits(uint64(entry.Size))
		if entry.Size = int64(size); float64(entry.Size) != size {
			return fmt.Errorf("size %v is not an integer", size)
		}
	}
	switch modified := row[timeColumn]; {
	case modified.IsNull:
	case s.columns[timeColumn].Type.V == format.ByteArray:
		entry.ModifiedMillis, err = parseTimestamp(string(modified.Bytes[:min(len(modified.Bytes), maxRowBytes)]))
	case s.unitsPerMillisecond > 0:
		entry.ModifiedMillis = modified.Integer / s.unitsPerMillisecond
	}
	return err
}
