package s3api

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"shardwalk/internal/s3/sigv4"
)

func TestSignatureIsCheckedAtTheRequestTimeOfATrustedLoadBalancer(t *testing.T) {
	handler := newTestHandler(1, func(r *request) error { return r.writeBody(http.StatusOK, nil) })
	handler.options.TrustedLoadBalancers = []string{"192.0.2.1", "2001:db8:0::1"}
	signingTime := time.Now().Add(-time.Hour)
	url, _, err := v4.NewSigner().PresignHTTP(t.Context(), aws.Credentials{AccessKeyID: "writer", SecretAccessKey: testSecret},
		httptest.NewRequest(http.MethodPut, "http://example.com/bucket/key?X-Amz-Expires=900", nil), sigv4.UnsignedPayload, "s3", "us-east-1", signingTime)
	if err != nil {
		t.Fatal(err)
	}
	presigned, signed := httptest.NewRequest(http.MethodPut, url, nil), httptest.NewRequest(http.MethodPut, "http://example.com/bucket/key", nil)
	if err := sigv4.NewSigner("writer", testSecret, "us-east-1").Sign(signed, sigv4.UnsignedPayload, signingTime); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		remoteAddress, seconds string
		expectedStatus         int
	}{
		{"192.0.2.1:1", "3600.000", http.StatusOK}, {"[2001:db8::1]:1", "3600.000", http.StatusOK},
		{"192.0.2.2:1", "3600.000", http.StatusForbidden}, {"192.0.2.1:1", "1800.000", http.StatusForbidden}, {"192.0.2.1:1", "", http.StatusForbidden},
	} {
		for name, original := range map[string]*http.Request{"presigned": presigned, "signed": signed} {
			request, response := original.Clone(t.Context()), httptest.NewRecorder()
			request.RemoteAddr, request.Header[requestTimeHeader] = test.remoteAddress, []string{test.seconds}
			if handler.ServeHTTP(response, request); response.Code != test.expectedStatus {
				t.Errorf("%s, %+v: actual %d %s", name, test, response.Code, response.Body)
			}
		}
	}
}

func TestRequestTimeExtendsOnlyTheSignatureOfAnUpload(t *testing.T) {
	handler := newTestHandler(1, func(r *request) error { return r.writeBody(http.StatusOK, nil) })
	handler.options.TrustedLoadBalancers = []string{"192.0.2.1"}
	for _, tested := range handler.operations {
		target := [...]string{serviceResource: "/", bucketResource: "/bucket", objectResource: "/bucket/key"}[tested.resource]
		request, response := httptest.NewRequest(tested.method, target+"?"+tested.selector, nil), httptest.NewRecorder()
		if request.Header.Set(requestTimeHeader, "3600"); tested.isCopy {
			request.Header.Set(copySourceHeader, "bucket/source")
		}
		if err := sigv4.NewSigner("admin", testSecret, "us-east-1").Sign(request, sigv4.UnsignedPayload, time.Now().Add(-time.Hour)); err != nil {
			t.Fatal(err)
		}
		expectedStatus := http.StatusForbidden
		if tested.name == "PutObject" || tested.name == "UploadPart" {
			expectedStatus = http.StatusOK
		}
		if handler.ServeHTTP(response, request); response.Code != expectedStatus {
			t.Errorf("%s: expected status %d, actual %d", tested.name, expectedStatus, response.Code)
		}
	}
}
