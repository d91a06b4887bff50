package workload

import (
	"context"
	"fmt"
	"sync"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
)

const raceClientCount = 3

// runBucketRace creates, deletes and writes to one bucket, concurrently with
// other clients. A successful DeleteBucket asserts that the bucket was empty,
// so it is recorded as a listing with no entries, and NoSuchBucket as a read of
// an absent key. An acknowledged PUT that ends up in a deleted bucket, or that
// a repeated CreateBucket hides, then violates G1 or G2.
func (a *actor) runBucketRace(ctx context.Context) {
	key := fmt.Sprintf("client-%d", a.index)
	// Requests are often released together, so that they overlap in the store.
	a.runWriter(ctx, func(ctx context.Context) {
		var group sync.WaitGroup
		if a.random.IntN(2) == 0 {
			group.Go(func() { a.createRaceBucket(ctx) })
		}
		if a.random.IntN(2) == 0 {
			group.Go(func() { a.deleteRaceBucket(ctx) })
		}
		var err error
		isWriting := a.random.IntN(2) == 0
		if isWriting {
			err = a.putObject(ctx, a.raceBucket, key, minBodySize)
		}
		group.Wait()
		if isWriting && !s3client.IsNotFound(err) {
			_ = a.getObject(ctx, a.raceBucket, key, byteRange{}) // The history has the errors.
			_ = a.deleteObject(ctx, a.raceBucket, key)
		}
	})
}

func (w *Workload) createRaceBucket(ctx context.Context) {
	// Any outcome is valid: only the effect on objects is checked.
	_, _ = w.sendRequest(ctx, func(ctx context.Context, client *s3client.Client) error {
		return client.CreateBucket(ctx, w.raceBucket)
	})
}

func (w *Workload) deleteRaceBucket(ctx context.Context) {
	request, err := w.sendRequest(ctx, func(ctx context.Context, client *s3client.Client) error {
		return client.DeleteBucket(ctx, w.raceBucket)
	})
	if err == nil {
		request.MayFail = true
		w.recorder.AddPass(history.Pass{Method: "DeleteBucket", Bucket: w.raceBucket, Complete: true,
			Pages: []history.Page{{Request: request}}})
	}
}
