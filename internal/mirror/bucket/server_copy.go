package bucket

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/s3/s3client"
)

type serverCopier struct{ source, destination *Bucket }

// NewServerCopier returns nil unless both buckets are reached through one endpoint with one access key. It also does for
// CreatesOnly, because the 412 of a copy does not say which of its two conditions has failed.
func NewServerCopier(source, destination *Bucket) storage.ServerCopier {
	if destination.CreatesOnly || !source.sharesEndpoint(destination) || !source.location.Endpoints.Clients[0].HasSameKey(destination.location.Endpoints.Clients[0]) {
		return nil
	}
	return serverCopier{source, destination}
}

func (c serverCopier) sendCopy(ctx context.Context, request s3client.Request, source storage.Object, size int64) (string, http.Header, error) {
	s3client.SetCopySource(request.Header, c.source.location.Bucket, c.source.location.Prefix+source.Name)
	setCondition(request.Header, "X-Amz-Copy-Source-If-Match", source)
	call := c.destination.startCall(ctx, size)
	call.readsObject = true
	etag, header, err := call.client.Write(call.ctx, request)
	return etag, header, call.finish(err)
}

func (c serverCopier) CopyObject(ctx context.Context, source storage.Object) (storage.Written, bool, error) {
	startTime, request := time.Now(), c.destination.buildRequest(http.MethodPut, source.Name)
	if c.source.id == 0 { // Another store need not copy every header: MinIO drops Expires.
		info, err := c.source.Stat(ctx, source.Name)
		if err != nil {
			return storage.Written{}, false, err
		}
		request.Header = info.Header
		request.Header.Set("X-Amz-Metadata-Directive", "REPLACE")
	}
	etag, header, err := c.sendCopy(ctx, request, source, source.Size)
	if err != nil {
		return storage.Written{}, false, err
	}
	written := c.destination.newWritten(source, etag, header)
	// The source was read when the request began.
	readTime := getStoreTime(header).Add(-time.Since(startTime).Truncate(time.Second))
	return written, readTime.Unix() > source.ModifiedMillis/1000, nil
}

func (c serverCopier) CopyPart(ctx context.Context, destination storage.Upload, source storage.Object, part storage.Part) (*storage.Digest, error) {
	upload := destination.(*upload)
	request := upload.BuildPartRequest(part.Number)
	if request.Header = (http.Header{}); part.Size < source.Size {
		request.Header.Set("X-Amz-Copy-Source-Range", fmt.Sprintf("bytes=%d-%d", part.Offset, part.Offset+part.Size-1))
	}
	etag, header, err := c.sendCopy(ctx, request, source, part.Size)
	if err != nil {
		return nil, err
	}
	return upload.addPart(part, etag, header), nil
}
