package sigv4

import (
	"bufio"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"pgregory.net/rapid"

	"shardwalk/internal/s3/addressing"
)

// The example credentials and time of the S3 API reference.
const (
	exampleKeyID  = "AKIAIOSFODNN7EXAMPLE"
	exampleSecret = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"
)

var exampleTime = time.Date(2013, 5, 24, 0, 0, 0, 0, time.UTC)

func newTestVerifier(now time.Time) *Verifier {
	return NewVerifier(Options{Keys: StaticKeys{exampleKeyID: {Secret: exampleSecret}}, Hosts: addressing.NewResolver("example.com"), Now: func() time.Time { return now }})
}

func getErrorCode(err error) string {
	if rejection, ok := errors.AsType[*Error](err); ok {
		return rejection.Code
	}
	if err != nil {
		return err.Error()
	}
	return ""
}

func newSignedRequest(t testing.TB, target string) *http.Request {
	t.Helper()
	request := httptest.NewRequest(http.MethodGet, target, nil)
	if err := NewSigner(exampleKeyID, exampleSecret, "US").Sign(request, EmptyPayloadHash, exampleTime); err != nil {
		t.Fatal(err)
	}
	return request
}

func newSDKSigner() *v4.Signer {
	return v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
}

func TestAuthenticateAcceptsSDKSignatures(t *testing.T) {
	credentials := aws.Credentials{AccessKeyID: exampleKeyID, SecretAccessKey: exampleSecret}
	verifier := newTestVerifier(exampleTime)
	rapid.Check(t, func(t *rapid.T) {
		target := "http://store:9000/bucket/" + string(AppendEscapedPath(nil, rapid.String().Draw(t, "key"))) +
			"?prefix=" + string(AppendEscapedQuery(nil, rapid.String().Draw(t, "prefix"))) + "&list-type=2&list&X-Amz-Expires=60"
		request := httptest.NewRequest(http.MethodPut, target, nil)
		request.Header["X-Amz-Meta-Note"] = []string{"two   words", "second"}
		region := rapid.StringMatching(`[a-zA-Z0-9-]{1,12}`).Draw(t, "region")
		if rapid.Bool().Draw(t, "presigned") {
			signedURL, _, err := newSDKSigner().PresignHTTP(request.Context(), credentials, request, UnsignedPayload, "s3", region, exampleTime)
			if err != nil {
				t.Fatal(err)
			}
			header := request.Header
			request = httptest.NewRequest(http.MethodPut, signedURL, nil)
			request.Header = header
		} else if err := newSDKSigner().SignHTTP(request.Context(), credentials, request, EmptyPayloadHash, "s3", region, exampleTime); err != nil {
			t.Fatal(err)
		}
		if _, err := verifier.Authenticate(request); err != nil {
			t.Fatalf("%s: %v", request.URL, err)
		}
	})
}

