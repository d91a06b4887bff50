package bench

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"shardwalk/internal/s3/s3client"
)

const (
	// queueLength keys are live in the queue scenario, and a poll asks for queuePollSize of them.
	queueLength   = 1000
	queuePollSize = 10
	// The burst has a bucket for each objectsPerBurstBucket of the scenario's object count, up to maxBurstBuckets.
	objectsPerBurstBucket = 50
	maxBurstBuckets       = 2000
	longKeyBytes          = 1024
	keysPerDirectory      = 50
	// smallPagePassCount is the number of passes, each of two pages with one key, that small-pages measures.
	smallPagePassCount = 4
)

// keySequence is count generated keys, in ascending order.
type keySequence struct {
	count  int
	getKey func(index int) string
}

// getSuffix returns the keys from firstIndex on.
func (s keySequence) getSuffix(firstIndex int) keySequence {
	return keySequence{s.count - firstIndex, func(index int) string { return s.getKey(firstIndex + index) }}
}

// useKeyBucket calls use with a temporary bucket that holds an empty object for each of keys.
func (r *scenarioRun) useKeyBucket(ctx context.Context, keys keySequence, use func(*scenarioRun) error) error {
	return r.useTemporaryBucket(ctx, keys.count, func(run *scenarioRun) error {
		err := runConcurrently(ctx, run.Concurrency, keys.count, func(ctx context.Context, index int) error {
			return putEmptyObject(ctx, run.target, index, run.target.Bucket, keys.getKey(index))
		})
		if err != nil {
			return err
		}
		return use(run)
	})
}

func putEmptyObject(ctx context.Context, target *Target, endpointIndex int, bucket, key string) error {
	return target.Retry(ctx, endpointIndex, func(ctx context.Context, client *s3client.Client) error {
		_, err := client.PutObject(ctx, bucket, key, nil)
		return err
	})
}

// checkPass follows request for up to maxPageCount pages, whose keys or common prefixes must be the first of expected.
func (r *scenarioRun) checkPass(ctx context.Context, client *s3client.Client, request s3client.ListRequest, maxPageCount int, expected keySequence) (byteCount int, err error) {
	listedCount := 0
	for pageCount, isTruncated := 0, true; pageCount < maxPageCount && isTruncated && err == nil; pageCount++ {
		var pageBytes int
		pageBytes, err = r.checkPage(ctx, client, request, func(page *s3client.ListPage) error {
			names := page.CommonPrefixes
			for _, object := range page.Objects {
				names = append(names, object.Key)
			}
			for _, name := range names {
				if listedCount == expected.count || string(name) != expected.getKey(listedCount) {
					return newViolation(UnknownKey, "entry %d of %d is %.100q, expected %.100q", listedCount, expected.count, name, expected.getKey(listedCount))
				}
				listedCount++
			}
			if isTruncated = page.IsTruncated; !isTruncated && listedCount < expected.count {
				return newViolation(MissingKey, "the listing ended after %d of %d entries", listedCount, expected.count)
			}
			request.Advance(page)
			return nil
		})
		byteCount += pageBytes
	}
	return byteCount, err
}

// runPasses measures loop, each of whose requests is one checkPass.
func (r *scenarioRun) runPasses(ctx context.Context, loop closedLoop, request s3client.ListRequest, maxPageCount int, expected keySequence) (*Result, error) {
	loop.send = func(ctx context.Context, client *s3client.Client, _ int) (int, error) {
		return r.checkPass(ctx, client, request, maxPageCount, expected)
	}
	return r.runLoop(ctx, loop)
}

func runQueue(ctx context.Context, run *scenarioRun) error {
	keys := keySequence{run.ObjectCount, func(index int) string { return fmt.Sprintf("queue/%012d", index) }}
	deletedCount := max(keys.count-queueLength, keys.count/2)
	live := keys.getSuffix(deletedCount)
	var results []*Result
	poll := func(run *scenarioRun, name string) error {
		for _, delimiter := range []string{"", "/"} {
			loop := closedLoop{name: fmt.Sprintf("%s, delimiter=%q", name, delimiter), concurrency: run.Wave.ListerCount}
			result, err := run.runPasses(ctx, loop, s3client.ListRequest{Prefix: "queue/", Delimiter: delimiter, MaxKeys: queuePollSize}, 1, live)
			if err != nil {
				return err
			}
			results = append(results, result)
		}
		return nil
	}
	if err := run.useKeyBucket(ctx, live, func(run *scenarioRun) error { return poll(run, "no deletes") }); err != nil {
		return err
	}
	return run.useKeyBucket(ctx, keys, func(run *scenarioRun) error {
		if err := deleteKeys(ctx, run.target, deletedCount, keys.getKey); err != nil {
			return err
		}
		if err := poll(run, "behind deletes"); err != nil {
			return err
		}
		for index, reference := range results[:len(results)/2] {
			run.report.addRatio(results[len(results)/2+index], reference, rateMeasure, serverCPUMeasure)
		}
		return nil
	})
}

