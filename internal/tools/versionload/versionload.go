// Package versionload sends random requests to a versioned bucket, and records them for the check of I26 in package
// history. The simulation and verify share it, and each supplies its own connections and clock.
package versionload

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
)

const (
	versionIDHeader = "X-Amz-Version-Id"
	// uploadETagSuffix ends the ETag of a multipart object with one part.
	uploadETagSuffix = "-1"
	// earlyHeaderDelay is the time after which a node sends the header of a completion's response, without the version id.
	earlyHeaderDelay = 10 * time.Second
)

// Load is the state that the clients of one bucket share. It is safe for concurrent use.
type Load struct {
	Bucket   string
	Keys     []string
	Recorder *history.Recorder

	mutex sync.Mutex // guards known
	// known has the versions of each key whose removal has not succeeded, in the order of their acknowledgements.
	known map[string][]history.Version
	// removed has each key's last removed version.
	removed sync.Map
}

// Client sends one request at a time.
type Client struct {
	*Load
	Random *rand.Rand
	// Send runs execute on some endpoint, and returns its timing and error.
	Send func(description string, execute func(context.Context, *s3client.Client) error) (history.Request, error)
	// NewContent returns bytes that no other write has.
	NewContent func() []byte
}

// SendRandomRequest sends a write, a removal or a read of some key.
func (c *Client) SendRandomRequest() {
	key := c.Keys[c.Random.IntN(len(c.Keys))]
	version, isKnown := c.drawVersion(key)
	switch choice := c.Random.IntN(20); {
	case choice < 4 || !isKnown:
		c.Put(key, c.NewContent(), "")
	case choice < 5:
		c.Put(key, c.NewContent(), version.Value.ETag)
	case choice < 6:
		c.Upload(key, c.NewContent())
	case choice < 8:
		c.Delete(key)
	case choice < 14:
		c.Remove(key, version)
		c.ReadCurrent(key)
	case choice < 16:
		c.ReadVersion(key, version)
	case choice < 17:
		if removed, hasRemoved := c.removed.Load(key); hasRemoved {
			c.ReadVersion(key, removed.(history.Version))
		}
	case choice < 18:
		c.ReadCurrent(key)
	default:
		c.List()
	}
}

// drawVersion prefers the newest versions, whose removals race with writes.
func (c *Client) drawVersion(key string) (version history.Version, isKnown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known := c.known[key]
	if len(known) == 0 {
		return version, false
	}
	depth := min([]int{1, 2, 3, len(known)}[c.Random.IntN(4)], len(known))
	return known[len(known)-1-c.Random.IntN(depth)], true
}

func (c *Client) record(operation history.VersionOperation) history.VersionOperation {
	c.Recorder.AddVersionOperation(operation)
	return operation
}

func describeContent(content []byte) history.Value {
	digest := md5.Sum(content)
	return history.Value{ETag: hex.EncodeToString(digest[:]), Size: int64(len(content))}
}

// describeUpload returns the value of a multipart object whose only part is content.
func describeUpload(content []byte) history.Value {
	digest := md5.Sum(content)
	return history.Value{ETag: describeContent(digest[:]).ETag + uploadETagSuffix, Size: int64(len(content))}
}

