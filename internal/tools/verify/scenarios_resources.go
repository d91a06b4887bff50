package verify

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/config"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
)

const (
	volumeBytes = int64(512 * config.MiB)
	// nearlyFullBytes is less than the space that a disk reserves for deletes.
	nearlyFullBytes = int64(16 * config.MiB)

	residentMemoryMetric = "process_resident_memory_bytes"
	// maxResidentBytes is the memory that a node of a local cluster may use.
	maxResidentBytes = 512 * config.MiB

	// stalledConnectionLimit is the s3.max_connections of the stalled-clients scenario.
	stalledConnectionLimit = 512
	// stallTimeout is how long stalled clients may keep a node from serving.
	stallTimeout = 90 * time.Second
)

func getResourceScenarios() []Scenario {
	return []Scenario{
		{Name: "churn", Description: "disk use returns to the same level after keys are written and deleted", run: runChurn},
		{Name: "churn-long", Description: "disk use stays flat through 120 rounds of churn without a break", run: runLongChurn},
		{Name: "full-disks", Description: "P disks without a free byte, then every disk nearly full (needs the right to mount)", run: runFullDisks},
		{Name: "overload", Description: "2,000 concurrent writers and listers on one node", run: runOverload},
		{Name: "stalled-clients", Description: "more stalled connections than one node accepts", run: runStalledClients,
			settings: config.Overrides{"s3.max_connections": fmt.Sprint(stalledConnectionLimit)}},
	}
}

func runFullDisks(r *scenarioRun) {
	r.beginPhase("kill every node", "")
	r.Kill(r.allNodes)
	r.MountDiskVolumes(r.allNodes, volumeBytes)
	r.recoverCluster(func() {
		r.Start(r.allNodes)
		r.AdoptMovedDisks()
	})

	nodes := r.pickTolerableNodes()
	r.beginPhase(fmt.Sprint("fill the disks of ", nodes), history.Available)
	r.FillDisks(nodes, 0)
	r.sleep(2 * faultDuration)
	r.FillDisks(nodes, volumeBytes)
	r.WaitUntilReady(r.allNodes)
	r.expectHealthy()

	r.beginPhase("fill every disk", "")
	r.FillDisks(r.allNodes, nearlyFullBytes)
	r.sleep(faultDuration)
	err := r.load.PutThrough(r.ctx, 0, "refused", int(4*config.MiB))
	r.require(s3client.GetStatusCode(err) >= http.StatusInternalServerError, "PUT to a full cluster: expected a 5xx status, actual error: %v", err)
	r.addMeasurement("a full cluster answered a PUT with: %v", err)
	r.beginPhase("read, list and delete in a full cluster", history.Readable)
	r.Abort(r.load.DeleteStableKeys(r.ctx, 10))
	r.Abort(r.load.ReadBack(r.ctx, r.skewedClocks))
	r.recoverCluster(func() { r.FillDisks(r.allNodes, volumeBytes) })
}

// monitorMemory requires the resident memory of node to stay bounded for duration.
func (r *scenarioRun) monitorMemory(node int, duration time.Duration) {
	var peakBytes float64
	for end := time.Now().Add(duration); time.Now().Before(end) && r.ctx.Err() == nil; r.sleep(duration / 40) {
		peakBytes = max(peakBytes, r.SumMetric([]int{node}, residentMemoryMetric))
	}
	r.addMeasurement("peak resident memory: %d MiB", int64(peakBytes)>>20)
	r.require(peakBytes <= float64(maxResidentBytes), "node %d used %.0f bytes of memory, expected at most %s", node, peakBytes, maxResidentBytes)
}