func runSmallBuckets(ctx context.Context, run *scenarioRun) (err error) {
	const key = "key"
	bucketCount, seed := min(divideRoundingUp(run.ObjectCount, objectsPerBurstBucket), maxBurstBuckets), NewSeed()
	if run.dataset, err = NewDataset(seed, bucketCount); err != nil {
		return err
	}
	selectBucket := func(index int) *scenarioRun {
		return run.withDataset(fmt.Sprintf("temporary-%d-%d", seed, index), run.dataset)
	}
	err = runConcurrently(ctx, deleteConcurrency, bucketCount, func(ctx context.Context, index int) error {
		bucket := selectBucket(index).target.Bucket
		return errors.Join(ensureBucket(ctx, run.target, bucket), putEmptyObject(ctx, run.target, index, bucket, key))
	})
	if err == nil {
		lastClient := run.target.Clients[len(run.target.Clients)-1]
		_, err = run.runLoop(ctx, closedLoop{name: "burst", concurrency: bucketCount, requestCount: bucketCount, send: func(ctx context.Context, _ *s3client.Client, index int) (int, error) {
			return selectBucket(index).checkPass(ctx, lastClient, s3client.ListRequest{}, 1, keySequence{1, func(int) string { return key }})
		}})
	}
	return errors.Join(err, runConcurrently(ctx, deleteConcurrency, bucketCount, func(ctx context.Context, index int) error {
		return removeBucket(ctx, selectBucket(index).target)
	}))
}

// getLongKey returns a key that shares only its first few bytes with its neighbors.
func getLongKey(index int) string {
	return fmt.Sprintf("%016x", index) + strings.Repeat(fmt.Sprintf("%016x", mixBits(uint64(index))), longKeyBytes/16-1)
}

func runLongKeys(ctx context.Context, run *scenarioRun) error {
	keys := keySequence{run.ObjectCount, getLongKey}
	return run.useKeyBucket(ctx, keys, func(run *scenarioRun) error {
		loop := closedLoop{name: "passes", concurrency: run.Wave.ListerCount, requestCount: run.Wave.ListerCount}
		_, err := run.runPasses(ctx, loop, s3client.ListRequest{}, keys.count, keys)
		return err
	})
}

func getDirectoryName(index int) string { return fmt.Sprintf("directory-%09d/", index) }

func getKeyInDirectory(index int) string {
	return fmt.Sprintf("%sfile-%02d", getDirectoryName(index/keysPerDirectory), index%keysPerDirectory)
}

func runManyDirectories(ctx context.Context, run *scenarioRun) error {
	directories := keySequence{divideRoundingUp(run.ObjectCount, keysPerDirectory), getDirectoryName}
	return run.useKeyBucket(ctx, keySequence{run.ObjectCount, getKeyInDirectory}, func(run *scenarioRun) error {
		for _, name := range []string{"first pass", "second pass", "third pass"} {
			loop := closedLoop{name: name, concurrency: 1, requestCount: 1}
			if _, err := run.runPasses(ctx, loop, s3client.ListRequest{Delimiter: "/"}, directories.count, directories); err != nil {
				return err
			}
		}
		return nil
	})
}

func runSmallPages(ctx context.Context, run *scenarioRun) error {
	keys := keySequence{run.ObjectCount, getKeyInDirectory}
	return run.useKeyBucket(ctx, keys, func(run *scenarioRun) error {
		_, err := run.runLoop(ctx, closedLoop{name: "two pages", concurrency: 1, requestCount: smallPagePassCount, send: func(ctx context.Context, client *s3client.Client, index int) (int, error) {
			afterIndex := index * keys.count / smallPagePassCount
			return run.checkPass(ctx, client, s3client.ListRequest{StartAfter: keys.getKey(afterIndex), MaxKeys: 1}, 2, keys.getSuffix(afterIndex+1))
		}})
		return err
	})
}
