//go:build linux

package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/tinylib/msgp/msgp"
	"golang.org/x/sync/errgroup"

	"shardwalk/internal/config"
	"shardwalk/internal/listing/blockapi"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

// expectPeakMemory allows a quarter above limitMiB, because the limit of the Go runtime is soft.
func (f *s3Fixture) expectPeakMemory(pid int, limitMiB uint64) {
	f.Helper()
	process, err := procfs.NewProc(pid)
	f.expectSuccess(err)
	status, err := process.NewStatus()
	if f.expectSuccess(err); status.VmHWM>>20 > limitMiB*5/4 {
		f.Errorf("the peak resident memory is %d MiB, and the limit %d MiB", status.VmHWM>>20, limitMiB)
	}
}

// startLoggingCluster returns a cluster for sendConcurrently.
func startLoggingCluster(t *testing.T, settings config.Overrides) *devcluster.Cluster {
	settings["s3.request_log"] = string(config.LogAll)
	return devtest.StartCluster(t, devcluster.Options{Settings: settings})
}

// readEvictedRequestIDs returns the ids of the responses that the nodes have closed to admit other requests.
func (f *s3Fixture) readEvictedRequestIDs(cluster *devcluster.Cluster) map[string]bool {
	isEvicted := make(map[string]bool)
	for index := range cluster.Info.Nodes {
		content, err := os.ReadFile(cluster.GetLogPath(index))
		f.expectSuccess(err)
		for line := range bytes.Lines(content) {
			var entry struct {
				RequestID string `json:"request_id"`
				IsEvicted bool   `json:"evicted"`
			}
			if json.Unmarshal(line, &entry) == nil && entry.IsEvicted {
				isEvicted[entry.RequestID] = true
			}
		}
	}
	return isEvicted
}

// sendConcurrently accepts expectedStatus, and the 503 of an overloaded node. Such a node also closes a response that its
// client or proxy has not read for a second, as on a busy machine. The log must show that eviction under the id of
// each truncated response, and those requests are sent again until their responses are whole.
func (f *s3Fixture) sendConcurrently(cluster *devcluster.Cluster, requestCount, concurrency, expectedStatus int, newRequest func(index int) *http.Request) {
	f.Helper()
	truncatedIDs := make([]string, requestCount)
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range requestCount {
		request := newRequest(index)
		group.Go(func() error {
			response, err := f.httpClient.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if response.StatusCode != expectedStatus && response.StatusCode != http.StatusServiceUnavailable {
				return fmt.Errorf("expected status %d, actual %d", expectedStatus, response.StatusCode)
			}
			if _, err = io.Copy(io.Discard, response.Body); errors.Is(err, io.ErrUnexpectedEOF) {
				if truncatedIDs[index] = response.Header.Get("X-Amz-Request-Id"); truncatedIDs[index] != "" {
					return nil
				}
			}
			return err
		})
	}
	f.expectSuccess(group.Wait())
	var truncatedIndexes []int
	var isEvicted map[string]bool
	for index, id := range truncatedIDs {
		if id == "" {
			continue
		}
		f.waitUntil("a node has logged the eviction of the truncated response "+id, func() bool {
			if !isEvicted[id] {
				isEvicted = f.readEvictedRequestIDs(cluster)
			}
			return isEvicted[id]
		})
		truncatedIndexes = append(truncatedIndexes, index)
	}
	if count := len(truncatedIndexes); count > 0 {
		f.Logf("%d of %d responses were evicted", count, requestCount)
		f.sendConcurrently(cluster, count, concurrency, expectedStatus, func(index int) *http.Request { return newRequest(truncatedIndexes[index]) })
	}
}

func TestBodiesThatGrowWhenParsedStayWithinTheMemoryOfANode(t *testing.T) {
	t.Parallel()
	cluster := startLoggingCluster(t, config.Overrides{})
	f := newS3Fixture(t, cluster.Info)
	encodeFrame := func(message msgp.Marshaler) string {
		frame, err := blockapi.AppendFrame(nil, message)
		f.expectSuccess(err)
		return string(frame)
	}
	const changes = "?shardwalk-blocks=1&operation=changes"
	for _, test := range []struct{ target, body string }{
		{changes, encodeFrame(&blockapi.ChangesRequest{Queries: slices.Repeat([]blockapi.ChangesQuery{{Resolve: make([]string, blockapi.MaxArraySize)}}, 120)})},
		{changes, encodeFrame(msgp.Raw(slices.Concat([]byte("\x81\xa1x"), bytes.Repeat([]byte{0x91}, 200_000), []byte{0})))},
		{"?delete", "<Delete" + strings.Repeat(` a=""`, 1_600_000) + "/>"},
	} {
		f.sendConcurrently(cluster, 16, 16, http.StatusBadRequest, func(int) *http.Request { return f.newRequest(http.MethodPost, test.target, test.body) })
		f.expectPeakMemory(f.clusterInfo.Nodes[0].PID, 480)
	}
}

// A page of these keys has 5 MB of XML.
func TestPagesOfLongKeysStayWithinTheMemoryOfProxyAndNode(t *testing.T) {
	t.Parallel()
	cluster := startLoggingCluster(t, config.Overrides{})
	direct := newS3Fixture(t, cluster.Info)
	direct.sendConcurrently(cluster, 1200, 32, http.StatusOK, func(index int) *http.Request {
		return direct.newRequest(http.MethodPut, fmt.Sprintf("/%04d%s", index, strings.Repeat("%26", 1020)), "")
	})
	running := devtest.StartProxy(t, direct.clusterInfo, "--memory", "128MiB")
	for _, f := range []*s3Fixture{direct, direct.withClusterInfo(running.Info)} {
		f.sendConcurrently(cluster, 200, 200, http.StatusOK, func(index int) *http.Request {
			return f.newRequest(http.MethodGet, fmt.Sprintf("?marker=%04d", index), "")
		})
	}
	direct.expectPeakMemory(direct.clusterInfo.Nodes[0].PID, 480)
	direct.expectPeakMemory(running.Process.Pid, 128)
}
