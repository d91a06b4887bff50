package e2e

import (
	"bytes"
	"crypto/md5"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"

	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/tools/devcluster"
)

// s3Fixture is a new bucket and an SDK client that does not retry.
type s3Fixture struct {
	*testing.T
	clusterInfo *devcluster.Info
	httpClient  *http.Client
	client      *s3.Client
	bucket      *string
}

func newS3Fixture(t *testing.T, clusterInfo *devcluster.Info) *s3Fixture {
	t.Helper()
	transport := &http.Transport{DisableCompression: true, ExpectContinueTimeout: 10 * time.Second}
	t.Cleanup(transport.CloseIdleConnections)
	f := &s3Fixture{T: t, clusterInfo: clusterInfo, httpClient: &http.Client{Transport: transport}, bucket: new("test-" + strings.ToLower(rand.Text()))}
	if clusterInfo.CACertificate != "" {
		certificate, err := os.ReadFile(clusterInfo.CACertificate)
		f.expectSuccess(err)
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificate)
	}
	f.client = f.newClient(0, clusterInfo.AccessKey, clusterInfo.SecretKey)
	_, err := f.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: f.bucket})
	f.expectSuccess(err)
	return f
}

func (f *s3Fixture) newClient(nodeIndex int, accessKeyID, secret string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &f.clusterInfo.Nodes[nodeIndex].Endpoint, UsePathStyle: true, Region: f.clusterInfo.Region,
		Credentials: credentials.NewStaticCredentialsProvider(accessKeyID, secret, ""),
		HTTPClient:  f.httpClient, Retryer: aws.NopRetryer{},
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	})
}

func (f *s3Fixture) expectSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *s3Fixture) expectCode(err error, expectedCode string) {
	f.Helper()
	if failure, ok := errors.AsType[smithy.APIError](err); !ok || failure.ErrorCode() != expectedCode {
		f.Errorf("expected %s, actual error %v", expectedCode, err)
	}
}

// expectEqual compares the Go syntax of both values, so that nil and empty slices differ but map order does not.
func (f *s3Fixture) expectEqual(description string, expected, actual any) {
	f.Helper()
	if expectedText, actualText := fmt.Sprintf("%#v", expected), fmt.Sprintf("%#v", actual); expectedText != actualText {
		f.Errorf("%s: expected %.2000s, actual %.2000s", description, expectedText, actualText)
	}
}

func (f *s3Fixture) putObject(key string, content []byte) (etag string) {
	f.Helper()
	output, err := f.client.PutObject(f.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: &key, Body: bytes.NewReader(content)})
	f.expectSuccess(err)
	return *output.ETag
}

// expectContent reads key, with the SDK's checksum validation.
func (f *s3Fixture) expectContent(key string, expected []byte) *s3.GetObjectOutput {
	f.Helper()
	output, err := f.client.GetObject(f.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: &key})
	f.expectSuccess(err)
	defer output.Body.Close()
	actual, err := io.ReadAll(output.Body)
	if err != nil || !bytes.Equal(actual, expected) {
		f.Errorf("key %q: expected %d bytes, actual %d different bytes, error %v", key, len(expected), len(actual), err)
	}
	return output
}

// listObjects returns the objects under prefix. Their keys are percent-encoded.
func (f *s3Fixture) listObjects(prefix string) (objects []types.Object) {
	f.Helper()
	paginator := s3.NewListObjectsV2Paginator(f.client, &s3.ListObjectsV2Input{Bucket: f.bucket, Prefix: &prefix, EncodingType: types.EncodingTypeUrl})
	for paginator.HasMorePages() {
		page, err := paginator.NextPage(f.Context())
		f.expectSuccess(err)
		objects = append(objects, page.Contents...)
	}
	return objects
}

// newRequest returns a signed request. target follows the bucket name; header is name, value, name, value...
func (f *s3Fixture) newRequest(method, target, body string, header ...string) *http.Request {
	f.Helper()
	request, err := http.NewRequestWithContext(f.Context(), method, f.clusterInfo.Nodes[0].Endpoint+"/"+*f.bucket+target, strings.NewReader(body))
	f.expectSuccess(err)
	request.Header.Set("X-Amz-Content-Sha256", sigv4.HashPayload([]byte(body)))
	for index := 0; index < len(header); index += 2 {
		request.Header.Set(header[index], header[index+1])
	}
	signer := sigv4.NewSigner(f.clusterInfo.AccessKey, f.clusterInfo.SecretKey, f.clusterInfo.Region)
	f.expectSuccess(signer.Sign(request, request.Header.Get("X-Amz-Content-Sha256"), time.Now()))
	return request
}

// rawResponse is a response whose body has been read.
type rawResponse struct {
	statusCode int
	header     http.Header
	body       string
}

func (f *s3Fixture) sendRequest(request *http.Request) rawResponse {
	f.Helper()
	response, err := f.httpClient.Do(request)
	f.expectSuccess(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	f.expectSuccess(err)
	return rawResponse{response.StatusCode, response.Header, string(body)}
}

func (f *s3Fixture) sendUnsignedRequest(method, url, body string) rawResponse {
	f.Helper()
	request, err := http.NewRequestWithContext(f.Context(), method, url, strings.NewReader(body))
	f.expectSuccess(err)
	return f.sendRequest(request)
}

func generateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.Read(content) // crypto/rand.Read never returns an error.
	return content
}

func computeETag(content []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(content)) }
