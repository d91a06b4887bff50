package s3api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"shardwalk/internal/s3/sigv4"
)

func TestBatchDeleteRefusesAnEmptyVersionID(t *testing.T) {
	document, err := parseDeleteRequest([]byte("<Delete><Object><Key>a</Key><VersionId/></Object></Delete>"))
	if err != nil {
		t.Fatal(err)
	}
	r := newRequest(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/bucket?delete", nil))
	r.identity.Permissions = sigv4.Permissions{Admin: true}
	// The handler has no stores, so it cannot delete the key.
	if err := newTestHandler(1, nil).deleteConcurrently(r, document.Objects)[0]; err == nil || !strings.Contains(err.Error(), "version ID is empty") {
		t.Errorf("expected the refusal of an empty version ID, actual %v", err)
	}
}

func TestDeleteRequestRefusesElementsThatItWouldOmit(t *testing.T) {
	for _, content := range []string{
		"<Object><Key>a</Key><Size/></Object>",
		"<Object><Key>a</Key><LastModifiedTime/></Object>",
		"<Object><Key>a</Key><VersionId>null</VersionId><VersionId/></Object>",
		"<Object><Key>a</Key><VersionId><Id>null</Id></VersionId></Object>",
		"<Object><Key>a</Key>null</Object>",
		"<Object><Key>a</Key><Key>b</Key></Object>",
		"<Object><Key>a<b>c</b></Key></Object>",
		"<Object><Key>a</Key></Object><VersionId>null</VersionId>",
	} {
		if document, err := parseDeleteRequest([]byte("<Delete>" + content + "</Delete>")); err == nil {
			t.Errorf("%s: expected an error, actual %+v", content, document)
		}
	}
}

func TestWriteRefusesAFieldThatItWouldTakeForAbsent(t *testing.T) {
	handler := newTestHandler(1, func(r *request) error { return r.writeBody(http.StatusOK, nil) })
	expectStatus := func(expected int, method, query, name string, values ...string) {
		t.Helper()
		httpRequest, recorder := httptest.NewRequest(method, "/bucket/key"+query, nil), httptest.NewRecorder()
		if method == http.MethodPut {
			httpRequest.Header.Set(copySourceHeader, "bucket/source")
		}
		httpRequest.Header[name] = values
		if handler.ServeHTTP(recorder, signRequest(t, httpRequest, "admin")); recorder.Code != expected {
			t.Errorf("%s %s with %s=%q: expected status %d, actual %d: %s", method, query, name, values, expected, recorder.Code, recorder.Body)
		}
	}
	for _, name := range []string{"If-Unmodified-Since", "If-Modified-Since", "X-Amz-If-Match-Size", "X-Amz-If-Match-Last-Modified-Time", "X-Amz-Expected-Bucket-Owner"} {
		expectStatus(http.StatusBadRequest, http.MethodDelete, "", name, "")
		expectStatus(http.StatusOK, http.MethodGet, "", name, "")
	}
	for name, values := range map[string][]string{
		"Content-Range": {""}, "X-Amz-Write-Offset-Bytes": {""}, "X-Amz-Metadata-Directive": {""}, "X-Amz-Mp-Object-Size": {""},
		"X-Amz-Object-Lock-Mode": {""}, "X-Amz-Server-Side-Encryption-Customer-Key": {""},
		copySourceHeader + "-Range": {""}, copySourceHeader + "-If-Match": {""}, copySourceHeader + "-If-None-Match": {"", ",", `"*"`},
		copySourceHeader + "-If-Modified-Since": {"", "yesterday"}, copySourceHeader + "-If-Unmodified-Since": {"", "2030-01-01"},
	} {
		for _, value := range values {
			expectStatus(http.StatusBadRequest, http.MethodPut, "", name, value)
		}
	}
	expectStatus(http.StatusBadRequest, http.MethodPut, "", copySourceHeader, "bucket/first", "bucket/second")
	expectStatus(http.StatusBadRequest, http.MethodDelete, "?versionId=null&versionId=", "Accept", "*/*")
	expectStatus(http.StatusOK, http.MethodPut, "", copySourceHeader+"-If-Unmodified-Since", "Tue, 01 Jan 2030 00:00:00 GMT")
	expectStatus(http.StatusOK, http.MethodPut, "", copySourceHeader+"-If-None-Match", `"a"`, `"b"`)
	expectStatus(http.StatusOK, http.MethodPut, "", "X-Amz-Tagging", "")
}
