package bench

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/system/timing"
)

const (
	hotPrefixCount = 4
	// hotPrefixDepth makes a hot prefix one run directory, about 3,000 keys.
	hotPrefixDepth = 3
	hotWriteShare  = 0.8
	// overwriteShare is the share of PUTs that replace an existing object.
	overwriteShare = 0.1
	// maxWritesInFlight bounds the client's memory and sockets when the store
	// stalls. A write beyond it counts as offered and not acknowledged.
	maxWritesInFlight  = 8192
	maxWritesPerSecond = 10_000_000
	// setupConcurrency is used for unmeasured writes.
	setupConcurrency = 128
)

// writer issues the background writes: an open loop that alternates PUT and
// DELETE on a fixed schedule, however long earlier writes take.
type writer struct {
	target    *Target
	ledger    *ledger
	recorder  *recorder
	rate      float64 // Writes in a second.
	hotRanges []indexRange

	mutex sync.Mutex // Guards idleKeys.
	// idleKeys exist and have no write in flight.
	idleKeys []*transientKey
}

func newWriter(target *Target, ledger *ledger, recorder *recorder, rate float64) *writer {
	result := &writer{target: target, ledger: ledger, recorder: recorder, rate: rate}
	dataset := ledger.dataset
	random := rand.New(rand.NewPCG(dataset.Seed, hotPrefixCount)) // All client machines pick the same prefixes.
	for range hotPrefixCount {
		prefix := dataset.getDirectory(random.IntN(dataset.ObjectCount), hotPrefixDepth)
		result.hotRanges = append(result.hotRanges, dataset.findRange(prefix))
	}
	return result
}

func (w *writer) pickAnchor() int {
	if rand.Float64() < hotWriteShare {
		hot := w.hotRanges[rand.IntN(len(w.hotRanges))]
		return hot.start + rand.IntN(hot.end-hot.start)
	}
	return rand.IntN(w.ledger.dataset.ObjectCount)
}

// getReserveCount returns the idle keys that one second of deletes needs.
func (w *writer) getReserveCount() int {
	return int(w.rate/2) + 1
}

// prepare creates the keys that the first deletes remove. Overwrites add no
// key, so deletes outnumber creations; the surplus covers expectedDuration.
func (w *writer) prepare(ctx context.Context, expectedDuration time.Duration) error {
	if w.rate == 0 {
		return nil
	}
	w.idleKeys = make([]*transientKey, 2*w.getReserveCount()+int(w.rate/2*overwriteShare*expectedDuration.Seconds()))
	for index := range w.idleKeys {
		w.idleKeys[index] = w.ledger.addKey(w.pickAnchor())
	}
	return w.createKeys(ctx, w.idleKeys)
}

// createKeys writes keys before the measured phase.
func (w *writer) createKeys(ctx context.Context, keys []*transientKey) error {
	return runConcurrently(ctx, setupConcurrency, len(keys), func(ctx context.Context, index int) error {
		size := pickObjectSize()
		request := w.buildRequest(w.ledger.formatKey(keys[index].position), keys[index].getContent(size))
		err := w.target.Retry(ctx, index, func(ctx context.Context, client *s3client.Client) error {
			return w.ledger.recordWrite(keys[index], size, func() error { return request(ctx, client) })
		})
		if err != nil {
			return fmt.Errorf("create keys for the writers: %w", err)
		}
		return nil
	})
}

func validateWriteRate(writesPerSecond float64) error {
	if !(writesPerSecond >= 0 && writesPerSecond <= maxWritesPerSecond) {
		return fmt.Errorf("writes per second %g must be between 0 and %d", writesPerSecond, maxWritesPerSecond)
	}
	return nil
}

// iterateSchedule yields the index and scheduled time of each request of an open loop, no earlier than that time, until ctx ends.
func iterateSchedule(ctx context.Context, startTime time.Time, requestsPerSecond float64) iter.Seq2[int, time.Time] {
	return func(yield func(int, time.Time) bool) {
		for index := 0; requestsPerSecond > 0; index++ {
			scheduled := startTime.Add(time.Duration(float64(index) / requestsPerSecond * float64(time.Second)))
			if !timing.Sleep(ctx, time.Until(scheduled)) || !yield(index, scheduled) {
				return
			}
		}
	}
}

