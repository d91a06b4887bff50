// Package workload sends a mixed load to S3 endpoints and records every
// request and response in a history.
//
// It uses only the S3 API, and only buckets that it creates. Every body is
// unique, and every byte that is read is compared with what was written.
package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
)

const (
	// bulkConcurrency is the number of requests in flight while the bucket is
	// populated, read back or emptied.
	bulkConcurrency = 32
	retryDelay      = 100 * time.Millisecond
)

// Config shapes the load.
type Config struct {
	// Seed determines the keys, bodies and the request sequence of each client.
	Seed uint64
	// StableKeyCount is the number of objects that are written before the load starts.
	StableKeyCount int
	// ClientCount clients read and write, at most OperationsPerSecond times in all.
	ClientCount, OperationsPerSecond int
	// ListerCount clients list, at most PagesPerSecond pages in all.
	ListerCount, PagesPerSecond int
	// ConditionalClientCount further clients race with conditional writes, at a tenth of OperationsPerSecond. It may be zero.
	ConditionalClientCount int
	// RequestTimeout limits one request.
	RequestTimeout time.Duration
	// RetryTimeout limits the retries of Populate, ReadBack and DeleteBuckets
	// after their last successful request.
	RetryTimeout time.Duration
	// CloseDelay is the history.Operation.CloseDelay of every write.
	CloseDelay time.Duration
}

// GetDefaultConfig returns a load whose bucket spans several listing blocks.
func GetDefaultConfig() Config {
	return Config{
		StableKeyCount: 30000, ClientCount: 24, OperationsPerSecond: 400, ListerCount: 12, PagesPerSecond: 100,
		ConditionalClientCount: 6, RequestTimeout: 30 * time.Second, RetryTimeout: time.Minute,
	}
}

// Validate checks that every count, rate and timeout is positive.
func (c Config) Validate() error {
	if min(c.StableKeyCount, c.ClientCount, c.OperationsPerSecond, c.ListerCount, c.PagesPerSecond) <= 0 ||
		min(c.RequestTimeout, c.RetryTimeout) <= 0 || c.ConditionalClientCount < 0 {
		return fmt.Errorf("every count, rate and timeout of the load must be positive, actual %+v", c)
	}
	return nil
}

// Workload is one recorded run. Its methods are safe for concurrent use.
type Workload struct {
	config    Config
	endpoints *endpointPool
	recorder  history.Recorder
	startTime time.Time
	// bucket holds the main load. raceBucket is created and deleted continuously.
	bucket, raceBucket string
	contents           contentTable
	// writtenKeys has every key of bucket that a request has tried to write.
	writtenKeys sync.Map
	// writerLock is held for reading by each client of Run while it may be writing.
	writerLock sync.RWMutex
}

// New returns a workload for clients, one for each endpoint. It sends nothing.
func New(config Config, clients []*s3client.Client) *Workload {
	// The name does not depend on the seed, because the bucket must be new.
	bucket := fmt.Sprintf("shardwalk-verify-%016x", rand.Uint64())
	return &Workload{
		config: config, endpoints: newEndpointPool(clients), startTime: time.Now(),
		bucket: bucket, raceBucket: bucket + "-race", contents: contentTable{seed: config.Seed},
	}
}

// GetBucket returns the name of the bucket that holds the main load.
func (w *Workload) GetBucket() string { return w.bucket }

// GetElapsedTime returns the time on the history's clock.
func (w *Workload) GetElapsedTime() time.Duration { return time.Since(w.startTime) }

// AddPhase records a phase that has ended.
func (w *Workload) AddPhase(phase history.Phase) { w.recorder.AddPhase(phase) }

// GetHistory returns the record. Call it once no other method is running.
func (w *Workload) GetHistory() *history.History { return w.recorder.Snapshot() }

// Populate creates the bucket and its stable keys.
func (w *Workload) Populate(ctx context.Context) error {
	err := w.retryEach(ctx, 1, func(ctx context.Context, _ int) error {
		_, err := w.sendRequest(ctx, func(ctx context.Context, client *s3client.Client) error {
			return client.CreateBucket(ctx, w.bucket)
		})
		return err
	})
	if err != nil {
		return fmt.Errorf("create bucket %s: %w", w.bucket, err)
	}
	err = w.retryEach(ctx, w.config.StableKeyCount, func(ctx context.Context, index int) error {
		size := minBodySize + index%smallBodySize
		if index%200 == 0 {
			size += mediumBodySize
		}
		return w.putObject(ctx, w.bucket, getStableKey(index), size)
	})
	if err != nil {
		return fmt.Errorf("populate bucket %s: %w", w.bucket, err)
	}
	return nil
}

// Run sends the mixed load until stop is closed and the requests in flight have
// returned. Cancelling ctx abandons those requests.
func (w *Workload) Run(ctx context.Context, stop <-chan struct{}) {
	var group sync.WaitGroup
	clientIndex := 0
	startClients := func(count, requestsPerSecond int, run func(*actor, context.Context)) {
		limiter := rate.NewLimiter(rate.Limit(requestsPerSecond), 1)
		for range count {
			a := &actor{Workload: w, index: clientIndex, limiter: limiter, stop: stop,
				random: rand.New(rand.NewPCG(w.config.Seed, uint64(clientIndex)))}
			group.Go(func() { run(a, ctx) })
			clientIndex++
		}
	}
	startClients(w.config.ClientCount, w.config.OperationsPerSecond, (*actor).runObjectRequests)
	startClients(w.config.ListerCount, w.config.PagesPerSecond, (*actor).runListings)
	startClients(raceClientCount, max(w.config.OperationsPerSecond/20, 1), (*actor).runBucketRace)
	startClients(w.config.ConditionalClientCount, max(w.config.OperationsPerSecond/10, 1), (*actor).runConditionalWrites)
	group.Wait()
}

