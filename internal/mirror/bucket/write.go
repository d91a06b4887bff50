package bucket

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"mime"
	"net/http"
	"path"
	"strings"
	"time"
	"unicode/utf8"

	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/s3/s3client"
)

// CheckName implements storage.Destination.
func (b *Bucket) CheckName(name string, _ int64) error {
	switch keyBytes := len(b.location.Prefix) + len(name); {
	case keyBytes == 0:
		return errors.New("a key cannot be empty")
	case keyBytes > storage.MaxKeyBytes:
		return fmt.Errorf("the key would have %d bytes; the limit is %d", keyBytes, storage.MaxKeyBytes)
	case !utf8.ValidString(name):
		return errors.New("a key must be UTF-8")
	}
	return nil
}

// MayRewriteName is true for a key that is no clean relative path, in a store without the block API. MinIO stores "/a" as "a".
func (b *Bucket) MayRewriteName(name string) bool {
	key := "/" + strings.TrimSuffix(b.location.Prefix+name, "/")
	return b.id == 0 && (key == "/" || path.Clean(key) != key)
}

// sendBody returns the ETag of what it wrote, and the response's header.
func (b *Bucket) sendBody(ctx context.Context, request s3client.Request, body storage.Body) (string, http.Header, error) {
	call := b.startCall(ctx, 0)
	call.createsOnly = b.CreatesOnly
	if request.Body = body.Data; body.Reader != nil {
		request.Stream, request.StreamSize = requestBody{call, body.Reader}, body.Size
	}
	if body.MD5 != nil {
		request.Header["Content-Md5"] = []string{base64.StdEncoding.EncodeToString(body.MD5[:])}
	}
	etag, header, err := call.client.Write(call.ctx, request)
	return etag, header, call.finish(err)
}

// newWritten takes the header of the write's response. A store may round the object's time up.
func (b *Bucket) newWritten(source storage.Object, etag string, header http.Header) storage.Written {
	return storage.Written{
		Object:     storage.Object{Name: source.Name, Size: source.Size, ETag: etag, ModifiedMillis: getStoreTime(header).Add(time.Second).UnixMilli()},
		HasMD5ETag: b.isMD5ETag(etag, header),
	}
}

// Put implements storage.Destination.
func (b *Bucket) Put(ctx context.Context, source storage.Info, body storage.Body) (storage.Written, error) {
	request := b.buildRequest(http.MethodPut, source.Name)
	maps.Copy(request.Header, getHeader(source))
	if b.CreatesOnly {
		request.Header.Set("If-None-Match", "*")
	}
	etag, header, err := b.sendBody(ctx, request, body)
	if err != nil {
		return storage.Written{}, err
	}
	return b.newWritten(source.Object, etag, header), nil
}

// Publish does nothing, because a write is visible once it is acknowledged.
func (b *Bucket) Publish([]*storage.Written) error { return nil }

// Discard does nothing, because no copy is ever blocked.
func (b *Bucket) Discard(storage.Written) {}

// Sync does nothing, because a write is durable once it is acknowledged.
func (b *Bucket) Sync() error { return nil }

// Delete implements storage.Destination. It does not use DeleteObjects, because XML cannot express every key.
func (b *Bucket) Delete(ctx context.Context, name string) error {
	if b.location.Prefix+name == "" {
		return errors.New("a key cannot be empty")
	}
	call := b.startCall(ctx, 0)
	err := call.finish(call.client.DeleteObject(call.ctx, b.location.Bucket, b.location.Prefix+name))
	if errors.Is(err, storage.ErrNotFound) {
		return nil
	}
	return err
}

// getHeader gives a file the content type of its extension.
func getHeader(source storage.Info) http.Header {
	if source.Header == nil {
		if contentType := mime.TypeByExtension(path.Ext(source.Name)); contentType != "" {
			return http.Header{"Content-Type": {contentType}}
		}
	}
	return source.Header
}
