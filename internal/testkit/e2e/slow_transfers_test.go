//go:build linux

package e2e

import (
	"bytes"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"shardwalk/internal/config"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

// throttledReader returns 8 KiB at every interval until deadline, and then the rest without delay.
type throttledReader struct {
	source   io.Reader
	interval time.Duration
	deadline time.Time
}

func (r throttledReader) Read(buffer []byte) (int, error) {
	if time.Now().Before(r.deadline) {
		time.Sleep(r.interval)
		buffer = buffer[:min(len(buffer), 8<<10)]
	}
	return r.source.Read(buffer)
}

// At 400 KiB/s, a write to a full socket buffer blocks for seconds.
func TestSteadyDownloadsAreNotAborted(t *testing.T) {
	t.Parallel()
	const slotCount = 28 // A node has 20 stripe buffers for downloads.
	f := newS3Fixture(t, devtest.StartCluster(t, devcluster.Options{Settings: config.Overrides{"s3.max_requests": "28"}}).Info)
	content := generateContent(12 << 20)
	f.putObject("key", content)
	var downloads sync.WaitGroup
	defer downloads.Wait()
	deadline := time.Now().Add(4 * time.Second)
	for range slotCount + 4 {
		request := f.newRequest(http.MethodGet, "/key", "")
		downloads.Go(func() {
			response, err := f.httpClient.Do(request)
			if err != nil {
				t.Error(err)
				return
			}
			defer response.Body.Close()
			actual, err := io.ReadAll(throttledReader{response.Body, 20 * time.Millisecond, deadline})
			if response.StatusCode != http.StatusServiceUnavailable && !bytes.Equal(actual, content) {
				t.Errorf("status %d with %d of %d bytes, error %v", response.StatusCode, len(actual), len(content), err)
			}
		})
	}
}
