package s3api

import (
	"cmp"
	"encoding/xml"
	"errors"
	"net/url"
	"strings"
	"time"

	"shardwalk/internal/record"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/store/object"
)

const copySourceHeader = "X-Amz-Copy-Source"

// copySource is the object that x-amz-copy-source names.
type copySource struct {
	bucket, key string
	// version is nil for the current one.
	version *record.VersionID
}

var errUnchangedSelfCopy = newBadRequest("InvalidRequest", "A copy of an object onto itself requires x-amz-metadata-directive: REPLACE.")

// describeSourceError returns the response for a source that is a delete marker, or else err.
func describeSourceError(err error) error {
	if _, isMarker := errors.AsType[*object.MarkerError](err); isMarker {
		return newBadRequest("InvalidRequest", "The source of a copy cannot be a delete marker.")
	}
	return err
}

// hasCopySource also looks at the query, from which a presigned request gets its headers only when it is authenticated.
func (r *request) hasCopySource() bool {
	for name := range r.query {
		if strings.EqualFold(name, copySourceHeader) {
			return true
		}
	}
	return r.http.Header[copySourceHeader] != nil
}

// resolveCopySource returns the request's source, validated and authorized.
func (h *Handler) resolveCopySource(r *request) (copySource, error) {
	header := r.http.Header.Get(copySourceHeader)
	escapedPath, versionID, hasVersion := strings.Cut(header, "?versionId=")
	withPlus, isValid := parseCopySource(escapedPath)
	if !isValid {
		return withPlus, newArgumentError("x-amz-copy-source", header, "x-amz-copy-source must be a percent-encoded bucket/key, with an optional ?versionId=ID, not %.200q.", header)
	}
	// An unescaped "+" is a space from s5cmd and a plus from a path encoder. Guessing
	// while both keys exist would make a move delete an object that it never copied.
	withSpace, _ := parseCopySource(strings.ReplaceAll(escapedPath, "+", " "))
	// A key outside the access key's prefixes is no candidate, so that the answer does not reveal whether it exists.
	if permissions := r.identity.Permissions; !permissions.Allows(withSpace.bucket, withSpace.key, sigv4.ReadOnly) {
		withSpace = withPlus
	} else if !permissions.Allows(withPlus.bucket, withPlus.key, sigv4.ReadOnly) {
		withPlus = withSpace
	}
	version, versionErr := parseVersionID(versionID, hasVersion)
	withPlus.version, withSpace.version = version, version
	err := cmp.Or(r.authorize(withPlus.bucket, withPlus.key, sigv4.ReadOnly), ValidateBucketName(withPlus.bucket), validateObjectName(withPlus.key), versionErr)
	if err != nil || withPlus == withSpace {
		return withPlus, err
	}
	isAbsent := func(err error) bool {
		return errors.Is(err, object.ErrNotFound) || errors.Is(err, object.ErrNoSuchVersion)
	}
	if _, err := h.options.Objects.HeadVersion(r.ctx, withPlus.bucket, withPlus.key, version); isAbsent(err) {
		return withSpace, nil
	} else if err != nil {
		return withPlus, describeSourceError(err)
	}
	if _, err = h.options.Objects.HeadVersion(r.ctx, withPlus.bucket, withSpace.key, version); isAbsent(err) {
		return withPlus, nil
	}
	return withPlus, cmp.Or[error](describeSourceError(err), newArgumentError("x-amz-copy-source", header,
		"x-amz-copy-source is ambiguous: both %q and %q exist. Encode a plus as %%2B and a space as %%20.", withPlus.key, withSpace.key))
}

func parseCopySource(escapedPath string) (source copySource, isValid bool) {
	path, err := url.PathUnescape(escapedPath)
	source.bucket, source.key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	return source, err == nil && source.key != ""
}

