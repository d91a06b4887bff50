package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/s3/s3client"
)

const (
	largeObjectKey = "large-object"
	// largeObjectRepeatCount is how often the large object is written and read.
	largeObjectRepeatCount = 3
	// patternBytes is prime, so that a misplaced shard block changes the content.
	patternBytes = 4_194_301
)

// runLoop runs a closed loop with the scenario's concurrency and, unless it has a request count, duration.
func (r *scenarioRun) runLoop(ctx context.Context, loop closedLoop) (*Result, error) {
	if loop.concurrency == 0 {
		loop.concurrency = r.Concurrency
	}
	if loop.requestCount == 0 {
		loop.duration = r.getDuration()
	}
	return r.addResult(loop.run(ctx, r.target, r.dataset))
}

// checkPage fetches one page and passes it to check.
func (r *scenarioRun) checkPage(ctx context.Context, client *s3client.Client, request s3client.ListRequest, check func(*s3client.ListPage) error) (byteCount int, err error) {
	request.Bucket, request.ForceWalk = r.target.Bucket, request.ForceWalk || r.Wave.ForceWalk
	page, err := client.ListObjects(ctx, request)
	if err != nil {
		return 0, err
	}
	defer page.Release()
	return page.WireBytes, check(page)
}

// compareWithTenth runs measureRun on a temporary bucket a tenth the size of
// the loaded one and then on that one, and adds the ratios of their costs.
func (r *scenarioRun) compareWithTenth(ctx context.Context, measureRun func(run *scenarioRun, name string) (*Result, error)) error {
	return r.useTemporaryBucket(ctx, max(r.dataset.ObjectCount/10, 1), func(tenth *scenarioRun) error {
		if err := tenth.load(ctx); err != nil {
			return err
		}
		small, err := measureRun(tenth, "tenth")
		if err != nil {
			return err
		}
		full, err := measureRun(r, "full")
		if err == nil {
			r.report.addRatio(full, small, p50Measure, serverCPUMeasure, scannedRecordsMeasure)
		}
		return err
	})
}

// runAmplification has no writers, whose CPU would be counted against the pages.
func runAmplification(ctx context.Context, run *scenarioRun) error {
	run.Wave.WritesPerSecond = 0
	first, err := run.repeatPage(ctx, "first page", 0)
	if err != nil {
		return err
	}
	last, err := run.repeatPage(ctx, "last page", max(run.dataset.ObjectCount-keysPerPage, 0))
	if err != nil {
		return err
	}
	run.report.addRatio(last, first, p50Measure, serverCPUMeasure, scannedRecordsMeasure)
	run.Wave.Duration = 0 // A loop would spread the cold walks over more passes of the smaller bucket.
	return run.compareWithTenth(ctx, func(run *scenarioRun, name string) (*Result, error) { return run.runWave(ctx, name, nil) })
}

// repeatPage asks, one request at a time, for a fresh walk of the page that begins at startIndex.
func (r *scenarioRun) repeatPage(ctx context.Context, name string, startIndex int) (*Result, error) {
	request, ledger := s3client.ListRequest{ForceWalk: true}, newLedger(r.dataset)
	if startIndex > 0 {
		request.StartAfter = r.dataset.getKey(startIndex - 1)
	}
	return r.runLoop(ctx, closedLoop{name: name, concurrency: 1, send: func(ctx context.Context, client *s3client.Client, _ int) (int, error) {
		return r.checkPage(ctx, client, request, func(page *s3client.ListPage) (err error) {
			checker := newPassChecker(ledger, startIndex, func(violation *ViolationError) { err = violation })
			if checker.checkPage(page.Objects) && !page.IsTruncated {
				checker.finish()
			}
			return err
		})
	}})
}

func runRootListing(ctx context.Context, run *scenarioRun) error {
	return run.compareWithTenth(ctx, func(run *scenarioRun, name string) (*Result, error) {
		projects := run.dataset.listProjects()
		return run.runLoop(ctx, closedLoop{name: name, concurrency: 1, send: func(ctx context.Context, client *s3client.Client, _ int) (int, error) {
			return run.checkPage(ctx, client, s3client.ListRequest{Delimiter: "/"}, func(page *s3client.ListPage) error {
				directories := slices.DeleteFunc(page.CommonPrefixes, func(directory []byte) bool { return string(directory) == ImportPrefix })
				if !slices.EqualFunc(directories, projects, func(actual []byte, expected string) bool { return string(actual) == expected }) {
					return newViolation(MissingKey, "the root listing has prefixes %q, expected %q", directories, projects)
				}
				return nil
			})
		}})
	})
}

func runDirectories(ctx context.Context, run *scenarioRun) error {
	_, err := run.runWave(ctx, "directory walk", func(options *WaveOptions) { options.API, options.Duration = APIDirectories, run.getDuration() })
	if err != nil {
		return err
	}
	_, err = run.runLoop(ctx, closedLoop{
		name: "max-keys=1", concurrency: run.Wave.ListerCount, writesPerSecond: run.Wave.WritesPerSecond,
		send: func(ctx context.Context, client *s3client.Client, _ int) (int, error) {
			leaf := run.dataset.leaves[rand.IntN(len(run.dataset.leaves))]
			expected := run.dataset.getKey(leaf.firstIndex)
			return run.checkPage(ctx, client, s3client.ListRequest{Prefix: leaf.directory, Delimiter: "/", MaxKeys: 1}, func(page *s3client.ListPage) error {
				if len(page.Objects) != 1 || string(page.Objects[0].Key) != expected {
					return newViolation(MissingKey, "a listing of %q with max-keys=1 returned %d keys and not just %q", leaf.directory, len(page.Objects), expected)
				}
				return nil
			})
		},
	})
	return err
}

