// Package transfer copies and compares single objects between two sides.
//
// A copy is complete and verified before the destination can publish it. Between buckets it has the parts of its
// source, and so its ETag.
package transfer

import (
	"context"
	"crypto/md5"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"shardwalk/internal/mirror/storage"
)

const (
	// maxCorruptAttempts tell damage in transit from damage at rest.
	maxCorruptAttempts = 3
	// timeTolerance covers the second by which Written rounds its time up, and one between the clocks of a store.
	timeTolerance = 2 * time.Second
)

// Config is what a Copier works with.
type Config struct {
	Source      storage.Side
	Destination storage.Destination
	// ServerCopier may be nil.
	ServerCopier storage.ServerCopier
	Retrier      *Retrier
	// BytesPerSecond is zero for no limit.
	BytesPerSecond int64
	// ByteCount counts the bytes of all attempts.
	ByteCount *atomic.Int64
}

// Copier is safe for concurrent use.
type Copier struct {
	source       storage.Side
	destination  storage.Destination
	serverCopier storage.ServerCopier
	// isServerCopyRefused is set once the store has answered a copy with ErrUnsupported.
	isServerCopyRefused atomic.Bool
	// destinationComputesMD5 means that the destination's last ETag of a part was its MD5, or that all its ETags are.
	destinationComputesMD5 atomic.Bool
	retrier                *Retrier
	meter                  meter
	hashers                hasherPool
	// uploadSlots bounds the objects that are copied in parts, so that they finish one after another, and a kill loses few.
	uploadSlots *semaphore.Weighted
	// uploadCount is the number of taken uploadSlots.
	uploadCount atomic.Int32
}

// NewCopier returns a copier, which the caller closes.
func NewCopier(config Config) *Copier {
	const partsPerUpload, minUploadCount = 4, 4
	copier := &Copier{
		source: config.Source, destination: config.Destination, serverCopier: config.ServerCopier, retrier: config.Retrier,
		meter:       newMeter(config.BytesPerSecond, config.ByteCount),
		uploadSlots: semaphore.NewWeighted(int64(max(config.Retrier.maxLimit/partsPerUpload, minUploadCount))),
	}
	copier.destinationComputesMD5.Store(config.Destination.HasOnlyMD5ETags())
	return copier
}

// Close ends the copier, which must be idle.
func (c *Copier) Close() { c.hashers.stop() }

// Result is a copy that awaits Publish.
type Result struct {
	storage.Written
	// IsSettled is that of the source when it was read.
	IsSettled bool
	// TimeSpread is how far the copy's time may be before ModifiedMillis, because a store may date an object by the start of its upload.
	TimeSpread time.Duration
}

// Copy copies exactly this version of an object, or fails with ErrChanged or ErrNotFound if that is gone.
func (c *Copier) Copy(ctx context.Context, object storage.Object) (result Result, err error) {
	etag, _ := storage.ParseETag(object.ETag)
	// Only a single PUT reproduces a plain ETag.
	isWhole := etag.PartCount == 0 && (object.Size <= defaultPartBytes || object.Size <= storage.MaxPutBytes && !c.source.IsDirectory() && !c.destination.IsDirectory())
	isWhole = isWhole || c.destination.IsDirectory() && strings.HasSuffix(object.Name, "/") // A directory has no parts.
	for attemptCount := 1; ; attemptCount++ {
		startTime, earlierErr := time.Now(), err
		if isWhole {
			result, err = Fetch(ctx, c.retrier, func() (Result, error) { return c.copyWhole(ctx, object) })
		} else {
			result, err = c.copyInParts(ctx, object, etag.PartCount)
		}
		if earlierErr != nil && errors.Is(err, storage.ErrExists) { // That object may be the corrupt copy.
			return result, earlierErr
		} else if !errors.Is(err, storage.ErrCorrupt) || attemptCount == maxCorruptAttempts {
			result.TimeSpread = time.Since(startTime) + timeTolerance
			return result, err
		}
	}
}

// tryServerCopy returns false if the caller has to copy the size bytes itself.
func (c *Copier) tryServerCopy(ctx context.Context, size int64, send func() error) (isHandled bool, err error) {
	if c.serverCopier == nil || c.isServerCopyRefused.Load() || size == 0 {
		return false, nil
	}
	if err = c.meter.admitBytes(ctx, size); err == nil {
		err = send()
	}
	if errors.Is(err, storage.ErrUnsupported) {
		c.isServerCopyRefused.Store(true)
		return false, nil
	}
	return true, err
}

func (c *Copier) copyWhole(ctx context.Context, object storage.Object) (result Result, err error) {
	isHandled, err := c.tryServerCopy(ctx, object.Size, func() (err error) {
		result.Written, result.IsSettled, err = c.serverCopier.CopyObject(ctx, object)
		return err
	})
	if isHandled {
		return result, err
	} else if object.Size <= bufferBytes {
		return c.copyThroughMemory(ctx, object)
	}
	err = c.streamPart(ctx, object, storage.Part{Size: object.Size}, func(info storage.Info, reader *checkedReader, body storage.Body) (err error) {
		if body.MD5 == nil {
			body.MD5 = getPlainMD5(info)
		}
		// A store with the block API refuses a body that differs from its Content-MD5, which covers both transfers.
		if expected := getExpectedSum(info); expected != nil && (body.MD5 == nil || !c.destination.HasOnlyMD5ETags()) {
			reader.expected, reader.hash = expected, expected.NewHash()
		}
		result.Written, err = c.destination.Put(ctx, info, body)
		result.IsSettled = info.IsSettled
		return err
	})
	return result, err
}

func (c *Copier) copyThroughMemory(ctx context.Context, object storage.Object) (Result, error) {
	if err := c.meter.admitBytes(ctx, object.Size); err != nil {
		return Result{}, err
	}
	content, info, err := c.source.Open(ctx, object, 0, object.Size)
	if err != nil {
		return Result{}, err
	}
	buffer := buffers.Get().(*[bufferBytes]byte)
	body := storage.Body{Data: buffer[:object.Size], Size: object.Size}
	_, err = io.ReadFull(newChecker(content, object.Size, getExpectedSum(info)), body.Data)
	if _ = content.Close(); err != nil { // A reader has nothing to lose.
		buffers.Put(buffer)
		return Result{}, err
	}
	if !c.destination.IsDirectory() {
		if body.MD5 = getPlainMD5(info); body.MD5 == nil || info.Checksum != nil {
			body.MD5 = new(md5.Sum(body.Data))
		}
	}
	written, err := c.destination.Put(ctx, info, body)
	if err == nil { // After a failure, the transport may still read the buffer.
		buffers.Put(buffer)
	}
	return Result{Written: written, IsSettled: info.IsSettled}, err
}

// streamPart opens a part of object for write, which may set the hash and the expected sum of reader. body reads from reader.
func (c *Copier) streamPart(ctx context.Context, object storage.Object, part storage.Part, write func(storage.Info, *checkedReader, storage.Body) error) error {
	body := storage.Body{Size: part.Size}
	// A second read of a file is cheap, and lets the store refuse a body that was damaged in transit.
	if c.source.IsDirectory() && !c.destination.IsDirectory() {
		digest, _, err := c.hashPart(ctx, c.source, object, part)
		if err != nil {
			return err
		}
		body.MD5 = &digest
	}
	content, info, err := c.source.Open(ctx, object, part.Offset, part.Size)
	if err != nil {
		return err
	}
	defer content.Close()
	reader := c.meter.attach(ctx, newChecker(content, part.Size, nil))
	body.Reader = reader
	return write(info, reader, body)
}
