package bucket

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"

	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/s3/s3client"
)

type upload struct {
	s3client.Upload
	bucket      *Bucket
	source      storage.Object
	journalName string

	mutex sync.Mutex // guards parts
	parts map[int]s3client.Part
}

// BeginUpload implements storage.Destination.
func (b *Bucket) BeginUpload(ctx context.Context, source storage.Info) (storage.Upload, error) {
	key := b.location.Prefix + source.Name
	journalName, err := b.recordUpload("", key, "")
	if err != nil {
		return nil, err
	}
	call := b.startCall(ctx, 0)
	created, err := call.client.CreateUploadWithHeader(call.ctx, b.location.Bucket, key, getHeader(source))
	if err := call.finish(err); err != nil {
		return nil, err // The upload may exist, so its record stays.
	}
	opened := &upload{Upload: created, bucket: b, source: source.Object, journalName: journalName, parts: map[int]s3client.Part{}}
	if _, err := b.recordUpload(journalName, key, created.ID); err != nil {
		opened.Abort(ctx)
		return nil, err
	}
	return opened, nil
}

func (u *upload) WritePart(ctx context.Context, part storage.Part, body storage.Body) (*storage.Digest, error) {
	request := u.BuildPartRequest(part.Number)
	request.Header = http.Header{}
	etag, header, err := u.bucket.sendBody(ctx, request, body)
	if err != nil {
		return nil, err
	}
	return u.addPart(part, etag, header), nil
}

// addPart returns the digest in etag, if it has one.
func (u *upload) addPart(part storage.Part, etag string, header http.Header) *storage.Digest {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.parts[part.Number] = s3client.Part{PartNumber: part.Number, ETag: etag}
	if parsed, _ := storage.ParseETag(etag); parsed.PartCount == 0 && u.bucket.isMD5ETag(etag, header) {
		return &parsed.Digest
	}
	return nil
}

func (u *upload) Complete(ctx context.Context) (storage.Written, error) {
	parts := slices.SortedFunc(maps.Values(u.parts), func(first, second s3client.Part) int { return cmp.Compare(first.PartNumber, second.PartNumber) })
	call := u.bucket.startCall(ctx, u.source.Size)
	call.createsOnly = u.bucket.CreatesOnly
	etag, header, err := call.client.CompleteUpload(call.ctx, u.Upload, parts, s3client.Condition{IsAbsent: call.createsOnly})
	if err := call.finish(err); err != nil {
		return storage.Written{}, err
	}
	u.bucket.forgetUpload(u.journalName)
	return u.bucket.newWritten(u.source, etag, header), nil
}

func (u *upload) Abort(ctx context.Context) {
	if u.bucket.abortUpload(ctx, u.Upload) == nil {
		u.bucket.forgetUpload(u.journalName)
	}
}

func (b *Bucket) abortUpload(ctx context.Context, upload s3client.Upload) error {
	call := b.startCall(ctx, 0)
	if err := call.finish(call.client.AbortMultipartUpload(call.ctx, upload)); !s3client.IsNotFound(err) {
		return err
	}
	return nil
}
