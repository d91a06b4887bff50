package transfer

import (
	"context"
	"errors"
	"maps"
	"mime"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/s3api"
)

// Comparison is the result of comparing two objects.
type Comparison struct {
	// IsEqual is also false if equality cannot be shown.
	IsEqual bool
	// IsSettled means that the result holds for as long as the listings show these versions.
	IsSettled bool
}

// Compare takes objects of equal size. It hashes files, and compares the headers of two objects in buckets, whose
// content the caller knows to be equal. An object that has changed meanwhile is not equal.
func (c *Copier) Compare(ctx context.Context, source, destination storage.Object) (result Comparison, err error) {
	switch {
	case !c.source.IsDirectory() && !c.destination.IsDirectory():
		result, err = c.compareHeaders(ctx, source, destination)
	case !c.destination.IsDirectory():
		result, err = c.compareFile(ctx, c.source, source, c.destination, destination)
	case !c.source.IsDirectory():
		result, err = c.compareFile(ctx, c.destination, destination, c.source, source)
	default:
		result, err = c.compareFiles(ctx, source, destination)
	}
	if storage.IsSuperseded(err) { // If the source has changed, the copy finds that out.
		return Comparison{}, nil
	}
	return result, err
}

func (c *Copier) compareHeaders(ctx context.Context, source, destination storage.Object) (Comparison, error) {
	sourceInfo, err := Fetch(ctx, c.retrier, func() (storage.Info, error) { return c.source.Stat(ctx, source.Name) })
	if err != nil {
		return Comparison{}, err
	}
	destinationInfo, err := Fetch(ctx, c.retrier, func() (storage.Info, error) { return c.destination.Stat(ctx, destination.Name) })
	isEqual := strings.EqualFold(sourceInfo.ETag, source.ETag) && strings.EqualFold(destinationInfo.ETag, destination.ETag) &&
		maps.EqualFunc(normalizeHeader(sourceInfo.Header), normalizeHeader(destinationInfo.Header), slices.Equal)
	return Comparison{isEqual, sourceInfo.IsSettled}, err
}

// normalizeHeader removes the differences between the forms in which stores return one stored header.
func normalizeHeader(header http.Header) http.Header {
	for name, values := range removeDefaults(header) {
		value, isUserMetadata := strings.Join(values, ","), strings.HasPrefix(name, "X-Amz-Meta-")
		if isUserMetadata {
			value = decodeMetadataValue(value)
		} else if name == "Content-Encoding" {
			value = s3api.RemoveChunkedEncoding(value)
		}
		if header[name] = []string{value}; value == "" && !isUserMetadata {
			delete(header, name)
		}
	}
	return header
}

// decodeMetadataValue takes RFC 2047, or raw bytes in UTF-8 or else in ISO 8859-1.
func decodeMetadataValue(value string) string {
	if !utf8.ValidString(value) {
		value = mime.BEncoding.Encode("ISO-8859-1", value)
	}
	if decoded, err := new(mime.WordDecoder).DecodeHeader(value); err == nil {
		return decoded
	}
	return value
}

// removeDefaults removes the content types that stores return for an object without one.
func removeDefaults(header http.Header) http.Header {
	if contentType := header.Get("Content-Type"); contentType == "binary/octet-stream" || contentType == "application/octet-stream" {
		header.Del("Content-Type")
	}
	return header
}

// computeETag hashes a file as if it were uploaded in parts, or whole if that is nil.
func (c *Copier) computeETag(ctx context.Context, side storage.Side, file storage.Object, parts []storage.Part) (etag storage.ETag, isSettled bool, err error) {
	var isFresh atomic.Bool
	hashOnce := func(ctx context.Context, part storage.Part) (storage.Digest, error) {
		return Fetch(ctx, c.retrier, func() (storage.Digest, error) {
			digest, info, err := c.hashPart(ctx, side, file, part)
			isFresh.CompareAndSwap(false, !info.IsSettled)
			return digest, err
		})
	}
	if parts == nil {
		etag.Digest, err = hashOnce(ctx, storage.Part{Size: file.Size})
		return etag, !isFresh.Load(), err
	}
	digests := make([]storage.Digest, len(parts))
	err = c.forEachIndex(ctx, len(parts), func(ctx context.Context, index int) (err error) {
		digests[index], err = hashOnce(ctx, parts[index])
		return err
	})
	return storage.ComposeETag(digests), !isFresh.Load(), err
}

// compareFile needs no request for an object that a sync has uploaded.
func (c *Copier) compareFile(ctx context.Context, directory storage.Side, file storage.Object, bucket storage.Side, object storage.Object) (Comparison, error) {
	expected, isValid := storage.ParseETag(object.ETag)
	if !isValid {
		return Comparison{}, nil
	}
	compareParts := func(parts []storage.Part) (Comparison, error) {
		actual, isSettled, err := c.computeETag(ctx, directory, file, parts)
		return Comparison{actual == expected, isSettled}, err
	}
	if expected.PartCount == 0 {
		return compareParts(nil)
	}
	ownLayout := getDefaultLayout(file.Size)
	if len(ownLayout.parts) == expected.PartCount {
		if result, err := compareParts(ownLayout.parts); result.IsEqual || err != nil {
			return result, err
		}
	}
	layout, err := c.fetchLayout(ctx, bucket, object, expected.PartCount)
	if err != nil || slices.Equal(layout.parts, ownLayout.parts) {
		return Comparison{}, err
	}
	return compareParts(layout.parts)
}

func (c *Copier) compareFiles(ctx context.Context, source, destination storage.Object) (Comparison, error) {
	sourceETag, isSourceSettled, sourceErr := c.computeETag(ctx, c.source, source, nil)
	destinationETag, isDestinationSettled, destinationErr := c.computeETag(ctx, c.destination, destination, nil)
	return Comparison{sourceETag == destinationETag, isSourceSettled && isDestinationSettled}, errors.Join(sourceErr, destinationErr)
}

// FindFileDigest returns the MD5 of a file of side, or nil if that version cannot be read.
func (c *Copier) FindFileDigest(ctx context.Context, side storage.Side, file storage.Object) *storage.Digest {
	if etag, _, err := c.computeETag(ctx, side, file, nil); err == nil {
		return &etag.Digest
	}
	return nil
}

// FindDestinationDigest returns the MD5 of an object of the destination, or nil if that is unknown or a request fails.
func (c *Copier) FindDestinationDigest(ctx context.Context, object storage.Object) *storage.Digest {
	if c.destination.IsDirectory() {
		return c.FindFileDigest(ctx, c.destination, object)
	}
	info := storage.Info{Object: object, HasMD5ETag: true}
	if _, isValid := storage.ParseETag(object.ETag); !isValid || !c.destination.HasOnlyMD5ETags() {
		info, _ = Fetch(ctx, c.retrier, func() (storage.Info, error) { return c.destination.Stat(ctx, object.Name) })
	}
	return getPlainMD5(info)
}
