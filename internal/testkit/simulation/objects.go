package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
)

func (c *client) recordWrite(kind history.Kind, method, key string, value history.Value, request history.Request, err error) {
	c.recordOperation(history.Operation{Kind: kind, Method: method, Key: key, Value: value}, request, err)
}

// recordOperation records and returns a write of the main bucket, with the outcome request and err.
func (c *client) recordOperation(operation history.Operation, request history.Request, err error) history.Operation {
	operation.Request, operation.Bucket, operation.Unsent = request, mainBucket, errors.Is(err, errGatewayDown)
	c.recorder.AddOperation(operation)
	return operation
}

// sendWrite sends and records a write. It reports whether the write was acknowledged.
func (c *client) sendWrite(kind history.Kind, method, key string, value history.Value, execute func(context.Context, *process) error) bool {
	request, err := c.send(c.drawGateway(), fmt.Sprintf("%s %q %v", method, key, value), execute)
	c.recordWrite(kind, method, key, value, request, err)
	return err == nil
}

// sendRead sends and records a request that returns the value of key.
func (c *client) sendRead(method, key string, execute func(context.Context, *process) (history.Value, error)) history.Operation {
	operation := history.Operation{Kind: history.Read, Method: method, Bucket: mainBucket, Key: key, IsRewrite: method == getCopyMethod(mainBucket, key)}
	operation.Request, _ = c.send(c.drawGateway(), fmt.Sprintf("%s %q", method, key), func(ctx context.Context, gateway *process) (err error) {
		operation.Value, err = execute(ctx, gateway)
		return err
	})
	c.recorder.AddOperation(operation)
	return operation
}

func (c *client) putObject(key string) bool { return c.putContent(key, c.newContent()) }

func (c *client) putContent(key string, content []byte) bool {
	value := describeContent(content, false)
	c.registerContent(content, value)
	return c.sendWrite(history.Put, "PUT", key, value, func(ctx context.Context, gateway *process) error {
		_, err := gateway.s3.PutObject(ctx, mainBucket, key, content)
		return err
	})
}

func (c *client) deleteObject(key string) bool {
	return c.sendWrite(history.Delete, "DELETE", key, history.Value{}, func(ctx context.Context, gateway *process) error {
		return gateway.s3.DeleteObject(ctx, mainBucket, key)
	})
}

func (c *client) deleteObjects(keys ...string) {
	slices.Sort(keys)
	keys = slices.Compact(keys)
	var failures []s3client.DeleteFailure
	request, err := c.send(c.drawGateway(), fmt.Sprintf("DeleteObjects %q", keys), func(ctx context.Context, gateway *process) (err error) {
		failures, err = gateway.s3.DeleteObjects(ctx, mainBucket, keys)
		return err
	})
	for _, key := range keys {
		outcome := request
		if index := slices.IndexFunc(failures, func(failure s3client.DeleteFailure) bool { return failure.Key == key }); index >= 0 {
			outcome.Error = failures[index].Code
		}
		c.recordWrite(history.Delete, "DeleteObjects", key, history.Value{}, outcome, err)
	}
}

func (c *client) getObject(key string) history.Value { return c.getObjectSlowly(key, nil) }

// getObjectSlowly calls stall, unless it is nil, between the header of the response and its body.
func (c *client) getObjectSlowly(key string, stall func()) history.Value {
	return c.sendRead("GET", key, func(ctx context.Context, gateway *process) (history.Value, error) {
		return c.readValueSlowly(ctx, gateway, mainBucket, key, stall)
	}).Value
}

// overwriteDuringRead stalls the read of an object of several stripes while that object is replaced.
func (c *client) overwriteDuringRead(key string) {
	if c.drawLarge(1, 50) {
		c.putContent(key, c.newStripedContent())
	}
	reader := *c
	reader.timeout = time.Minute
	reader.getObjectSlowly(key, func() {
		pick(c.random, c.putObject, c.deleteObject)(key)
		time.Sleep(drawInterval(c.random, 3*c.cluster.scenario.requestInterval))
	})
}

