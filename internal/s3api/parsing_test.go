package s3api

import (
	"encoding/xml"
	"fmt"
	"mime"
	"net/http"
	"strings"
	"testing"
	"unicode/utf16"

	"pgregory.net/rapid"

	"shardwalk/internal/store/object"
)

func TestDeleteRequestPreservesEveryKey(t *testing.T) {
	characters := rapid.OneOf(rapid.RuneFrom([]rune("\x00\x01\t\n\r\x1f <>&#;x1]\uFFFE\uFFFF\uFFFD")), rapid.Int32Range(' ', 0xD7FF))
	rapid.Check(t, func(t *rapid.T) {
		key := rapid.StringOfN(characters, 1, 20, -1).Draw(t, "key")
		escaped := strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;").Replace(key)
		withReferences, err := xml.Marshal(struct {
			XMLName xml.Name `xml:"Object"`
			Key     xmlKey
		}{Key: xmlKey(key)})
		if err != nil {
			t.Fatal(err)
		}
		document, err := parseDeleteRequest([]byte("<Delete\r\n>\r\n" + string(withReferences) + "<Object><Key\r\n>" + escaped + "</Key></Object></Delete>"))
		if err != nil || document.Objects[0].Key != key || document.Objects[1].Key != key {
			t.Fatalf("expected key %q twice, actual %+v, error %v", key, document, err)
		}
	})
}

func TestDeleteRequestRejectsBadDocuments(t *testing.T) {
	const target = "<Object><Key>a</Key></Object>"
	for name, content := range map[string]string{
		"empty":                    "",
		"no objects":               "<Delete/>",
		"other root":               "<Remove>" + target + "</Remove>",
		"truncated":                "<Delete>" + target,
		"second root":              "<Delete>" + target + "</Delete><Delete/>",
		"too many objects":         "<Delete>" + strings.Repeat(target, maxDeleteKeyCount+1) + "</Delete>",
		"deep nesting":             "<Delete>" + strings.Repeat("<a>", maxDocumentTagCount+1),
		"entity":                   `<!DOCTYPE d [<!ENTITY e "a">]><Delete><Object><Key>&e;</Key></Object></Delete>`,
		"condition":                "<Delete><Object><Key>a</Key><Size>1</Size></Object></Delete>",
		"misspelled condition":     "<Delete><Object><Key>a</Key><Etag>b</Etag></Object></Delete>",
		"carriage return in CDATA": "<Delete><Object><Key><![CDATA[a\r]]></Key></Object></Delete>",
		"ambiguous reference":      "<Delete><Object><Key>\x01<![CDATA[&#1;]]></Key></Object></Delete>",
	} {
		if document, err := parseDeleteRequest([]byte(content)); err == nil {
			t.Errorf("%s: expected an error, actual %+v", name, document)
		}
	}
}

func FuzzParseDocuments(f *testing.F) {
	f.Add([]byte("<Delete><Quiet>true</Quiet><Object><Key>a&#1;\x02</Key></Object></Delete>"))
	f.Add([]byte(`<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"` + strings.Repeat("0", 32) +
		`"</ETag><ChecksumCRC32>AAAAAA==</ChecksumCRC32></Part></CompleteMultipartUpload>`))
	f.Fuzz(func(t *testing.T, content []byte) {
		deletion, deleteErr := parseDeleteRequest(content)
		completion, parts, completeErr := parseCompletionRequest(content)
		if deleteErr == nil && (completeErr == nil || len(deletion.Objects) == 0) || completeErr == nil && len(parts) != len(completion.Parts) {
			t.Fatalf("inconsistent results: %+v, %+v", deletion, completion)
		}
	})
}

func FuzzByteRange(f *testing.F) {
	for _, text := range []string{"bytes=0-0", "bytes=5-", "bytes=-3", "bytes=-0", "bytes=0-99999999999999999999", "bytes=1-2,4-5"} {
		f.Add(text, uint32(4))
	}
	f.Fuzz(func(t *testing.T, text string, size uint32) {
		parsed, isValid := parseByteRange(text)
		if !isValid {
			return
		}
		if span, ok := parsed.resolve(int64(size)); ok && (span.Offset < 0 || span.Length < 1 || span.Length > int64(size)-span.Offset) {
			t.Fatalf("size=%d: range %+v is outside the object", size, span)
		}
	})
}

