package inventory

import (
	"encoding/binary"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

func assembleParquetFile(pages, footer []byte) string {
	return string(slices.Concat([]byte("PAR1"), pages, footer, binary.LittleEndian.AppendUint32(nil, uint32(len(footer))), []byte("PAR1")))
}

// replaceKeyPage returns a manifest whose key column is one page with the given declarations.
func replaceKeyPage(t *testing.T, codec format.CompressionCodec, encoding format.Encoding, decompressedBytes, valueCount int32, data string) string {
	content, protocol := newParquetManifest(t), new(thrift.CompactProtocol)
	footerEnd := len(content) - 8
	footerOffset := footerEnd - int(binary.LittleEndian.Uint32(content[footerEnd:]))
	var metadata format.FileMetaData
	if err := thrift.Unmarshal(protocol, content[footerOffset:footerEnd], &metadata); err != nil {
		t.Fatal(err)
	}
	header, err := thrift.Marshal(protocol, &format.PageHeader{CompressedPageSize: int32(len(data)), UncompressedPageSize: decompressedBytes,
		DataPageHeader: thrift.New(format.DataPageHeader{NumValues: valueCount, Encoding: encoding})})
	if err != nil {
		t.Fatal(err)
	}
	chunk := &metadata.RowGroups[0].Columns[1].MetaData
	chunk.Codec, chunk.DataPageOffset, chunk.TotalCompressedSize = codec, int64(footerOffset), int64(len(header)+len(data))
	footer, err := thrift.Marshal(protocol, &metadata)
	if err != nil {
		t.Fatal(err)
	}
	return assembleParquetFile(slices.Concat(content[4:footerOffset], header, []byte(data)), footer)
}

func TestInvalidManifestIsRefusedInBoundedMemory(t *testing.T) {
	const maxAllocatedBytes, maxMessageBytes = 16 << 20, 1000
	const largeCount = "\x80\x80\x80\x10" // 2^25 as a varint.
	rows, longLine := strings.Repeat("a,1,0a,2027-01-01T00:00:00Z\n", 1<<20), strings.Repeat("a", 32<<20)
	for name, testCase := range map[string]struct{ content, expectedMessage string }{
		"stray quote in a row":    {"key,size,etag,last_modified\n\"" + rows, "after line 1: the row exceeds"},
		"stray quote in a header": {`"` + rows, "closing quote"},
		"CSV without a line end":  {longLine, "line 1"},
		"long text line":          {"a\t" + longLine, "line 1: the row exceeds"},
		"long JSON line":          {`{"key":"` + longLine, "line 1: the row exceeds"},
		"long key":                {longLine[:5000] + "\t1\t0a\t2027-01-01T00:00:00Z\n", "5000 bytes"},
		"long ETag":               {"a\t1\t" + longLine[:5000] + "\t2027-01-01T00:00:00Z\n", "5000 bytes"},
		"footer length":           {"PAR1\x15\x00\x00\x00\xf0PAR1", "footer declares"},
		"schema length":           {assembleParquetFile([]byte("\x15"), []byte("\x15\x02\x19\xfc\x80\x80\x80\x01")), "footer is damaged"},
		"nested structs":          {assembleParquetFile([]byte("\x15"), []byte(strings.Repeat("\xfc", 1<<17))), "nested structs"},
		"nested lists":            {assembleParquetFile([]byte("\x15"), []byte("\xf9"+strings.Repeat("\x19", 1<<10))), "footer is damaged"},
		"page size":               {replaceKeyPage(t, format.Snappy, format.Plain, math.MaxInt32, 2, "\x00"), "above the limit"},
		"page value count":        {replaceKeyPage(t, format.Uncompressed, format.Plain, 0, 1<<28, ""), "above the limit"},
		"Snappy length":           {replaceKeyPage(t, format.Snappy, format.Plain, 10, 2, largeCount), "expected 10 bytes"},
		"Zstandard length":        {replaceKeyPage(t, format.Zstd, format.Plain, 10, 2, string(zstd.EncodeTo(nil, []byte(longLine)))), "decompress ZSTD"},
		"delta value count":       {replaceKeyPage(t, format.Uncompressed, format.DeltaByteArray, 8, 2, "\x80\x01\x04"+largeCount+"\x00"), "page is damaged"},
		"run length":              {replaceKeyPage(t, format.Uncompressed, format.RLEDictionary, 6, 2, "\x01"+largeCount+"\x00"), "page is damaged"},
	} {
		t.Run(name, func(t *testing.T) {
			manifest := saveManifest(t, []byte(testCase.content))
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			err := manifest.VisitEntries(t.Context(), func(*Entry) error { return nil })
			runtime.ReadMemStats(&after)
			if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > maxAllocatedBytes {
				t.Errorf("expected at most %d allocated bytes, actual %d", maxAllocatedBytes, allocatedBytes)
			}
			if err == nil || !strings.Contains(err.Error(), testCase.expectedMessage) || len(err.Error()) > maxMessageBytes {
				t.Errorf("expected a short error with %q, actual %.300v", testCase.expectedMessage, err)
			}
		})
	}
}
