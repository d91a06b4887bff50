package s3client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/config"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/s3/s3client/s3test"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

const testBucket = "data"

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryOperationOnARealClusterOverTLS(t *testing.T) {
	clusterInfo := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, TLS: new(true)}).Info
	tlsConfig, err := config.NewClientTLSConfig(clusterInfo.CACertificate)
	requireSuccess(t, err)
	client, err := s3client.New(s3client.Config{Endpoint: clusterInfo.Nodes[0].Endpoint, AccessKey: clusterInfo.AccessKey, SecretKey: clusterInfo.SecretKey, TLS: tlsConfig})
	requireSuccess(t, err)
	defer client.Close()
	ctx, keys, content := t.Context(), []string{"a b+c%/../é?&<", "copy", "parts", "stream"}, []byte("content")

	requireSuccess(t, client.CreateBucket(ctx, testBucket))
	requireSuccess(t, client.HeadBucket(ctx, testBucket))
	_, err = client.PutObject(ctx, testBucket, keys[0], content)
	requireSuccess(t, err)
	_, err = client.CopyObject(ctx, testBucket, keys[1], testBucket, keys[0])
	requireSuccess(t, err)
	upload, err := client.CreateMultipartUpload(ctx, testBucket, keys[2])
	requireSuccess(t, err)
	part, err := client.UploadPart(ctx, upload, 1, content)
	requireSuccess(t, err)
	_, err = client.CompleteMultipartUpload(ctx, upload, []s3client.Part{part})
	requireSuccess(t, err)
	_, err = client.PutObjectStream(ctx, testBucket, keys[3], bytes.NewReader(content), int64(len(content)))
	requireSuccess(t, err)

	for _, request := range []s3client.ListRequest{{MaxKeys: 1}, {V1: true, MaxKeys: 3, EncodeURL: true}, {Gzip: true}} {
		request.Bucket = testBucket
		var listed []string
		requireSuccess(t, client.VisitPages(ctx, request, func(page *s3client.ListPage) error {
			for _, entry := range page.Objects {
				listed = append(listed, string(entry.Key))
				body, info, err := client.GetObject(ctx, testBucket, string(entry.Key))
				if err != nil || !bytes.Equal(body, content) || info.ETag != string(entry.ETag) || info.Size != entry.Size {
					return fmt.Errorf("key %q: GET returned %q with %+v (%v)", entry.Key, body, info, err)
				}
			}
			return nil
		}))
		if !slices.Equal(listed, keys) {
			t.Errorf("request %+v: expected %q, actual %q", request, keys, listed)
		}
	}

	if err := client.DeleteBucket(ctx, testBucket); s3client.GetErrorCode(err) != "BucketNotEmpty" || s3client.IsTransient(err) {
		t.Errorf("expected a permanent BucketNotEmpty, actual %v", err)
	}
	failures, err := client.DeleteObjects(ctx, testBucket, keys[:3])
	requireSuccess(t, errors.Join(err, client.DeleteObject(ctx, testBucket, keys[3])))
	if _, err := client.HeadObject(ctx, testBucket, keys[0]); len(failures) > 0 || !s3client.IsNotFound(err) {
		t.Errorf("expected no failure and then 404, actual %v and %v", failures, err)
	}
	requireSuccess(t, client.DeleteBucket(ctx, testBucket))
}

func TestWritesAreNeverResent(t *testing.T) {
	store := s3test.NewStore(testBucket)
	clients, _ := store.StartEndpoints(t, 1)
	var writeCount atomic.Int64
	store.SetHooks(s3test.Hooks{Intercept: func(_ http.ResponseWriter, request *http.Request) bool {
		if request.Method != http.MethodHead {
			writeCount.Add(1)
			panic(http.ErrAbortHandler)
		}
		return false
	}})
	requests := []s3client.Request{{Method: http.MethodPut, Body: []byte("x")}, {Method: http.MethodPut}, {Method: http.MethodDelete}}
	for index, request := range requests {
		requireSuccess(t, clients[0].HeadBucket(t.Context(), testBucket)) // net/http retries only on a reused connection.
		request.Bucket, request.Key = testBucket, "key"
		if _, err := clients[0].Fetch(t.Context(), request); !s3client.IsTransient(err) || s3client.IsNotSent(err) || writeCount.Load() != int64(index+1) {
			t.Fatalf("request %d: the store has received %d writes; error %v", index, writeCount.Load(), err)
		}
	}
}

func TestFailuresInsideSuccessfulResponsesAreErrors(t *testing.T) {
	store := s3test.NewStore(testBucket)
	clients, _ := store.StartEndpoints(t, 1)
	store.SetHooks(s3test.Hooks{Intercept: func(writer http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodPut {
			s3test.WriteError(writer, http.StatusOK, "InternalError")
		} else {
			fmt.Fprint(writer, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>")
		}
		return true
	}})
	if _, err := clients[0].CopyObject(t.Context(), testBucket, "b", testBucket, "a"); s3client.GetErrorCode(err) != "InternalError" {
		t.Errorf("expected InternalError from the copy, actual %v", err)
	}
	for _, isV1 := range []bool{false, true} {
		if _, err := clients[0].ListObjects(t.Context(), s3client.ListRequest{Bucket: testBucket, V1: isV1}); !errors.Is(err, s3client.ErrMalformedResponse) {
			t.Errorf("V1=%t: expected ErrMalformedResponse for a page that cannot be continued, actual %v", isV1, err)
		}
	}
}

func TestGroupAvoidsAnEndpointThatTimedOut(t *testing.T) {
	clients, _ := s3test.NewStore().StartEndpoints(t, 2)
	group := s3client.NewEndpointGroup(clients)
	group.AttemptTimeout = 200 * time.Millisecond
	timeoutCount := 0
	for range 3 {
		requireSuccess(t, group.Retry(t.Context(), 0, func(ctx context.Context, client *s3client.Client) error {
			if client != clients[0] {
				return nil
			}
			timeoutCount++
			<-ctx.Done()
			return ctx.Err()
		}))
	}
	if timeoutCount != 1 {
		t.Fatalf("expected 1 timeout, actual %d", timeoutCount)
	}
}
