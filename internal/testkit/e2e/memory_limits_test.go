//go:build linux

package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/tinylib/msgp/msgp"
	"golang.org/x/sync/errgroup"

	"shardwalk/internal/listing/blockapi"
	"shardwalk/internal/testkit/devcluster"
	"shardwalk/internal/testkit/devcluster/devtest"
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

func (f *s3Fixture) countEvictions() (count int) {
	for _, node := range f.clusterInfo.Nodes {
		count += f.sumCounter(node.MetricsURL, "shardwalk_s3_stalled_client_evictions_total")
	}
	return count
}

// sendConcurrently accepts expectedStatus, and the 503 of an overloaded node. Such a node also closes a response that its
// client or proxy has not read for a second, as on a busy machine. Each truncated response needs such an eviction.
func (f *s3Fixture) sendConcurrently(requestCount, concurrency, expectedStatus int, newRequest func(index int) *http.Request) {
	f.Helper()
	var truncatedCount atomic.Int64
	earlierEvictionCount := f.countEvictions()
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
			if _, err = io.Copy(io.Discard, response.Body); !errors.Is(err, io.ErrUnexpectedEOF) {
				return err
			}
			truncatedCount.Add(1)
			return nil
		})
	}
	f.expectSuccess(group.Wait())
	f.waitUntil(fmt.Sprintf("evictions explain %d truncated responses", truncatedCount.Load()), func() bool {
		return f.countEvictions()-earlierEvictionCount >= int(truncatedCount.Load())
	})
}

func TestBodiesThatGrowWhenParsedStayWithinTheMemoryOfANode(t *testing.T) {
	t.Parallel()
	f := newS3Fixture(t, devtest.StartCluster(t, devcluster.Options{}).Info)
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
		f.sendConcurrently(16, 16, http.StatusBadRequest, func(int) *http.Request { return f.newRequest(http.MethodPost, test.target, test.body) })
		f.expectPeakMemory(f.clusterInfo.Nodes[0].PID, 480)
	}
}

// A page of these keys has 5 MB of XML.
func TestPagesOfLongKeysStayWithinTheMemoryOfProxyAndNode(t *testing.T) {
	t.Parallel()
	direct := newS3Fixture(t, devtest.StartCluster(t, devcluster.Options{}).Info)
	direct.sendConcurrently(1200, 32, http.StatusOK, func(index int) *http.Request {
		return direct.newRequest(http.MethodPut, fmt.Sprintf("/%04d%s", index, strings.Repeat("%26", 1020)), "")
	})
	running := devtest.StartProxy(t, direct.clusterInfo, "--memory", "128MiB")
	for _, f := range []*s3Fixture{direct, direct.withClusterInfo(running.Info)} {
		f.sendConcurrently(200, 200, http.StatusOK, func(index int) *http.Request {
			return f.newRequest(http.MethodGet, fmt.Sprintf("?marker=%04d", index), "")
		})
	}
	direct.expectPeakMemory(direct.clusterInfo.Nodes[0].PID, 480)
	direct.expectPeakMemory(running.Process.Pid, 128)
}
