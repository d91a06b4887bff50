package parquetread

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"
)

const (
	maxPageHeaderBytes = 32 << 10
	// maxBufferBytes bounds the pages and dictionaries of all columns together. It admits a page of DuckDB,
	// which reaches 100 MiB, beside its compressed form. Those of pyarrow have 1 MiB.
	maxBufferBytes      = 256 << 20
	maxPageValueCount   = 1 << 24
	maxDictionaryLength = 1 << 20
)

// columnReader reads one column of one row group at a time.
type columnReader struct {
	column     Column
	codec      format.CompressionCodec
	input      *bufio.Reader
	dictionary []Value
	// totalBufferBytes is the sum of bufferBytes over the file's readers. bufferBytes includes dictionaryBytes.
	totalBufferBytes             *int
	bufferBytes, dictionaryBytes int

	// The remaining fields belong to the current page. definitionLevels is nil for a column without nulls.
	storedPage, decompressedPage []byte
	remainingCount               int32
	definitionLevels             *runDecoder
	decodeValue                  valueDecoder
}

func (r *columnReader) startChunk(file io.ReaderAt, column Column, chunk columnChunk) {
	offset := chunk.DataOffset
	if chunk.DictionaryOffset > 0 {
		offset = chunk.DictionaryOffset
	}
	r.column, r.codec, r.dictionary, r.remainingCount = column, chunk.Codec, nil, 0
	r.input = bufio.NewReaderSize(io.NewSectionReader(file, offset, chunk.CompressedBytes), maxPageHeaderBytes)
}

func (r *columnReader) readValue() (Value, error) {
	for r.remainingCount == 0 {
		if err := r.readPage(); err != nil {
			return Value{}, fmt.Errorf("read a Parquet page: %w", err)
		}
	}
	r.remainingCount--
	if r.definitionLevels != nil && r.definitionLevels.decodeInteger() == 0 {
		return Value{IsNull: true}, nil
	}
	return r.decodeValue(), nil
}

func (r *columnReader) reserveBuffers(header *format.PageHeader) error {
	storedBytes, decompressedBytes := int(uint32(header.CompressedPageSize)), 0
	if r.codec != format.Uncompressed {
		decompressedBytes = int(uint32(header.UncompressedPageSize))
	}
	if header.Type == format.DictionaryPage {
		r.dictionaryBytes = max(storedBytes, decompressedBytes)
	}
	bufferBytes := max(storedBytes, cap(r.storedPage)) + max(decompressedBytes, cap(r.decompressedPage)) + r.dictionaryBytes
	*r.totalBufferBytes += bufferBytes - r.bufferBytes
	if r.bufferBytes = bufferBytes; *r.totalBufferBytes > maxBufferBytes {
		return fmt.Errorf("the pages of one row need %d bytes, above the limit of %d; save the file with smaller row groups", *r.totalBufferBytes, maxBufferBytes)
	}
	return nil
}

// readStoredPage fills storedPage, and returns its header.
func (r *columnReader) readStoredPage() (header format.PageHeader, err error) {
	start, err := r.input.Peek(maxPageHeaderBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return header, err
	}
	headerBytes, err := decodeThrift(start, &header)
	if err != nil {
		return header, fmt.Errorf("its header is damaged: %w", err)
	}
	if err := r.reserveBuffers(&header); err != nil {
		return header, err
	}
	if valueCount := max(uint32(header.DataPageHeader.V.NumValues), uint32(header.DataPageHeaderV2.V.NumValues)); valueCount > maxPageValueCount {
		return header, fmt.Errorf("it declares %d values, above the limit of %d", valueCount, maxPageValueCount)
	}
	_, _ = r.input.Discard(headerBytes) // They are buffered.
	r.storedPage = resizeBuffer(r.storedPage, int(header.CompressedPageSize))
	if _, err := io.ReadFull(r.input, r.storedPage); err != nil {
		return header, err
	}
	if header.CRC != 0 && uint32(header.CRC) != crc32.ChecksumIEEE(r.storedPage) {
		return header, errors.New("it is damaged: its checksum does not match")
	}
	return header, nil
}

