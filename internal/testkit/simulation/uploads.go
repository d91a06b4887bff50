package simulation

import (
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/object"
	"shardwalk/internal/tools/history"
)

// maxIdleUploads bounds the uploads that stay open until the end of a schedule.
const maxIdleUploads = 3

// upload is a multipart upload whose parts have all been acknowledged.
type upload struct {
	s3client.Upload
	parts []s3client.Part
	value history.Value
	// skippedBefore and skippedAfter are cluster.skippedTime before and after the request that created it.
	skippedBefore, skippedAfter time.Duration
}

// idleUploads holds the uploads that must outlast every fault, unless they expire.
type idleUploads struct {
	mutex   sync.Mutex // guards uploads while clients run
	uploads []*upload
}

func (u *idleUploads) tryAdd(added *upload) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if len(u.uploads) == maxIdleUploads {
		return false
	}
	u.uploads = append(u.uploads, added)
	return true
}

// uploadObject runs a multipart upload. Only the completion is a write of the key.
func (c *client) uploadObject(key string) {
	if started := c.startUpload(key); started != nil {
		c.completeUpload(started)
	}
}

// abandonUpload starts an upload, and leaves it open or aborts it.
func (c *client) abandonUpload(key string) {
	started := c.startUpload(key)
	if started == nil || c.random.IntN(2) == 0 && c.idleUploads.tryAdd(started) {
		return
	}
	err := c.sendUploadRequest(started, "AbortUpload", func(ctx context.Context, gateway *process) error {
		return gateway.s3.AbortMultipartUpload(ctx, started.Upload)
	})
	if err == nil {
		c.requireUploadEnded(started)
	}
}

// copyOntoItselfInParts is how clients copy a large object. It is not recorded, since it must leave the value as it is.
func (c *client) copyOntoItselfInParts(key string) {
	c.keysCopiedInParts.Store(key, nil)
	_, _ = c.send(c.drawGateway(), fmt.Sprintf("multipart copy of %q onto itself", key), func(ctx context.Context, gateway *process) error {
		started, err := gateway.s3.CreateMultipartUpload(ctx, mainBucket, key)
		if err != nil {
			return err
		}
		document, err := gateway.s3.Fetch(ctx, s3client.Request{
			Method: http.MethodPut, Bucket: mainBucket, Key: key, Query: url.Values{"uploadId": {started.ID}, "partNumber": {"1"}},
			Header: http.Header{"X-Amz-Copy-Source": {mainBucket + "/" + key}},
		})
		part := s3client.Part{PartNumber: 1}
		if err := cmp.Or(err, xml.Unmarshal(document, &part)); err != nil {
			return err
		}
		c.registerSinglePartCopy(strings.Trim(part.ETag, `"`))
		_, err = gateway.s3.CompleteMultipartUpload(ctx, started, []s3client.Part{part})
		return err
	})
}

// startUpload sends each request to another gateway, and replaces some parts. It returns nil if a request fails.
func (c *client) startUpload(key string) *upload {
	contents := [][]byte{c.newContent()}
	for c.drawLarge(2, 60) {
		contents = slices.Insert(contents, 0, c.newContentOfSize(object.MinPartSize+c.random.IntN(400)))
	}
	started := &upload{value: describeParts(contents...), skippedBefore: c.cluster.getSkippedTime(), parts: make([]s3client.Part, len(contents))}
	c.registerContent(slices.Concat(contents...), started.value)
	_, err := c.send(c.drawGateway(), "CreateUpload "+key, func(ctx context.Context, gateway *process) (err error) {
		started.Upload, err = gateway.s3.CreateMultipartUpload(ctx, mainBucket, key)
		return err
	})
	started.skippedAfter = c.cluster.getSkippedTime()
	for _, index := range c.random.Perm(len(contents)) {
		if err == nil && !c.isStrict && c.random.IntN(4) == 0 {
			err = c.uploadPart(started, index, c.newContent())
		}
		if err == nil {
			err = c.uploadPart(started, index, contents[index])
		}
	}
	if err != nil {
		return nil
	}
	return started
}

func (c *client) uploadPart(started *upload, index int, content []byte) error {
	return c.sendUploadRequest(started, fmt.Sprint("UploadPart ", index+1), func(ctx context.Context, gateway *process) (err error) {
		started.parts[index], err = gateway.s3.UploadPart(ctx, started.Upload, index+1, content)
		return err
	})
}

func (c *client) sendUploadRequest(started *upload, method string, execute func(context.Context, *process) error) error {
	_, err := c.send(c.drawGateway(), fmt.Sprintf("%s %q %s", method, started.Key, started.ID), execute)
	c.checkUploadError(started, err)
	return err
}

func (c *client) completeUpload(started *upload) {
	c.sendWrite(history.Put, "CompleteUpload", started.Key, started.value, func(ctx context.Context, gateway *process) error {
		_, err := gateway.s3.CompleteMultipartUpload(ctx, started.Upload, started.parts)
		c.checkUploadError(started, err)
		return err
	})
}

// hasLifetimePassed reports whether an upload's lifetime has been skipped since cluster.skippedTime was skippedTime.
func (w *workload) hasLifetimePassed(skippedTime time.Duration) bool {
	return w.cluster.getSkippedTime()-skippedTime > w.cluster.scenario.settings.Maintenance.UploadLifetime
}

func (c *client) checkUploadError(started *upload, err error) {
	if code := s3client.GetErrorCode(err); (code == "NoSuchUpload" || code == "InvalidPart") && !c.hasLifetimePassed(started.skippedBefore) {
		c.cluster.test.Errorf("G1: upload %s of %q or an acknowledged part of it is gone: %v", started.ID, started.Key, err)
	}
}

// requireUploadEnded sends a completion that must be refused. It is not recorded, so no read may return its value.
func (c *client) requireUploadEnded(ended *upload) {
	_, _ = c.send(c.drawGateway(), "CompleteUpload after the end of "+ended.ID, func(ctx context.Context, gateway *process) error {
		_, err := gateway.s3.CompleteMultipartUpload(ctx, ended.Upload, ended.parts)
		if err == nil {
			c.cluster.test.Errorf("upload %s of %q was completed after its abort or expiry", ended.ID, ended.Key)
		}
		if s3client.GetErrorCode(err) == "NoSuchUpload" {
			return nil
		}
		return err
	})
}

// expireUploads runs the periodic task of a node now. Its interval is longer than a schedule.
func (c *cluster) expireUploads(m *machine) {
	if running := m.process.Load(); running != nil {
		for _, id := range c.layout.GetDisks(m.index) {
			err := running.Objects.ExpireUploads(running.lifetime, id.Set)
			c.trace.addEvent("node %d expired the uploads of set %d: error=%v", m.index, id.Set, err)
		}
	}
}