// write sends a request that adds a version. An unversioned bucket reports no id, which stands for "null".
func (c *Client) write(kind history.VersionKind, key string, value history.Value, execute func(context.Context, *s3client.Client) (http.Header, error)) history.VersionOperation {
	operation := history.VersionOperation{Kind: kind, Key: key, Version: history.Version{Value: value}}
	var header http.Header
	var err error
	operation.Request, err = c.Send(fmt.Sprintf("%s %q %v", kind, key, value), func(ctx context.Context, client *s3client.Client) (err error) {
		if header, err = execute(ctx, client); s3client.GetRejectionStatus(s3client.GetErrorCode(err)) != 0 {
			header, err = nil, nil
		}
		return err
	})
	if operation.IsRejected = err == nil && header == nil; err == nil && header != nil {
		if operation.Version.ID = header.Get(versionIDHeader); operation.Version.ID == "" {
			if isCompletion := strings.HasSuffix(value.ETag, uploadETagSuffix); isCompletion && operation.Return-operation.Call >= earlyHeaderDelay {
				return c.record(operation)
			}
			operation.Version.ID = history.NullVersion
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.known == nil {
			c.known = map[string][]history.Version{}
		}
		c.known[key] = append(c.known[key], operation.Version)
	}
	return c.record(operation)
}

func (c *Client) newExchange(request s3client.Request) func(context.Context, *s3client.Client) (http.Header, error) {
	request.Bucket = c.Bucket
	return func(ctx context.Context, client *s3client.Client) (http.Header, error) {
		response, err := client.Do(ctx, request)
		if err != nil {
			return nil, err
		}
		return response.Header, response.Body.Close()
	}
}

// Put stores content, under the condition expectedETag unless that is empty.
func (c *Client) Put(key string, content []byte, expectedETag string) history.VersionOperation {
	request := s3client.Request{Method: http.MethodPut, Key: key, Body: content}
	if expectedETag != "" {
		request.Header = http.Header{"If-Match": {expectedETag}}
	}
	return c.write(history.AddObject, key, describeContent(content), c.newExchange(request))
}

// Upload stores content as a multipart object.
func (c *Client) Upload(key string, content []byte) history.VersionOperation {
	return c.write(history.AddObject, key, describeUpload(content), func(ctx context.Context, client *s3client.Client) (http.Header, error) {
		upload, err := client.CreateMultipartUpload(ctx, c.Bucket, key)
		if err != nil {
			return nil, err
		}
		part, err := client.UploadPart(ctx, upload, 1, content)
		if err != nil {
			return nil, err
		}
		_, header, err := client.CompleteUpload(ctx, upload, []s3client.Part{part}, s3client.Condition{})
		return header, err
	})
}

// Delete adds a marker.
func (c *Client) Delete(key string) history.VersionOperation {
	return c.write(history.AddMarker, key, history.Value{}, c.newExchange(s3client.Request{Method: http.MethodDelete, Key: key}))
}

// Remove deletes one version.
func (c *Client) Remove(key string, version history.Version) history.VersionOperation {
	request, err := c.Send(fmt.Sprintf("remove %q %s", key, version.ID), func(ctx context.Context, client *s3client.Client) error {
		return client.DeleteVersion(ctx, c.Bucket, key, version.ID)
	})
	if err == nil {
		c.removed.Store(key, version)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if known := c.known[key]; known != nil {
			c.known[key] = slices.DeleteFunc(known, func(other history.Version) bool { return other == version })
		}
	}
	return c.record(history.VersionOperation{Request: request, Kind: history.RemoveVersion, Key: key, Version: version})
}

// ReadCurrent reads the object of key.
func (c *Client) ReadCurrent(key string) history.VersionOperation {
	return c.read(history.VersionOperation{Kind: history.ReadCurrent, Key: key}, nil)
}

// ReadVersion reads one version or marker.
func (c *Client) ReadVersion(key string, version history.Version) history.VersionOperation {
	return c.read(history.VersionOperation{Kind: history.ReadVersion, Key: key, Version: version}, url.Values{"versionId": {version.ID}})
}

// read records the value of the bytes that it receives, so that the check compares them with the write's.
func (c *Client) read(operation history.VersionOperation, query url.Values) history.VersionOperation {
	var seen []history.Version
	var err error
	operation.Request, err = c.Send(fmt.Sprintf("%s %q %s", operation.Kind, operation.Key, operation.Version.ID), func(ctx context.Context, client *s3client.Client) error {
		response, err := client.Do(ctx, s3client.Request{Method: http.MethodGet, Bucket: c.Bucket, Key: operation.Key, Query: query})
		switch code := s3client.GetErrorCode(err); {
		case code == "NoSuchKey" || code == "NoSuchVersion":
			return nil
		case s3client.GetStatusCode(err) == http.StatusMethodNotAllowed:
			seen = []history.Version{{ID: operation.Version.ID}}
			return nil
		case err != nil:
			return err
		}
		content, err := io.ReadAll(response.Body)
		seen = []history.Version{{ID: response.Header.Get(versionIDHeader), Value: describeContent(content)}}
		if s3client.ParseObjectInfo(response).ETag != seen[0].Value.ETag {
			seen[0].Value = describeUpload(content)
		}
		return errors.Join(err, response.Body.Close())
	})
	if err == nil {
		operation.Seen = seen
	}
	return c.record(operation)
}

// List runs one pass of ListObjectVersions, and returns the versions of each key, or nil after a failure.
func (c *Client) List() map[string][]history.Version {
	listing := s3client.VersionsRequest{Bucket: c.Bucket, MaxKeys: []int{3, 20, 1000}[c.Random.IntN(3)]}
	byKey, pass := map[string][]history.Version{}, history.Request{Call: -1}
	for isTruncated := true; isTruncated; {
		var page *s3client.VersionsPage
		request, err := c.Send(fmt.Sprintf("list versions %+v", listing), func(ctx context.Context, client *s3client.Client) (err error) {
			page, err = client.ListVersions(ctx, listing)
			return err
		})
		if err != nil {
			return nil
		}
		if pass.Return = request.Return; pass.Call < 0 {
			pass = request
		}
		for _, listed := range page.Versions {
			byKey[listed.Key] = append(byKey[listed.Key], history.Version{ID: listed.ID, Value: history.Value{ETag: listed.ETag, Size: listed.Size}})
		}
		listing.Advance(page)
		isTruncated = page.IsTruncated
	}
	for _, key := range c.Keys {
		c.record(history.VersionOperation{Request: pass, Kind: history.ListVersions, Key: key, Seen: byKey[key]})
	}
	return byKey
}

// ReadAndRemoveAll reads every version, and then removes them, newest first. It reads the key after each removal.
func (c *Client) ReadAndRemoveAll() {
	// The marker of a failed delete is listed only once the object below it is gone.
	for range 2 {
		listed := c.List()
		for _, key := range c.Keys {
			for _, version := range listed[key] {
				c.ReadVersion(key, version)
			}
			for _, version := range listed[key] {
				c.Remove(key, version)
				c.ReadCurrent(key)
			}
		}
	}
}
