package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"shardwalk/internal/inventory"
	"shardwalk/internal/listing/blockapi"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/s3/s3client/s3test"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

// newInterceptedSource lists bucket through one endpoint for each function, which returns true if it has answered the request.
func newInterceptedSource(t *testing.T, info *devcluster.Info, bucket string, intercepts ...func(http.ResponseWriter, url.Values) bool) *inventory.Source {
	target, err := url.Parse(info.Nodes[0].Endpoint)
	if err != nil {
		t.Fatal(err)
	}
	var endpoints []string
	for _, intercept := range intercepts {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !intercept(writer, request.URL.Query()) {
				httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
			}
		}))
		t.Cleanup(server.Close)
		endpoints = append(endpoints, server.URL)
	}
	clients, err := s3client.NewClients(s3client.Config{AccessKey: info.AccessKey, SecretKey: info.SecretKey}, endpoints)
	if err != nil {
		t.Fatal(err)
	}
	group := s3client.NewEndpointGroup(clients)
	t.Cleanup(group.Close)
	return &inventory.Source{Location: inventory.Location{Bucket: bucket}, Endpoints: group, Concurrency: 2}
}

func TestListingToolsOutlastRefusalsAndNoticeANewBucket(t *testing.T) {
	info := devtest.StartCluster(t, devcluster.Options{}).Info
	f := newS3Fixture(t, info)
	const keyCount = 5
	for index := range keyCount {
		f.putObject(fmt.Sprint("key", index), nil)
	}
	refuseTime := func(writer http.ResponseWriter, _ url.Values) bool {
		s3test.WriteError(writer, http.StatusForbidden, "RequestTimeTooSkewed")
		return true
	}
	for _, name := range []string{"some refuse blocks", "wrong clocks", "all refuse blocks"} {
		// Each case has its own counter, because a cancelled hedge can arrive during the next case.
		var pageCount atomic.Int32
		countPages := func(_ http.ResponseWriter, query url.Values) bool {
			if query.Has("list-type") {
				pageCount.Add(1)
			}
			return false
		}
		refuseBlocks := func(writer http.ResponseWriter, query url.Values) bool {
			operation := blockapi.Operation(query.Get(blockapi.OperationParameter))
			if operation == "" || operation == blockapi.OperationGrant {
				return countPages(writer, query)
			}
			s3test.WriteError(writer, http.StatusNotImplemented, "NotImplemented")
			return true
		}
		source := newInterceptedSource(t, info, *f.bucket, map[string][]func(http.ResponseWriter, url.Values) bool{
			"some refuse blocks": {refuseBlocks, refuseBlocks, refuseBlocks, countPages},
			"wrong clocks":       {refuseTime, refuseTime, refuseTime, countPages},
			"all refuse blocks":  {refuseBlocks},
		}[name]...)
		position, err := inventory.Write(t.Context(), source, inventory.Text, new(bytes.Buffer))
		f.expectSuccess(err)
		f.expectEqual(name+": listed objects", keyCount, position.ObjectCount)
		var total inventory.Usage
		f.expectSuccess(inventory.SumUsage(t.Context(), source, 0, func(usage inventory.Usage) error { total = usage; return nil }))
		f.expectEqual(name+": summed objects", int64(keyCount), total.ObjectCount)
		if name != "some refuse blocks" { // That case uses pages if the fourth endpoint is slow.
			f.expectEqual(name+": pages were requested", name == "all refuse blocks", pageCount.Load() > 0)
		}
	}

	source, path := newInterceptedSource(t, info, *f.bucket, func(http.ResponseWriter, url.Values) bool { return false }), filepath.Join(t.TempDir(), "manifest")
	_, err := inventory.WriteFile(t.Context(), source, inventory.CSV, path, false)
	f.expectSuccess(err)
	compareManifest := func() error {
		return inventory.Diff(t.Context(), &inventory.ManifestFile{Path: path}, source, inventory.DiffOptions{}, func(inventory.Change, []byte) error { return nil })
	}
	for index := range keyCount {
		_, err = f.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: new(fmt.Sprint("key", index))})
		f.expectSuccess(err)
	}
	f.expectSuccess(compareManifest())
	_, err = f.client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: f.bucket})
	f.expectSuccess(err)
	_, err = f.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: f.bucket})
	f.expectSuccess(err)
	if err := compareManifest(); err == nil || !strings.Contains(err.Error(), "created again") {
		t.Errorf("expected a refusal of the new bucket, actual %v", err)
	}
}
