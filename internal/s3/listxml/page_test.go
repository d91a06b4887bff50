package listxml

import (
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"shardwalk/internal/block"
	"shardwalk/internal/record"
)

func renderBlock(format Format, source *block.Block) *Page {
	page := NewPage(format)
	var iterator block.Iterator
	for hasEntry := iterator.Seek(source, ""); hasEntry; hasEntry = iterator.Next() {
		page.AddObject(&iterator)
	}
	return page
}

func TestPageWithTheLongestElementsIsNotCopied(t *testing.T) {
	page, name := NewPage(Format{}), strings.Repeat("k", 1024)
	defer page.Release()
	page.AddKeyElement("Prefix", name)
	page.AddKeyElement("StartAfter", name)
	page.AddElement("ContinuationToken", name+name)
	page.AddElement("NextContinuationToken", name+name)
	if document := page.Finish("ListBucketResult"); &document[len(document)-1] != &page.body[len(page.body)-1] {
		t.Error("the document does not share the memory of the page's body")
	}
}

func TestPageMatchesStandardLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		name := rapid.StringOfN(rapid.SampledFrom([]rune("az09/ +%<>&\"'\t\r\né日~_.-@[`{")), 1, 40, -1).Draw(t, "name")
		summary := record.Summary{
			ETag: [16]byte(rapid.SliceOfN(rapid.Byte(), 16, 16).Draw(t, "etag")), Size: rapid.Int64Range(0, 5<<40).Draw(t, "size"),
			ModifiedMillis: rapid.Int64Range(0, 1<<43).Draw(t, "modified"), PartCount: rapid.Uint16Range(0, 3).Draw(t, "partCount"),
		}
		format := Format{IsURLEncoded: rapid.Bool().Draw(t, "isURLEncoded"), HasOwner: rapid.Bool().Draw(t, "hasOwner")}
		marker := strings.Repeat(name, rapid.IntRange(0, headroom/10).Draw(t, "markerRepeats"))
		var builder block.Builder
		builder.Add([]byte(name), &summary)
		page := renderBlock(format, builder.Finish("", block.EndOfBucket))
		defer page.Release()
		page.AddCommonPrefix([]byte(name))
		page.AddKeyElement("Marker", marker)
		var parsed struct {
			Marker   string
			Prefix   string `xml:"CommonPrefixes>Prefix"`
			Contents struct {
				Key, LastModified, ETag string
				Size                    int64
				OwnerID                 string `xml:"Owner>ID"`
			}
		}
		document := page.Finish("Result")
		if err := xml.Unmarshal(document, &parsed); err != nil {
			t.Fatalf("%s: %v", document, err)
		}
		for _, text := range []*string{&parsed.Marker, &parsed.Prefix, &parsed.Contents.Key} {
			if format.IsURLEncoded {
				*text, _ = url.QueryUnescape(*text)
			}
		}
		etag, object := strings.TrimSuffix(fmt.Sprintf("%x-%d", summary.ETag, summary.PartCount), "-0"), parsed.Contents
		if parsed.Marker != marker || parsed.Prefix != name || object.Key != name || object.Size != summary.Size || object.ETag != `"`+etag+`"` ||
			object.LastModified != time.UnixMilli(summary.ModifiedMillis).UTC().Truncate(time.Second).Format("2006-01-02T15:04:05.000Z") || (object.OwnerID != "") != format.HasOwner {
			t.Fatalf("%+v was rendered as %s", summary, document)
		}
	})
}

func buildTypicalBlock() *block.Block {
	var builder block.Builder
	for index := range 1000 {
		name := fmt.Appendf(nil, "projects/p0042-oncology/2027/run-000123/sample-%06d/lane-01/reads-%06d-%08x.fastq.gz", index/100, index, rand.Uint32())
		builder.Add(name, &record.Summary{ETag: md5.Sum(name), Size: 256 + rand.Int64N(3840), ModifiedMillis: 1_800_000_000_000 + rand.Int64N(1e9)})
	}
	return builder.Finish("", block.EndOfBucket)
}

func BenchmarkPage(b *testing.B) {
	source := buildTypicalBlock()
	for b.Loop() {
		page := renderBlock(Format{}, source)
		b.SetBytes(int64(len(page.Finish("ListBucketResult"))))
		page.Release()
	}
}

func TestDecimalAndTimeMatchStandardLibrary(t *testing.T) {
	var dates dateCache
	for value := uint64(0); value < 2e8; value += 1 + value/50_000 {
		if expected, actual := strconv.FormatUint(value, 10), appendDecimal(nil, value); expected != string(actual) {
			t.Fatalf("expected %s, actual %s", expected, actual)
		}
		text := [23]byte([]byte(template[timeOffset:]))
		dates.putTime(&text, int64(value))
		if expected := time.UnixMilli(int64(value)).UTC().Truncate(time.Second).Format("2006-01-02T15:04:05.000"); expected != string(text[:]) {
			t.Fatalf("expected %s, actual %s", expected, text)
		}
	}
}

func TestEchoedParameterKeepsDocumentWellFormed(t *testing.T) {
	for _, isURLEncoded := range []bool{false, true} {
		page := NewPage(Format{IsURLEncoded: isURLEncoded})
		page.AddElement("Prefix", "a\xc3")
		page.AddKeyElement("Marker", "a/\xff")
		page.AddCommonPrefix([]byte("a/"))
		var parsed struct{ Prefix string }
		if err := xml.Unmarshal(page.Finish("Result"), &parsed); err != nil || parsed.Prefix != "a\ufffd" {
			t.Errorf("isURLEncoded=%v: prefix=%q, error %v", isURLEncoded, parsed.Prefix, err)
		}
		page.Release()
	}
}

func TestRefusedPageOnlyCountsItsEntries(t *testing.T) {
	const maxSize = 1 << 20
	var builder block.Builder
	suffix := strings.Repeat("&", 1020)
	for index := range fullPageCount {
		builder.Add(fmt.Appendf(nil, "%04d%s", index, suffix), &record.Summary{})
	}
	source := builder.Finish("", block.EndOfBucket)
	for kind, addEntry := range map[string]func(*Page, int){
		"objects":  func(page *Page, index int) { page.AddObjects(source, index, 1) },
		"prefixes": func(page *Page, _ int) { page.AddCommonPrefix([]byte(suffix)) },
	} {
		whole, limited := NewPage(Format{}), NewPage(Format{})
		whole.LimitSize(func(int) bool { return true })
		limited.LimitSize(func(size int) bool { return size <= maxSize })
		for index := range fullPageCount {
			addEntry(whole, index)
			addEntry(limited, index)
		}
		expectedSize, keptSize := len(whole.Finish("Result")), len(limited.Finish("Result"))
		if whole.GetDiscardedSize() != 0 || keptSize+limited.GetDiscardedSize() != expectedSize || limited.GetMemorySize() > 3*maxSize {
			t.Errorf("%s: expectedSize=%d, keptSize=%d, discardedSize=%d, memorySize=%d", kind, expectedSize, keptSize, limited.GetDiscardedSize(), limited.GetMemorySize())
		}
	}
}
