package transfer

import (
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/mirror/storage"
)

const (
	// A download reads a part above maxStreamBytes in ranges.
	maxStreamBytes = 64 * mebibyte
	// rangeWindow ranges may be ahead of the hash.
	rangeWindow  = 8
	abortTimeout = 5 * time.Second
)

// partCopy is one attempt to copy an object in parts.
type partCopy struct {
	*Copier
	object storage.Object
	upload storage.Upload
}

// copyInParts takes the part count of the object's ETag, which is zero for a plain one.
func (c *Copier) copyInParts(ctx context.Context, object storage.Object, partCount int) (Result, error) {
	if err := c.uploadSlots.Acquire(ctx, 1); err != nil {
		return Result{}, context.Cause(ctx)
	}
	defer c.uploadSlots.Release(1)
	info, err := Fetch(ctx, c.retrier, func() (storage.Info, error) { return c.source.Stat(ctx, object.Name) })
	if err != nil {
		return Result{}, err
	} else if info.Size != object.Size || !strings.EqualFold(info.ETag, object.ETag) {
		return Result{}, storage.ErrChanged
	}
	upload, err := Fetch(ctx, c.retrier, func() (storage.Upload, error) { return c.destination.BeginUpload(ctx, info) })
	if err != nil {
		return Result{}, err
	}
	result, attempt := Result{IsSettled: info.IsSettled}, partCopy{c, object, upload}
	if expected := getExpectedSum(info); c.destination.IsDirectory() && expected != nil {
		_, err = attempt.downloadRanges(ctx, storage.Part{Size: object.Size}, expected)
	} else {
		err = attempt.copyParts(ctx, info, partCount)
	}
	if err == nil {
		result.Written, err = Fetch(ctx, c.retrier, func() (storage.Written, error) { return upload.Complete(ctx) })
	}
	if err != nil {
		abortCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer cancel()
		upload.Abort(abortCtx)
	}
	return result, err
}

// copyParts verifies the parts against the ETag, if they are the original ones.
func (p partCopy) copyParts(ctx context.Context, info storage.Info, partCount int) (err error) {
	layout := getDefaultLayout(info.Size)
	if partCount > 0 {
		original, err := p.fetchLayout(ctx, p.source, p.object, partCount)
		if err != nil {
			return err
		} else if original.isAcceptedByS3() || p.destination.IsDirectory() {
			layout = original
		}
	}
	isVerifiable := layout.isOriginal && info.HasMD5ETag
	digests := make([]*storage.Digest, len(layout.parts))
	err = p.forEachIndex(ctx, len(digests), func(ctx context.Context, index int) (err error) {
		if part := layout.parts[index]; p.destination.IsDirectory() && part.Size > maxStreamBytes {
			digests[index], err = p.downloadRanges(ctx, part, nil)
		} else {
			digests[index], err = Fetch(ctx, p.retrier, func() (*storage.Digest, error) { return p.copyPart(ctx, part, isVerifiable) })
		}
		return err
	})
	if err != nil || !isVerifiable {
		return err
	}
	return checkComposite(digests, info.ETag)
}

// checkComposite accepts unknown digests, which only a copy on the server has.
func checkComposite(digests []*storage.Digest, expectedETag string) error {
	known := make([]storage.Digest, len(digests))
	for index, digest := range digests {
		if digest == nil {
			return nil
		}
		known[index] = *digest
	}
	if actual := storage.ComposeETag(known).String(); !strings.EqualFold(actual, expectedETag) {
		return newMismatchError(etagName, expectedETag, actual)
	}
	return nil
}

// copyPart makes one attempt. It returns the MD5 of the part if needsDigest is set, unless the server copies it.
func (p partCopy) copyPart(ctx context.Context, part storage.Part, needsDigest bool) (stored *storage.Digest, err error) {
	isHandled, err := p.tryServerCopy(ctx, part.Size, func() (err error) {
		stored, err = p.serverCopier.CopyPart(ctx, p.upload, p.object, part)
		return err
	})
	if isHandled {
		return stored, err
	}
	var sent *storage.Digest
	if part.Size == 0 { // No range can ask for it.
		sent = new(md5.Sum(nil))
		_, err = p.upload.WritePart(ctx, part, storage.Body{})
		return sent, err
	}
	err = p.streamPart(ctx, p.object, part, func(_ storage.Info, reader *checkedReader, body storage.Body) (err error) {
		if sent = body.MD5; sent == nil && (needsDigest || !p.destination.IsDirectory()) {
			defer p.hashers.attach(reader)()
		}
		if stored, err = p.upload.WritePart(ctx, part, body); err == nil && reader.hash != nil {
			sent = new(reader.getDigest())
		}
		return err
	})
	if err == nil && stored != nil && *stored != *sent {
		err = storage.Classify(fmt.Errorf("part %d has the MD5 %x, but the destination's ETag is %x; if its ETags are no MD5 digests, pass --opaque-etags", part.Number, *sent, *stored), storage.ErrCorrupt)
	}
	return sent, err
}

// downloadRanges writes part to a file in parallel, and hashes the file behind the writes. It verifies expected, or
// if that is nil, returns the MD5.
func (p partCopy) downloadRanges(ctx context.Context, part storage.Part, expected *storage.Checksum) (*storage.Digest, error) {
	group, ctx := errgroup.WithContext(ctx)
	ranges := splitPart(part, defaultPartBytes)
	written := make([]chan struct{}, len(ranges))
	reader := newChecker(io.NewSectionReader(p.upload.(io.ReaderAt), part.Offset, part.Size), part.Size, expected)
	if expected == nil {
		reader.hash = md5.New()
	}
	group.Go(func() error {
		for index, startedCount := 0, 0; index < len(ranges); index++ {
			for ; startedCount < min(index+rangeWindow, len(ranges)); startedCount++ {
				next, isWritten := ranges[startedCount], make(chan struct{})
				written[startedCount] = isWritten
				group.Go(func() error {
					_, err := Fetch(ctx, p.retrier, func() (*storage.Digest, error) { return p.copyPart(ctx, next, false) })
					if err == nil {
						close(isWritten)
					}
					return err
				})
			}
			select {
			case <-ctx.Done():
				return context.Cause(ctx)
			case <-written[index]:
			}
			if err := discardAll(io.LimitReader(reader, ranges[index].Size)); err != nil {
				return err
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil || expected != nil {
		return nil, err
	}
	return new(reader.getDigest()), nil
}
