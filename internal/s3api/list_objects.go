package s3api

import (
	"cmp"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"shardwalk/internal/listing"
	"shardwalk/internal/listing/token"
	"shardwalk/internal/record"
	"shardwalk/internal/s3/listxml"
)

const (
	listSourceHeader = "X-Shardwalk-List-Source"
	listModeHeader   = "X-Shardwalk-List-Mode"
	// maxListParameterBytes is twice the longest key, which leaves room for markers that clients derive from one.
	maxListParameterBytes = 2 * maxKeyBytes
	// minCompressedBytes is the size below which a page fits a few packets anyway.
	minCompressedBytes = 8 << 10
	// pageKeepAliveDelay is well below the read timeouts of SDKs. Until then, a failed page gets an error status.
	pageKeepAliveDelay = 15 * time.Second
)

// listVariant is what distinguishes one listing API from the others.
type listVariant struct {
	root   string
	format listxml.Format
	// afterParameter names the exclusive lower bound.
	afterParameter string
	usesTokens     bool
	// listOnNode, if set, replaces listing.Service.List. A proxy cannot serve such a page from blocks.
	listOnNode func(service *listing.Service, query *listing.Request, document *listxml.Page) (listing.Page, error)
	// addElements adds the variant's own elements to a finished page.
	addElements func(document *listxml.Page, query *listing.Request, page *listing.Page)
}

// listVariantParsers maps the name of each listing operation to the function that reads its own parameters.
var listVariantParsers = map[string]func(*request) (listVariant, error){
	"ListObjects": parseVariantV1, "ListObjectsV2": parseVariantV2, "ListObjectVersions": parseVariantVersions,
}

func parseVariantV1(*request) (listVariant, error) { //nolint:unparam // It has the type of listVariantParsers.
	return listVariant{
		root: "ListBucketResult", format: listxml.Format{HasOwner: true}, afterParameter: "marker",
		addElements: func(document *listxml.Page, query *listing.Request, page *listing.Page) {
			// boto3 does not decode the Prefix of this version, but cannot parse a page with a forbidden character.
			// Other clients decode it, which would change a plus or a percent sign.
			if strings.ContainsFunc(query.Prefix, isForbiddenInXML) || strings.ContainsAny(query.Prefix, "+%") {
				document.AddKeyElement("Prefix", query.Prefix)
			} else {
				document.AddElement("Prefix", query.Prefix)
			}
			document.AddKeyElement("Marker", query.After)
			if page.IsTruncated && query.Delimiter != "" {
				document.AddKeyElement("NextMarker", page.LastEntry)
			}
		},
	}, nil
}

func parseVariantV2(r *request) (listVariant, error) {
	if listType := r.query.Get("list-type"); listType != "2" {
		return listVariant{}, newArgumentError("list-type", listType, "list-type must be 2, not %.80q.", listType)
	}
	hasOwner, err := strconv.ParseBool(cmp.Or(r.query.Get("fetch-owner"), "false"))
	if err != nil {
		return listVariant{}, newArgumentError("fetch-owner", r.query.Get("fetch-owner"), "fetch-owner must be true or false, not %.80q.", r.query.Get("fetch-owner"))
	}
	return listVariant{
		root: "ListBucketResult", format: listxml.Format{HasOwner: hasOwner}, afterParameter: "start-after", usesTokens: true,
		addElements: func(document *listxml.Page, query *listing.Request, page *listing.Page) {
			document.AddKeyElement("Prefix", query.Prefix)
			if query.After != "" {
				document.AddKeyElement("StartAfter", query.After)
			}
			if query.Token != nil {
				document.AddElement("ContinuationToken", *query.Token)
			}
			if page.IsTruncated {
				document.AddElement("NextContinuationToken", page.NextToken)
			}
			document.AddElement("KeyCount", strconv.Itoa(page.EntryCount))
		},
	}, nil
}

