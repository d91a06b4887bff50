package transfer

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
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
	// composite, unless it is nil, is the checksum that the parts' hashes must give.
	composite *storage.Checksum
	// isUnsettled is set if the read of any part was not settled.
	isUnsettled *atomic.Bool
}

// copyInParts takes the part count of the object's ETag, which is zero for a plain one.
func (c *Copier) copyInParts(ctx context.Context, object storage.Object, partCount int) (Result, error) {
	if err := c.uploadSlots.Acquire(ctx, 1); err != nil {
		return Result{}, context.Cause(ctx)
	}
	defer c.uploadSlots.Release(1)
	c.uploadCount.Add(1)
	defer c.uploadCount.Add(-1)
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
	attempt := partCopy{Copier: c, object: object, upload: upload, isUnsettled: new(atomic.Bool)}
	if expected := getExpectedSum(info); c.destination.IsDirectory() && expected != nil {
		_, err = attempt.downloadRanges(ctx, storage.Part{Size: object.Size}, expected)
	} else {
		err = attempt.copyParts(ctx, info, partCount)
	}
	// The copy of a bucket's object has the headers of info.
	result := Result{IsSettled: (info.IsSettled || c.source.IsDirectory()) && !attempt.isUnsettled.Load()}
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

// copyParts verifies the parts, if they are the original ones.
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
	if layout.isOriginal {
		p.composite = p.selectComposite(info)
	}
	sums := make([][]byte, len(layout.parts))
	err = p.forEachIndex(ctx, len(sums), func(ctx context.Context, index int) (err error) {
		if part := layout.parts[index]; p.destination.IsDirectory() && part.Size > maxStreamBytes {
			sums[index], err = p.downloadRanges(ctx, part, nil)
		} else {
			sums[index], err = Fetch(ctx, p.retrier, func() ([]byte, error) { return p.copyPart(ctx, part) })
		}
		return err
	})
	if err != nil || p.composite == nil {
		return err
	}
	return checkComposite(sums, p.composite)
}

// selectComposite prefers a checksum, which is faster than MD5, unless the destination computes each part's MD5 anyway.
func (c *Copier) selectComposite(info storage.Info) *storage.Checksum {
	if c.destination.IsDirectory() && info.CompositeChecksum != nil {
		return info.CompositeChecksum
	} else if !info.HasMD5ETag {
		return nil
	}
	etag, _ := storage.ParseETag(info.ETag)
	return &storage.Checksum{Name: etagName, NewHash: md5.New, Sum: etag.Digest[:]}
}

// checkComposite accepts unknown sums, which only a copy on the server has.
func checkComposite(sums [][]byte, expected *storage.Checksum) error {
	composite := expected.NewHash()
	for _, sum := range sums {
		if sum == nil {
			return nil
		}
		composite.Write(sum)
	}
	if actual := composite.Sum(nil); !bytes.Equal(actual, expected.Sum) {
		return newMismatchError(expected.Name, fmt.Sprintf("%x-%d", expected.Sum, len(sums)), fmt.Sprintf("%x-%d", actual, len(sums)))
	}
	return nil
}

// copyPart makes one attempt. It returns the hash of the part that composite needs, unless the server copies it and reports none.
func (p partCopy) copyPart(ctx context.Context, part storage.Part) (sum []byte, err error) {
	isHandled, err := p.tryServerCopy(ctx, part.Size, func() error {
		stored, err := p.serverCopier.CopyPart(ctx, p.upload, p.object, part)
		if stored != nil {
			sum = stored[:]
		}
		return err
	})
	switch {
	case isHandled:
		return sum, err
	case part.Size == 0: // No range can ask for it.
		if _, err = p.upload.WritePart(ctx, part, storage.Body{}); p.composite != nil {
			sum = p.composite.NewHash().Sum(nil)
		}
		return sum, err
	}
	write := p.uploadPart
	if p.destination.IsDirectory() {
		write = p.downloadPart
	}
	err = p.streamPart(ctx, p.object, part, func(info storage.Info, reader *checkedReader, body storage.Body) (err error) {
		p.isUnsettled.CompareAndSwap(false, !info.IsSettled)
		sum, err = write(ctx, part, reader, body)
		return err
	})
	return sum, err
}

// downloadPart returns nil without a composite.
func (p partCopy) downloadPart(ctx context.Context, part storage.Part, reader *checkedReader, body storage.Body) ([]byte, error) {
	if p.composite != nil && p.composite.Name == etagName {
		defer p.hashers.attach(reader)()
	} else if p.composite != nil {
		reader.hash = p.composite.NewHash()
	}
	if _, err := p.upload.WritePart(ctx, part, body); err != nil || reader.hash == nil {
		return nil, err
	}
	return reader.getSum(), nil
}

// uploadPart returns the part's MD5. If composite compares the destination's MD5 with the source's ETag, that covers
// both transfers, and the part is not hashed here.
func (p partCopy) uploadPart(ctx context.Context, part storage.Part, reader *checkedReader, body storage.Body) ([]byte, error) {
	sent := body.MD5
	if sent == nil && (p.composite == nil || !p.destinationComputesMD5.Load()) {
		defer p.hashers.attach(reader)()
	}
	stored, err := p.upload.WritePart(ctx, part, body)
	if err != nil {
		return nil, err
	} else if reader.hash != nil {
		sent = new(reader.getDigest())
	}
	p.destinationComputesMD5.Store(stored != nil && (sent == nil || *sent == *stored))
	switch {
	case sent == nil && stored == nil:
		return nil, storage.Classify(fmt.Errorf("the destination's ETag of part %d is no MD5", part.Number), storage.ErrTransient)
	case sent == nil:
		return stored[:], nil
	case stored != nil && *stored != *sent:
		return nil, storage.Classify(fmt.Errorf("part %d has the MD5 %x, but the destination's ETag is %x; if its ETags are no MD5 digests, pass --opaque-etags", part.Number, *sent, *stored), storage.ErrCorrupt)
	}
	return sent[:], nil
}

// downloadRanges writes part to a file in parallel, and hashes the file behind the writes. It verifies expected, or
// if that is nil, returns the hash that composite needs.
func (p partCopy) downloadRanges(ctx context.Context, part storage.Part, expected *storage.Checksum) ([]byte, error) {
	group, ctx := errgroup.WithContext(ctx)
	ranges := splitPart(part, defaultPartBytes)
	written := make([]chan struct{}, len(ranges))
	reader := newChecker(io.NewSectionReader(p.upload.(io.ReaderAt), part.Offset, part.Size), part.Size, expected)
	if p.composite != nil {
		reader.hash = p.composite.NewHash()
	}
	unhashed := partCopy{Copier: p.Copier, object: p.object, upload: p.upload, isUnsettled: p.isUnsettled}
	group.Go(func() error {
		for index, startedCount := 0, 0; index < len(ranges); index++ {
			for ; startedCount < min(index+rangeWindow, len(ranges)); startedCount++ {
				next, isWritten := ranges[startedCount], make(chan struct{})
				written[startedCount] = isWritten
				group.Go(func() error {
					_, err := Fetch(ctx, p.retrier, func() ([]byte, error) { return unhashed.copyPart(ctx, next) })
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
	if err := group.Wait(); err != nil || p.composite == nil {
		return nil, err
	}
	return reader.getSum(), nil
}
