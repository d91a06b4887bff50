package s3api

import (
	"net/http"
	"strings"
	"testing"
)

func TestReturnedHeadersCanBeStoredAgain(t *testing.T) {
	for _, stored := range []http.Header{
		{"Content-Disposition": {strings.Repeat("x", 6100)}, "X-Amz-Meta-Title": {strings.Repeat("é", 1000)}},
		{"Content-Disposition": {strings.Repeat("x", 8170)}},
	} {
		metadata, err := extractMetadata(stored)
		if err != nil {
			t.Fatal(err)
		}
		returned, sent := http.Header{}, http.Header{}
		setMetadataHeaders(returned, metadata)
		for name, values := range returned {
			sent.Set(name, values[0])
		}
		if _, err := extractMetadata(sent); err != nil {
			t.Error(err)
		}
	}
	if _, err := extractMetadata(http.Header{"X-Amz-Meta-Padded": {strings.Repeat("=?UTF-8?b?YQ==?= ", 1500)}}); err == nil {
		t.Error("25 KB of encoded words were accepted")
	}
}
