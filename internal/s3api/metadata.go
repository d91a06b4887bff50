package s3api

import (
	"mime"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"shardwalk/internal/record"
	"shardwalk/internal/store/object"
)

const (
	userMetadataPrefix   = "x-amz-meta-"
	maxUserMetadataBytes = 2 << 10
	maxMetadataBytes     = 8 << 10
	defaultContentType   = "binary/octet-stream"
	// maxEncodedMetadataBytes bounds what RFC 2047 adds, which a client could pad.
	maxEncodedMetadataBytes = 3 * maxMetadataBytes
)

// isStoredHeader reports whether the standard header with this canonical name is stored with an object.
func isStoredHeader(name string) bool {
	switch name {
	case "Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type", "Expires":
		return true
	}
	return false
}

// extractMetadata returns the headers to store with an object.
func extractMetadata(header http.Header) (object.Metadata, error) {
	var metadata object.Metadata
	userBytes, totalBytes, encodedBytes := 0, 0, 0
	for name, values := range header {
		isUserMetadata := strings.HasPrefix(name, "X-Amz-Meta-")
		if !isUserMetadata && !isStoredHeader(name) {
			continue
		}
		value := strings.Join(values, ",")
		if name == "Content-Encoding" {
			value = RemoveChunkedEncoding(value)
		}
		// What a GET adds, which is RFC 2047 and the default type, does not count, so that its headers can be stored again.
		switch {
		case isUserMetadata:
			valueBytes := measureMetadataValue(value)
			userBytes += len(name) - len(userMetadataPrefix) + valueBytes
			totalBytes += len(name) + valueBytes
		case value == "":
			continue
		case name != "Content-Type" || value != defaultContentType:
			totalBytes += len(name) + len(value)
		}
		encodedBytes += len(name) + len(value)
		metadata = append(metadata, object.Header{Name: strings.ToLower(name), Value: value})
	}
	if userBytes > maxUserMetadataBytes {
		return nil, newSizeLimitError("MetadataTooLarge", "the user metadata", userBytes, maxUserMetadataBytes)
	}
	if totalBytes > maxMetadataBytes {
		return nil, newSizeLimitError("MetadataTooLarge", "the stored headers", totalBytes, maxMetadataBytes)
	}
	if encodedBytes > maxEncodedMetadataBytes {
		return nil, newSizeLimitError("MetadataTooLarge", "the encoded headers", encodedBytes, maxEncodedMetadataBytes)
	}
	return metadata, nil
}

// RemoveChunkedEncoding returns the Content-Encoding that is stored with an object.
func RemoveChunkedEncoding(contentEncoding string) string {
	encodings := slices.DeleteFunc(strings.Split(contentEncoding, ","), func(encoding string) bool {
		return strings.EqualFold(strings.TrimSpace(encoding), "aws-chunked")
	})
	return strings.TrimSpace(strings.Join(encodings, ","))
}

// setMetadataHeaders keeps the names of user metadata in lower case, because boto3 exposes them verbatim.
func setMetadataHeaders(header http.Header, metadata object.Metadata) {
	header["Content-Type"] = []string{defaultContentType}
	for _, stored := range metadata {
		if strings.HasPrefix(stored.Name, userMetadataPrefix) {
			header[stored.Name] = []string{encodeMetadataValue(stored.Value)}
		} else {
			header.Set(stored.Name, stored.Value)
		}
	}
}

// encodeMetadataValue applies RFC 2047 to a value that is not printable ASCII, as S3 does. Clients send the
// metadata of a multipart copy back, and some can send only ASCII. HTTP takes other bytes for ISO 8859-1.
func encodeMetadataValue(value string) string {
	if !utf8.ValidString(value) {
		return mime.BEncoding.Encode("ISO-8859-1", value)
	}
	return mime.BEncoding.Encode("UTF-8", value)
}

// measureMetadataValue returns the size of value without RFC 2047, so that metadata that was returned can be stored again.
func measureMetadataValue(value string) int {
	decoded, err := new(mime.WordDecoder).DecodeHeader(value)
	switch {
	case err != nil:
		return len(value)
	case strings.HasPrefix(value, "=?ISO-8859-1?"):
		return utf8.RuneCountInString(decoded)
	}
	return len(decoded)
}

// formatETag returns the quoted ETag.
func formatETag(summary *record.Summary) string {
	return `"` + string(record.AppendETag(nil, &summary.ETag, summary.PartCount)) + `"`
}

// setETagHeader uses S3's spelling of the name, which some clients match exactly.
func setETagHeader(header http.Header, summary *record.Summary) {
	header["ETag"] = []string{formatETag(summary)}
}
