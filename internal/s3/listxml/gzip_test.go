package listxml

import (
	"bytes"
	"compress/gzip"
	"io"
	"strings"
	"testing"

	"shardwalk/internal/block"
)

func TestCompressedPagesShareChunks(t *testing.T) {
	compressor, source := NewCompressor(), buildTypicalBlock()
	var iterator block.Iterator
	firstChunkCount := 0
	for skippedCount := 0; skippedCount <= source.Count(); skippedCount += 50 {
		page := NewPage(Format{IsCompressed: true})
		for index, hasEntry := 0, iterator.Seek(source, ""); hasEntry; index, hasEntry = index+1, iterator.Next() {
			if index >= skippedCount {
				page.AddObject(&iterator)
			}
		}
		page.AddCommonPrefix([]byte("prefix/"))
		page.AddElement("Marker", strings.Repeat("m", 5*skippedCount))
		expected := page.Finish("Result")
		reader, err := gzip.NewReader(bytes.NewReader(compressor.Compress(page, expected)))
		if err != nil {
			t.Fatal(err)
		}
		reader.Multistream(false)
		if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(expected, actual) {
			t.Fatalf("skippedCount=%d: %d bytes decompress to %d, error %v", skippedCount, len(expected), len(actual), err)
		}
		page.Release()
		if skippedCount == 0 {
			firstChunkCount = compressor.chunks.Len()
		}
	}
	if actual := compressor.chunks.Len(); firstChunkCount == 0 || actual != firstChunkCount {
		t.Fatalf("the first page cached %d chunks, and all pages %d", firstChunkCount, actual)
	}
}

func BenchmarkCompressedPage(b *testing.B) {
	source := buildTypicalBlock()
	for _, variant := range []string{"whole-page", "new-chunks", "cached-chunks"} {
		b.Run(variant, func(b *testing.B) {
			compressor := NewCompressor()
			for b.Loop() {
				if variant == "new-chunks" {
					compressor.chunks.Purge()
				}
				page := renderBlock(Format{IsCompressed: variant != "whole-page"}, source)
				b.ReportMetric(float64(len(compressor.Compress(page, page.Finish("ListBucketResult")))), "bytes/page")
				page.Release()
			}
		})
	}
}
