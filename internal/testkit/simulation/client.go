package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
	"shardwalk/internal/tools/versionload"
)

const (
	mainBucket = "main"
	// scriptKey is the key that scripted tests write.
	scriptKey = "key"
	// copyBucket holds the sources and destinations of copies. Each of its keys is written once.
	copyBucket = "copies"
	// strictTimeout bounds a request that must succeed. It is below the transport's timeouts, so a request
	// that waits for an absent node fails.
	strictTimeout = 8 * time.Second
)

var errGatewayDown = errors.New("the gateway is down")

// workload is the state that a run's clients share.
type workload struct {
	cluster *cluster
	// keys starts with the hot keys.
	keys         []string
	busyGateway  *machine
	recorder     history.Recorder
	lifecycle    lifecycleRecorder
	idleUploads  idleUploads
	versions     versionload.Load
	contentCount atomic.Uint64
	// valuesByDigest maps the hexadecimal MD5 of each content to the history.Value of its write.
	valuesByDigest sync.Map
	// contentsByETag maps the ETag of each such value to its bytes, in a scenario with ranged reads.
	contentsByETag sync.Map
	// keysCopiedInParts has the keys that a multipart upload may have copied onto themselves.
	keysCopiedInParts sync.Map
}

func newWorkload(c *cluster) *workload {
	// Some directories have one key, so that common prefixes come and go.
	keys := []string{"a-", "b/only", "c/x/only", "c/y/only", "d/", "e"}
	for index := range c.scenario.keyCount - len(keys) {
		keys = append(keys, fmt.Sprintf("%s%d", [...]string{"a/", "a/x/", "d/", "f"}[index%4], index))
	}
	c.random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return &workload{cluster: c, keys: keys, busyGateway: pick(c.random, c.machines...)}
}

// client sends one request at a time, and records it.
type client struct {
	*workload
	random *rand.Rand
	// gateways are the nodes that the client chooses from.
	gateways []*machine
	// isStrict makes every failed request fail the test.
	isStrict bool
	// timeout is drawn for each request if it is zero.
	timeout time.Duration
	// usesJobKey signs listings with the secret of the cluster's jobKey that is secretAge rotations old.
	usesJobKey bool
	secretAge  int
}

func (w *workload) newClient(id uint64, gateways ...*machine) *client {
	return &client{workload: w, random: rand.New(rand.NewPCG(w.cluster.scenario.seed, 100+id)), gateways: gateways}
}

func (w *workload) newStrictClient(gateways ...*machine) *client {
	strict := w.newClient(w.cluster.random.Uint64(), gateways...)
	strict.isStrict, strict.timeout = true, strictTimeout
	return strict
}

type requestKind struct {
	name string
	send func(*client)
}

func (k requestKind) String() string { return k.name }

// listRequestKinds returns the kinds that a run may add to PUT and GET.
func listRequestKinds() []requestKind {
	return []requestKind{
		{"delete", func(c *client) { c.deleteObject(c.drawKey()) }},
		{"delete-and-read", func(c *client) { key := c.drawKey(); c.deleteObject(key); c.getObject(key) }},
		{"read-twice", func(c *client) { key := c.drawKey(); c.getObject(key); c.getObject(key) }},
		{"multipart", func(c *client) { c.uploadObject(c.drawKey()) }},
		{"abandon-upload", func(c *client) { c.abandonUpload(c.drawKey()) }},
		{"delete-objects", func(c *client) { c.deleteObjects(c.drawKey(), c.drawKey(), c.drawKey()) }},
		{"copy", func(c *client) { pick(c.random, c.copyNewObject, c.copyToNewKey)(c.drawKey()) }},
		{"self-copy", func(c *client) { key := c.drawKey(); c.copyFrom(key, mainBucket, key) }},
		{"multipart-self-copy", func(c *client) { c.copyOntoItselfInParts(c.drawKey()) }},
		{"slow-read", func(c *client) { c.overwriteDuringRead(c.drawKey()) }},
		{"list", func(c *client) { c.listObjects(c.drawListing()) }},
		{"write-and-list", func(c *client) { c.putObject(c.drawKey()); c.listObjects(c.drawListing()) }},
		{"write-and-poll", func(c *client) { c.pollAfterWrite(c.drawKey()) }},
		{"list-directories", (*client).listDirectories},
		{"scan-blocks", (*client).scanBlocks},
		{"bucket", (*client).sendLifecycleRequest},
	}
}

// sendRequests runs until ctx ends.
func (c *client) sendRequests(ctx context.Context) {
	s := c.cluster.scenario
	kinds := append([]requestKind{
		{"put", func(c *client) { c.putObject(c.drawKey()) }},
		{"get", func(c *client) { c.getObject(c.drawKey()) }},
	}, s.requests...)
	for {
		// The clients wake at common times, so that their requests overlap.
		delay := s.requestInterval - time.Since(c.cluster.trace.startTime)%s.requestInterval + drawInterval(c.random, s.conditions.MaxDelay)
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
			c.usesJobKey, c.secretAge = s.proxyCount > 0 && c.random.IntN(3) == 0, pick(c.random, 0, 0, 1, 100)
			pick(c.random, kinds...).send(c)
		}
	}
}

func (c *client) drawKey() string {
	return c.keys[c.random.IntN(pick(c.random, c.cluster.scenario.hotKeyCount, c.cluster.scenario.hotKeyCount, len(c.keys)))]
}

func (c *client) drawGateway() *machine { return pick(c.random, c.gateways...) }

// send runs one request on a gateway. The client of a gateway that crashes meanwhile learns nothing.
func (c *client) send(gateway *machine, description string, execute func(context.Context, *process) error) (history.Request, error) {
	trace, timeout := c.cluster.trace, cmp.Or(c.timeout, pick(c.random, 300*time.Millisecond, time.Second, 4*time.Second))
	request, err := history.Request{Call: trace.takeInstant(), Endpoint: int(gateway.index)}, errGatewayDown
	if running := gateway.process.Load(); running != nil {
		trace.addEvent("node %d begins %s", gateway.index, description)
		ctx, cancel := context.WithTimeout(running.lifetime, timeout)
		defer cancel()
		if err = execute(ctx, running); gateway.process.Load() != running {
			err = errors.New("the gateway crashed")
		}
		trace.addEvent("node %d ends %s: error=%v", gateway.index, description, err)
	}
	request.Return = trace.takeInstant()
	if err != nil {
		request.Error, request.Status = err.Error(), s3client.GetStatusCode(err)
		if request.Status == http.StatusInternalServerError && s3client.GetErrorCode(err) == "InternalError" {
			c.cluster.test.Errorf("%s on node %d failed at %v with an error that the handler does not expect: %v", description, gateway.index, request.Return, err)
		}
		if c.isStrict {
			c.cluster.test.Errorf("availability: %s on node %d failed at %v: %v", description, gateway.index, request.Return, err)
		}
	}
	return request, err
}
