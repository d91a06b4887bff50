package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

// The test is the load balancer, and holds a DELETE of a client whose clock the node knows from a GET.
func TestDelayedWriteOfAKnownClientDoesNotReplaceALaterOne(t *testing.T) {
	t.Parallel()
	f := newS3Fixture(t, devtest.StartCluster(t, devcluster.Options{}).Info)
	newForwarded := func(method, target string) *http.Request {
		return f.newRequest(method, target, "", "X-Forwarded-For", "192.0.2.1")
	}
	start := time.Now()
	f.sendRequest(newForwarded(http.MethodGet, "/key"))
	sampleDuration := time.Since(start)
	abandoned := newForwarded(http.MethodDelete, "/key")
	time.Sleep(3*time.Second + sampleDuration)
	f.putObject("key", []byte("new"))
	f.expectEqual("status of the delayed DELETE", http.StatusServiceUnavailable, f.sendRequest(abandoned).statusCode)
	f.expectContent("key", []byte("new"))
}

// The JavaScript SDK corrects its clock after its first response, other programs do not, and htslib signs the parts of a minute with one date.
func TestOldDatesOfClientsWithoutADelayRefuseNothing(t *testing.T) {
	t.Parallel()
	f := newS3Fixture(t, devtest.StartCluster(t, devcluster.Options{}).Info)
	signer := sigv4.NewSigner(f.clusterInfo.AccessKey, f.clusterInfo.SecretKey, f.clusterInfo.Region)
	sendForwarded := func(method, target string, clockLead time.Duration, header ...string) (statusCode int) {
		request := f.newRequest(method, target, "", append(header, "X-Forwarded-For", "192.0.2.1")...)
		request.Header.Del("Authorization")
		f.expectSuccess(signer.Sign(request, request.Header.Get("X-Amz-Content-Sha256"), time.Now().Add(clockLead)))
		return f.sendRequest(request).statusCode
	}
	sendForwarded(http.MethodGet, "/key", 2*time.Minute)
	f.putObject("key", []byte("old"))
	f.expectEqual("status after the correction", http.StatusOK, sendForwarded(http.MethodPut, "/key", 0))
	f.putObject("key", []byte("old"))
	f.expectEqual("status of another program", http.StatusOK, sendForwarded(http.MethodPut, "/key", -10*time.Second, "User-Agent", "other/1.0 m/b"))
	upload, err := f.client.CreateMultipartUpload(f.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("key")})
	f.expectSuccess(err)
	for range 2 {
		f.expectEqual("status of a part", http.StatusOK, sendForwarded(http.MethodPut, "/key?partNumber=1&uploadId="+*upload.UploadId, -50*time.Second))
	}
}

// Over TLS, boto3 announces the size only in x-amz-decoded-content-length.
func TestDelayedChunkedWriteOfAKnownClientDoesNotReplaceALaterOne(t *testing.T) {
	t.Parallel()
	f := newS3Fixture(t, devtest.StartCluster(t, devcluster.Options{}).Info)
	start := time.Now()
	f.sendRequest(f.newRequest(http.MethodGet, "/key", "", "X-Forwarded-For", "192.0.2.1"))
	sampleDuration := time.Since(start)
	abandoned := f.newRequest(http.MethodPut, "/key", "old", "X-Forwarded-For", "192.0.2.1", "X-Amz-Decoded-Content-Length", "3")
	abandoned.ContentLength = -1
	time.Sleep(3*time.Second + sampleDuration)
	f.putObject("key", []byte("new"))
	f.expectEqual("status of the delayed PUT", http.StatusServiceUnavailable, f.sendRequest(abandoned).statusCode)
	f.expectContent("key", []byte("new"))
}