func TestAuthenticateHeader(t *testing.T) {
	replaceInAuthorization := func(old, replacement string) func(*http.Request) {
		return func(request *http.Request) {
			request.Header.Set("Authorization", strings.ReplaceAll(request.Header.Get("Authorization"), old, replacement))
		}
	}
	for name, test := range map[string]struct {
		modify       func(*http.Request)
		skew         time.Duration
		expectedCode string
	}{
		"unchanged":          {},
		"no spaces":          {modify: replaceInAuthorization(", ", ",")},
		"reordered query":    {modify: func(r *http.Request) { r.URL.RawQuery = "b=x+y&a=1" }},
		"skew at the limit":  {skew: DefaultMaxSkew},
		"server ahead":       {skew: DefaultMaxSkew + time.Second, expectedCode: "RequestTimeTooSkewed"},
		"server behind":      {skew: -DefaultMaxSkew - time.Second, expectedCode: "RequestTimeTooSkewed"},
		"method":             {modify: func(r *http.Request) { r.Method = http.MethodDelete }, expectedCode: "SignatureDoesNotMatch"},
		"path":               {modify: func(r *http.Request) { r.URL.Path += "x" }, expectedCode: "SignatureDoesNotMatch"},
		"query":              {modify: func(r *http.Request) { r.URL.RawQuery += "&acl" }, expectedCode: "SignatureDoesNotMatch"},
		"host":               {modify: func(r *http.Request) { r.Host = "other" }, expectedCode: "SignatureDoesNotMatch"},
		"malformed query":    {modify: func(r *http.Request) { r.URL.RawQuery = "a=%zz" }, expectedCode: "InvalidURI"},
		"unsigned header":    {modify: func(r *http.Request) { r.Header.Set("X-Amz-Copy-Source", "a/b") }, expectedCode: "AccessDenied"},
		"anonymous":          {modify: func(r *http.Request) { r.Header.Del("Authorization") }, expectedCode: "AccessDenied"},
		"no date":            {modify: func(r *http.Request) { r.Header.Del(dateHeader) }, expectedCode: "AccessDenied"},
		"unknown key":        {modify: replaceInAuthorization("AKIA", "BKIA"), expectedCode: "InvalidAccessKeyId"},
		"other service":      {modify: replaceInAuthorization("/s3/", "/iam/"), expectedCode: "AuthorizationHeaderMalformed"},
		"other date":         {modify: replaceInAuthorization("20130524", "20130523"), expectedCode: "AuthorizationHeaderMalformed"},
		"repeated header":    {modify: replaceInAuthorization("host;", "host;host;"), expectedCode: "AuthorizationHeaderMalformed"},
		"version 2 header":   {modify: func(r *http.Request) { r.Header.Set("Authorization", "AWS a:b") }, expectedCode: "InvalidRequest"},
		"body with no hash":  {modify: func(r *http.Request) { r.Header.Del(payloadHashHeader); r.ContentLength = 1 }, expectedCode: "InvalidRequest"},
		"extended signature": {modify: func(r *http.Request) { r.Header["Authorization"][0] += "0" }, expectedCode: "SignatureDoesNotMatch"},
	} {
		t.Run(name, func(t *testing.T) {
			request := newSignedRequest(t, "/bucket/a%20b?a=1&b=x%20y")
			if test.modify != nil {
				test.modify(request)
			}
			_, err := newTestVerifier(exampleTime.Add(test.skew)).Authenticate(request)
			if getErrorCode(err) != test.expectedCode {
				t.Fatalf("expected code %q, actual error %v", test.expectedCode, err)
			}
		})
	}
}

func TestAuthenticatePresignedExamples(t *testing.T) {
	const version4 = "http://examplebucket.s3.amazonaws.com/test.txt?X-Amz-Algorithm=AWS4-HMAC-SHA256" +
		"&X-Amz-Credential=AKIAIOSFODNN7EXAMPLE%2F20130524%2Fus-east-1%2Fs3%2Faws4_request&X-Amz-Date=20130524T000000Z" +
		"&X-Amz-Expires=86400&X-Amz-SignedHeaders=host&X-Amz-Signature=aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404"
	const version2 = "/johnsmith/photos/puppy.jpg?AWSAccessKeyId=AKIAIOSFODNN7EXAMPLE&Expires=1175139620&Signature=NpgCjnDzrM%2BWFzoENXmpNDUsSn8%3D"
	version2Expiry := time.Unix(1175139620, 0)
	for _, test := range []struct {
		target       string
		now          time.Time
		expectedCode string
	}{
		{version4, exampleTime.Add(24 * time.Hour), ""},
		{version4, exampleTime.Add(24*time.Hour + time.Second), "AccessDenied"},
		{version4, exampleTime.Add(-time.Hour), "RequestTimeTooSkewed"},
		{strings.Replace(version4, "86400", "86401", 1), exampleTime, "SignatureDoesNotMatch"},
		{strings.Replace(version4, "86400", "604801", 1), exampleTime, "AuthorizationQueryParametersError"},
		{version2, version2Expiry, ""},
		{version2, version2Expiry.Add(time.Second), "AccessDenied"},
		{version2, version2Expiry.Add(-maxPresignedLifetime), ""},
		{version2, version2Expiry.Add(-maxPresignedLifetime - time.Hour), "AccessDenied"},
		{strings.Replace(version2, "/johnsmith", "http://johnsmith.localhost", 1), version2Expiry, ""},
		{"http://other.localhost" + version2, version2Expiry, "SignatureDoesNotMatch"},
		{strings.Replace(version2, "photos/puppy.jpg?", "?prefix=photos/&", 1), version2Expiry, "AccessDenied"},
		{version2 + "&uploadId=1", version2Expiry, "SignatureDoesNotMatch"},
		{version2 + "&x-amz-copy-source=a/b", version2Expiry, "SignatureDoesNotMatch"},
	} {
		_, err := newTestVerifier(test.now).Authenticate(httptest.NewRequest(http.MethodGet, test.target, nil))
		if getErrorCode(err) != test.expectedCode {
			t.Errorf("%s at %s: expected code %q, actual error %v", test.target, test.now, test.expectedCode, err)
		}
	}
}

