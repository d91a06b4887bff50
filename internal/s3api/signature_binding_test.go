package s3api

import (
	"crypto/hmac"
	"crypto/md5"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"shardwalk/internal/s3/sigv4"
)

// describeServedRequest verifies the body "body", and answers with what an operation would act on.
func describeServedRequest(r *request) error {
	if r.operation.isUpload() {
		body, err := r.openContent(nil)
		if err != nil {
			return err
		}
		content, err := io.ReadAll(body.Reader)
		if err != nil {
			return err
		} else if _, err := body.Finish(md5.Sum(content)); err != nil {
			return err
		}
	}
	return r.writeBody(http.StatusOK, fmt.Appendf(nil, "%s source=%q metadata=%q", r.operation.name, r.http.Header.Get(copySourceHeader), r.http.Header["X-Amz-Meta-A"]))
}

func newBodyRequest(method, target string, header http.Header) *http.Request {
	request := httptest.NewRequest(method, target, strings.NewReader("body"))
	maps.Copy(request.Header, header)
	return request
}

// expectServed takes the code of an error, or the text of describeServedRequest.
func expectServed(t *testing.T, description string, request *http.Request, expectedText string) {
	t.Helper()
	response := httptest.NewRecorder()
	if newTestHandler(1, describeServedRequest).ServeHTTP(response, request); !strings.Contains(response.Body.String(), expectedText) {
		t.Errorf("%s: expected %s, actual %d %.300s", description, expectedText, response.Code, response.Body)
	}
}

// Each request has a signature that matches it, because its string to sign is that of the original.
func TestVersion2SignatureBindsTheServedRequest(t *testing.T) {
	const refused = "<Code>AccessDenied<"
	expires := fmt.Sprint(time.Now().Unix() + 60)
	for name, test := range map[string]struct {
		method, contentType, signedSuffix, query string
		header                                   http.Header
		expectedText                             string
	}{
		"original":             {"GET", "", "/bucket/key?response-content-type=a&versionId=null", "response-content-type=a&versionId=null", nil, "GetObject"},
		"ampersand in a name":  {"GET", "", "/bucket/key?response-content-disposition=R&D=1.pdf", "response-content-disposition=R%26D%3D1.pdf&cache-buster=1", nil, "GetObject"},
		"merged into a value":  {"GET", "", "/bucket/key?response-content-type=a&versionId=null", "response-content-type=a%26versionId%3Dnull", nil, refused},
		"merged into a name":   {"GET", "", "/bucket/key?response-content-type=a&versionId=null", "response-content-type%3Da%26versionId=null", nil, refused},
		"merged selector":      {"DELETE", "", "/bucket/key?response-expires=a&uploadId=1", "response-expires=a%26uploadId%3D1", nil, refused},
		"unsigned parameter":   {"GET", "", "/bucket/key?uploadId=1", "uploadId=1&part-number-marker=5", nil, refused},
		"line feed in a value": {"PUT", "", "x-amz-bogus:1\nx-amz-copy-source:bucket/a\n/bucket/key", "x-amz-bogus=1%0Ax-amz-copy-source:bucket/a", nil, refused},
		"line feed in a name":  {"PUT", "", "x-amz-bogus:1\nx-amz-copy-source:bucket/a\n/bucket/key", "X-Amz-bogus:1%0Ax-amz-copy-source=bucket/a", nil, refused},
		"colon in a name":      {"PUT", "", "x-amz-copy-source:bucket/a:b\n/bucket/key", "X-Amz-copy-source:bucket/a=b", nil, refused},
		"split parameter":      {"PUT", "", "x-amz-copy-source:bucket/a,b\n/bucket/key", "x-amz-copy-source=bucket/a&x-amz-copy-source=b", nil, "InvalidArgument"},
		"split header":         {"PUT", "", "x-amz-copy-source:bucket/a,b\n/bucket/key", "", http.Header{copySourceHeader: {"bucket/a", "b"}}, "InvalidArgument"},
		"second content type":  {"PUT", "image/png", "/bucket/key", "", http.Header{"Content-Type": {"image/png", "text/html"}}, "SignatureDoesNotMatch"},
		"signed digest": {
			"PUT", "", "x-amz-content-sha256:" + sigv4.EmptyPayloadHash + "\n/bucket/key", "x-amz-content-sha256=" + sigv4.EmptyPayloadHash, nil, "XAmzContentSHA256Mismatch",
		},
		"signed empty checksum": {
			"PUT", "", "x-amz-checksum-crc32:AAAAAA==\nx-amz-sdk-checksum-algorithm:CRC32\n/bucket/key", "x-amz-checksum-crc32=AAAAAA%3D%3D&x-amz-sdk-checksum-algorithm=CRC32", nil, "BadDigest",
		},
	} {
		mac := hmac.New(sha1.New, []byte(testSecret))
		fmt.Fprintf(mac, "%s\n\n%s\n%s\n%s", test.method, test.contentType, expires, test.signedSuffix)
		target := "http://localhost/bucket/key?AWSAccessKeyId=admin&Expires=" + expires + "&Signature=" + url.QueryEscape(base64.StdEncoding.EncodeToString(mac.Sum(nil))) + "&" + test.query
		expectServed(t, name, newBodyRequest(test.method, target, test.header), test.expectedText)
	}
}