func parseVariantVersions(r *request) (listVariant, error) {
	versionMarker := r.query.Get("version-id-marker")
	afterVersion, isValid := record.ParseVersionID(cmp.Or(versionMarker, record.NullVersionText))
	if !isValid || versionMarker != "" && r.query.Get("key-marker") == "" {
		return listVariant{}, newArgumentError("version-id-marker", versionMarker, "version-id-marker must be a version ID from a listing, and needs a key-marker.")
	}
	var listed listing.VersionsPage
	return listVariant{
		root: "ListVersionsResult", afterParameter: "key-marker",
		listOnNode: func(service *listing.Service, query *listing.Request, document *listxml.Page) (_ listing.Page, err error) {
			listed, err = service.ListVersions(r.ctx, &listing.VersionsRequest{Request: *query, AfterVersion: afterVersion}, document)
			return listed.Page, err
		},
		addElements: func(document *listxml.Page, query *listing.Request, page *listing.Page) {
			document.AddKeyElement("Prefix", query.Prefix)
			document.AddKeyElement("KeyMarker", query.After)
			document.AddElement("VersionIdMarker", versionMarker)
			if page.IsTruncated {
				document.AddKeyElement("NextKeyMarker", page.LastEntry)
				document.AddElement("NextVersionIdMarker", listed.LastVersion.String())
			}
		},
	}, nil
}

func (h *Handler) listObjects(r *request) error {
	variant, err := listVariantParsers[r.operation.name](r)
	if err != nil {
		return err
	}
	query, err := parseListRequest(r, &variant)
	if err != nil {
		return err
	}
	query.WalkLimit = h.listings.GetLimit()
	document := listxml.NewPage(variant.format)
	defer document.Release()
	document.LimitSize(r.responseBudget.admitSize)
	// Shared XML pays only if the kernel need not copy it, and only a page with a token reads a block that others read too.
	if query.Token != nil && query.Delimiter == "" && !variant.format.IsCompressed && r.canGather() {
		document.UseCache(h.renderings)
	}
	query.ReportProgress = func() { r.keepPageAlive(variant.root) }
	var page listing.Page
	if variant.listOnNode != nil {
		page, err = variant.listOnNode(h.options.Listing, query, document)
	} else {
		page, err = h.options.Listing.List(r.ctx, query, document)
	}
	if errors.Is(err, token.ErrInvalid) {
		return newArgumentError("continuation-token", r.query.Get("continuation-token"), "%v.", err)
	} else if err != nil {
		return err
	}
	r.describePage(document, &variant, query, &page)
	pieces := document.FinishPieces(variant.root)
	if err := r.countResponse(sumSizes(pieces) + document.GetDiscardedSize()); err != nil {
		return err
	}
	if len(pieces) > 1 {
		h.metrics.sharedPages.Inc()
	}
	if r.statusCode != 0 { // keepPageAlive has sent the start of the document.
		pieces[0] = pieces[0][len(listxml.AppendDocumentStart(nil, variant.root)):]
		return r.stream.writePieces(pieces)
	}
	if variant.format.IsCompressed && len(pieces[0]) >= minCompressedBytes {
		r.header["Content-Encoding"], r.header["Vary"] = []string{"gzip"}, append(r.header["Vary"], "Accept-Encoding")
		pieces[0] = h.compressor.Compress(document, pieces[0]) // Such a page has one piece.
	}
	return r.writeBody(http.StatusOK, pieces...)
}

// keepPageAlive prevents the read timeout of a client whose page is passing tombstones. A page without a token cannot end
// before its first key, and a retry would start over. A later failure aborts the connection, because clients take an Error
// document inside a 200 for an empty listing. The open root element makes that visible where HTTP/1.0 hides the abort.
func (r *request) keepPageAlive(root string) {
	if time.Since(r.stream.createdAt) < pageKeepAliveDelay {
		return
	}
	text := []byte(" ")
	if r.statusCode == 0 {
		r.header["Content-Type"], r.header[listSourceHeader] = []string{xmlContentType}, []string{string(listing.SourceWalk)}
		r.writeStatus(http.StatusOK)
		text = listxml.AppendDocumentStart(nil, root)
	}
	// A failed write cancels r.ctx, which ends the page.
	_, _ = r.stream.Write(text)
	_ = r.stream.controller.Flush()
}

