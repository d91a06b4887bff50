package object

import (
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/store/erasure"
)

const (
	// An upload that has filled a stripe for spillDelay gives up its buffer if another waits for one.
	spillDelay     = 100 * time.Millisecond
	spillReadBytes = 32 << 10
)

// createSpillFile returns an unlinked file.
func (s *Store) createSpillFile() (vfs.File, error) {
	fileSystem := s.options.FileSystem
	path := fileSystem.PathJoin(s.options.SpillDirectory, fmt.Sprintf("%x.spill", rand.Uint64()))
	_ = fileSystem.MkdirAll(s.options.SpillDirectory, 0o700) // OpenReadWrite reports a missing directory.
	defer func() { _ = fileSystem.Remove(path) }()
	return fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
}

// spillStripe releases the buffer of stripe, reads the rest from source into a file, and loads that into a new buffer.
// If the file cannot be written, it returns nil early, and stripe has all bytes that were read.
func (s *shardStream) spillStripe(ctx context.Context, source io.Reader, stripe *bufferedStripe) (readErr error) {
	file, err := s.store.createSpillFile()
	if err == nil {
		defer file.Close()
		_, err = file.WriteAt(stripe.buffer[:stripe.Size], 0)
	}
	if err != nil {
		s.store.options.Logger.Debug("a slow upload keeps its buffer", "error", err)
		return nil
	}
	checksum, uploads := crc32.ChecksumIEEE(stripe.buffer[:stripe.Size]), &s.store.uploadBudget
	uploads.removeHolder(s)
	defer uploads.addHolder(s)
	stripeBuffers.Put(stripe.buffer)
	stripe.buffer = nil
	uploads.release()

	chunk, unwrittenSize := make([]byte, spillReadBytes), 0
	for stripeSize := s.code.GetStripeSize(); stripe.Size < stripeSize && readErr == nil; {
		unwrittenSize, readErr = fillBuffer(source, chunk[:min(len(chunk), stripeSize-stripe.Size)])
		if _, err := file.WriteAt(chunk[:unwrittenSize], int64(stripe.Size)); err != nil {
			break
		}
		checksum = crc32.Update(checksum, crc32.IEEETable, chunk[:unwrittenSize])
		stripe.Size, unwrittenSize = stripe.Size+unwrittenSize, 0
	}

	_ = uploads.acquire(context.WithoutCancel(ctx), true) // Only the end of its context fails it.
	stripe.buffer = stripeBuffers.Get().(*[erasure.StripeBufferSize]byte)
	if size, err := file.ReadAt(stripe.buffer[:stripe.Size], 0); size < stripe.Size || crc32.ChecksumIEEE(stripe.buffer[:size]) != checksum {
		return fmt.Errorf("a spill file in %s is damaged: read %d of %d bytes, error=%v", s.store.options.SpillDirectory, size, stripe.Size, err)
	}
	stripe.Size += copy(stripe.buffer[stripe.Size:], chunk[:unwrittenSize])
	return readErr
}
