package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shardwalk/internal/s3/s3client"
)

const (
	// Each key of the versions scenario has oldVersionCount versions, then a delete marker, and then its current version.
	oldVersionCount = 10
	// versionRoundCount is how often each bucket's wave runs, in turn with the other's.
	versionRoundCount   = 3
	versionWaveDuration = 5 * time.Second
	// maxVersionListerCount bounds the listers of versions, each of which reads twelve times the pages of a wave's lister.
	maxVersionListerCount = 16
)

func runVersions(ctx context.Context, run *scenarioRun) error {
	run.Wave.Duration = cmp.Or(run.Wave.Duration, versionWaveDuration)
	return run.useTemporaryBucket(ctx, run.ObjectCount, func(plain *scenarioRun) error {
		return run.useTemporaryBucket(ctx, run.ObjectCount, func(versioned *scenarioRun) error {
			target := versioned.target
			versioned.dataset = plain.dataset
			if err := target.Retry(ctx, 0, func(ctx context.Context, client *s3client.Client) error {
				return client.EnableVersioning(ctx, target.Bucket)
			}); err != nil {
				return fmt.Errorf("enable versioning on bucket %q: %w", target.Bucket, err)
			}
			return errors.Join(compareVersioned(ctx, plain, versioned), deleteVersions(ctx, target))
		})
	})
}

func compareVersioned(ctx context.Context, plain, versioned *scenarioRun) error {
	comparePair := func(name string, measureRun func(run *scenarioRun, name string) (*Result, error), measures ...measure) error {
		reference, err := measureRun(plain, "plain "+name)
		if err != nil {
			return err
		}
		subject, err := measureRun(versioned, "versioned "+name)
		if err == nil {
			plain.report.addRatio(subject, reference, measures...)
		}
		return err
	}
	compareWrites := func(name string, send objectRequest) error {
		return comparePair(name, func(run *scenarioRun, name string) (*Result, error) { return run.sendToEachKey(ctx, name, send) }, rateMeasure, serverCPUMeasure)
	}
	err := compareWrites("first PUT", putDatasetObject)
	if err == nil {
		err = compareWrites("overwrite", putDatasetObject)
	}
	for count := 2; count < oldVersionCount && err == nil; count++ {
		err = versioned.load(ctx)
	}
	if err == nil {
		err = compareWrites("DELETE", deleteDatasetObject)
	}
	if err == nil {
		err = errors.Join(plain.load(ctx), versioned.load(ctx))
	}
	for _, listerCount := range []int{1, min(plain.Wave.ListerCount, maxVersionListerCount)} {
		if err == nil {
			_, err = versioned.runLoop(ctx, closedLoop{name: fmt.Sprintf("%d passes of versions", listerCount), concurrency: listerCount, requestCount: listerCount, send: versioned.checkVersionPass})
		}
	}
	for index := 0; index < 2*versionRoundCount && err == nil; index++ {
		name, writesPerSecond := "quiet wave", 0.0
		if index >= versionRoundCount {
			name, writesPerSecond = "wave", plain.Wave.WritesPerSecond
		}
		err = comparePair(fmt.Sprint(name, " ", index%versionRoundCount+1), func(run *scenarioRun, name string) (*Result, error) {
			return run.runWave(ctx, name, func(options *WaveOptions) { options.WritesPerSecond = writesPerSecond })
		}, rateMeasure, p99Measure)
	}
	return err
}

// checkVersionPass lists all versions. A repeated write may have added one, so a key's count has only a lower bound.
func (r *scenarioRun) checkVersionPass(ctx context.Context, client *s3client.Client, _ int) (int, error) {
	const minCount = oldVersionCount + 2
	request, key, keyCount, versionCount := s3client.VersionsRequest{Bucket: r.target.Bucket}, "", 0, minCount
	for isTruncated := true; isTruncated; {
		page, err := client.ListVersions(ctx, request)
		if err != nil {
			return 0, err
		}
		for _, version := range page.Versions {
			if version.IsLatest != (version.Key != key) {
				return 0, newViolation(WrongContent, "version %s of %q has IsLatest=%t after a version of %q", version.ID, version.Key, version.IsLatest, key)
			}
			if version.IsLatest {
				if versionCount < minCount || keyCount == r.dataset.ObjectCount || version.Key != r.dataset.getKey(keyCount) {
					return 0, newViolation(MissingKey, "key %d is %q, after %d versions of %q", keyCount, version.Key, versionCount, key)
				}
				key, keyCount, versionCount = version.Key, keyCount+1, 0
			}
			versionCount++
		}
		isTruncated = page.IsTruncated
		request.Advance(page)
	}
	if keyCount < r.dataset.ObjectCount || versionCount < minCount {
		return 0, newViolation(MissingKey, "the listing ended after %d versions of key %d of %d", versionCount, keyCount, r.dataset.ObjectCount)
	}
	return 0, nil
}

// deleteVersions removes every version and delete marker of the target's bucket.
func deleteVersions(ctx context.Context, target *Target) error {
	var listed []s3client.DeleteTarget
	for request, isTruncated := (s3client.VersionsRequest{Bucket: target.Bucket}), true; isTruncated; {
		var page *s3client.VersionsPage
		if err := target.Retry(ctx, 0, func(ctx context.Context, client *s3client.Client) (err error) {
			page, err = client.ListVersions(ctx, request)
			return err
		}); err != nil {
			return err
		}
		for _, version := range page.Versions {
			listed = append(listed, s3client.DeleteTarget{Key: version.Key, VersionID: version.ID})
		}
		if isTruncated = page.IsTruncated; len(listed) >= maxListedDeleteCount || !isTruncated {
			batches := slices.Collect(slices.Chunk(listed, deleteBatchSize))
			if err := runConcurrently(ctx, deleteConcurrency, len(batches), func(ctx context.Context, batchIndex int) error {
				return target.Retry(ctx, batchIndex, func(ctx context.Context, client *s3client.Client) error {
					return convertDeleteFailures(client.DeleteObjectsIf(ctx, target.Bucket, batches[batchIndex]))
				})
			}); err != nil {
				return err
			}
			listed = listed[:0]
		}
		request.Advance(page)
	}
	return nil
}
