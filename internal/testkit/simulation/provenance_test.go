package simulation

import (
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
)

// An object is written and deleted during an upload of its key. Its tombstone is purged, and the nodes restart.
func TestUploadIsModifiedSinceAPurgedObject(t *testing.T) {
	t.Parallel()
	runScript(t, newPurgingScenario(), func(s *script) {
		ctx, gateway := context.Background(), s.getProcess(4).s3
		started, err := gateway.CreateMultipartUpload(ctx, copyBucket, scriptKey)
		s.requireNoError(err)
		part, err := gateway.UploadPart(ctx, started, 1, []byte("uploaded"))
		s.requireNoError(err)
		time.Sleep(5 * time.Second)
		_, err = gateway.PutObject(ctx, copyBucket, scriptKey, []byte("deleted"))
		s.requireNoError(err)
		deleted, err := gateway.HeadObject(ctx, copyBucket, scriptKey)
		s.requireNoError(err)
		s.requireNoError(gateway.DeleteObject(ctx, copyBucket, scriptKey))
		s.purgeTombstones()
		s.restartTogether(0, 1, 2, 3)
		s.waitUntilReady(s.machines...)
		_, err = gateway.CompleteMultipartUpload(ctx, started, []s3client.Part{part})
		s.requireNoError(err)

		header := http.Header{"If-Modified-Since": {deleted.Header.Get("Last-Modified")}}
		content, err := gateway.Fetch(ctx, s3client.Request{Method: http.MethodGet, Bucket: copyBucket, Key: scriptKey, Header: header})
		if string(content) != "uploaded" {
			s.test.Errorf("GET with If-Modified-Since of the deleted object returned content=%q, status=%d", content, s3client.GetStatusCode(err))
		}
	})
}

// A plain copy of a multipart object onto itself changes its ETag, but not its content.
func TestMultipartSelfCopyOutlastsAPlainOne(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		ctx, gateway := context.Background(), s.getProcess(4).s3
		original, err := gateway.CreateMultipartUpload(ctx, copyBucket, scriptKey)
		s.requireNoError(err)
		part, err := gateway.UploadPart(ctx, original, 1, []byte("content"))
		s.requireNoError(err)
		_, err = gateway.CompleteMultipartUpload(ctx, original, []s3client.Part{part})
		s.requireNoError(err)

		started, err := gateway.CreateMultipartUpload(ctx, copyBucket, scriptKey)
		s.requireNoError(err)
		document, err := gateway.Fetch(ctx, s3client.Request{
			Method: http.MethodPut, Bucket: copyBucket, Key: scriptKey, Query: url.Values{"uploadId": {started.ID}, "partNumber": {"1"}},
			Header: http.Header{"X-Amz-Copy-Source": {copyBucket + "/" + scriptKey}},
		})
		s.requireNoError(err)
		s.requireNoError(xml.Unmarshal(document, &part))
		_, err = gateway.CopyObjectWithoutMetadata(ctx, copyBucket, scriptKey, copyBucket, scriptKey)
		s.requireNoError(err)
		_, err = gateway.CompleteMultipartUpload(ctx, started, []s3client.Part{part})
		s.requireNoError(err)
	})
}

// The copy skips a failed write, which a reader finds and proposes again before the commits of the copy arrive.
func TestSelfCopyRestartsAfterAReproposal(t *testing.T) {
	t.Parallel()
	if err := copyBesideReproposal(t, func(c *client) bool { return c.putContent(scriptKey, []byte("failed")) }); err != nil {
		t.Error(err)
	}
	if err := copyBesideReproposal(t, func(c *client) bool { return c.deleteObject(scriptKey) }); err != nil {
		t.Error("after a failed delete:", err)
	}
}

func copyBesideReproposal(t *testing.T, failedWrite func(*client) bool) (failure error) {
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		rules := s.delayWrite(failedWrite)
		holdCopy := matchRequestsFrom(rpctest.Hold, diskapi.Commit.ID, 4)
		s.setRules(append(rules, holdCopy, matchRequestsTo(rpctest.Drop, diskapi.InspectKey.ID, 3))...)
		s.tolerant.timeout = time.Minute
		var copied history.Operation
		waitForCopy := startTask(func() bool {
			copied = s.tolerant.copyFrom(scriptKey, mainBucket, scriptKey)
			return copied.Succeeded()
		})
		time.Sleep(2400 * time.Millisecond)
		s.setRules(holdCopy, matchRequestsTo(rpctest.Drop, diskapi.Read.ID, 0))
		time.Sleep(10 * time.Millisecond)
		s.newStrictClient(s.machines[2]).getObject(scriptKey)
		if s.setRules(); !waitForCopy() {
			failure = fmt.Errorf("all disks are online, and the copy failed: %s", copied.Error)
		}
	})
	return failure
}