// describePage adds everything but the entries to document and to the response's header.
func (r *request) describePage(document *listxml.Page, variant *listVariant, query *listing.Request, page *listing.Page) {
	document.AddElement("Name", r.bucket)
	variant.addElements(document, query, page)
	document.AddElement("MaxKeys", strconv.Itoa(query.MaxEntries))
	if query.Delimiter != "" {
		document.AddKeyElement("Delimiter", query.Delimiter)
	}
	if variant.format.IsURLEncoded {
		document.AddElement("EncodingType", "url")
	}
	document.AddElement("IsTruncated", strconv.FormatBool(page.IsTruncated))
	r.header[listSourceHeader] = []string{string(page.Source)}
}

// parseListRequest also sets the variant's encodings.
func parseListRequest(r *request, variant *listVariant) (*listing.Request, error) {
	query := &listing.Request{
		Listing: token.Listing{BucketName: r.bucket, Prefix: r.query.Get("prefix"), Delimiter: r.query.Get("delimiter")},
		After:   r.query.Get(variant.afterParameter), ReturnsToken: variant.usesTokens, AccessKeyID: r.identity.AccessKeyID,
	}
	for _, name := range [...]string{"prefix", "delimiter", variant.afterParameter} {
		if value := r.query.Get(name); len(value) > maxListParameterBytes {
			return nil, newArgumentError(name, value, "%s may have %d bytes, not %d.", name, maxListParameterBytes, len(value))
		}
	}
	if err := validateDelimiter(query.Delimiter); err != nil {
		return nil, err
	}
	if values := r.query["continuation-token"]; values != nil {
		if !variant.usesTokens {
			return nil, newArgumentError("continuation-token", values[0], "continuation-token needs list-type=2.")
		}
		query.Token = &values[0]
	}
	switch mode := r.http.Header.Get(listModeHeader); mode {
	case "":
	case string(listing.SourceWalk):
		query.ForcesWalk = true
	default:
		return nil, newArgumentError(listModeHeader, mode, "%s must be walk, not %.80q.", listModeHeader, mode)
	}
	var countErr, encodingErr error
	query.MaxEntries, countErr = r.parseCount("max-keys", listing.MaxPageSize)
	variant.format.IsURLEncoded, encodingErr = r.parseEncodingType()
	variant.format.IsCompressed = acceptsGzip(r.http.Header["Accept-Encoding"])
	return query, cmp.Or(countErr, encodingErr)
}

// validateDelimiter refuses a delimiter that could end a common prefix inside a character.
func validateDelimiter(delimiter string) error {
	if !utf8.ValidString(delimiter) {
		return newArgumentError("delimiter", delimiter, "delimiter must be valid UTF-8, not %.80q.", delimiter)
	}
	return nil
}

func (h *Handler) listSplitPoints(r *request) error {
	count, err := r.parseCount("count", 0)
	if err != nil || count < 1 {
		return newArgumentError("count", r.query.Get("count"), "count must be a positive integer, not %.80q.", r.query.Get("count"))
	}
	keys, err := h.options.Listing.FindSplitPoints(r.ctx, r.bucket, r.query.Get("prefix"), count)
	if err != nil {
		return err
	}
	document := listxml.NewPage(listxml.Format{IsURLEncoded: true})
	defer document.Release()
	for _, key := range keys {
		document.AddKeyElement("Key", key)
	}
	return r.writeBody(http.StatusOK, document.Finish("SplitPoints"))
}

func acceptsGzip(headerValues []string) bool {
	for _, value := range headerValues {
		for coding := range strings.SplitSeq(value, ",") {
			if name, parameter, _ := strings.Cut(coding, ";"); strings.EqualFold(strings.TrimSpace(name), "gzip") {
				_, text, _ := strings.Cut(parameter, "=")
				quality, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
				return err != nil || quality > 0
			}
		}
	}
	return false
}
