package parquetread

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/format"
)

var codecs = []compress.Codec{&parquet.Uncompressed, &parquet.Snappy, &parquet.Gzip, &parquet.Zstd, &parquet.Brotli, &parquet.Lz4Raw}

type testRow struct {
	Nested     struct{ Values []int64 }
	Repeated   []string
	Plain      string `parquet:",plain"`
	Delta      string `parquet:",delta"`
	Dictionary string `parquet:",dict,optional"`
	Lengths    string `parquet:",optional"`
	Int64      int64  `parquet:",optional"`
	DeltaInt64 int64  `parquet:",delta"`
	Int32      int32  `parquet:",dict"`
	DeltaInt32 int32  `parquet:",delta"`
	Flag       bool
}

// generateFile returns a file that parquet-go wrote, and its rows as formatRows must return them.
func generateFile(t testing.TB, rowCount int, options ...parquet.WriterOption) (content []byte, expected []string) {
	random, rows := rand.New(rand.NewPCG(1, 2)), make([]testRow, rowCount)
	for index := range rows {
		text, integer := fmt.Sprint("key/", random.IntN(300)), int64(random.Uint64())>>(index/8%64)
		if index/20%3 == 1 || index%7 == 1 { // An optional column stores a zero value as null.
			text, integer = "", 0
		}
		rows[index] = testRow{struct{ Values []int64 }{}, []string{"a", "b"}, text, text, text, text, integer, integer, int32(integer), int32(integer), integer&1 == 1}
		expected = append(expected, fmt.Sprintf("%[1]s:0 %[1]s:0 %[1]s:0 %[1]s:0 :%[2]d :%[2]d :%[3]d :%[3]d :%[4]d ", text, integer, int32(integer), integer&1))
	}
	var buffer bytes.Buffer
	if err := parquet.Write(&buffer, rows, options...); err != nil {
		t.Fatal(err)
	}
	return buffer.Bytes(), expected
}

func formatRows(content []byte) (rows []string, err error) {
	const maxRowCount = 10_000
	file, err := Open(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return nil, err
	}
	err = file.VisitRows(file.Columns, func(values []Value) error {
		var row []byte
		for _, value := range values {
			row = fmt.Appendf(row, "%.20s:%d ", value.Bytes, value.Integer)
		}
		if rows = append(rows, string(row)); len(rows) > maxRowCount {
			return errors.New("too many rows")
		}
		return nil
	})
	return rows, err
}

func TestValuesMatchForEveryCodecAndPageVersion(t *testing.T) {
	for _, codec := range codecs {
		for _, pageVersion := range []int{1, 2} {
			for _, rowCount := range []int{0, 1, 129, 1500} {
				content, expected := generateFile(t, rowCount, parquet.Compression(codec), parquet.DataPageVersion(pageVersion), parquet.PageBufferSize(2048), parquet.MaxRowsPerRowGroup(700))
				if actual, err := formatRows(content); err != nil || !slices.Equal(actual, expected) {
					t.Errorf("codec=%s pageVersion=%d: %d rows differ from the %d expected (%v)", codec, pageVersion, len(actual), rowCount, err)
				}
			}
		}
	}
}

func FuzzFileNeverPanics(f *testing.F) {
	for index, codec := range codecs {
		content, _ := generateFile(f, 3, parquet.Compression(codec), parquet.DataPageVersion(1+index%2))
		f.Add(content)
	}
	f.Fuzz(func(_ *testing.T, content []byte) { _, _ = formatRows(content) })
}

// FuzzValueIsNoLongerThanItsPage reaches the decoders, which page checksums hide from the other fuzz test.
func FuzzValueIsNoLongerThanItsPage(f *testing.F) {
	f.Add(uint8(format.ByteArray), uint8(format.DeltaLengthByteArray), []byte("\x80\x01\x04\x02\x02\x00\x00\x00\x00\x00ab"))
	f.Add(uint8(format.Int64), uint8(format.RLEDictionary), []byte("\x01\x04\x01\x03\x55"))
	f.Fuzz(func(t *testing.T, valueType, encoding uint8, data []byte) {
		defer func() { _ = recover() }() // As in readRow.
		decodeValue, err := newValueDecoder(format.Type(valueType%8), format.Encoding(encoding%10), slices.Clip(data), make([]Value, 2))
		for index := 0; err == nil && index < 1000; index++ {
			if value := decodeValue(); len(value.Bytes) > len(data) {
				t.Fatalf("value %d has %d bytes in a page of %d", index, len(value.Bytes), len(data))
			}
		}
	})
}