func runOverload(r *scenarioRun) {
	const clientCount, node = 2000, 0
	r.beginPhase("overload node 0", "")
	var clients sync.WaitGroup
	var successCount, refusalCount atomic.Int64
	var hasEnded atomic.Bool
	for client := range clientCount {
		clients.Go(func() {
			for !hasEnded.Load() && r.ctx.Err() == nil {
				switch err := r.sendOverloadRequest(node, client); {
				case err == nil:
					successCount.Add(1)
				case s3client.GetStatusCode(err) == http.StatusServiceUnavailable:
					refusalCount.Add(1)
					r.sleep(time.Second)
				default:
					r.Abort(fmt.Errorf("under overload, expected success or 503, actual: %w", err))
				}
			}
		})
	}
	r.monitorMemory(node, outageDuration)
	hasEnded.Store(true)
	clients.Wait()
	r.addMeasurement("%d requests of %d clients succeeded and %d were refused with 503", successCount.Load(), clientCount, refusalCount.Load())
	r.require(successCount.Load() > 0, "no request succeeded under overload")
	r.recoverCluster(func() {})
}

func (r *scenarioRun) sendOverloadRequest(node, client int) error {
	// The AWS CLI and boto3 give up after a minute.
	ctx, cancel := context.WithTimeout(r.ctx, time.Minute)
	defer cancel()
	if client%2 == 0 {
		size := []int{1000, 100_000, 100_000, int(2 * config.MiB)}[client/2%4]
		return r.load.PutThrough(ctx, node, fmt.Sprint("overload/", client%256), size)
	}
	pass := r.load.NewPass(s3client.ListRequest{ForceWalk: client%4 == 1})
	defer pass.Record()
	if err := pass.FetchPageThrough(ctx, node); err != nil || pass.IsComplete() {
		return err
	}
	return pass.FetchPageThrough(ctx, node)
}

// stalledReader blocks until ctx is cancelled.
type stalledReader struct{ ctx context.Context }

func (s stalledReader) Read([]byte) (int, error) {
	<-s.ctx.Done()
	return 0, s.ctx.Err()
}

// stallRequest opens a connection to node and stops in the request's header,
// in its body or in the response. It returns when ctx is cancelled.
func (r *scenarioRun) stallRequest(ctx context.Context, node, client int, largeKey string) {
	// Errors are expected: the node may close any of these connections.
	switch client % 3 {
	case 0:
		endpoint, _ := url.Parse(r.Info.Nodes[node].Endpoint)
		if connection, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint.Host); err == nil {
			defer connection.Close()
			_, _ = io.WriteString(connection, "GET / HTTP/1.1\r\nHost: ")
		}
	case 1:
		// The key is not in the history, so any listing that shows it is a violation.
		body := io.MultiReader(io.LimitReader(rand.Reader, int64(2*config.MiB)), stalledReader{ctx})
		_, _ = r.Clients[node].PutObjectStream(ctx, r.load.GetBucket(), fmt.Sprint("incomplete/", client), body, int64(64*config.MiB))
	default:
		if body, _, err := r.Clients[node].OpenObject(ctx, r.load.GetBucket(), largeKey); err == nil {
			defer body.Close()
		}
	}
	<-ctx.Done()
}

func runStalledClients(r *scenarioRun) {
	const node, largeKey = 0, "larger-than-socket-buffers"
	r.Abort(r.load.PutThrough(r.ctx, node, largeKey, int(32*config.MiB)))
	r.beginPhase("stall clients on node 0", history.Available, node)
	ctx, cancel := context.WithCancel(r.ctx)
	var clients sync.WaitGroup
	for client := range stalledConnectionLimit * 5 / 4 {
		clients.Go(func() { r.stallRequest(ctx, node, client, largeKey) })
	}
	start := time.Now()
	r.monitorMemory(node, outageDuration)
	uploadContext, cancelUpload := context.WithDeadline(r.ctx, start.Add(stallTimeout))
	defer cancelUpload()
	err := r.load.PutThrough(uploadContext, node, "probe", int(2*config.MiB))
	for ; err != nil && uploadContext.Err() == nil; r.sleep(time.Second) {
		err = r.load.PutThrough(uploadContext, node, "probe", int(2*config.MiB))
	}
	r.require(err == nil, "node %d accepted no PUT within %v of the stalls: %v", node, stallTimeout, err)
	r.addMeasurement("the node accepted a PUT %v after the clients stalled", time.Since(start).Round(time.Second))
	cancel()
	clients.Wait()
	r.recoverCluster(func() {})
}
