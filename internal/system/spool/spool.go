// Package spool buffers data whose size has no bound, so that memory does not grow with it.
package spool

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// bufferBytes of data need no temporary file.
const bufferBytes = 1 << 20

// File is an append-only buffer that overflows into an unlinked file in TMPDIR. The zero value is empty.
// Reads may run concurrently with each other, but not with Write.
type File struct {
	// file has the first fileSize bytes, and tail the others.
	file     *os.File
	fileSize int64
	tail     []byte
}

// Write appends all of data, or nothing.
func (f *File) Write(data []byte) (int, error) {
	if len(f.tail) >= bufferBytes {
		if err := f.flushTail(); err != nil {
			return 0, fmt.Errorf("buffer data in TMPDIR: %w", err)
		}
	}
	f.tail = append(f.tail, data...)
	return len(data), nil
}

func (f *File) flushTail() error {
	if f.file == nil {
		file, err := os.CreateTemp("", "shardwalk-spool-")
		if err != nil {
			return err
		}
		if err := os.Remove(file.Name()); err != nil {
			return errors.Join(err, file.Close())
		}
		f.file = file
	}
	if _, err := f.file.WriteAt(f.tail, f.fileSize); err != nil {
		return err
	}
	f.fileSize, f.tail = f.fileSize+int64(len(f.tail)), f.tail[:0]
	return nil
}

// GetFreeBytes returns the space that remains in TMPDIR, or zero if that is unknown.
func GetFreeBytes() int64 {
	usage, _ := vfs.Default.GetDiskUsage(os.TempDir())
	return int64(usage.AvailBytes)
}

// Size returns the number of bytes written.
func (f *File) Size() int64 { return f.fileSize + int64(len(f.tail)) }

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(data []byte, offset int64) (byteCount int, err error) {
	if offset < f.fileSize {
		byteCount, err = f.file.ReadAt(data[:min(int64(len(data)), f.fileSize-offset)], offset)
		if err != nil || byteCount == len(data) {
			return byteCount, err
		}
	}
	tailCount, err := bytes.NewReader(f.tail).ReadAt(data[byteCount:], offset+int64(byteCount)-f.fileSize)
	return byteCount + tailCount, err
}

// NewReader returns a reader of the bytes written so far.
func (f *File) NewReader() *io.SectionReader { return io.NewSectionReader(f, 0, f.Size()) }

// Close discards the data. The File is then empty.
func (f *File) Close() {
	_ = f.file.Close() // Close accepts nil, and an unlinked file has nothing to lose.
	*f = File{}
}
