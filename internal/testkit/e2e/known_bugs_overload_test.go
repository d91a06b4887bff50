//go:build reproductions && linux

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"shardwalk/internal/config"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/system/timing"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/testkit/knownbug"
	"shardwalk/internal/tools/devcluster"
)

// These tests compare rates and latencies, so other load on the machine can cause or hide a violation.

const overloadBucket = "overload"

// overloadFixture is a cluster of four nodes with one core each, and a client of node 0.
type overloadFixture struct {
	*devcluster.Cluster
	client   *s3client.Client
	keyCount atomic.Int64
}

func newOverloadFixture(t *testing.T) *overloadFixture {
	f := &overloadFixture{Cluster: devtest.StartCluster(t, devcluster.Options{Settings: config.Overrides{"runtime.max_procs": "1"}})}
	transport := &http.Transport{MaxIdleConnsPerHost: 1 << 16}
	t.Cleanup(transport.CloseIdleConnections)
	var err error
	f.client, err = s3client.New(s3client.Config{Endpoint: f.Info.Nodes[0].Endpoint, AccessKey: f.Info.AccessKey, SecretKey: f.Info.SecretKey, Transport: transport})
	if err == nil {
		err = f.client.CreateBucket(t.Context(), overloadBucket)
	}
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *overloadFixture) newKey() string { return fmt.Sprintf("%08d", f.keyCount.Add(1)) }

func (f *overloadFixture) putNewKey() error {
	_, err := f.client.PutObject(context.Background(), overloadBucket, f.newKey(), []byte("content"))
	return err
}

// measureClosedLoops returns the successful calls of send in a second, and the highest latency of any call.
func measureClosedLoops(clientCount int, duration time.Duration, send func() error) (rate float64, maxLatency time.Duration) {
	var clients sync.WaitGroup
	var mutex sync.Mutex
	startTime, successCount := time.Now(), 0
	for range clientCount {
		clients.Go(func() {
			for sendTime := time.Now(); sendTime.Sub(startTime) < duration; sendTime = time.Now() {
				err := send()
				mutex.Lock()
				if maxLatency = max(maxLatency, time.Since(sendTime)); err == nil {
					successCount++
				}
				mutex.Unlock()
			}
		})
	}
	clients.Wait()
	return float64(successCount) / time.Since(startTime).Seconds(), maxLatency
}

// Node 0 runs for 2% of the time while its peers take an import. It should refuse what it cannot serve within the 5 s of its queue.
func TestKnownBugVerySlowNodeQueuesInsteadOfRefusing(t *testing.T) {
	f := newOverloadFixture(t)
	importer, err := f.client.WithEndpoint(f.Info.Nodes[1].Endpoint)
	if err != nil {
		t.Fatal(err)
	}
	const duration = 15 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	var tasks sync.WaitGroup
	tasks.Go(func() {
		for timing.Sleep(ctx, 5*time.Millisecond) {
			_ = syscall.Kill(f.Info.Nodes[0].PID, syscall.SIGSTOP)
			time.Sleep(245 * time.Millisecond)
			_ = syscall.Kill(f.Info.Nodes[0].PID, syscall.SIGCONT)
		}
	})
	tasks.Go(func() {
		measureClosedLoops(128, duration, func() error {
			_, err := importer.PutObject(ctx, overloadBucket, f.newKey(), nil)
			return err
		})
	})
	_, latency := measureClosedLoops(4, duration, f.putNewKey)
	tasks.Wait()
	var violation error
	if t.Log("highest latency:", latency); latency > 5*time.Second {
		violation = fmt.Errorf("a client of the slow node waited %v for an answer", latency)
	}
	knownbug.ReportOutcome(t, "C1", violation)
}

func TestBurstKeepsHalfOfTheThroughput(t *testing.T) {
	f := newOverloadFixture(t)
	baseline, _ := measureClosedLoops(128, 3*time.Second, f.putNewKey)
	actual, _ := measureClosedLoops(3500, 5*time.Second, f.putNewKey)
	t.Logf("PUTs a second: baseline=%.0f actual=%.0f", baseline, actual)
	if actual < baseline/2 {
		t.Errorf("the rate of acknowledged PUTs fell to %.2f of its baseline", actual/baseline)
	}
}

// Node 3 misses the writes of 20 s, and catches up during the last measurement.
func TestKnownBugCatchUpLowersTheThroughput(t *testing.T) {
	f := newOverloadFixture(t)
	baseline, _ := measureClosedLoops(128, 5*time.Second, f.putNewKey)
	f.StopNode(3, syscall.SIGKILL)
	measureClosedLoops(128, 20*time.Second, f.putNewKey)
	if err := f.StartNode(3); err != nil {
		t.Fatal(err)
	}
	actual, _ := measureClosedLoops(128, 5*time.Second, f.putNewKey)
	var violation error
	if t.Logf("PUTs a second: baseline=%.0f actual=%.0f", baseline, actual); actual < baseline*3/4 {
		violation = fmt.Errorf("the rate of acknowledged PUTs fell to %.2f of its baseline", actual/baseline)
	}
	knownbug.ReportOutcome(t, "C8", violation)
}