func (r *columnReader) readPage() error {
	header, err := r.readStoredPage()
	if err != nil {
		return err
	}
	var levels []byte
	data, isCompressed := slices.Clip(r.storedPage), r.codec != format.Uncompressed
	valueCount, encoding := header.DataPageHeader.V.NumValues, header.DataPageHeader.V.Encoding
	if page := header.DataPageHeaderV2.V; header.Type == format.DataPageV2 {
		levels, data = splitBytes(data[page.RepetitionLevelsByteLength:], int(page.DefinitionLevelsByteLength))
		valueCount, encoding = page.NumValues, page.Encoding
		isCompressed = isCompressed && len(data) > 0 && (!page.IsCompressed.Valid || page.IsCompressed.V)
	}
	if isCompressed {
		r.decompressedPage = resizeBuffer(r.decompressedPage, int(header.UncompressedPageSize)-(len(r.storedPage)-len(data)))
		if byteCount, err := decompressPage(r.codec, r.decompressedPage, data); err != nil {
			return fmt.Errorf("decompress %s: %w", r.codec, err)
		} else if byteCount != len(r.decompressedPage) {
			return fmt.Errorf("decompress %s: expected %d bytes, actual %d", r.codec, len(r.decompressedPage), byteCount)
		}
		data = slices.Clip(r.decompressedPage)
	}
	if header.Type == format.DictionaryPage {
		return r.loadDictionary(slices.Clip(bytes.Clone(data)), int(header.DictionaryPageHeader.V.NumValues))
	}
	if r.column.RepetitionType.V == format.Optional {
		if header.Type == format.DataPage {
			if levelEncoding := header.DataPageHeader.V.DefinitionLevelEncoding; levelEncoding != format.RLE {
				return fmt.Errorf("encoding %s of definition levels is not supported", levelEncoding)
			}
			levels, data = splitBytes(data[4:], int(binary.LittleEndian.Uint32(data)))
		}
		r.definitionLevels = &runDecoder{data: levels, bitWidth: 1}
	}
	r.remainingCount = valueCount
	r.decodeValue, err = newValueDecoder(r.column.Type.V, encoding, data, r.dictionary)
	return err
}

func (r *columnReader) loadDictionary(data []byte, length int) error {
	if length > maxDictionaryLength {
		return fmt.Errorf("its dictionary declares %d values, above the limit of %d", length, maxDictionaryLength)
	}
	decodeValue, err := newValueDecoder(r.column.Type.V, format.Plain, data, nil)
	for r.dictionary = make([]Value, 0, length); err == nil && len(r.dictionary) < length; {
		r.dictionary = append(r.dictionary, decodeValue())
	}
	return err
}

func resizeBuffer(buffer []byte, length int) []byte {
	if length > cap(buffer) {
		return make([]byte, length)
	}
	return buffer[:length]
}

var getZstdDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true))
})

// decompressPage never grows output, unlike the codecs of parquet-go.
func decompressPage(codec format.CompressionCodec, output, input []byte) (byteCount int, err error) {
	switch codec {
	case format.Snappy:
		if byteCount, err = snappy.DecodedLen(input); byteCount == len(output) {
			_, err = snappy.Decode(output, input)
		}
		return byteCount, err
	case format.Zstd:
		decoder, err := getZstdDecoder()
		if err == nil {
			output, err = decoder.DecodeAll(input, output[:0])
		}
		return len(output), err
	case format.Gzip:
		reader, err := gzip.NewReader(bytes.NewReader(input))
		if err != nil {
			return 0, err
		}
		return io.ReadFull(reader, output)
	case format.Brotli:
		return io.ReadFull(brotli.NewReader(bytes.NewReader(input)), output)
	case format.Lz4Raw:
		return lz4.UncompressBlock(input, output)
	default:
		return 0, errors.New("the codec is not supported")
	}
}
