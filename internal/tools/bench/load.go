package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"

	"shardwalk/internal/s3/s3client"
)

const (
	deleteBatchSize   = 250
	deleteConcurrency = 16
	// maxListedDeleteCount bounds the keys that are listed before they are deleted.
	maxListedDeleteCount = 100_000
)

// LoadOptions describes how Load writes a dataset.
type LoadOptions struct {
	// Concurrency is the number of PUTs in flight on this client machine.
	Concurrency int
	// WritesPerSecond, if set, limits the total rate of all client machines.
	WritesPerSecond float64
	Share           ClientShare
}

// Load creates the target's bucket and writes this client's share of dataset.
// It refuses a bucket that holds anything else, and can be repeated.
func Load(ctx context.Context, target *Target, dataset *Dataset, options LoadOptions) (*Result, error) {
	if err := validateWriteRate(options.WritesPerSecond); err != nil {
		return nil, err
	}
	if err := prepareBucket(ctx, target, dataset); err != nil {
		return nil, err
	}
	order := newLoadOrder(dataset, options.Share)
	return closedLoop{
		name: "load", concurrency: options.Concurrency, requestCount: order.count, share: options.Share,
		maxRequestsPerSecond: options.WritesPerSecond / float64(options.Share.getCount()),
		send: func(ctx context.Context, client *s3client.Client, index int) (int, error) {
			return putDatasetObject(ctx, client, target.Bucket, dataset.newCursor(order.getKeyIndex(index)))
		},
	}.run(ctx, target, dataset)
}

func putDatasetObject(ctx context.Context, client *s3client.Client, bucket string, object keyCursor) (int, error) {
	contents := object.dataset.contents
	etag, err := client.PutObject(ctx, bucket, string(object.key), contents.getBody(object.content))
	if err == nil && etag != contents.getETag(object.content).String() {
		err = newViolation(WrongContent, "PUT of %q returned ETag %s, expected %s", object.key, etag, contents.getETag(object.content))
	}
	return object.size, err
}

// loadOrder visits a client's keys in a scattered order, because sorted
// inserts would spare the store's index most of its compaction.
type loadOrder struct {
	share                 ClientShare
	count, stride, offset int
}

func newLoadOrder(dataset *Dataset, share ClientShare) loadOrder {
	// A prime above MaxObjectCount is coprime with any count, so the order is a permutation.
	const stride = 2_654_435_761
	count := divideRoundingUp(dataset.ObjectCount-share.Index, share.getCount())
	return loadOrder{share: share, count: count, stride: stride, offset: rand.IntN(dataset.ObjectCount)}
}

func (o loadOrder) getKeyIndex(requestIndex int) int {
	return (o.offset+requestIndex*o.stride)%o.count*o.share.getCount() + o.share.Index
}

// ensureBucket creates bucket unless it exists.
func ensureBucket(ctx context.Context, target *Target, bucket string) error {
	err := target.Retry(ctx, 0, func(ctx context.Context, client *s3client.Client) error { return client.CreateBucket(ctx, bucket) })
	if code := s3client.GetErrorCode(err); err != nil && code != "BucketAlreadyOwnedByYou" && code != "BucketAlreadyExists" {
		return fmt.Errorf("create bucket %q: %w", bucket, err)
	}
	return nil
}

func prepareBucket(ctx context.Context, target *Target, dataset *Dataset) error {
	if err := ensureBucket(ctx, target, target.Bucket); err != nil {
		return err
	}
	existing, err := DiscoverDataset(ctx, target)
	switch {
	case errors.Is(err, errEmptyBucket):
		return nil
	case err != nil:
		return err
	case existing.Seed != dataset.Seed || existing.ObjectCount != dataset.ObjectCount || existing.Shape != dataset.Shape:
		return fmt.Errorf("bucket %q already holds another dataset: use another --bucket, or complete it with --seed %d --objects %d and the same shape (%+v)",
			target.Bucket, existing.Seed, existing.ObjectCount, existing.Shape)
	}
	return nil
}

// Delete removes this client's share of dataset in key order, and keeps the bucket. It deletes only the generated
// keys, and can be repeated. Concurrency and the result count batches, and WritesPerSecond counts keys.
func Delete(ctx context.Context, target *Target, dataset *Dataset, options LoadOptions) (*Result, error) {
	if err := validateWriteRate(options.WritesPerSecond); err != nil {
		return nil, err
	}
	clientCount := options.Share.getCount()
	return closedLoop{
		name: "delete", concurrency: options.Concurrency, share: options.Share,
		requestCount:         divideRoundingUp(divideRoundingUp(dataset.ObjectCount, deleteBatchSize)-options.Share.Index, clientCount),
		maxRequestsPerSecond: options.WritesPerSecond / float64(clientCount*deleteBatchSize),
		send: func(ctx context.Context, client *s3client.Client, index int) (int, error) {
			return 0, deleteBatch(ctx, client, target.Bucket, index*clientCount+options.Share.Index, dataset.ObjectCount, dataset.getKey)
		},
	}.run(ctx, target, dataset)
}

// deleteKeys deletes keyCount keys in batches, unmeasured.
func deleteKeys(ctx context.Context, target *Target, keyCount int, getKey func(index int) string) error {
	return runConcurrently(ctx, deleteConcurrency, divideRoundingUp(keyCount, deleteBatchSize), func(ctx context.Context, batchIndex int) error {
		return target.Retry(ctx, batchIndex, func(ctx context.Context, client *s3client.Client) error {
			return deleteBatch(ctx, client, target.Bucket, batchIndex, keyCount, getKey)
		})
	})
}

// deleteBatch deletes one batch of keyCount keys. The failure of any key is a transient error.
func deleteBatch(ctx context.Context, client *s3client.Client, bucket string, batchIndex, keyCount int, getKey func(index int) string) error {
	var keys []string
	for index := batchIndex * deleteBatchSize; index < min((batchIndex+1)*deleteBatchSize, keyCount); index++ {
		keys = append(keys, getKey(index))
	}
	return convertDeleteFailures(client.DeleteObjects(ctx, bucket, keys))
}

func convertDeleteFailures(failures []s3client.DeleteFailure, err error) error {
	if len(failures) > 0 {
		return &s3client.Error{StatusCode: http.StatusServiceUnavailable, Code: failures[0].Code, Message: fmt.Sprintf("delete %q: %s", failures[0].Key, failures[0].Message)}
	}
	return err
}
