package sigv4

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"net/http"
	"strconv"
)

// Payload is a request body, decoded and verified as its x-amz-content-sha256 demands.
//
// When the size is known, the Read that would return the last byte first verifies
// the whole body and returns an error instead if that fails. An empty body, or one of
// unknown size, is verified before Read returns io.EOF. Errors are permanent.
type Payload struct {
	source        io.Reader
	chunks        *chunkReader // nil unless the body has aws-chunked framing
	digest        hash.Hash    // nil unless x-amz-content-sha256 is a digest
	expectedSum   []byte
	size          int64
	receivedBytes int64
	err           error
}

// OpenPayload returns the verified body of the request that the identity signed.
func (i *Identity) OpenPayload(request *http.Request) (*Payload, error) {
	payload := &Payload{source: request.Body, size: request.ContentLength}
	switch i.payloadHash {
	case UnsignedPayload:
	case signedChunks, signedChunksWithTrailer, unsignedChunksWithTrailer:
		payload.chunks = newChunkReader(request.Body, i)
		payload.source, payload.size = payload.chunks, -1
	default:
		expectedSum, err := hex.DecodeString(i.payloadHash)
		if err != nil || len(expectedSum) != sha256.Size {
			return nil, newBadRequest("InvalidArgument", "x-amz-content-sha256 must be a hex SHA-256, %s, %s, %s or %s.",
				UnsignedPayload, signedChunks, signedChunksWithTrailer, unsignedChunksWithTrailer).WithArgument("x-amz-content-sha256", i.payloadHash)
		}
		payload.digest, payload.expectedSum = sha256.New(), expectedSum
	}
	decodedLength := request.Header.Get("X-Amz-Decoded-Content-Length")
	if decodedLength == "" {
		return payload, nil
	}
	size, err := strconv.ParseUint(decodedLength, 10, 63)
	if err != nil {
		return nil, newBadRequest("InvalidArgument", "x-amz-decoded-content-length %q is not a byte count.", decodedLength).
			WithArgument("x-amz-decoded-content-length", decodedLength)
	}
	// Otherwise framing that x-amz-content-sha256 does not announce would be stored as content.
	if payload.size >= 0 && payload.size != int64(size) {
		return nil, newBadRequest("InvalidRequest", "x-amz-decoded-content-length is %d and Content-Length is %d, but x-amz-content-sha256 announces no aws-chunked framing.", size, payload.size)
	}
	payload.size = int64(size)
	return payload, nil
}

// Size returns the declared number of decoded bytes, or -1 if the request declares none.
func (p *Payload) Size() int64 { return p.size }

// Trailer returns the trailing headers of an aws-chunked body. It is valid once Read has returned io.EOF.
func (p *Payload) Trailer() http.Header {
	if p.chunks == nil {
		return nil
	}
	return p.chunks.trailer
}

// Read implements io.Reader. It returns io.EOF together with the last byte when the size is known.
func (p *Payload) Read(buffer []byte) (int, error) {
	if p.err != nil {
		return 0, p.err
	}
	if p.size >= 0 {
		buffer = buffer[:min(int64(len(buffer)), p.size-p.receivedBytes)]
	}
	var count int
	var err error
	if len(buffer) > 0 {
		count, err = p.source.Read(buffer)
	}
	p.receivedBytes += int64(count)
	if p.digest != nil {
		p.digest.Write(buffer[:count])
	}
	if err == nil && p.receivedBytes == p.size {
		err = p.expectEnd()
	}
	p.err = p.verifyEnd(err)
	if p.err != nil && !errors.Is(p.err, io.EOF) {
		return 0, p.err
	}
	return count, p.err
}

// expectEnd returns io.EOF if the source has no further data.
func (p *Payload) expectEnd() error {
	if _, err := io.ReadFull(p.source, make([]byte, 1)); err != nil {
		return err
	}
	return newBadRequest("IncompleteBody", "The request body is longer than its declared length of %d bytes.", p.size)
}

// verifyEnd passes the source's io.EOF on only for a complete and authentic body.
func (p *Payload) verifyEnd(err error) error {
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return ErrIncompleteBody
	case !errors.Is(err, io.EOF):
		return err
	case p.receivedBytes < p.size:
		return ErrIncompleteBody.WithDetail("NumberBytesExpected", p.size).WithDetail("NumberBytesProvided", p.receivedBytes)
	case p.digest != nil && !bytes.Equal(p.digest.Sum(nil), p.expectedSum):
		return ErrPayloadHashMismatch.WithDetail("ClientComputedContentSHA256", hex.EncodeToString(p.expectedSum)).
			WithDetail("S3ComputedContentSHA256", hex.EncodeToString(p.digest.Sum(nil)))
	}
	return io.EOF
}