func TestCombinedCRCEqualsCRCOfContent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		algorithm := rapid.SampledFrom(checksumAlgorithms[:3]).Draw(t, "algorithm")
		whole := algorithm.newHash()
		var parts []object.Part
		for _, content := range rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 3000), 1, 4).Draw(t, "parts") {
			digest := algorithm.newHash()
			digest.Write(content)
			whole.Write(content)
			part := object.Part{Checksum: algorithm.newChecksum(digest.Sum(nil))}
			part.Size = int64(len(content))
			parts = append(parts, part)
		}
		actual, err := algorithm.combineParts(parts, fullObjectChecksum)
		if expected := algorithm.newChecksum(whole.Sum(nil)); err != nil || actual != expected {
			t.Fatalf("expected %v, actual %v, error %v", expected, actual, err)
		}
	})
}

func TestValidateBucketName(t *testing.T) {
	for name, expected := range map[string]bool{
		"abc": true, "a.b-c.d.e": true, strings.Repeat("a", 63): true, strings.Repeat("a", 64): false,
		"": false, "ab": false, "Abc": false, "a_b": false, "-ab": false, "ab.": false, "a..b": false, "10.0.0.1": false, "aéb": false,
	} {
		if err := ValidateBucketName(name); (err == nil) != expected {
			t.Errorf("%q: expected valid=%t, actual error %v", name, expected, err)
		}
	}
}

func TestExtractMetadataRemovesChunkedEncoding(t *testing.T) {
	for sent, expected := range map[string]string{"aws-chunked": "", "aws-chunked, gzip": "gzip", "gzip,aws-chunked": "gzip", "gzip, br": "gzip, br"} {
		metadata, err := extractMetadata(http.Header{"Content-Encoding": {sent}})
		returned := http.Header{}
		setMetadataHeaders(returned, metadata)
		if actual := returned.Get("Content-Encoding"); err != nil || actual != expected {
			t.Errorf("%q: expected %q, actual %q, error %v", sent, expected, actual, err)
		}
	}
}

func TestMetadataIsReturnedAsASCIIAndCanBeStoredAgain(t *testing.T) {
	storeAndRead := func(value string) string {
		metadata, err := extractMetadata(http.Header{"X-Amz-Meta-Unit": {value}})
		if err != nil {
			t.Fatalf("value %.40q: %v", value, err)
		}
		returned := http.Header{}
		setMetadataHeaders(returned, metadata)
		return returned[metadata[0].Name][0]
	}
	for sent, expected := range map[string]string{
		"plain =? text": "plain =? text", "5 µm": "5 µm", "two\nlines": "two\nlines",
		strings.Repeat("µ", 1020): strings.Repeat("µ", 1020), strings.Repeat("\xb5", 2040): strings.Repeat("µ", 2040),
	} {
		returned := storeAndRead(sent)
		decoded, err := new(mime.WordDecoder).DecodeHeader(returned)
		isASCII := !strings.ContainsFunc(returned, func(char rune) bool { return char < ' ' || char > '~' })
		if err != nil || decoded != expected || !isASCII || storeAndRead(returned) != returned {
			t.Errorf("value %.40q was returned as %.80q, error %v", sent, returned, err)
		}
	}
}

func TestDeleteRequestRejectsExactlyTheSurrogates(t *testing.T) {
	for char := rune(0xD700); char < 0xE100; char++ {
		for _, format := range []string{"&#%d;", "&#x%x;", "&#x0%X;"} {
			if _, err := parseDeleteRequest(fmt.Appendf(nil, "<Delete><Object><Key>"+format+"</Key></Object></Delete>", char)); (err != nil) != utf16.IsSurrogate(char) {
				t.Fatalf("character %U as %s: unexpected result %v", char, format, err)
			}
		}
	}
}

func TestDeleteRequestKeepsEscapeSequencesBesideControlCharacters(t *testing.T) {
	const expected = "\x01\U0010FF01\x7f01\x7f02\uFFFE"
	document, err := parseDeleteRequest([]byte("<Delete><Object><Key>&#1;&#x10FF01;&#127;01\x7f02&#xFFFE;</Key></Object></Delete>"))
	if err != nil || document.Objects[0].Key != expected {
		t.Errorf("expected the key %q, actual %+v and error %v", expected, document, err)
	}
}