func presignPut(t *testing.T, query string, signingTime time.Time) string {
	t.Helper()
	target, _, err := v4.NewSigner().PresignHTTP(t.Context(), aws.Credentials{AccessKeyID: "admin", SecretAccessKey: testSecret},
		httptest.NewRequest(http.MethodPut, "http://example.com/bucket/key?X-Amz-Expires=60&"+query, nil), sigv4.UnsignedPayload, "s3", "us-east-1", signingTime)
	if err != nil {
		t.Fatal(err)
	}
	return target
}

func TestVersion4SignatureBindsTheServedRequest(t *testing.T) {
	for name, test := range map[string]struct {
		signed, sent http.Header
		expectedText string
	}{
		"split header":     {http.Header{copySourceHeader: {"bucket/a,b"}}, http.Header{copySourceHeader: {"bucket/a", "b"}}, "InvalidArgument"},
		"split metadata":   {http.Header{"X-Amz-Meta-A": {"1,2"}}, http.Header{"X-Amz-Meta-A": {"1", "2"}}, `metadata=["1,2"]`},
		"repeated space":   {http.Header{copySourceHeader: {"bucket/a b"}}, http.Header{copySourceHeader: {"bucket/a  b"}}, "InvalidArgument"},
		"single space":     {http.Header{copySourceHeader: {"bucket/a b"}}, nil, `source="bucket/a b"`},
		"removed metadata": {http.Header{"X-Amz-Meta-A": {""}}, http.Header{"X-Amz-Meta-A": nil}, `metadata=[""]`},
	} {
		request := signRequest(t, newBodyRequest(http.MethodPut, "/bucket/key", test.signed), "admin")
		for key, values := range test.sent {
			if request.Header[key] = values; values == nil {
				delete(request.Header, key)
			}
		}
		expectServed(t, name, request, test.expectedText)
	}
	for query, expectedText := range map[string]string{"prefix=a&prefix=b": "ListObjects", "prefix=b&prefix=a": "InvalidArgument"} {
		expectServed(t, query, signRequest(t, httptest.NewRequest(http.MethodGet, "/bucket?"+query, nil), "admin"), expectedText)
	}
	bodyMD5, otherMD5 := "hBotaJrYa9FhFEdFPCLG/A==", "1B2M2Y8AsgTpgAmY7PhCfg=="
	for name, test := range map[string]struct {
		query        string
		header       http.Header
		expectedText string
	}{
		"matching digest":     {"Content-MD5=" + url.QueryEscape(bodyMD5), nil, "PutObject"},
		"other digest":        {"Content-MD5=" + url.QueryEscape(otherMD5), nil, "BadDigest"},
		"overridden digest":   {"Content-MD5=" + url.QueryEscape(otherMD5), http.Header{"Content-Md5": {bodyMD5}}, "InvalidDigest"},
		"unordered parameter": {"uploadId=1&partNumber=1&partNumber=2", nil, "InvalidArgument"},
		"unordered header":    {"x-amz-copy-source=bucket%2Fa&X-Amz-Copy-Source=bucket%2Fb", nil, "InvalidArgument"},
	} {
		expectServed(t, name, newBodyRequest(http.MethodPut, presignPut(t, test.query, time.Now()), test.header), test.expectedText)
	}
}

// In the header, the signature would be valid for the clock skew of 15 minutes, and the checksum would be ignored.
func TestSignatureOfAPresignedURLIsNotValidInTheHeader(t *testing.T) {
	signingTime := time.Now().Add(-5 * time.Minute)
	for _, name := range []string{"X-Amz-Algorithm", "X-Amz-%41lgorithm"} {
		request := newBodyRequest(http.MethodPut, strings.Replace(presignPut(t, "x-amz-checksum-crc32=AAAAAQ%3D%3D", signingTime), "X-Amz-Algorithm", name, 1), nil)
		query := request.URL.Query()
		request.Header.Set("Date", signingTime.UTC().Format(http.TimeFormat))
		request.Header.Set("X-Amz-Content-Sha256", sigv4.UnsignedPayload)
		request.Header.Set("Authorization", "AWS4-HMAC-SHA256 Credential="+query.Get("X-Amz-Credential")+", SignedHeaders=host, Signature="+query.Get("X-Amz-Signature"))
		expectServed(t, name, request, "InvalidArgument")
	}
}
