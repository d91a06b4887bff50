package simulation

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"shardwalk/internal/disk/record"
	"shardwalk/internal/listing/token"
	"shardwalk/internal/store/object"
	"shardwalk/internal/testkit/history"
)

const (
	mainBucket = "main"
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
	recorder     history.Recorder
	lifecycle    lifecycleRecorder
	contentCount atomic.Uint64
}

func newWorkload(c *cluster) *workload {
	// Some directories have one key, so that common prefixes come and go.
	keys := []string{"a-", "b/only", "c/x/only", "c/y/only", "d/", "e"}
	for index := range 24 {
		keys = append(keys, fmt.Sprintf("%s%d", [...]string{"a/", "a/x/", "d/", "f"}[index%4], index))
	}
	c.random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return &workload{cluster: c, keys: keys}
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
		{"list", func(c *client) { c.listObjects(c.drawListing()) }},
		{"write-and-list", func(c *client) { c.putObject(c.drawKey()); c.listObjects(c.drawListing()) }},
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
		request.Error = err.Error()
		if errors.Is(err, token.ErrInvalid) {
			request.Status = http.StatusBadRequest
		}
		if c.isStrict {
			c.cluster.test.Errorf("availability: %s on node %d failed at %v: %v", description, gateway.index, request.Return, err)
		}
	}
	return request, err
}

// newContent returns bytes that no other write has.
func (c *client) newContent() []byte {
	size := 8 + c.random.IntN(pick(c.random, 50, 50, 400))
	if c.random.IntN(200) == 0 {
		size = 257 << 10 // This is stored in shard files.
	}
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], c.contentCount.Add(1))
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(content) // It never fails.
	return content
}

func newBody(content []byte) object.Body {
	return object.Body{Reader: bytes.NewReader(content), Size: int64(len(content))}
}

func describeSummary(summary record.Summary) history.Value {
	return history.Value{ETag: hex.EncodeToString(summary.ETag[:]), Size: summary.Size}
}

// describeContent returns the value of an object with content, written at once or as one part.
func describeContent(content []byte, isMultipart bool) history.Value {
	digest := md5.Sum(content)
	if isMultipart {
		digest = md5.Sum(digest[:])
	}
	return describeSummary(record.Summary{ETag: digest, Size: int64(len(content))})
}

// sendWrite sends and records a write. It reports whether the write was acknowledged.
func (c *client) sendWrite(kind history.Kind, method, key string, value history.Value, execute func(context.Context, *process) error) bool {
	request, err := c.send(c.drawGateway(), fmt.Sprintf("%s %q %v", method, key, value), execute)
	c.recorder.AddOperation(history.Operation{
		Request: request, Kind: kind, Method: method, Bucket: mainBucket, Key: key, Value: value, Unsent: errors.Is(err, errGatewayDown),
	})
	return err == nil
}

func (c *client) putObject(key string) bool { return c.putContent(key, c.newContent()) }

func (c *client) putContent(key string, content []byte) bool {
	return c.sendWrite(history.Put, "PUT", key, describeContent(content, false), func(ctx context.Context, gateway *process) error {
		_, err := gateway.Objects.Put(ctx, mainBucket, key, nil, newBody(content))
		return err
	})
}

func (c *client) deleteObject(key string) bool {
	return c.sendWrite(history.Delete, "DELETE", key, history.Value{}, func(ctx context.Context, gateway *process) error {
		return gateway.Objects.Delete(ctx, mainBucket, key)
	})
}

// uploadObject runs a multipart upload, each step on another gateway. Only the completion is a write of the key.
func (c *client) uploadObject(key string) {
	content, uploadID := c.newContent(), ""
	_, err := c.send(c.drawGateway(), "CreateUpload "+key, func(ctx context.Context, gateway *process) (err error) {
		uploadID, err = gateway.Objects.CreateUpload(ctx, mainBucket, key, object.UploadOptions{})
		return err
	})
	if err == nil {
		_, err = c.send(c.drawGateway(), "PutPart "+key, func(ctx context.Context, gateway *process) error {
			_, err := gateway.Objects.PutPart(ctx, mainBucket, key, uploadID, 1, newBody(content))
			return err
		})
	}
	if err != nil {
		return
	}
	c.sendWrite(history.Put, "CompleteUpload", key, describeContent(content, true), func(ctx context.Context, gateway *process) error {
		completion := object.Completion{Parts: []object.CompletedPart{{Number: 1, ETag: md5.Sum(content)}}}
		_, err := gateway.Objects.CompleteUpload(ctx, mainBucket, key, uploadID, completion)
		if errors.Is(err, object.ErrNoSuchUpload) || errors.Is(err, object.ErrInvalidPart) {
			c.cluster.test.Errorf("G1: an acknowledged upload or part of %q is gone: %v", key, err)
		}
		return err
	})
}

func (c *client) getObject(key string) history.Value {
	operation := history.Operation{Kind: history.Read, Method: "GET", Bucket: mainBucket, Key: key}
	operation.Request, _ = c.send(c.drawGateway(), fmt.Sprintf("GET %q", key), func(ctx context.Context, gateway *process) (err error) {
		operation.Value, err = c.readValue(ctx, gateway, mainBucket, key)
		return err
	})
	c.recorder.AddOperation(operation)
	return operation.Value
}

// readValue reads an object, and fails the test if its bytes do not match its description.
func (c *client) readValue(ctx context.Context, gateway *process, bucketName, key string) (history.Value, error) {
	reader, err := gateway.Objects.Get(ctx, bucketName, key, nil)
	if errors.Is(err, object.ErrNotFound) {
		return history.Value{}, nil
	} else if err != nil {
		return history.Value{}, err
	}
	defer reader.Close()
	content, err := io.ReadAll(reader)
	value := describeSummary(reader.Info.Summary)
	if actual := describeContent(content, reader.Info.PartCount != 0); err == nil && actual != value {
		c.cluster.test.Errorf("G1: the body of %s/%s has %v, expected %v", bucketName, key, actual, value)
	}
	return value, err
}
