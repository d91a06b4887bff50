//go:build linux

package e2e

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"shardwalk/internal/cluster/ticket"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

// holdingBalancer is a load balancer that buffers requests, passes each to the next node, and hides every close.
type holdingBalancer struct {
	forwarder *httputil.ReverseProxy
	// heldHeader, unless it is nil, names a header of the next request to hold. That request is announced on held.
	heldHeader atomic.Pointer[string]
	held       chan heldRequest
}

// heldRequest goes on once release is closed. finished is closed after the node's response.
type heldRequest struct{ release, finished chan struct{} }

func newHoldingBalancer(f *s3Fixture) *holdingBalancer {
	var requestCount atomic.Int32
	return &holdingBalancer{held: make(chan heldRequest), forwarder: &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		nodes := f.clusterInfo.Nodes
		target, _ := url.Parse(nodes[int(requestCount.Add(1))%len(nodes)].Endpoint) // The cluster has written it.
		request.Out.URL.Scheme, request.Out.URL.Host = target.Scheme, target.Host
	}}}
}

func (b *holdingBalancer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if name := b.heldHeader.Load(); name != nil && request.Header[*name] != nil && b.heldHeader.CompareAndSwap(name, nil) {
		body, _ := io.ReadAll(request.Body) // The node refuses an incomplete body.
		held := heldRequest{make(chan struct{}), make(chan struct{})}
		defer close(held.finished)
		b.held <- held
		<-held.release
		// The forwarder would follow the close of the connection if the context had no end.
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		request = request.WithContext(ctx)
		request.Body = io.NopCloser(bytes.NewReader(body))
	}
	b.forwarder.ServeHTTP(writer, request)
}

// The load balancer delivers the write, or its ticket, only after the client has closed and has written the key again.
func TestWriteAbandonedAtAProxyDoesNotReplaceALaterOne(t *testing.T) {
	t.Parallel()
	clusterInfo := devtest.StartCluster(t, devcluster.Options{}).Info
	for _, heldHeader := range []string{ticket.WriteHeader, ticket.ReturnHeader} {
		t.Run(heldHeader, func(t *testing.T) {
			direct := newS3Fixture(t, clusterInfo)
			balancer := newHoldingBalancer(direct)
			server := httptest.NewServer(balancer)
			t.Cleanup(server.Close)
			proxied := direct.withProxyOf(server.URL)
			abandonWrite := func(request *http.Request, writeAgain func()) {
				balancer.heldHeader.Store(&heldHeader)
				connection := proxied.openConnection(request.URL.Host)
				proxied.expectSuccess(request.Write(connection))
				held := <-balancer.held
				defer func() { close(held.release); <-held.finished }()
				proxied.expectSuccess(connection.Close())
				writeAgain()
			}

			requests := proxied.newAbandonedRequests()
			requests["streamed"] = proxied.newRequest(http.MethodPut, "/streamed", strings.Repeat("old", 100_000))
			requests["if-none-match"] = proxied.newRequest(http.MethodPut, "/if-none-match", "old", "If-None-Match", "*")
			// The later write has the same ETag, so the condition alone would not refuse these.
			for key, method := range map[string]string{"put-if-match": http.MethodPut, "delete-if-match": http.MethodDelete} {
				requests[key] = proxied.newRequest(method, "/"+key, "", "If-Match", direct.putObject(key, []byte("new")))
			}
			direct.putObject("self-copy", []byte("old"))
			for key, request := range requests {
				abandonWrite(request, func() { direct.putObject(key, []byte("new")) })
				direct.expectEqual("number of metadata headers of "+key, 0, len(direct.expectContent(key, []byte("new")).Metadata))
			}

			upload, err := direct.client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: direct.bucket, Key: new("parts")})
			direct.expectSuccess(err)
			target := "/parts?partNumber=1&uploadId=" + *upload.UploadId
			for _, request := range []*http.Request{
				proxied.newRequest(http.MethodPut, target, "old"), proxied.newRequest(http.MethodPut, target, "", "X-Amz-Copy-Source", *direct.bucket+"/source"),
			} {
				var expectedETag string
				abandonWrite(request, func() {
					expectedETag = direct.sendRequest(direct.newRequest(http.MethodPut, target, "new")).header.Get("ETag")
				})
				parts, err := direct.client.ListParts(t.Context(), &s3.ListPartsInput{Bucket: direct.bucket, Key: new("parts"), UploadId: upload.UploadId})
				direct.expectSuccess(err)
				direct.expectEqual("ETag of the part", expectedETag, *parts.Parts[0].ETag)
			}
		})
	}
}
