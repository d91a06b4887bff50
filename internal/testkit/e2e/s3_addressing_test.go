package e2e

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"
)

// withVirtualHosts returns a fixture whose client puts the bucket before domain, and connects to the first node.
func (f *s3Fixture) withVirtualHosts(domain string) *s3Fixture {
	endpoint, err := url.Parse(f.clusterInfo.Nodes[0].Endpoint)
	f.expectSuccess(err)
	transport := f.httpClient.Transport.(*http.Transport).Clone()
	f.Cleanup(transport.CloseIdleConnections)
	transport.DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, endpoint.Host)
	}
	virtual := *f
	virtual.httpClient = &http.Client{Transport: transport}
	virtual.client = s3.New(f.client.Options(), func(options *s3.Options) {
		options.BaseEndpoint, options.UsePathStyle, options.HTTPClient = new(endpoint.Scheme+"://"+domain+":9000"), false, virtual.httpClient
	})
	return &virtual
}

func testVirtualHosts(f *s3Fixture) {
	ctx, other := f.Context(), newS3Fixture(f.T, f.clusterInfo)
	keys := []string{"-/ready", *other.bucket + "/x"}
	for _, domain := range []string{"localhost", "node2", testDomain} {
		virtual := f.withVirtualHosts(domain)
		for _, key := range keys {
			virtual.putObject(key, []byte(domain))
			virtual.expectContent(key, []byte(domain))
			f.expectContent(key, []byte(domain))
		}
		f.expectEqual("objects listed under "+domain, len(keys), len(virtual.listObjects("")))
	}
	if f.clusterInfo.CACertificate == "" {
		for _, domain := range []string{"internal", "unknown.test"} {
			virtual := f.withVirtualHosts(domain)
			_, err := virtual.client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: f.bucket})
			f.expectCode(err, "InvalidRequest")
			_, err = virtual.client.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: &keys[0]})
			f.expectCode(err, "InvalidRequest")
			_, err = virtual.client.PutObject(ctx, &s3.PutObjectInput{Bucket: f.bucket, Key: &keys[1]})
			f.expectCode(err, "InvalidRequest")
		}
	}
	f.expectEqual("objects in the other bucket", 0, len(other.listObjects("")))
	service := *f
	service.bucket = new("")
	f.expectEqual("listing without a bucket", http.StatusBadRequest, f.sendRequest(service.newRequest(http.MethodGet, "?list-type=2", "")).statusCode)
}

func testReservedBucketNames(f *s3Fixture) {
	for _, name := range []string{"a.-b", "a-.b", "xn--abc"} {
		_, err := f.client.CreateBucket(f.Context(), &s3.CreateBucketInput{Bucket: &name})
		f.expectCode(err, "InvalidBucketName")
	}
}

func testCompletionOfUnknownUpload(f *s3Fixture) {
	upload := f.createUpload("key", "", "")
	part := upload.putPart(1, []byte("part"))
	_, err := f.client.AbortMultipartUpload(f.Context(), &s3.AbortMultipartUploadInput{Bucket: f.bucket, Key: upload.key, UploadId: upload.id})
	f.expectSuccess(err)
	for _, parts := range [][]types.CompletedPart{nil, {part}, {part, part}, {{PartNumber: part.PartNumber, ETag: new("1234")}}, {{PartNumber: new(int32(0)), ETag: part.ETag}}} {
		_, err := f.client.CompleteMultipartUpload(f.Context(), upload.newCompletion(parts...))
		f.expectCode(err, "NoSuchUpload")
	}
}

// The SDK's own transport offers HTTP/2.
func testClientThatOffersHTTP2(f *s3Fixture) {
	transport := f.httpClient.Transport.(*http.Transport).Clone()
	f.Cleanup(transport.CloseIdleConnections)
	transport.ForceAttemptHTTP2 = true
	f.httpClient.Transport = transport
	response, err := f.httpClient.Do(f.newRequest(http.MethodHead, "", ""))
	f.expectSuccess(err)
	f.expectSuccess(response.Body.Close())
	f.expectEqual("protocol", "HTTP/1.1", response.Proto)
	content := generateContent(3 << 20)
	var uploads errgroup.Group
	for index := range 8 {
		uploads.Go(func() error {
			_, err := f.client.PutObject(f.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: new(fmt.Sprint(index)), Body: bytes.NewReader(content)})
			return err
		})
	}
	f.expectSuccess(uploads.Wait())
}
