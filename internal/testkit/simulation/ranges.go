package simulation

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/object"
	"shardwalk/internal/tools/history"
)

// addRangedReads makes about a third of the requests ranged GETs, and adds the objects whose ranges take their own paths.
func (s *scenario) addRangedReads() {
	s.hasRangedReads, s.hasLargeObjects = true, true
	s.requests = append(s.requests, selectByName(listRequestKinds(), "multipart", "self-copy")...)
	s.requests = append(s.requests, requestKind{"put-sliced", func(c *client) {
		// Disks cut slices of an inline object above an eighth of object.MaxInlineSize.
		c.putContent(c.drawKey(), c.newContentOfSize(object.MaxInlineSize/8+1+c.random.IntN(object.MaxInlineSize/32)))
	}})
	for range len(s.requests) / 2 {
		s.requests = append(s.requests, requestKind{"ranges", func(c *client) { c.getRanges(c.drawKey()) }})
	}
}

// getRanges reads the last byte of key, which tells its size, and then two random ranges. The object may change in between.
func (c *client) getRanges(key string) {
	size := int(c.getRange(key, -1, 1).Size)
	for count := 0; count < 2 && size > 0; count++ {
		offset := c.random.IntN(size)
		c.getRange(key, pick(c.random, offset, offset, offset, -1), 1+c.random.IntN(1+size/pick(c.random, 1, 3, 30)))
	}
}

// getRange reads up to length bytes from offset, or the last ones if offset is -1. It records a read of the whole object,
// and fails the test if the bytes are not those of the returned ETag.
func (c *client) getRange(key string, offset, length int) history.Value {
	requested := fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)
	if offset < 0 {
		requested = fmt.Sprint("bytes=-", length)
	}
	return c.sendRead("GET "+requested, key, func(ctx context.Context, gateway *process) (history.Value, error) {
		response, err := gateway.s3.Do(ctx, s3client.Request{Method: http.MethodGet, Bucket: mainBucket, Key: key, Header: http.Header{"Range": {requested}}})
		if err != nil {
			return history.Value{}, ignoreNoSuchKey(err)
		}
		defer response.Body.Close()
		actual, err := io.ReadAll(response.Body)
		if err != nil {
			return history.Value{}, err
		}
		value := c.resolveValue(s3client.ParseObjectInfo(response).ETag, 0)
		stored, _ := c.contentsByETag.Load(value.ETag)
		content, _ := stored.([]byte)
		start := min(offset, len(content))
		if offset < 0 {
			start = max(len(content)-length, 0)
		}
		end, contentRange := min(start+length, len(content)), response.Header.Get("Content-Range")
		if expectedRange := fmt.Sprintf("bytes %d-%d/%d", start, end-1, len(content)); contentRange != expectedRange || !bytes.Equal(actual, content[start:end]) {
			c.cluster.test.Errorf("G1: %s of %q with the ETag %s has %d bytes as %q, expected the written ones as %q", requested, key, value.ETag, len(actual), contentRange, expectedRange)
		}
		value.Size = int64(len(content))
		return value, nil
	}).Value
}
