package s3client

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// VersioningTimeHeader is Shardwalk's addition to GetBucketVersioning: when versioning was enabled, in RFC 3339.
const VersioningTimeHeader = "X-Shardwalk-Versioning-Enabled"

// Versioning is the versioning state of a bucket.
type Versioning struct {
	IsEnabled bool
	// EnabledTime is zero if the store does not report it.
	EnabledTime time.Time
}

type versioningDocument struct {
	XMLName xml.Name `xml:"VersioningConfiguration"`
	Status  string
}

func buildVersioningRequest(method, bucket string) Request {
	return Request{Method: method, Bucket: bucket, Query: url.Values{"versioning": {""}}}
}

// EnableVersioning enables versioning on a bucket.
func (c *Client) EnableVersioning(ctx context.Context, bucket string) (err error) {
	request := buildVersioningRequest(http.MethodPut, bucket)
	if request.Body, err = xml.Marshal(versioningDocument{Status: "Enabled"}); err == nil {
		_, err = c.fetchHeader(ctx, request)
	}
	return err
}

// GetVersioning returns the versioning state of a bucket.
func (c *Client) GetVersioning(ctx context.Context, bucket string) (Versioning, error) {
	var output versioningDocument
	header, err := c.exchangeXML(ctx, buildVersioningRequest(http.MethodGet, bucket), nil, &output)
	enabledTime, _ := time.Parse(time.RFC3339Nano, header.Get(VersioningTimeHeader))
	return Versioning{IsEnabled: output.Status == "Enabled", EnabledTime: enabledTime}, err
}

// DeleteVersion removes a version or a delete marker for good. Removing an absent one succeeds.
func (c *Client) DeleteVersion(ctx context.Context, bucket, key, versionID string) error {
	_, err := c.fetchHeader(ctx, Request{Method: http.MethodDelete, Bucket: bucket, Key: key, Query: url.Values{"versionId": {versionID}}})
	return err
}

// SetCopySourceVersion makes a PUT with header a copy of one version of an object.
func SetCopySourceVersion(header http.Header, bucket, key, versionID string) {
	header.Set(copySourceHeader, escapePath("/"+bucket+"/"+key)+"?versionId="+url.QueryEscape(versionID))
}

// Version is a version of an object, or a delete marker, which has no ETag and no size.
type Version struct {
	Key, ID, ETag            string
	Size                     int64
	LastModified             time.Time
	IsLatest, IsDeleteMarker bool
}

// VersionsRequest asks for one page of ListObjectVersions. Empty fields are not sent.
type VersionsRequest struct {
	Bucket, Prefix, Delimiter  string
	KeyMarker, VersionIDMarker string
	MaxKeys                    int
}

// Advance changes the request to ask for the page that follows page.
func (r *VersionsRequest) Advance(page *VersionsPage) {
	r.KeyMarker, r.VersionIDMarker = page.NextKeyMarker, page.NextVersionIDMarker
}

// VersionsPage is one page of ListObjectVersions. Versions has the delete markers too, in the order received.
type VersionsPage struct {
	Versions                           []Version
	CommonPrefixes                     []string
	IsTruncated                        bool
	NextKeyMarker, NextVersionIDMarker string
}

// ListVersions fetches one page. A truncated page that does not advance the markers is an error.
func (c *Client) ListVersions(ctx context.Context, request VersionsRequest) (*VersionsPage, error) {
	listing := ListRequest{Bucket: request.Bucket, Prefix: request.Prefix, Delimiter: request.Delimiter, MaxKeys: request.MaxKeys, V1: true, EncodeURL: true}
	sent := listing.buildRequest()
	sent.Query.Set("versions", "")
	for name, value := range map[string]string{"key-marker": request.KeyMarker, "version-id-marker": request.VersionIDMarker} {
		if value != "" {
			sent.Query.Set(name, value)
		}
	}
	document, err := c.Fetch(ctx, sent)
	if err != nil {
		return nil, err
	}
	page, err := parseVersionsPage(document)
	if err == nil && page.IsTruncated && (page.NextKeyMarker == "" || page.NextKeyMarker == request.KeyMarker && page.NextVersionIDMarker == request.VersionIDMarker) {
		return nil, fmt.Errorf("%w: truncated page of versions without new markers", ErrMalformedResponse)
	}
	return page, err
}

