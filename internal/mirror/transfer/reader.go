package transfer

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"hash"
	"io"
	"sync"

	"shardwalk/internal/mirror/storage"
)

// bufferBytes is the size up to which an object is copied through memory.
const bufferBytes = 256 << 10

var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// checkedReader reads an exact number of bytes. It withholds the last of them unless all match the expected checksum, so
// that a destination never receives corrupt content in full.
type checkedReader struct {
	// mutex orders the reads of an HTTP transport before getSum.
	mutex     sync.Mutex
	source    io.Reader
	remaining int64
	// hash and expected may be nil. hash is complete once the last byte has been returned.
	hash     hash.Hash
	expected *storage.Checksum
	// onRead, if set, receives the size of each read.
	onRead       func(byteCount int) error
	maxReadBytes int
	err          error
}

func (r *checkedReader) Read(buffer []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err != nil {
		return 0, r.err
	} else if r.remaining == 0 {
		return 0, io.EOF
	}
	byteCount, err := r.source.Read(buffer[:min(int64(len(buffer)), int64(r.maxReadBytes), r.remaining)])
	if r.remaining -= int64(byteCount); r.hash != nil {
		r.hash.Write(buffer[:byteCount])
	}
	switch isEnd := errors.Is(err, io.EOF); {
	case r.remaining == 0 && (err == nil || isEnd):
		r.err = r.checkSum()
	case isEnd:
		r.err = storage.Classify(fmt.Errorf("the content ends %d bytes early", r.remaining), storage.ErrTransient)
	default:
		r.err = err
	}
	if r.err == nil && r.onRead != nil {
		r.err = r.onRead(byteCount)
	}
	if r.err != nil {
		return 0, r.err
	}
	return byteCount, nil
}

func (r *checkedReader) getSum() []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.hash.Sum(nil)
}

// getDigest needs hash to be an MD5.
func (r *checkedReader) getDigest() storage.Digest { return storage.Digest(r.getSum()) }

// stopReads waits for a read in progress, and fails all later ones.
func (r *checkedReader) stopReads() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.err = io.ErrClosedPipe
}

func (r *checkedReader) checkSum() error {
	if r.expected == nil {
		return nil
	}
	if actual := r.hash.Sum(nil); !bytes.Equal(actual, r.expected.Sum) {
		return newMismatchError(r.expected.Name, fmt.Sprintf("%x", r.expected.Sum), fmt.Sprintf("%x", actual))
	}
	return nil
}

const etagName = "ETag"

func newMismatchError(name, expected, actual string) error {
	err := fmt.Errorf("the content has the %s %s, but the source's is %s", name, actual, expected)
	if name == etagName {
		err = fmt.Errorf("%w; if the store's ETags are no MD5 digests, pass --opaque-etags", err)
	}
	return storage.Classify(err, storage.ErrCorrupt)
}

// getPlainMD5 returns the MD5 of the whole content, if the ETag is that.
func getPlainMD5(info storage.Info) *storage.Digest {
	if etag, _ := storage.ParseETag(info.ETag); info.HasMD5ETag && etag.PartCount == 0 {
		return &etag.Digest
	}
	return nil
}

// getExpectedSum returns a checksum of the whole content, or nil. Every checksum is faster than MD5.
func getExpectedSum(info storage.Info) *storage.Checksum {
	if digest := getPlainMD5(info); info.Checksum == nil && digest != nil {
		return &storage.Checksum{Name: etagName, NewHash: md5.New, Sum: digest[:]}
	}
	return info.Checksum
}

// newChecker returns a reader of size bytes that match expected, which may be nil.
func newChecker(source io.Reader, size int64, expected *storage.Checksum) *checkedReader {
	reader := &checkedReader{source: source, remaining: size, expected: expected, maxReadBytes: bufferBytes}
	if expected != nil {
		reader.hash = expected.NewHash()
	}
	return reader
}

// discardAll reads reader to its end.
func discardAll(reader io.Reader) error {
	buffer := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(buffer)
	for {
		if _, err := reader.Read(buffer[:]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// hashPart returns the MD5 of a part of a file, in one attempt.
func (c *Copier) hashPart(ctx context.Context, side storage.Side, object storage.Object, part storage.Part) (storage.Digest, storage.Info, error) {
	content, info, err := side.Open(ctx, object, part.Offset, part.Size)
	if err != nil {
		return storage.Digest{}, info, err
	}
	defer content.Close()
	reader := newChecker(content, part.Size, nil)
	defer c.hashers.attach(reader)()
	err = discardAll(reader)
	return reader.getDigest(), info, err
}
