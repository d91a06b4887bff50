package workload

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
)

// contendedKeyCount keys receive the conditional writes. They are few, so that those writes race.
const contendedKeyCount = 4

// conditionalClient reads and writes the contended keys. Half of its conditions come from an earlier read.
type conditionalClient struct {
	*actor
	// knownValues has the last value that the client has read of each key.
	knownValues map[string]history.Value
}

// conditionalWrite is the last request of a conditional write, ready to be sent.
type conditionalWrite struct {
	operation *history.Operation
	send      sendFunc
	// copySourceKey is set for a copy, and upload for a completion.
	copySourceKey string
	upload        *s3client.Upload
}

func (a *actor) runConditionalWrites(ctx context.Context) {
	client := conditionalClient{actor: a, knownValues: map[string]history.Value{}}
	a.runWriter(ctx, func(ctx context.Context) {
		_ = client.sendRandomRequest(ctx) // The history has the error.
	})
}

func (c *conditionalClient) sendRandomRequest(ctx context.Context) error {
	index := c.random.IntN(contendedKeyCount)
	key := fmt.Sprintf("%scontended-%d", getDirectory(index*c.config.StableKeyCount/contendedKeyCount), index)
	switch draw := c.random.IntN(20); {
	case draw == 0:
		return c.putObject(ctx, c.bucket, key, smallBodySize)
	case draw == 1:
		return c.deleteObject(ctx, c.bucket, key)
	case draw < 8:
		return c.sendRace(ctx, key)
	case draw < 14:
		if err := c.readValue(ctx, key); err != nil {
			return err
		}
	}
	write, err := c.prepareConditionalWrite(ctx, key)
	if err != nil {
		return err
	}
	return c.sendConditionalWrite(ctx, write)
}

func (c *conditionalClient) readValue(ctx context.Context, key string) error {
	operation, send := c.prepareHead(key)
	err := c.sendOperation(ctx, operation, send)
	if err == nil {
		c.knownValues[key] = operation.Value
	}
	return err
}

// sendRace sends two writes of key at once, under the same condition.
func (c *conditionalClient) sendRace(ctx context.Context, key string) error {
	if err := c.readValue(ctx, key); err != nil {
		return err
	}
	var race errgroup.Group
	var writes [2]conditionalWrite
	for index := range writes {
		var err error
		if writes[index], err = c.prepareConditionalWrite(ctx, key); err != nil {
			return err
		}
	}
	for _, write := range writes {
		race.Go(func() error { return c.sendConditionalWrite(ctx, write) })
	}
	return race.Wait()
}

// prepareConditionalWrite returns a write of a random kind, on the condition that key has its known value.
func (c *conditionalClient) prepareConditionalWrite(ctx context.Context, key string) (write conditionalWrite, err error) {
	source := c.knownValues[key]
	condition := s3client.Condition{ETag: source.ETag, IsAbsent: source.IsAbsent()}
	switch draw := c.random.IntN(10); {
	case draw < 2 && !source.IsAbsent():
		write.operation = &history.Operation{Kind: history.Delete, Method: "DeleteObject", Bucket: c.bucket, Key: key}
		write.send = func(ctx context.Context, client *s3client.Client) error {
			return client.DeleteObjectIf(ctx, c.bucket, key, condition)
		}
	case draw == 2 && !source.IsAbsent():
		write.operation, write.send = c.prepareBatchDelete(s3client.DeleteTarget{Key: key, ETag: source.ETag})
	case draw == 3:
		sourceKey := c.newSourceKey()
		copied, putSource := c.preparePutObject(c.bucket, sourceKey, smallBodySize)
		write.operation, write.send = preparePut("CopyObject", c.bucket, key, copied.Value, func(ctx context.Context, client *s3client.Client) (string, error) {
			return client.CopyObjectWithoutMetadataIf(ctx, c.bucket, key, c.bucket, sourceKey, condition)
		})
		write.copySourceKey, err = sourceKey, c.sendOperation(ctx, copied, putSource)
	case draw == 4:
		write.upload = new(s3client.Upload)
		write.operation, write.send, err = c.prepareCompletionIf(ctx, key, smallBodySize, condition, write.upload)
	default:
		write.operation, write.send = c.preparePutObjectIf(c.bucket, key, smallBodySize, condition)
	}
	if err == nil {
		write.operation.Source = &source
	}
	return write, err
}

// sendConditionalWrite records a rejection as an answer, not as a failure. It then removes what the write has left.
func (w *Workload) sendConditionalWrite(ctx context.Context, write conditionalWrite) error {
	err := w.sendOperation(ctx, write.operation, func(ctx context.Context, client *s3client.Client) error {
		err := write.send(ctx, client)
		if write.operation.Rejection = s3client.GetRejectionStatus(s3client.GetErrorCode(err)); write.operation.Rejection != 0 {
			return nil
		}
		return err
	})
	if err == nil && write.copySourceKey != "" {
		return w.deleteObject(ctx, w.bucket, write.copySourceKey)
	} else if write.upload != nil && write.operation.Rejection != 0 {
		_, err = w.sendRequest(ctx, func(ctx context.Context, client *s3client.Client) error {
			return client.AbortMultipartUpload(ctx, *write.upload)
		})
	}
	return err
}
