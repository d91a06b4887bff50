package object

import (
	"errors"
	"fmt"
	"io"
)

// sizedReader fails unless its source ends with io.EOF at the declared size.
type sizedReader struct {
	source io.Reader
	// declaredSize is negative if it is unknown.
	declaredSize, readSize int64
}

func newSizedReader(body *Body) (*sizedReader, error) {
	if body.Size > MaxPutSize {
		return nil, &SizeError{body.Size}
	}
	return &sizedReader{source: body.Reader, declaredSize: body.Size}, nil
}

func (r *sizedReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.readSize += int64(count)
	isEnd := err == io.EOF // A wrapped io.EOF is a failure, not the end of the body.
	switch {
	case errors.Is(err, io.EOF) && !isEnd:
		return count, fmt.Errorf("%w: %v", io.ErrUnexpectedEOF, err)
	case err != nil && !isEnd:
		return count, fmt.Errorf("read body at offset %d: %w", r.readSize, err)
	case r.declaredSize >= 0 && (r.readSize > r.declaredSize || isEnd && r.readSize < r.declaredSize):
		return count, fmt.Errorf("%w: read %d bytes, expected %d", ErrBodySize, r.readSize, r.declaredSize)
	case r.readSize > MaxPutSize:
		return count, &SizeError{r.readSize}
	}
	return count, err
}

// finish returns the checksum to store for a body that has been read to its end.
func (b *Body) finish(md5Sum [16]byte) (Checksum, error) {
	if b.Finish == nil {
		return Checksum{}, nil
	}
	return b.Finish(md5Sum)
}
