package s3api

import (
	"cmp"
	"crypto/md5"
	"encoding/hex"
	"encoding/xml"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"shardwalk/internal/store/object"
)

func (r *request) getUploadID() string { return r.query.Get("uploadId") }

func (r *request) parsePartNumber() (int, error) {
	partNumber, err := r.parseCount("partNumber", 0)
	if err != nil || partNumber < 1 || partNumber > object.MaxPartNumber {
		return 0, newArgumentError("partNumber", r.query.Get("partNumber"), "partNumber must be from 1 to %d, not %.32q.", object.MaxPartNumber, r.query.Get("partNumber"))
	}
	return partNumber, nil
}

func (h *Handler) createMultipartUpload(r *request) error {
	metadata, err := extractMetadata(r.http.Header)
	if err != nil {
		return err
	}
	options := object.UploadOptions{Metadata: metadata}
	algorithm, err := findChecksumAlgorithm(r.http.Header.Get(checksumAlgorithmHeader))
	if err != nil {
		return err
	}
	if algorithm != nil {
		options.ChecksumAlgorithm = algorithm.name
		if options.ChecksumType, err = algorithm.resolveChecksumType(r.http.Header.Get(checksumTypeHeader)); err != nil {
			return err
		}
	} else if r.http.Header.Get(checksumTypeHeader) != "" {
		return newBadRequest("InvalidRequest", "x-amz-checksum-type needs x-amz-checksum-algorithm.")
	}
	uploadID, err := h.options.Objects.CreateUpload(r.ctx, r.bucket, r.key, options)
	if err != nil {
		return err
	}
	if algorithm != nil {
		r.header.Set(checksumAlgorithmHeader, options.ChecksumAlgorithm)
		r.header.Set(checksumTypeHeader, options.ChecksumType)
	}
	return r.writeXML(struct {
		XMLName  xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ InitiateMultipartUploadResult"`
		Bucket   string
		Key      string
		UploadID string `xml:"UploadId"`
	}{Bucket: r.bucket, Key: r.key, UploadID: uploadID})
}

// findUploadAlgorithm returns the checksum algorithm that every part of the request's upload needs, or nil.
func (h *Handler) findUploadAlgorithm(r *request) (*checksumAlgorithm, error) {
	upload, err := h.options.Objects.GetUpload(r.ctx, r.bucket, r.key, r.getUploadID())
	if err != nil {
		return nil, err
	}
	return findChecksumAlgorithm(upload.ChecksumAlgorithm)
}

func (h *Handler) uploadPart(r *request) error {
	partNumber, err := r.parsePartNumber()
	if err != nil {
		return err
	}
	algorithm, err := h.findUploadAlgorithm(r)
	if err != nil {
		return err
	}
	body, err := r.openContent(algorithm)
	if err != nil {
		return err
	}
	part, err := h.options.Objects.PutPart(r.ctx, r.bucket, r.key, r.getUploadID(), partNumber, body)
	if err != nil {
		return err
	}
	return r.writeUploadResult(&part.Summary, part.Checksum, "")
}

func (h *Handler) uploadPartCopy(r *request) error {
	partNumber, err := r.parsePartNumber()
	if err != nil {
		return err
	}
	source, err := h.resolveCopySource(r)
	if err != nil {
		return err
	}
	var requested *byteRange
	if text := r.http.Header.Get(copySourceHeader + "-Range"); text != "" {
		parsed, isValid := parseByteRange(text)
		if !isValid || parsed.first < 0 || parsed.last < 0 {
			return newArgumentError("x-amz-copy-source-range", text, "x-amz-copy-source-range must have the form bytes=first-last, not %.80q.", text)
		}
		requested = &parsed
	}
	algorithm, err := h.findUploadAlgorithm(r)
	if err != nil {
		return err
	}
	reader, err := h.options.Objects.GetVersion(r.ctx, source.bucket, source.key, source.version, h.newCopyRangeSelector(r, requested))
	if err != nil {
		return describeSourceError(err)
	}
	defer reader.Close()
	body := r.newChecksummedBody(reader, reader.Range.Length, algorithm)
	body.CopyOf = reader
	stopKeepAlive := r.keepAlive()
	part, err := h.options.Objects.PutPart(r.ctx, r.bucket, r.key, r.getUploadID(), partNumber, body)
	stopKeepAlive()
	if err != nil {
		return err
	}
	return r.writeCopyResult("CopyPartResult", &part.Summary, part.Checksum, "")
}

func (h *Handler) abortMultipartUpload(r *request) error {
	if err := h.options.Objects.AbortUpload(r.ctx, r.bucket, r.key, r.getUploadID()); err != nil {
		return err
	}
	r.writeStatus(http.StatusNoContent)
	return nil
}

type completionRequest struct {
	XMLName xml.Name `xml:"CompleteMultipartUpload"`
	Parts   []struct {
		PartNumber int
		ETag       string
		Others     []checksumElement `xml:",any"`
	} `xml:"Part"`
}

// parseCompletionRequest returns the document and its part list.
func parseCompletionRequest(content []byte) (*completionRequest, []object.CompletedPart, error) {
	var document completionRequest
	if err := parseDocument(content, &document); err != nil {
		return nil, nil, err
	}
	if len(document.Parts) == 0 || len(document.Parts) > object.MaxPartNumber {
		return nil, nil, newMalformedXML("it names %d parts; the valid range is 1 to %d", len(document.Parts), object.MaxPartNumber)
	}
	parts := make([]object.CompletedPart, len(document.Parts))
	for index, part := range document.Parts {
		etag, err := hex.DecodeString(strings.Trim(strings.TrimSpace(part.ETag), `"`))
		if err != nil || len(etag) != md5.Size {
			return nil, nil, describePart(newBadRequest("InvalidPart", "The ETag %.80q of part %d is not an MD5.", part.ETag, part.PartNumber), part.PartNumber, part.ETag)
		}
		parts[index] = object.CompletedPart{Number: part.PartNumber, ETag: [md5.Size]byte(etag)}
	}
	return &document, parts, nil
}