func (c *client) readValue(ctx context.Context, gateway *process, bucketName, key string) (history.Value, error) {
	return c.readValueSlowly(ctx, gateway, bucketName, key, nil)
}

// readValueSlowly reads an object, and fails the test if its bytes do not match its description.
func (c *client) readValueSlowly(ctx context.Context, gateway *process, bucketName, key string, stall func()) (history.Value, error) {
	body, info, err := gateway.s3.OpenObject(ctx, bucketName, key)
	if err != nil {
		return history.Value{}, ignoreNoSuchKey(err)
	}
	defer body.Close()
	if stall != nil {
		stall()
	}
	content := bytes.NewBuffer(make([]byte, 0, info.Size+bytes.MinRead))
	if _, err := io.Copy(content, body); err != nil {
		return history.Value{}, err
	}
	expected, actual := c.resolveValue(info.ETag, info.Size), describeContent(content.Bytes(), false)
	if c.resolveValue(actual.ETag, actual.Size) != expected && describeContent(content.Bytes(), true) != expected {
		c.cluster.test.Errorf("G1: the body of %s/%s has %v, expected %v", bucketName, key, actual, expected)
	}
	return expected, nil
}

func ignoreNoSuchKey(err error) error {
	if s3client.GetErrorCode(err) == "NoSuchKey" {
		return nil
	}
	return err
}

// putCopySource stores an object that no other client uses. Its key in copyBucket is its ETag.
func (c *client) putCopySource() (value history.Value, isStored bool) {
	content := c.newContent()
	value = describeContent(content, false)
	c.registerContent(content, value)
	_, err := c.send(c.drawGateway(), "PUT the source of a copy", func(ctx context.Context, gateway *process) error {
		_, err := gateway.s3.PutObject(ctx, copyBucket, value.ETag, content)
		return err
	})
	return value, err == nil
}

// copyNewObject writes key by a copy of a new object.
func (c *client) copyNewObject(key string) {
	if value, isStored := c.putCopySource(); isStored {
		c.sendWrite(history.Put, "CopyObject", key, value, func(ctx context.Context, gateway *process) error {
			_, err := gateway.s3.CopyObject(ctx, mainBucket, key, copyBucket, value.ETag)
			return err
		})
	}
}

// copyToNewKey copies key, which other clients overwrite meanwhile, and requires the copy to have the reported content.
func (c *client) copyToNewKey(key string) {
	destination := fmt.Sprint("copy-", c.contentCount.Add(1))
	copied := c.copyFrom(key, copyBucket, destination)
	if !copied.Succeeded() {
		return
	}
	_, _ = c.send(c.drawGateway(), "GET "+destination, func(ctx context.Context, gateway *process) error {
		actual, err := c.readValue(ctx, gateway, copyBucket, destination)
		if err == nil && actual != copied.Value {
			c.cluster.test.Errorf("G1: the copy %s of %q has %v, expected %v", destination, key, actual, copied.Value)
		}
		return err
	})
}

func getCopyMethod(destinationBucket, destinationKey string) string {
	return fmt.Sprintf("CopyObject to %s/%s from", destinationBucket, destinationKey)
}

// copyFrom copies key with new metadata, and records that as a read of key. A copy onto itself must leave the value
// as it is, also if it fails.
func (c *client) copyFrom(key, destinationBucket, destinationKey string) history.Operation {
	return c.sendRead(getCopyMethod(destinationBucket, destinationKey), key, func(ctx context.Context, gateway *process) (history.Value, error) {
		etag, err := gateway.s3.CopyObjectWithoutMetadata(ctx, destinationBucket, destinationKey, mainBucket, key)
		if err != nil {
			return history.Value{}, ignoreNoSuchKey(err)
		}
		written, isKnown := c.valuesByDigest.Load(etag)
		if !isKnown {
			c.cluster.test.Errorf("G1: a copy of %q has the ETag %s, which no write had", key, etag)
			return history.Value{}, errors.New("unknown content")
		}
		return written.(history.Value), nil
	})
}
