package listxml

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"shardwalk/internal/block"
	"shardwalk/internal/record"

	"shardwalk/internal/system/sendmemory"
)

func buildNumberedBlock(count int, suffix string) *block.Block {
	var builder block.Builder
	for index := range count {
		name := fmt.Appendf(nil, "%06d%s", index, suffix)
		builder.Add(name, &record.Summary{ETag: md5.Sum(name), Size: int64(index)})
	}
	return builder.Finish("", block.EndOfBucket)
}

func TestPageOfRenderedObjectsEqualsPageThatRendersThem(t *testing.T) {
	const count = 3000
	random, source := rand.New(rand.NewPCG(1, 2)), buildNumberedBlock(count, strings.Repeat("a&é", 40))
	for _, format := range []Format{{}, {IsURLEncoded: true, HasOwner: true}} {
		rendering := NewRendering(source, format, func(int64) bool { return true })
		for range 30 {
			expected, actual, element := NewPage(format), NewPage(format), strings.Repeat("x", random.IntN(2*headroom))
			for range random.IntN(4) {
				firstIndex := random.IntN(count)
				runSize := 1 + random.IntN(count-firstIndex)
				if expected.AddObjects(source, firstIndex, runSize); random.IntN(3) == 0 {
					actual.AddObjects(source, firstIndex, runSize)
				} else if !actual.AddRendered(rendering, firstIndex, runSize) {
					t.Fatalf("the rendering refused %d objects from index %d", runSize, firstIndex)
				}
			}
			for _, page := range []*Page{expected, actual} {
				page.AddCommonPrefix([]byte("prefix/"))
				page.AddElement("Name", element)
			}
			if !bytes.Equal(expected.Finish("Root"), bytes.Join(actual.FinishPieces("Root"), nil)) {
				t.Fatalf("format %+v: the documents differ", format)
			}
			expected.Release()
			actual.Release()
		}
		rendering.Release()
	}
}

func TestRenderingIsBounded(t *testing.T) {
	const count = 4000
	var reservedBytes int64
	rendering, page := NewRendering(buildNumberedBlock(count, strings.Repeat("\x01", 1018)), Format{}, func(byteCount int64) bool { reservedBytes += byteCount; return true }), NewPage(Format{})
	defer rendering.Release()
	defer page.Release()
	if page.AddRendered(rendering, count-1, 1) || !page.AddRendered(rendering, 0, 1) {
		t.Fatalf("expected only the start of the block to be kept; the rendering has %d bytes", reservedBytes)
	}
}

func TestPageOfRenderedObjectsNeedsNoPooledBody(t *testing.T) {
	source, page := buildNumberedBlock(10, ""), NewPage(Format{})
	defer page.Release()
	rendering := NewRendering(source, Format{}, func(int64) bool { return true })
	defer rendering.Release()
	page.AddRendered(rendering, 0, 10)
	size := page.GetMemorySize()
	expected := NewPage(Format{})
	defer expected.Release()
	if expected.AddObjects(source, 0, 10); !bytes.Equal(expected.Finish("Root"), bytes.Join(page.FinishPieces("Root"), nil)) {
		t.Error("the documents differ")
	}
	if size >= bodyCapacity/2 || page.pooledBody != nil {
		t.Errorf("the page counts %d bytes, hasPooledBody=%t; expected neither", size, page.pooledBody != nil)
	}
}

func TestSmallRenderingUsesSendMemoryOnlyForManyReaders(t *testing.T) {
	sendmemory.SetLimit(sendmemory.BufferBytes)
	defer sendmemory.SetLimit(0)
	for readerCount, expected := range map[int]bool{0: false, 2: false, 18: runtime.GOOS == "linux"} {
		rendering, page := NewRendering(buildNumberedBlock(fullPageCount, ""), Format{}, func(int64) bool { return true }), NewPage(Format{})
		rendering.ReaderCount = readerCount
		page.AddRendered(rendering, 0, fullPageCount)
		if actual := sendmemory.Contains(page.insertions[0].text); actual != expected {
			t.Errorf("readerCount=%d: expected usesSendMemory=%t, actual %t", readerCount, expected, actual)
		}
		page.Release()
		rendering.Release()
	}
}