// newCopyRangeSelector selects the whole source, or requested if that is not nil, under the x-amz-copy-source-if-* conditions.
func (h *Handler) newCopyRangeSelector(r *request, requested *byteRange) func(*object.Info) (object.Range, error) {
	return func(info *object.Info) (object.Range, error) {
		selected := object.Range{Length: info.Size}
		if err := checkCopySourceConditions(r.http.Header, info); err != nil {
			return selected, err
		}
		if requested != nil {
			if requested.last >= info.Size {
				return selected, newBadRequest("InvalidRange", "x-amz-copy-source-range exceeds the source object of %d bytes.", info.Size).
					WithDetail("RangeRequested", r.http.Header.Get(copySourceHeader+"-Range")).WithDetail("ActualObjectSize", info.Size)
			}
			selected, _ = requested.resolve(info.Size)
		}
		if selected.Length > object.MaxPutSize {
			return selected, newBadRequest("InvalidRequest", "The copy has %d bytes; the limit for one request is %d.", selected.Length, int64(object.MaxPutSize))
		}
		setVersionHeader(r.header, copySourceHeader+"-Version-Id", info)
		return selected, h.admitTransfer(r, info)
	}
}

// copyResult is a CopyObjectResult or a CopyPartResult.
type copyResult struct {
	XMLName      xml.Name
	LastModified string
	ETag         string
	Checksum     *checksumElement
	ChecksumType string `xml:",omitempty"`
}

func (r *request) writeCopyResult(elementName string, summary *record.Summary, checksum object.Checksum, checksumType string) error {
	return r.writeXML(copyResult{
		XMLName:      xml.Name{Space: xmlNamespace, Local: elementName},
		LastModified: formatXMLTime(time.UnixMilli(summary.ModifiedMillis)),
		ETag:         formatETag(summary),
		Checksum:     newChecksumElement(checksum),
		ChecksumType: checksumType,
	})
}

func (h *Handler) copyObject(r *request) error {
	source, err := h.resolveCopySource(r)
	if err != nil {
		return err
	}
	if text := r.http.Header.Get(copySourceHeader + "-Range"); text != "" {
		return newArgumentError("x-amz-copy-source-range", text, "x-amz-copy-source-range is valid only for UploadPartCopy.")
	}
	var metadata object.Metadata
	directive := cmp.Or(r.http.Header.Get("X-Amz-Metadata-Directive"), "COPY")
	isSameKey := source.bucket == r.bucket && source.key == r.key
	switch {
	case directive == "REPLACE":
		metadata, err = extractMetadata(r.http.Header)
	case directive != "COPY":
		err = newArgumentError("x-amz-metadata-directive", directive, "x-amz-metadata-directive must be COPY or REPLACE, not %.32q.", directive)
	case isSameKey && source.version == nil:
		err = errUnchangedSelfCopy
	}
	if err != nil {
		return err
	}
	info, err := h.options.Objects.Copy(r.ctx, r.bucket, r.key, object.CopyRequest{
		SourceBucket: source.bucket, SourceKey: source.key, SourceVersion: source.version,
		SelectRange: h.newCopyRangeSelector(r, nil), Condition: r.getWriteCondition(),
		Transfer: func(reader *object.Reader, put func(object.Metadata, object.Body) error) error {
			if directive == "COPY" {
				if isSameKey && !reader.Info.IsVersioned {
					return errUnchangedSelfCopy
				}
				metadata = reader.Info.Metadata
			}
			algorithm, err := findChecksumAlgorithm(cmp.Or(r.http.Header.Get(checksumAlgorithmHeader), reader.Info.Checksum.Algorithm))
			if err != nil {
				return err
			}
			defer r.keepAlive()()
			return put(metadata, r.newChecksummedBody(reader, reader.Range.Length, algorithm))
		},
	})
	if err != nil {
		return describeSourceError(err)
	}
	setVersionHeader(r.header, versionIDHeader, info)
	return r.writeCopyResult("CopyObjectResult", &info.Summary, info.Checksum, getChecksumType(info.Checksum))
}