func TestMismatchNamesTheRemovedHeader(t *testing.T) {
	request := httptest.NewRequest(http.MethodGet, "/bucket/key", nil)
	request.Header.Set("X-Amz-Checksum-Mode", "ENABLED")
	if err := NewSigner(exampleKeyID, exampleSecret, "US").Sign(request, EmptyPayloadHash, exampleTime); err != nil {
		t.Fatal(err)
	}
	request.Header.Del("X-Amz-Checksum-Mode")
	_, err := newTestVerifier(exampleTime).Authenticate(request)
	mismatch, isRejection := errors.AsType[*Error](err)
	if !isRejection {
		t.Fatalf("expected a rejection, actual %v", err)
	}
	details := map[string]string{}
	for _, detail := range mismatch.Details {
		details[detail.Name] = detail.Value
	}
	if !strings.Contains(mismatch.Message, `"x-amz-checksum-mode" did not arrive`) || details["AWSAccessKeyId"] != exampleKeyID ||
		!strings.HasPrefix(details["CanonicalRequest"], "GET\n/bucket/key\n\nhost:example.com\nx-amz-checksum-mode:\n") ||
		!strings.HasSuffix(details["StringToSign"], "/US/s3/aws4_request\n"+HashPayload([]byte(details["CanonicalRequest"]))) {
		t.Fatalf("unexpected error %#v", err)
	}
}

func TestRotatedSecretIsNotServedFromCache(t *testing.T) {
	verifier := newTestVerifier(exampleTime)
	if _, err := verifier.Authenticate(newSignedRequest(t, "/")); err != nil {
		t.Fatal(err)
	}
	verifier.options.Keys = StaticKeys{exampleKeyID: {Secret: "rotated"}}
	if _, err := verifier.Authenticate(newSignedRequest(t, "/")); !errors.Is(err, ErrSignatureMismatch) {
		t.Fatalf("expected ErrSignatureMismatch, actual %v", err)
	}
}

// FuzzAuthenticate checks that only the signed resource is ever authenticated.
func FuzzAuthenticate(f *testing.F) {
	var seed strings.Builder
	if err := newSignedRequest(f, "/bucket/key?a=1").Write(&seed); err != nil {
		f.Fatal(err)
	}
	f.Add(seed.String())
	f.Add("GET /b/k?AWSAccessKeyId=" + exampleKeyID + "&Expires=9999999999&Signature=x&x-amz-a=b HTTP/1.1\r\nHost: h\r\n\r\n")
	f.Add("GET /b?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Expires=9&X-Amz-Date=20130524T000000Z&X-Amz-SignedHeaders=host" +
		"&X-Amz-Signature=0&X-Amz-Credential=" + exampleKeyID + "/20130524/r/s3/aws4_request HTTP/1.1\r\nHost: h\r\n\r\n")
	verifier := newTestVerifier(exampleTime)
	f.Fuzz(func(t *testing.T, text string) {
		request, err := http.ReadRequest(bufio.NewReader(strings.NewReader(text)))
		if err != nil {
			return
		}
		if _, err = verifier.Authenticate(request); err == nil {
			if request.Method != http.MethodGet || request.URL.Path != "/bucket/key" || request.URL.Query().Get("a") != "1" {
				t.Fatalf("authenticated %s %s", request.Method, request.URL)
			}
		} else if _, ok := errors.AsType[*Error](err); !ok {
			t.Fatalf("expected an *Error, actual %v", err)
		}
	})
}

func BenchmarkAuthenticate(b *testing.B) {
	request := newSignedRequest(b, "/bucket?continuation-token="+strings.Repeat("t", 200)+"&list-type=2&max-keys=1000")
	verifier := newTestVerifier(exampleTime)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := verifier.Authenticate(request); err != nil {
			b.Fatal(err)
		}
	}
}