// objectRequest sends one request for an object of the dataset and returns the payload bytes that it moved.
type objectRequest func(ctx context.Context, client *s3client.Client, bucket string, object keyCursor) (int, error)

func runSmallObjects(ctx context.Context, run *scenarioRun) error {
	return run.useTemporaryBucket(ctx, run.ObjectCount, func(run *scenarioRun) error {
		for _, phase := range []struct {
			name string
			send objectRequest
		}{{"PUT", putDatasetObject}, {"GET", getDatasetObject}, {"HEAD", headDatasetObject}, {"DELETE", deleteDatasetObject}} {
			if _, err := run.sendToEachKey(ctx, phase.name, phase.send); err != nil {
				return err
			}
		}
		return nil
	})
}

// sendToEachKey measures one request for each object of the dataset.
func (r *scenarioRun) sendToEachKey(ctx context.Context, name string, send objectRequest) (*Result, error) {
	order := newLoadOrder(r.dataset, ClientShare{})
	return r.runLoop(ctx, closedLoop{name: name, requestCount: order.count, send: func(ctx context.Context, client *s3client.Client, index int) (int, error) {
		object := r.dataset.newCursor(order.getKeyIndex(index))
		byteCount, err := send(ctx, client, r.target.Bucket, object)
		if s3client.IsNotFound(err) {
			err = newViolation(MissingKey, "%s of %q: %v", name, object.key, err)
		}
		return byteCount, err
	}})
}

func getDatasetObject(ctx context.Context, client *s3client.Client, bucket string, object keyCursor) (int, error) {
	body, _, err := client.GetObject(ctx, bucket, string(object.key))
	if err == nil && !bytes.Equal(body, object.dataset.contents.getBody(object.content)) {
		err = newViolation(WrongContent, "GET of %q returned %d bytes that differ from the %d written", object.key, len(body), object.size)
	}
	return len(body), err
}

func headDatasetObject(ctx context.Context, client *s3client.Client, bucket string, object keyCursor) (int, error) {
	info, err := client.HeadObject(ctx, bucket, string(object.key))
	if etag := object.dataset.contents.getETag(object.content); err == nil && (info.Size != int64(object.size) || info.ETag != etag.String()) {
		err = newViolation(WrongContent, "HEAD of %q returned size %d and ETag %s, expected %d and %s", object.key, info.Size, info.ETag, object.size, etag)
	}
	return 0, err
}

func deleteDatasetObject(ctx context.Context, client *s3client.Client, bucket string, object keyCursor) (int, error) {
	return 0, client.DeleteObject(ctx, bucket, string(object.key))
}

// patternReader repeats pattern without end.
type patternReader struct {
	pattern []byte
	offset  int
}

func (r *patternReader) Read(buffer []byte) (int, error) {
	count := copy(buffer, r.pattern[r.offset:])
	r.offset = (r.offset + count) % len(r.pattern)
	return count, nil
}

func hashStream(stream io.Reader) (hash uint64, size int64, err error) {
	hasher := xxh3.New()
	size, err = io.CopyBuffer(hasher, stream, make([]byte, 1<<20))
	return hasher.Sum64(), size, err
}

func runLargeObject(ctx context.Context, run *scenarioRun) error {
	size, pattern := run.LargeObjectBytes, make([]byte, patternBytes)
	if size < 1 {
		return fmt.Errorf("large object size %d must be at least 1", size)
	}
	_, _ = newRandomReader(NewSeed()).Read(pattern) // ChaCha8 never fails.
	openContent := func() io.Reader { return io.LimitReader(&patternReader{pattern: pattern}, size) }
	expectedHash, _, _ := hashStream(openContent())
	return run.useTemporaryBucket(ctx, 1, func(run *scenarioRun) error {
		_, err := run.runLoop(ctx, closedLoop{name: "PUT", concurrency: 1, requestCount: largeObjectRepeatCount, send: func(ctx context.Context, client *s3client.Client, _ int) (int, error) {
			_, err := client.PutObjectStream(ctx, run.target.Bucket, largeObjectKey, openContent(), size)
			return int(size), err
		}})
		if err != nil {
			return err
		}
		_, err = run.runLoop(ctx, closedLoop{name: "GET", concurrency: 1, requestCount: largeObjectRepeatCount, send: func(ctx context.Context, client *s3client.Client, _ int) (int, error) {
			body, _, err := client.OpenObject(ctx, run.target.Bucket, largeObjectKey)
			if err != nil {
				return 0, err
			}
			defer body.Close()
			hash, actualSize, err := hashStream(body)
			if err == nil && hash != expectedHash {
				err = newViolation(WrongContent, "GET returned %d bytes that differ from the %d written", actualSize, size)
			}
			return int(actualSize), err
		}})
		return err
	})
}
