package simulation

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
)

// precondition is a state of a key that a client has read, and under which it then writes. The zero value is an absent key.
type precondition struct {
	etag  string
	value history.Value
}

func (p precondition) getCondition() s3client.Condition {
	return s3client.Condition{ETag: p.etag, IsAbsent: p.etag == ""}
}

// listConditionalKinds returns the conditional requests. Most of them first read their key.
func listConditionalKinds() []requestKind {
	newKind := func(name string, write func(*client, string, precondition) history.Operation) requestKind {
		return requestKind{name, func(c *client) { key := c.drawKey(); write(c, key, c.readPrecondition(key)) }}
	}
	return []requestKind{
		{"create", func(c *client) { c.putObjectIf(c.drawKey(), precondition{}) }},
		newKind("put-if", (*client).putObjectIf),
		newKind("put-if", (*client).putObjectIf),
		newKind("delete-if", (*client).deleteObjectIf),
		newKind("delete-objects-if", (*client).deleteInBatchIf),
		newKind("copy-if", (*client).copyNewObjectIf),
		newKind("self-copy-if", (*client).copyOntoItselfIf),
		{"complete-if", func(c *client) {
			if started := c.startUpload(c.drawKey()); started != nil {
				c.completeUploadIf(started, c.readPrecondition(started.Key))
			}
		}},
	}
}

// addConditionalWrites makes over half of the requests conditional writes of a few keys.
func (s *scenario) addConditionalWrites() {
	s.focusRequests("delete", "self-copy", "list")
	s.requests, s.hotKeyCount = append(s.requests, listConditionalKinds()...), min(s.hotKeyCount, 3)
}

// readPrecondition returns the state of key, or an absent key if the read fails.
func (c *client) readPrecondition(key string) (read precondition) {
	operation := c.sendRead("HEAD", key, func(ctx context.Context, gateway *process) (history.Value, error) {
		info, err := gateway.s3.HeadObject(ctx, mainBucket, key)
		if s3client.IsNotFound(err) {
			return history.Value{}, nil
		}
		read = precondition{info.ETag, c.resolveValue(info.ETag, info.Size)}
		return read.value, err
	})
	if !operation.Succeeded() {
		return precondition{}
	}
	return read
}

// sendConditionalWrite sends and records a write. A rejection is no failure.
func (c *client) sendConditionalWrite(operation history.Operation, source precondition, execute func(context.Context, *process) error) history.Operation {
	description := fmt.Sprintf("%s %q %v if %v", operation.Method, operation.Key, operation.Value, source.value)
	request, err := c.send(c.drawGateway(), description, func(ctx context.Context, gateway *process) error {
		err := execute(ctx, gateway)
		if operation.Rejection = s3client.GetRejectionStatus(s3client.GetErrorCode(err)); operation.Rejection != 0 {
			return nil
		}
		return err
	})
	// A copy onto itself may change the ETag of a value, so its 412 shows nothing about the value.
	_, hasCopyInParts := c.keysCopiedInParts.Load(operation.Key)
	if err != nil {
		operation.Rejection = 0
	} else if operation.Rejection == http.StatusPreconditionFailed && source.etag != "" && (hasCopyInParts || strings.Contains(source.etag, "-")) {
		operation.Rejection = http.StatusConflict
	}
	operation.Source = &source.value
	return c.recordOperation(operation, request, err)
}

func (c *client) putObjectIf(key string, source precondition) history.Operation {
	return c.putContentIf(key, c.newContent(), source)
}

func (c *client) putContentIf(key string, content []byte, source precondition) history.Operation {
	value := describeContent(content, false)
	c.registerContent(content, value)
	return c.sendConditionalWrite(history.Operation{Kind: history.Put, Method: "PUT", Key: key, Value: value}, source, func(ctx context.Context, gateway *process) error {
		_, err := gateway.s3.PutObjectIf(ctx, mainBucket, key, content, source.getCondition())
		return err
	})
}

// deleteObjectIf sends nothing for an absent source, and neither do deleteInBatchIf and copyOntoItselfIf.
func (c *client) deleteObjectIf(key string, source precondition) history.Operation {
	if source.etag == "" {
		return history.Operation{Unsent: true}
	}
	return c.sendConditionalWrite(history.Operation{Kind: history.Delete, Method: "DELETE", Key: key}, source, func(ctx context.Context, gateway *process) error {
		return gateway.s3.DeleteObjectIf(ctx, mainBucket, key, source.getCondition())
	})
}

func (c *client) deleteInBatchIf(key string, source precondition) history.Operation {
	if source.etag == "" {
		return history.Operation{Unsent: true}
	}
	return c.sendConditionalWrite(history.Operation{Kind: history.Delete, Method: "DeleteObjects", Key: key}, source, func(ctx context.Context, gateway *process) error {
		return gateway.s3.DeleteObjectInBatch(ctx, mainBucket, s3client.DeleteTarget{Key: key, ETag: source.etag})
	})
}

func (c *client) copyNewObjectIf(key string, source precondition) history.Operation {
	value, isStored := c.putCopySource()
	if !isStored {
		return history.Operation{Unsent: true}
	}
	return c.sendConditionalWrite(history.Operation{Kind: history.Put, Method: "CopyObject", Key: key, Value: value}, source, func(ctx context.Context, gateway *process) error {
		_, err := gateway.s3.CopyObjectWithoutMetadataIf(ctx, mainBucket, key, copyBucket, value.ETag, source.getCondition())
		return err
	})
}

// copyOntoItselfIf records a success as a read of source, which the copy must leave as it is.
func (c *client) copyOntoItselfIf(key string, source precondition) history.Operation {
	if source.etag == "" {
		return history.Operation{Unsent: true}
	}
	return c.sendRead(getCopyMethod(mainBucket, key), key, func(ctx context.Context, gateway *process) (history.Value, error) {
		etag, err := gateway.s3.CopyObjectWithoutMetadataIf(ctx, mainBucket, key, mainBucket, key, source.getCondition())
		if actual := c.resolveValue(etag, source.value.Size); err == nil && actual != source.value {
			c.cluster.test.Errorf("G1: a copy of %q under the condition %v has copied %v", key, source.value, actual)
			err = errors.New("wrong source")
		}
		return source.value, err
	})
}

func (c *client) completeUploadIf(started *upload, source precondition) history.Operation {
	operation := history.Operation{Kind: history.Put, Method: "CompleteUpload", Key: started.Key, Value: started.value}
	return c.sendConditionalWrite(operation, source, func(ctx context.Context, gateway *process) error {
		_, err := gateway.s3.CompleteMultipartUploadIf(ctx, started.Upload, started.parts, source.getCondition())
		c.checkUploadError(started, err)
		return err
	})
}

// addConditionalCounts adds the outcomes of a schedule's conditional writes to its coverage.
func addConditionalCounts(counts map[string]int, report *history.Report) {
	if tally := report.ConditionalWrites; tally != (history.ConditionalTally{}) {
		counts["conditional-applied"], counts["conditional-mismatched"] = tally.Applied, tally.Mismatched
		counts["conditional-conflicted"], counts["conditional-failed"] = tally.Conflicted, tally.Failed
	}
}
