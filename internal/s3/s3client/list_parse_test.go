package s3client

import (
	"encoding/xml"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
)

type referenceEntry struct {
	Key, LastModified, ETag string
	Size                    int64
}

type referencePage struct {
	Contents              []referenceEntry
	Prefixes              []struct{ Prefix string } `xml:"CommonPrefixes"`
	IsTruncated           bool
	NextContinuationToken string
	NextMarker            string
	EncodingType          string
}

func parseReference(document string) (referencePage, error) {
	var page referencePage
	err := xml.Unmarshal([]byte(document), &page)
	for index := range page.Contents {
		page.Contents[index].ETag = strings.Trim(page.Contents[index].ETag, `"`)
	}
	return page, err
}

func parseWithScanner(document string) (referencePage, error) {
	var page ListPage
	err := page.Parse([]byte(document))
	result := referencePage{IsTruncated: page.IsTruncated, NextContinuationToken: page.NextContinuationToken, NextMarker: page.NextMarker}
	for _, entry := range page.Objects {
		result.Contents = append(result.Contents, referenceEntry{string(entry.Key), string(entry.LastModified), string(entry.ETag), entry.Size})
	}
	for _, prefix := range page.CommonPrefixes {
		result.Prefixes = append(result.Prefixes, struct{ Prefix string }{string(prefix)})
	}
	return result, err
}

const (
	testTimestamp = "2027-01-08T02:22:56.000Z"
	testETag      = "0123456789abcdef0123456789abcdef"
)

// entryFormats are entries as different stores write them; %s is the escaped key.
var entryFormats = []string{
	`<Contents><Key>%s</Key><LastModified>` + testTimestamp + `</LastModified><ETag>"` + testETag + `"</ETag><Size>42</Size><StorageClass>STANDARD</StorageClass></Contents>`,
	`<Contents><Key>%s</Key><LastModified>` + testTimestamp + `</LastModified><ETag>&#34;` + testETag + `-2&#34;</ETag><Size>0</Size><Owner><ID/><DisplayName>a</DisplayName></Owner></Contents>`,
	"\r\n <Contents>\r\n  <Size> 7 </Size><!-- > --><ETag>&quot;x&quot;</ETag><Key>%s</Key>\r\n </Contents>",
	`<s3:Contents a='>'><s3:Key>%s<![CDATA[<&]]></s3:Key><ETag/><s3:Size>1</s3:Size></s3:Contents>`,
}

func buildDocument(key string, formatIndexes ...int) string {
	var escapedKey, document strings.Builder
	_ = xml.EscapeText(&escapedKey, []byte(key))
	document.WriteString(xml.Header + `<ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Prefix/><IsTruncated>true</IsTruncated>`)
	for _, index := range formatIndexes {
		fmt.Fprintf(&document, entryFormats[index], escapedKey.String())
	}
	fmt.Fprintf(&document, "<CommonPrefixes><Prefix>%[1]s/</Prefix></CommonPrefixes><NextMarker>%[1]s</NextMarker></ListBucketResult>", escapedKey.String())
	return document.String()
}

func FuzzParseAcceptsAnyKey(f *testing.F) {
	for _, key := range []string{"a/b", `<&>"'`, "é\t\r\n😀", " a "} {
		f.Add(key)
	}
	f.Fuzz(func(t *testing.T, key string) {
		document := buildDocument("k"+key, 0, 1, 0, 0, 2, 3, 0)
		expected, expectedErr := parseReference(document)
		actual, err := parseWithScanner(document)
		if expectedErr != nil || err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("document %q: expected %+v (%v), actual %+v (%v)", document, expected, expectedErr, actual, err)
		}
	})
}

func FuzzParseAgreesWithEncodingXML(f *testing.F) {
	for index := range entryFormats {
		f.Add(buildDocument("a/b", index))
		f.Add(buildDocument("a&b", index, 0))
	}
	f.Fuzz(func(t *testing.T, document string) {
		actual, err := parseWithScanner(document)
		expected, expectedErr := parseReference(document)
		if err == nil && expectedErr == nil && expected.EncodingType == "" && !reflect.DeepEqual(actual, expected) {
			t.Fatalf("document %q: expected %+v, actual %+v", document, expected, actual)
		}
	})
}

func TestParseRejectsEveryTruncation(t *testing.T) {
	document := buildDocument("a&b", 0, 1, 2, 3)
	for length := range len(document) {
		if _, err := parseWithScanner(document[:length]); !errors.Is(err, ErrMalformedResponse) {
			t.Fatalf("length=%d: expected ErrMalformedResponse, actual %v", length, err)
		}
	}
}

func TestParseDecodesURLEncodingDeclaredAfterEntries(t *testing.T) {
	document := strings.Replace(buildDocument("a%20b+%2B%01", 0), "</ListBucketResult>", "<EncodingType>url</EncodingType></ListBucketResult>", 1)
	page, err := parseWithScanner(document)
	const expected = "a b +\x01"
	if err != nil || page.Contents[0].Key != expected || page.Prefixes[0].Prefix != expected+"/" || page.NextMarker != expected {
		t.Fatalf("expected key %q, actual %+v (%v)", expected, page, err)
	}
}

func BenchmarkParse(b *testing.B) {
	for formatIndex, name := range []string{"canonical", "escaped"} {
		formatIndexes := make([]int, 1000)
		for index := range formatIndexes {
			formatIndexes[index] = formatIndex
		}
		document := buildDocument(strings.Repeat("directory/", 10), formatIndexes...)
		b.Run(name, func(b *testing.B) {
			var page ListPage
			buffer := []byte(document)
			for b.Loop() {
				copy(buffer, document)
				if err := page.Parse(buffer); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run(name+"-encoding-xml", func(b *testing.B) {
			for b.Loop() {
				if _, err := parseReference(document); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
