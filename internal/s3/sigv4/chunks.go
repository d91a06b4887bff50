package sigv4

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"net/http"
	"strconv"
	"strings"
)

const (
	// maxLineBytes bounds a chunk header or a trailer line. Larger reads bypass the buffer.
	maxLineBytes        = 4096
	maxTrailerLineCount = 16
)

// chunkReader decodes aws-chunked framing:
//
//	<hex size>[;chunk-signature=<signature>] CRLF <data> CRLF ... 0[;...] CRLF [<name>:<value> CRLF]... CRLF
//
// It streams each chunk and verifies its signature at the chunk's end, so memory does not
// depend on the chunk size. It returns io.EOF only after the final chunk and the trailer.
type chunkReader struct {
	source  *bufio.Reader
	mode    string // the value of x-amz-content-sha256
	trailer http.Header

	key               *signingKey
	timestamp         string
	previousSignature signature

	// State of the current chunk.
	digest           hash.Hash // nil if chunks are unsigned
	claimedSignature string
	remainingBytes   int64
	isInChunk        bool
}

func newChunkReader(source io.Reader, identity *Identity) *chunkReader {
	reader := &chunkReader{
		source: bufio.NewReaderSize(source, maxLineBytes), mode: identity.payloadHash,
		key: identity.key, timestamp: identity.timestamp, previousSignature: identity.signature,
	}
	if reader.mode != unsignedChunksWithTrailer {
		reader.digest = sha256.New()
	}
	return reader
}

func (c *chunkReader) Read(buffer []byte) (int, error) {
	if c.remainingBytes == 0 {
		if err := c.startNextChunk(); err != nil {
			return 0, err
		}
	}
	count, err := c.source.Read(buffer[:min(int64(len(buffer)), c.remainingBytes)])
	c.remainingBytes -= int64(count)
	if c.digest != nil {
		c.digest.Write(buffer[:count])
	}
	return count, rejectEOF(err)
}

// startNextChunk verifies the current chunk and reads the next header. It returns io.EOF after the final chunk.
func (c *chunkReader) startNextChunk() error {
	if c.isInChunk {
		line, err := c.readLine()
		if err != nil {
			return rejectEOF(err)
		}
		if line != "" {
			return newBadRequest("IncompleteBody", "An aws-chunked chunk is longer than its declared size.")
		}
		if err := c.verifyChunk(); err != nil {
			return err
		}
	}
	line, err := c.readLine()
	if err != nil {
		return rejectEOF(err)
	}
	sizeText, claimedSignature, _ := strings.Cut(line, ";chunk-signature=")
	size, err := strconv.ParseUint(sizeText, 16, 63)
	if err != nil {
		return newBadRequest("InvalidRequest", "The aws-chunked chunk size %.32q is not a hex number.", sizeText)
	}
	c.remainingBytes, c.claimedSignature, c.isInChunk = int64(size), claimedSignature, true
	if size > 0 {
		return nil
	}
	if err := c.verifyChunk(); err != nil {
		return err
	}
	return c.readTrailer()
}

func (c *chunkReader) verifyChunk() error {
	if c.digest == nil {
		return nil
	}
	digest := [sha256.Size]byte(c.digest.Sum(nil))
	c.digest.Reset()
	return c.verifyNextSignature("-PAYLOAD", EmptyPayloadHash+"\n", digest, c.claimedSignature)
}

// verifyNextSignature verifies a signature that is chained to the previous one.
func (c *chunkReader) verifyNextSignature(algorithmSuffix, infix string, digest [sha256.Size]byte, claimed string) error {
	prefix := append(append(append(make([]byte, 0, 256), c.previousSignature[:]...), '\n'), infix...)
	c.previousSignature = c.key.signDigest(algorithmSuffix, c.timestamp, prefix, digest)
	if !c.previousSignature.matches(claimed) {
		return ErrSignatureMismatch
	}
	return nil
}

// readTrailer reads to the end of the body and returns io.EOF on success.
// It skips empty lines, because SDKs differ in where they put them.
func (c *chunkReader) readTrailer() error {
	var canonical []byte
	var claimedSignature string
	c.trailer = http.Header{}
	for range maxTrailerLineCount {
		line, err := c.readLine()
		if errors.Is(err, io.EOF) {
			return c.verifyTrailer(canonical, claimedSignature)
		}
		if err != nil {
			return err
		}
		if line == "" {
			continue
		}
		name, value, hasValue := strings.Cut(line, ":")
		if !hasValue || c.mode == signedChunks {
			return newBadRequest("MalformedTrailerError", "Unexpected data %.32q after the final aws-chunked chunk.", line)
		}
		if name, value = strings.ToLower(name), strings.TrimSpace(value); name == "x-amz-trailer-signature" {
			claimedSignature = value
		} else {
			c.trailer.Add(name, value)
			canonical = append(canonical, name+":"+value+"\n"...)
		}
	}
	return newBadRequest("MalformedTrailerError", "The trailer has %d or more lines.", maxTrailerLineCount)
}

func (c *chunkReader) verifyTrailer(canonical []byte, claimedSignature string) error {
	if c.mode == signedChunksWithTrailer {
		if err := c.verifyNextSignature("-TRAILER", "", sha256.Sum256(canonical), claimedSignature); err != nil {
			return err
		}
	}
	return io.EOF
}

// readLine returns io.EOF only at the start of a line.
func (c *chunkReader) readLine() (string, error) {
	line, err := c.source.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		return "", newBadRequest("InvalidRequest", "An aws-chunked header line is longer than %d bytes.", maxLineBytes)
	}
	if len(line) > 0 {
		err = rejectEOF(err)
	}
	return strings.TrimRight(string(line), "\r\n"), err
}

func rejectEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return ErrIncompleteBody
	}
	return err
}