// SuspendWrites waits for the writes of Run that are in flight, and holds back
// its clients other than the listers until resume is called.
func (w *Workload) SuspendWrites() (resume func()) {
	w.writerLock.Lock()
	return w.writerLock.Unlock
}

// runWriter calls send at the limited rate, except while writes are suspended.
func (a *actor) runWriter(ctx context.Context, send func(context.Context)) {
	for a.waitForLimiter(ctx) {
		a.writerLock.RLock()
		send(ctx)
		a.writerLock.RUnlock()
	}
}

// actor is one sequential client.
type actor struct {
	*Workload
	index   int
	random  *rand.Rand
	limiter *rate.Limiter
	stop    <-chan struct{}
}

// waitForLimiter applies the rate limit, and reports whether the load continues.
func (a *actor) waitForLimiter(ctx context.Context) bool {
	select {
	case <-a.stop:
		return false
	default:
		return a.limiter.Wait(ctx) == nil
	}
}

func (w *Workload) getWrittenKeys() (keys []string) {
	for key := range w.writtenKeys.Range {
		keys = append(keys, key.(string))
	}
	return keys
}

// ReadBack reads every key that was ever written, and lists the whole bucket.
// With skewedClocks the listing stays on one endpoint, since the others may
// regard its tokens as expired.
func (w *Workload) ReadBack(ctx context.Context, skewedClocks bool) error {
	keys := w.getWrittenKeys()
	err := w.retryEach(ctx, len(keys), func(ctx context.Context, index int) error {
		return w.getObject(ctx, w.bucket, keys[index], byteRange{})
	})
	if err != nil {
		return fmt.Errorf("read every key: %w", err)
	}
	pass := w.NewPass(s3client.ListRequest{})
	defer pass.Record()
	pass.keepsEndpoint = skewedClocks
	return pass.FetchRemainingPages(ctx)
}

// DeleteStableKeys deletes every stable key whose index is a multiple of stride.
func (w *Workload) DeleteStableKeys(ctx context.Context, stride int) error {
	return w.retryEach(ctx, w.config.StableKeyCount/stride, func(ctx context.Context, index int) error {
		return w.deleteObject(ctx, w.bucket, getStableKey(index*stride))
	})
}

// DeleteTransientKeys leaves exactly the stable keys, and returns the number and the total size of the others. Writes must be suspended.
func (w *Workload) DeleteTransientKeys(ctx context.Context) (keyCount int, totalBytes int64, err error) {
	isStable := map[string]bool{}
	for index := range w.config.StableKeyCount {
		isStable[getStableKey(index)] = true
	}
	var keys []string
	err = w.retryEach(ctx, 1, func(ctx context.Context, _ int) error {
		keys, totalBytes = nil, 0
		return w.endpoints.clients[0].VisitPages(ctx, s3client.ListRequest{Bucket: w.bucket, EncodeURL: true}, func(page *s3client.ListPage) error {
			for _, object := range page.Objects {
				if !isStable[string(object.Key)] {
					keys, totalBytes = append(keys, string(object.Key)), totalBytes+object.Size
				}
			}
			return nil
		})
	})
	if err != nil {
		return 0, 0, err
	}
	return len(keys), totalBytes, w.retryEach(ctx, len(keys), func(ctx context.Context, index int) error { return w.deleteObject(ctx, w.bucket, keys[index]) })
}

// ChurnKeys writes and then deletes count keys of size bytes that were never used before.
func (w *Workload) ChurnKeys(ctx context.Context, count, size int) error {
	prefix := fmt.Sprintf("churn/%d/", w.GetElapsedTime())
	return w.retryEach(ctx, count, func(ctx context.Context, index int) error {
		key := fmt.Sprint(prefix, index)
		if err := w.putObject(ctx, w.bucket, key, size); err != nil {
			return err
		}
		return w.deleteObject(ctx, w.bucket, key)
	})
}

// retryEach calls request for each index below count, concurrently, until it
// succeeds. An index is given up after RetryTimeout or a permanent error.
func (w *Workload) retryEach(ctx context.Context, count int, request func(ctx context.Context, index int) error) error {
	// Requests keep ctx: one that is cancelled would be recorded as a failure of the store.
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(bulkConcurrency)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error {
			for deadline := time.Now().Add(w.config.RetryTimeout); ; time.Sleep(retryDelay) {
				err := request(ctx, index)
				if !s3client.IsTransient(err) || time.Now().After(deadline) || ctx.Err() != nil {
					return err
				}
			}
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// DeleteBuckets removes everything that the workload created. It records nothing.
func (w *Workload) DeleteBuckets(ctx context.Context) error {
	buckets := []string{w.bucket, w.raceBucket}
	return w.retryEach(ctx, len(buckets), func(ctx context.Context, index int) error {
		client := w.endpoints.clients[rand.IntN(len(w.endpoints.clients))]
		err := client.VisitPages(ctx, s3client.ListRequest{Bucket: buckets[index], EncodeURL: true}, func(page *s3client.ListPage) error {
			if len(page.Objects) == 0 {
				return nil
			}
			keys := make([]string, len(page.Objects))
			for position, object := range page.Objects {
				keys[position] = string(object.Key)
			}
			failures, err := client.DeleteObjects(ctx, buckets[index], keys)
			if err == nil && len(failures) > 0 {
				err = fmt.Errorf("delete %s: %s", failures[0].Key, failures[0].Code)
			}
			return err
		})
		if err == nil {
			err = client.DeleteBucket(ctx, buckets[index])
		}
		return ignoreNotFound(err)
	})
}
