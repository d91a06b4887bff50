package s3api

import (
	"cmp"
	"encoding/xml"
	"time"

	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/store/object"
)

// maxMultipartPageSize is the default and the cap of max-parts and max-uploads.
const maxMultipartPageSize = 1000

// uploadDescription is what ListParts and ListMultipartUploads both report of an upload.
type uploadDescription struct {
	UploadID          string `xml:"UploadId"`
	Initiator, Owner  owner
	StorageClass      string
	ChecksumAlgorithm string `xml:",omitempty"`
	ChecksumType      string `xml:",omitempty"`
}

func describeUpload(upload *object.Upload) uploadDescription {
	return uploadDescription{upload.ID, getOwner(), getOwner(), "STANDARD", upload.ChecksumAlgorithm, upload.ChecksumType}
}

type partList struct {
	XMLName     xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListPartsResult"`
	Bucket, Key string
	uploadDescription
	PartNumberMarker, NextPartNumberMarker, MaxParts int
	IsTruncated                                      bool
	Parts                                            []partEntry `xml:"Part"`
}

type partEntry struct {
	PartNumber         int
	LastModified, ETag string
	Size               int64
	Checksum           *checksumElement
}

func (h *Handler) listParts(r *request) error {
	limit, limitErr := r.parseCount("max-parts", maxMultipartPageSize)
	marker, markerErr := r.parseCount("part-number-marker", 0)
	if err := cmp.Or(limitErr, markerErr); err != nil {
		return err
	}
	limit = min(limit, maxMultipartPageSize)
	page, err := h.options.Objects.ListParts(r.ctx, r.bucket, r.key, r.getUploadID(), min(marker, object.MaxPartNumber), max(limit, 1))
	if err != nil {
		return err
	}
	result := partList{
		Bucket: r.bucket, Key: r.key, uploadDescription: describeUpload(&page.Upload),
		PartNumberMarker: marker, MaxParts: limit, IsTruncated: page.IsTruncated && limit > 0,
	}
	for _, part := range page.Parts[:min(limit, len(page.Parts))] {
		result.NextPartNumberMarker = part.Number
		result.Parts = append(result.Parts, partEntry{
			part.Number, formatXMLTime(time.UnixMilli(part.ModifiedMillis)), formatETag(&part.Summary), part.Size, newChecksumElement(part.Checksum),
		})
	}
	return r.writeXML(result)
}

type uploadList struct {
	XMLName            xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListMultipartUploadsResult"`
	Bucket             string
	KeyMarker          xmlKey
	UploadIDMarker     string `xml:"UploadIdMarker"`
	NextKeyMarker      xmlKey
	NextUploadIDMarker string `xml:"NextUploadIdMarker"`
	Prefix             xmlKey
	Delimiter          xmlKey `xml:",omitempty"`
	EncodingType       string `xml:",omitempty"`
	MaxUploads         int
	IsTruncated        bool
	Uploads            []uploadEntry `xml:"Upload"`
	CommonPrefixes     []struct{ Prefix xmlKey }
}

type uploadEntry struct {
	Key xmlKey
	uploadDescription
	Initiated string
}

func (h *Handler) listMultipartUploads(r *request) error {
	limit, limitErr := r.parseCount("max-uploads", maxMultipartPageSize)
	isURLEncoded, encodingErr := r.parseEncodingType()
	if err := cmp.Or(limitErr, encodingErr, validateDelimiter(r.query.Get("delimiter"))); err != nil {
		return err
	}
	limit = min(limit, maxMultipartPageSize)
	query := object.UploadQuery{
		Prefix: r.query.Get("prefix"), Delimiter: r.query.Get("delimiter"),
		KeyMarker: r.query.Get("key-marker"), UploadIDMarker: r.query.Get("upload-id-marker"), Limit: max(limit, 1),
	}
	page, err := h.options.Objects.ListUploads(r.ctx, r.bucket, query)
	if err != nil {
		return err
	}
	if limit == 0 {
		page = &object.UploadPage{}
	}
	encodeKey := func(key string) xmlKey {
		if isURLEncoded {
			return xmlKey(sigv4.AppendEscapedPath(nil, key))
		}
		return xmlKey(key)
	}
	result := uploadList{
		Bucket: r.bucket, KeyMarker: encodeKey(query.KeyMarker), UploadIDMarker: query.UploadIDMarker,
		NextKeyMarker: encodeKey(page.NextKeyMarker), NextUploadIDMarker: page.NextUploadIDMarker,
		Prefix: encodeKey(query.Prefix), Delimiter: encodeKey(query.Delimiter), EncodingType: r.query.Get("encoding-type"),
		MaxUploads: limit, IsTruncated: page.IsTruncated,
	}
	for _, upload := range page.Uploads {
		result.Uploads = append(result.Uploads, uploadEntry{encodeKey(upload.Key), describeUpload(&upload), formatXMLTime(upload.Initiated)})
	}
	for _, prefix := range page.CommonPrefixes {
		result.CommonPrefixes = append(result.CommonPrefixes, struct{ Prefix xmlKey }{encodeKey(prefix)})
	}
	return r.writeXML(result)
}