// verifyParts compares the checksums in the document, and the size that the request declares, with the stored parts.
func (c *completionRequest) verifyParts(parts []object.Part, declaredSize string) error {
	var size int64
	for index, part := range parts {
		size += part.Size
		for _, element := range c.Parts[index].Others {
			algorithmName, isChecksum := strings.CutPrefix(element.XMLName.Local, "Checksum")
			if isChecksum && element.Value != "" && part.Checksum != (object.Checksum{Algorithm: algorithmName, Value: element.Value}) {
				return describePart(newBadRequest("InvalidPart", "Part %d was not uploaded with the %.32s checksum %.80s.", part.Number, algorithmName, element.Value), part.Number, c.Parts[index].ETag)
			}
		}
	}
	return verifyObjectSize(size, declaredSize)
}

func verifyObjectSize(size int64, declaredSize string) error {
	if declaredSize != "" && declaredSize != strconv.FormatInt(size, 10) {
		return newBadRequest("InvalidRequest", "The parts have %d bytes, but x-amz-mp-object-size is %.32q.", size, declaredSize)
	}
	return nil
}

// computeObjectChecksum returns the checksum of a multipart object, and verifies the one that the completion claims.
func computeObjectChecksum(upload *object.Upload, parts []object.Part, claim checksumClaim, claimedType string) (object.Checksum, error) {
	algorithm, err := findChecksumAlgorithm(upload.ChecksumAlgorithm)
	if algorithm = cmp.Or(claim.algorithm, algorithm); err != nil || algorithm == nil {
		return object.Checksum{}, err
	}
	if claimedType != "" && upload.ChecksumType != "" && claimedType != upload.ChecksumType {
		return object.Checksum{}, newBadRequest("BadDigest", "x-amz-checksum-type is %.32q, but the upload was created with %s.", claimedType, upload.ChecksumType)
	}
	if claimedType == "" && upload.ChecksumType == "" && claim.value != "" && algorithm.polynomial != 0 {
		claimedType = getChecksumType(object.Checksum{Algorithm: algorithm.name, Value: claim.value})
	}
	checksumType, err := algorithm.resolveChecksumType(cmp.Or(claimedType, upload.ChecksumType))
	if err != nil {
		return object.Checksum{}, err
	}
	actual, err := algorithm.combineParts(parts, checksumType)
	if err != nil {
		return object.Checksum{}, err
	}
	return actual, verifyObjectChecksum(actual, claim)
}

// verifyObjectChecksum fails if claim has a value that is not that of actual.
func verifyObjectChecksum(actual object.Checksum, claim checksumClaim) error {
	withoutPartCount, _, _ := strings.Cut(actual.Value, "-")
	if claim.value != "" && (claim.algorithm.name != actual.Algorithm || claim.value != actual.Value && claim.value != withoutPartCount) {
		return newBadDigest(claim.algorithm.name, claim.value, actual.Value)
	}
	return nil
}

// completeMultipartUpload reports an unknown upload before any fault in its list of parts, as S3 does.
func (h *Handler) completeMultipartUpload(r *request) error {
	err := h.completeListedParts(r)
	if err == nil || classifyError(r, err).StatusCode != http.StatusBadRequest {
		return err
	}
	_, lookupErr := h.options.Objects.GetUpload(r.ctx, r.bucket, r.key, r.getUploadID())
	if lookupErr != nil && classifyError(r, lookupErr).StatusCode == http.StatusNotFound {
		return lookupErr
	}
	return err
}

func (h *Handler) completeListedParts(r *request) error {
	// Here x-amz-checksum-* describes the object, not the request body.
	claim, err := parseChecksumClaim(r.http.Header)
	if err != nil {
		return err
	}
	content, err := h.readDocument(r, checksumClaim{}, 0)
	if err != nil {
		return err
	}
	document, listedParts, err := parseCompletionRequest(content)
	if err != nil {
		return err
	}
	declaredSize, stopKeepAlive := r.http.Header.Get("X-Amz-Mp-Object-Size"), r.keepAlive()
	info, err := h.options.Objects.CompleteUpload(r.ctx, r.bucket, r.key, r.getUploadID(), object.Completion{
		Parts: listedParts, Condition: r.getWriteCondition(),
		Finish: func(upload *object.Upload, parts []object.Part) (object.Checksum, error) {
			if err := document.verifyParts(parts, declaredSize); err != nil {
				return object.Checksum{}, err
			}
			return computeObjectChecksum(upload, parts, claim, r.http.Header.Get(checksumTypeHeader))
		},
		VerifyRepeat: func(info *object.Info) error {
			return cmp.Or(verifyObjectSize(info.Size, declaredSize), verifyObjectChecksum(info.Checksum, claim))
		},
	})
	stopKeepAlive()
	if err != nil {
		return err
	}
	setVersionHeader(r.header, versionIDHeader, info)
	location := url.URL{Scheme: "http", Host: r.http.Host, Path: r.http.URL.Path}
	if r.http.TLS != nil {
		location.Scheme = "https"
	}
	return r.writeXML(struct {
		XMLName                     xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ CompleteMultipartUploadResult"`
		Location, Bucket, Key, ETag string
		Checksum                    *checksumElement
		ChecksumType                string `xml:",omitempty"`
	}{
		Location: location.String(), Bucket: r.bucket, Key: r.key, ETag: formatETag(&info.Summary),
		Checksum: newChecksumElement(info.Checksum), ChecksumType: getChecksumType(info.Checksum),
	})
}
