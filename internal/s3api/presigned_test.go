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

// Presigners may move x-amz-copy-source to the query. Taken for an upload, such a request would empty its target.
func TestPresignedCopyIsRoutedAsACopy(t *testing.T) {
	handler := newTestHandler(1, func(r *request) error { return r.writeBody(http.StatusOK, []byte(r.operation.name)) })
	for expected, query := range map[string]string{"CopyObject": "", "UploadPartCopy": "&partNumber=1&uploadId=1"} {
		unsigned := httptest.NewRequest(http.MethodPut, "http://example.com/bucket/key?X-Amz-Expires=60&x-amz-copy-source=bucket%2Fsource"+query, nil)
		url, _, err := v4.NewSigner().PresignHTTP(t.Context(), aws.Credentials{AccessKeyID: "writer", SecretAccessKey: testSecret}, unsigned, sigv4.UnsignedPayload, "s3", "us-east-1", time.Now())
		if err != nil {
			t.Fatal(err)
		}
		response := httptest.NewRecorder()
		if handler.ServeHTTP(response, httptest.NewRequest(http.MethodPut, url, nil)); response.Body.String() != expected {
			t.Errorf("expected %s, actual %d %s", expected, response.Code, response.Body)
		}
	}
}