// start runs the schedule from startTime on. The returned function ends it and
// waits for the writes in flight.
func (w *writer) start(ctx context.Context, startTime time.Time) (stop func()) {
	scheduleContext, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		slots := make(chan struct{}, maxWritesInFlight)
		for index, scheduled := range iterateSchedule(scheduleContext, startTime, w.rate) {
			w.recorder.update(func(result *Result) { result.OfferedWriteCount++ })
			select {
			case slots <- struct{}{}:
				group.Go(func() {
					defer func() { <-slots }()
					if last := w.performWrite(ctx, index); last.Err == nil {
						w.recorder.recordWrite(scheduled, last)
					} else {
						w.recorder.recordWriteFailure(getFailureCause(last.Err))
					}
				})
			default:
				w.recorder.recordWriteFailure(fmt.Sprintf("not sent, because %d writes were in flight", maxWritesInFlight))
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

func (w *writer) performWrite(ctx context.Context, index int) s3client.Attempt {
	var key *transientKey
	size := pickObjectSize()
	switch choice := rand.Float64(); {
	case index%2 == 1:
		key, size = w.takeIdleKey(0), absentSize
	case choice < overwriteShare/2:
		key = w.takeIdleKey(w.getReserveCount())
	case choice < overwriteShare && w.countIdleKeys() > w.getReserveCount():
		// The same content keeps the dataset intact; the key must still be listed exactly once.
		cursor := w.ledger.dataset.newCursor(w.pickAnchor())
		return w.send(ctx, string(cursor.key), cursor.content)
	}
	if key == nil { // For a DELETE, this happens only when the store has stalled for seconds.
		key = w.ledger.addKey(w.pickAnchor())
	}
	last := w.writeKey(ctx, key, size)
	if last.Err == nil && size != absentSize {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.idleKeys = append(w.idleKeys, key)
	}
	return last
}

func (w *writer) countIdleKeys() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.idleKeys)
}

// takeIdleKey removes a random idle key, or returns nil if no more than reserveCount remain.
func (w *writer) takeIdleKey(reserveCount int) *transientKey {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.idleKeys) <= reserveCount {
		return nil
	}
	index, lastIndex := rand.IntN(len(w.idleKeys)), len(w.idleKeys)-1
	key := w.idleKeys[index]
	w.idleKeys[index] = w.idleKeys[lastIndex]
	w.idleKeys = w.idleKeys[:lastIndex]
	return key
}

// writeKey writes size to key, or deletes it, and records that in the ledger.
func (w *writer) writeKey(ctx context.Context, key *transientKey, size int) (last s3client.Attempt) {
	_ = w.ledger.recordWrite(key, size, func() error {
		last = w.send(ctx, w.ledger.formatKey(key.position), key.getContent(size))
		return last.Err
	})
	return last
}

// send fails over only when the request provably never left the client.
func (w *writer) send(ctx context.Context, key string, object content) s3client.Attempt {
	return w.target.Send(ctx, rand.IntN(len(w.target.Clients)), w.buildRequest(key, object), s3client.IsNotSent, w.recorder.recordFailure)
}

func (w *writer) buildRequest(key string, object content) s3client.RequestFunc {
	return func(ctx context.Context, client *s3client.Client) error {
		if object.size == absentSize {
			return client.DeleteObject(ctx, w.target.Bucket, key)
		}
		_, err := client.PutObject(ctx, w.target.Bucket, key, w.ledger.dataset.contents.getBody(object))
		return err
	}
}

// removeKeys deletes the run's remaining keys, so that the next run starts
// from the same bucket. Keys that it fails to delete do no harm to later runs.
func (w *writer) removeKeys(ctx context.Context) {
	positions := w.ledger.listUndeleted()
	err := deleteKeys(ctx, w.target, len(positions), func(index int) string { return w.ledger.formatKey(positions[index]) })
	if err != nil && ctx.Err() == nil {
		fmt.Fprintf(w.target.Progress, "warning: some keys of this run remain in the bucket: %v\n", err)
	}
}
