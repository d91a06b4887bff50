package s3client

import (
	"bytes"
	"fmt"
	"net/url"
	"strconv"
)

// Parse fills the page from a ListBucketResult document, in any element order.
// It unescapes text in place, so it overwrites document, and the entries point
// into it. It allocates nothing for each entry once the page has been used.
func (p *ListPage) Parse(document []byte) error {
	p.Objects, p.CommonPrefixes = p.Objects[:0], p.CommonPrefixes[:0]
	p.IsTruncated, p.NextContinuationToken, p.NextMarker = false, "", ""
	scanner := newXMLScanner(document)
	if root, ok := scanner.openChild(); !ok || string(root) != "ListBucketResult" {
		return fmt.Errorf("%w: expected a ListBucketResult document, actual %.100q", ErrMalformedResponse, document)
	}
	var hasIsTruncated, isURLEncoded bool
	for {
		p.parseCanonicalEntries(&scanner)
		name, ok := scanner.openChild()
		if !ok {
			break
		}
		switch string(name) {
		case "Contents":
			p.Objects = append(p.Objects, parseEntry(&scanner))
		case "CommonPrefixes":
			p.CommonPrefixes = append(p.CommonPrefixes, parseCommonPrefix(&scanner))
		case "IsTruncated":
			value, err := strconv.ParseBool(string(bytes.TrimSpace(scanner.readText())))
			p.IsTruncated, hasIsTruncated = value, err == nil
		case "NextContinuationToken":
			p.NextContinuationToken = string(scanner.readText())
		case "NextMarker":
			p.NextMarker = string(scanner.readText())
		case "EncodingType":
			isURLEncoded = string(scanner.readText()) == "url"
		default:
			scanner.skipElement()
		}
	}
	if !hasIsTruncated {
		scanner.fail("IsTruncated is absent or not a boolean")
	}
	if scanner.err != nil {
		return scanner.err
	}
	if isURLEncoded {
		return p.decodeURLs()
	}
	return nil
}

// The constant text of an entry in the order that Amazon S3 and Shardwalk use.
const (
	beforeKey          = "<Contents><Key>"
	beforeLastModified = "</Key><LastModified>"
	beforeETag         = `</LastModified><ETag>"`
	beforeSize         = `"</ETag><Size>`
	afterSize          = "</Size><StorageClass>STANDARD</StorageClass></Contents>"

	timestampLength = len("2006-01-02T15:04:05.000Z")
	md5HexLength    = 32

	// Offsets from the end of the key.
	lastModifiedOffset = len(beforeLastModified)
	etagOffset         = lastModifiedOffset + timestampLength + len(beforeETag)
	sizeOffset         = etagOffset + md5HexLength + len(beforeSize)
)

// parseCanonicalEntries consumes consecutive entries that match the template
// above and need no unescaping. It leaves any other entry to parseEntry.
func (p *ListPage) parseCanonicalEntries(scanner *xmlScanner) {
	if scanner.isSelfClosed {
		return
	}
	rest := scanner.document[scanner.offset:scanner.findAmpersand()]
	available := len(rest)
	for hasPrefix(rest, beforeKey) {
		fromKey := rest[len(beforeKey):]
		keyLength := bytes.IndexByte(fromKey, '<')
		if keyLength <= 0 || len(fromKey)-keyLength < sizeOffset {
			break
		}
		fixed := (*[sizeOffset]byte)(fromKey[keyLength:])
		if string(fixed[:lastModifiedOffset]) != beforeLastModified ||
			string(fixed[lastModifiedOffset+timestampLength:etagOffset]) != beforeETag ||
			string(fixed[etagOffset+md5HexLength:]) != beforeSize {
			break
		}
		size, tail, ok := cutDecimal(fromKey[keyLength+sizeOffset:])
		if !ok || !hasPrefix(tail, afterSize) {
			break
		}
		p.Objects = append(p.Objects, ListEntry{
			Key:          fromKey[:keyLength],
			LastModified: fixed[lastModifiedOffset : lastModifiedOffset+timestampLength],
			ETag:         fixed[etagOffset : etagOffset+md5HexLength],
			Size:         size,
		})
		rest = tail[len(afterSize):]
	}
	scanner.offset += available - len(rest)
}

// cutDecimal parses the 1 to 18 digits at the start of text.
func cutDecimal(text []byte) (value int64, rest []byte, ok bool) {
	length := 0
	for ; length < len(text) && text[length]-'0' <= 9; length++ {
		value = value*10 + int64(text[length]-'0')
	}
	return value, text[length:], length > 0 && length <= 18
}

func parseEntry(scanner *xmlScanner) ListEntry {
	var entry ListEntry
	hasSize := false
	for name, ok := scanner.openChild(); ok; name, ok = scanner.openChild() {
		switch string(name) {
		case "Key":
			entry.Key = scanner.readText()
		case "ETag":
			entry.ETag = bytes.Trim(scanner.readText(), `"`)
		case "LastModified":
			entry.LastModified = scanner.readText()
		case "Size":
			size, rest, isDecimal := cutDecimal(bytes.TrimSpace(scanner.readText()))
			entry.Size, hasSize = size, isDecimal && len(rest) == 0
		default:
			scanner.skipElement()
		}
	}
	if len(entry.Key) == 0 || !hasSize {
		scanner.fail("Contents needs a Key and a decimal Size")
	}
	return entry
}

func parseCommonPrefix(scanner *xmlScanner) []byte {
	var prefix []byte
	for name, ok := scanner.openChild(); ok; name, ok = scanner.openChild() {
		if string(name) == "Prefix" {
			prefix = scanner.readText()
		} else {
			scanner.skipElement()
		}
	}
	if len(prefix) == 0 {
		scanner.fail("CommonPrefixes needs a Prefix")
	}
	return prefix
}

func (p *ListPage) decodeURLs() (err error) {
	for index := range p.Objects {
		if p.Objects[index].Key, err = decodeURL(p.Objects[index].Key); err != nil {
			return err
		}
	}
	for index := range p.CommonPrefixes {
		if p.CommonPrefixes[index], err = decodeURL(p.CommonPrefixes[index]); err != nil {
			return err
		}
	}
	marker, err := decodeURL([]byte(p.NextMarker))
	p.NextMarker = string(marker)
	return err
}

// decodeURL undoes encoding-type=url in place. Amazon S3 writes a space as a plus sign.
func decodeURL(text []byte) ([]byte, error) {
	if bytes.IndexByte(text, '%') < 0 && bytes.IndexByte(text, '+') < 0 {
		return text, nil
	}
	decoded, err := url.QueryUnescape(string(text))
	if err != nil {
		return nil, fmt.Errorf("%w: key %q: %w", ErrMalformedResponse, text, err)
	}
	return append(text[:0], decoded...), nil
}
