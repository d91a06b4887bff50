package s3api

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"errors"
	"io"
)

const (
	// maxDocumentBytes admits 1,000 keys of 1,024 escaped bytes, or 10,000 parts with checksums.
	maxDocumentBytes = 8 << 20
	// maxDocumentTagCount bounds the parser's memory, which grows with nesting and repetition.
	maxDocumentTagCount = 200_000
	// maxAttributeCount exceeds the equals signs of any key. It bounds the attributes of one tag.
	maxAttributeCount = 4 * maxKeyBytes
	// A document takes documentFactor times its size while it is read and parsed.
	documentFactor = 8
)

// readSettingDocument is readDocument for a setting of a bucket, whose request may have a checksum of its body.
func (h *Handler) readSettingDocument(r *request) ([]byte, error) {
	claim, err := parseChecksumClaim(r.http.Header)
	if err != nil {
		return nil, err
	}
	return h.readDocument(r, claim, 0)
}

// readDocument returns the verified body of a request, which is XML or a frame. workBytes is the memory that the request needs besides.
func (h *Handler) readDocument(r *request, claim checksumClaim, workBytes int64) ([]byte, error) {
	body, err := r.openBody(claim)
	if err != nil {
		return nil, err
	}
	if body.Size > maxDocumentBytes {
		return nil, newMessageLengthError(maxDocumentBytes)
	}
	if body.Size < 0 {
		body.Size = maxDocumentBytes
	}
	if byteCount := documentFactor*body.Size + workBytes; byteCount > slotBytes {
		r.releaseSlots() // The batch deletes that hold the memory need slots to finish.
		if err := r.acquireSlot(h.documents, byteCount, true); err != nil {
			return nil, err
		}
	}
	content, err := io.ReadAll(io.LimitReader(body.Reader, maxDocumentBytes+1))
	if err != nil {
		return nil, err
	}
	if len(content) > maxDocumentBytes {
		return nil, newMessageLengthError(maxDocumentBytes)
	}
	_, err = body.Finish(md5.Sum(content))
	return content, err
}

func newMalformedXML(format string, args ...any) *apiError {
	return newBadRequest("MalformedXML", "The XML body is invalid: "+format+".", args...)
}

// parseDocument decodes content, which must be exactly one element, into document.
func parseDocument(content []byte, document any) error {
	if bytes.Count(content, []byte("<")) > maxDocumentTagCount {
		return newMalformedXML("it has more than %d tags", maxDocumentTagCount)
	}
	for tag := range bytes.SplitSeq(content, []byte("<")) {
		if bytes.Count(tag, []byte("=")) > maxAttributeCount {
			return newMalformedXML("an element has more than %d attributes or equals signs", maxAttributeCount)
		}
	}
	decoder := xml.NewDecoder(bytes.NewReader(content))
	if err := decoder.Decode(document); err != nil {
		return newMalformedXML("%.200v", err)
	}
	if err := decoder.Decode(new(struct{})); !errors.Is(err, io.EOF) {
		return newMalformedXML("data follows the root element")
	}
	return nil
}
