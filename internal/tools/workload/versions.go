package workload

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/system/timing"
	"shardwalk/internal/tools/history"
	"shardwalk/internal/tools/versionload"
)

const (
	versionClientCount, versionKeyCount = 8, 4
	versionRequestInterval              = 100 * time.Millisecond
	// One version in largeVersionOdds has largeVersionSize bytes, and so is stored in shard files.
	largeVersionOdds, largeVersionSize = 8, 600 << 10
)

// StartVersions creates a bucket with objects, enables its versioning, and sends it the requests of package versionload.
// finish stops them, reads and removes every version, and deletes the bucket.
func (w *Workload) StartVersions(ctx context.Context) (finish func() error, err error) {
	load := &versionload.Load{Bucket: w.bucket + "-versions", Recorder: &w.recorder}
	changeBucket := func(change func(*s3client.Client, context.Context, string) error) error {
		_, err := w.sendRequest(ctx, func(ctx context.Context, client *s3client.Client) error { return change(client, ctx, load.Bucket) })
		return err
	}
	if err := changeBucket((*s3client.Client).CreateBucket); err != nil {
		return nil, err
	}
	loader := w.newVersionClient(ctx, load, versionClientCount)
	for index := range versionKeyCount {
		load.Keys = append(load.Keys, fmt.Sprint("key/", index))
		if put := loader.Put(load.Keys[index], loader.NewContent(), ""); !put.Succeeded() {
			return nil, fmt.Errorf("%v: %s", &put, put.Error)
		}
	}
	if err := changeBucket((*s3client.Client).EnableVersioning); err != nil {
		return nil, err
	}
	running, stop := context.WithCancel(ctx)
	var clients sync.WaitGroup
	for index := range uint64(versionClientCount) {
		clients.Go(func() {
			for client := w.newVersionClient(ctx, load, index); timing.Sleep(running, time.Duration(client.Random.Int64N(int64(versionRequestInterval)))); {
				client.SendRandomRequest()
			}
		})
	}
	return func() error {
		stop()
		clients.Wait()
		loader.ReadAndRemoveAll()
		return changeBucket((*s3client.Client).DeleteBucket)
	}, nil
}

func (w *Workload) newVersionClient(ctx context.Context, load *versionload.Load, index uint64) *versionload.Client {
	var seed [32]byte
	binary.BigEndian.PutUint64(binary.BigEndian.AppendUint64(seed[:0], w.config.Seed)[8:16], index)
	source := rand.NewChaCha8(seed)
	random := rand.New(source)
	return &versionload.Client{
		Load: load, Random: random,
		Send: func(_ string, execute func(context.Context, *s3client.Client) error) (history.Request, error) {
			return w.sendRequest(ctx, execute)
		},
		NewContent: func() []byte {
			content := make([]byte, 16+random.IntN(1000))
			if random.IntN(largeVersionOdds) == 0 {
				content = make([]byte, largeVersionSize)
			}
			_, _ = source.Read(content) // It never fails.
			return content
		},
	}
}
