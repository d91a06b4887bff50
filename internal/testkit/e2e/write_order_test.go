//go:build linux

package e2e

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

func TestAbandonedWritesDoNotReplaceLaterOnes(t *testing.T) {
	for scheme, isTLS := range map[string]bool{"http": false, "https": true} {
		t.Run(scheme, func(t *testing.T) {
			testAbandonedWrites(newS3Fixture(t, devtest.StartCluster(t, devcluster.Options{TLS: &isTLS}).Info), func(int) {})
		})
	}
}

// newAbandonedRequests returns, by key, one request of each kind that writes a key.
func (f *s3Fixture) newAbandonedRequests() map[string]*http.Request {
	f.putObject("source", []byte("old"))
	upload, err := f.client.CreateMultipartUpload(f.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("complete")})
	f.expectSuccess(err)
	part := f.sendRequest(f.newRequest(http.MethodPut, "/complete?partNumber=1&uploadId="+*upload.UploadId, "old"))
	deletion := "<Delete><Object><Key>delete-objects</Key></Object></Delete>"
	return map[string]*http.Request{
		"put":            f.newRequest(http.MethodPut, "/put", "old"),
		"delete":         f.newRequest(http.MethodDelete, "/delete", ""),
		"delete-objects": f.newRequest(http.MethodPost, "?delete", deletion),
		"copy":           f.newRequest(http.MethodPut, "/copy", "", "X-Amz-Copy-Source", *f.bucket+"/source"),
		"self-copy": f.newRequest(http.MethodPut, "/self-copy", "",
			"X-Amz-Copy-Source", *f.bucket+"/self-copy", "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-State", "old"),
		"complete": f.newRequest(http.MethodPost, "/complete?uploadId="+*upload.UploadId,
			"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+part.header.Get("ETag")+"</ETag></Part></CompleteMultipartUpload>"),
	}
}

// testAbandonedWrites sends writes to node 0 while it is paused, and closes their connections after waitForTimeout.
func testAbandonedWrites(f *s3Fixture, waitForTimeout func(requestCount int)) {
	requests, node := f.newAbandonedRequests(), f.clusterInfo.Nodes[0]
	connections := map[string]net.Conn{}
	for key, request := range requests {
		connections[key] = f.openConnection(request.URL.Host)
	}
	const setupRequestCount = 4
	f.waitUntil("node 0 has counted its requests", func() bool { return f.countFinishedRequests(node.MetricsURL) == setupRequestCount })
	f.pauseProcess(node.PID)
	for key, request := range requests {
		f.expectSuccess(request.Write(connections[key]))
	}
	waitForTimeout(len(requests))
	f.client = f.newClient(1, f.clusterInfo.AccessKey, f.clusterInfo.SecretKey)
	for key := range requests {
		f.expectSuccess(connections[key].Close())
		f.putObject(key, []byte("new"))
	}
	f.expectSuccess(syscall.Kill(node.PID, syscall.SIGCONT))
	f.waitUntil("node 0 has finished the requests", func() bool {
		return f.countFinishedRequests(node.MetricsURL) == setupRequestCount+len(requests)
	})
	for key := range requests {
		f.expectEqual("number of metadata headers of "+key, 0, len(f.expectContent(key, []byte("new")).Metadata))
	}
}

// Each connection is opened long before a PUT of its key on another node.
func TestIdleTLSConnectionAddsNoClientWaitTime(t *testing.T) {
	t.Parallel()
	f := newS3Fixture(t, devtest.StartCluster(t, devcluster.Options{TLS: new(true)}).Info)
	f.client = f.newClient(1, f.clusterInfo.AccessKey, f.clusterInfo.SecretKey)
	connections := map[string]net.Conn{}
	for key, isReused := range map[string]bool{"new": false, "reused": true} {
		request := f.newRequest(http.MethodDelete, "/"+key, "")
		connections[key] = f.openConnection(request.URL.Host)
		defer connections[key].Close()
		if isReused {
			f.exchangeOnConnection(connections[key], request)
		}
	}
	time.Sleep(6 * liveness.MinClientTimeout)
	for key, connection := range connections {
		f.putObject(key, []byte("new"))
		f.expectEqual("status of the DELETE of "+key, http.StatusNoContent, f.exchangeOnConnection(connection, f.newRequest(http.MethodDelete, "/"+key, "")))
	}
}

func (f *s3Fixture) openConnection(address string) (connection net.Conn) {
	var err error
	if config := f.httpClient.Transport.(*http.Transport).TLSClientConfig; f.clusterInfo.CACertificate != "" {
		connection, err = tls.Dial("tcp", address, config)
	} else {
		connection, err = net.Dial("tcp", address)
	}
	f.expectSuccess(err)
	return connection
}

func (f *s3Fixture) waitUntil(description string, isDone func() bool) {
	f.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !isDone(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("timed out waiting until %s", description)
		}
	}
}

// pauseProcess returns once every thread has stopped. The process resumes at the latest when the test ends.
func (f *s3Fixture) pauseProcess(pid int) {
	f.expectSuccess(syscall.Kill(pid, syscall.SIGSTOP))
	f.Cleanup(func() { f.expectSuccess(syscall.Kill(pid, syscall.SIGCONT)) })
	f.waitUntil("the process has stopped", func() bool {
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
		f.expectSuccess(err)
		return !slices.ContainsFunc(paths, func(path string) bool {
			status, err := os.ReadFile(path)
			return err == nil && !bytes.Contains(status, []byte(") T "))
		})
	})
}

func (f *s3Fixture) countFinishedRequests(metricsURL string) int {
	return f.sumCounter(metricsURL, "shardwalk_s3_requests_total")
}

// sumCounter adds the values of the counter name for all labels.
func (f *s3Fixture) sumCounter(metricsURL, name string) (count int) {
	metrics := f.sendUnsignedRequest(http.MethodGet, metricsURL, "").body
	for _, match := range regexp.MustCompile(`(?m)^`+name+`\S* (\d+)$`).FindAllStringSubmatch(metrics, -1) {
		value, err := strconv.Atoi(match[1])
		f.expectSuccess(err)
		count += value
	}
	return count
}

func TestSelfCopyDoesNotUndoConcurrentWrites(t *testing.T) {
	f := newS3Fixture(t, devtest.StartCluster(t, devcluster.Options{}).Info)
	copier := f.newClient(1, f.clusterInfo.AccessKey, f.clusterInfo.SecretKey)
	for _, size := range []int{100, 100_000, 1 << 20, 8 << 20, 8 << 20} {
		f.putObject("key", generateContent(size))
		var copying sync.WaitGroup
		var copyErr error
		copying.Go(func() {
			_, copyErr = copier.CopyObject(f.Context(), &s3.CopyObjectInput{
				Bucket: f.bucket, Key: new("key"), CopySource: new(*f.bucket + "/key"), MetadataDirective: types.MetadataDirectiveReplace,
			})
		})
		time.Sleep(time.Duration(size) * time.Nanosecond)
		f.putObject("key", []byte("new"))
		if copying.Wait(); copyErr != nil {
			f.expectCode(copyErr, "SlowDown") // A busy machine can delay the copy beyond MinClientTimeout.
		}
		f.expectContent("key", []byte("new"))
	}
}