func parseVersionsPage(document []byte) (*VersionsPage, error) {
	scanner := newXMLScanner(document)
	if root, ok := scanner.openChild(); !ok || string(root) != "ListVersionsResult" {
		return nil, fmt.Errorf("%w: expected a ListVersionsResult document, actual %.100q", ErrMalformedResponse, document)
	}
	var page VersionsPage
	var hasIsTruncated, isURLEncoded bool
	for name, ok := scanner.openChild(); ok; name, ok = scanner.openChild() {
		switch string(name) {
		case "Version", "DeleteMarker":
			page.Versions = append(page.Versions, parseVersion(&scanner, string(name) == "DeleteMarker"))
		case "CommonPrefixes":
			page.CommonPrefixes = append(page.CommonPrefixes, string(parseCommonPrefix(&scanner)))
		case "IsTruncated":
			value, err := strconv.ParseBool(string(bytes.TrimSpace(scanner.readText())))
			page.IsTruncated, hasIsTruncated = value, err == nil
		case "NextKeyMarker":
			page.NextKeyMarker = string(scanner.readText())
		case "NextVersionIdMarker":
			page.NextVersionIDMarker = string(scanner.readText())
		case "EncodingType":
			isURLEncoded = string(scanner.readText()) == "url"
		default:
			scanner.skipElement()
		}
	}
	if !hasIsTruncated {
		scanner.fail("IsTruncated is absent or not a boolean")
	}
	if isURLEncoded {
		page.decodeURLs(&scanner)
	}
	return &page, scanner.err
}

func parseVersion(scanner *xmlScanner, isDeleteMarker bool) Version {
	version, hasSize := Version{IsDeleteMarker: isDeleteMarker}, isDeleteMarker
	for name, ok := scanner.openChild(); ok; name, ok = scanner.openChild() {
		switch string(name) {
		case "Key":
			version.Key = string(scanner.readText())
		case "VersionId":
			version.ID = string(scanner.readText())
		case "ETag":
			version.ETag = string(bytes.Trim(scanner.readText(), `"`))
		case "IsLatest":
			version.IsLatest = string(bytes.TrimSpace(scanner.readText())) == "true"
		case "LastModified":
			version.LastModified, _ = time.Parse(time.RFC3339Nano, string(scanner.readText()))
		case "Size":
			size, rest, isDecimal := cutDecimal(bytes.TrimSpace(scanner.readText()))
			version.Size, hasSize = size, isDecimal && len(rest) == 0
		default:
			scanner.skipElement()
		}
	}
	if version.Key == "" || version.ID == "" || version.LastModified.IsZero() || !hasSize {
		scanner.fail("a version needs a Key, a VersionId, a valid LastModified and, unless it is a marker, a decimal Size")
	}
	return version
}

func (p *VersionsPage) decodeURLs(scanner *xmlScanner) {
	decodeText := func(text *string) {
		var err error
		if *text, err = url.QueryUnescape(*text); err != nil {
			scanner.fail(err.Error())
		}
	}
	for index := range p.Versions {
		decodeText(&p.Versions[index].Key)
	}
	for index := range p.CommonPrefixes {
		decodeText(&p.CommonPrefixes[index])
	}
	decodeText(&p.NextKeyMarker)
}

// IsStoredHeader reports whether the header with this canonical name is stored with an object.
func IsStoredHeader(name string) bool {
	switch name {
	case "Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type", "Expires":
		return true
	}
	return strings.HasPrefix(name, "X-Amz-Meta-")
}
