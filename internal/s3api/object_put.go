package s3api

import (
	"net/http"

	"shardwalk/internal/record"
	"shardwalk/internal/store/object"
)

func (h *Handler) putObject(r *request) error {
	metadata, err := extractMetadata(r.http.Header)
	if err != nil {
		return err
	}
	body, err := r.openContent(nil)
	if err != nil {
		return err
	}
	body.Age = h.getTrustedRequestTime(r)
	body.Condition, body.IsSentUnasked = r.getWriteCondition(), r.http.Header["Expect"] == nil
	info, err := h.options.Objects.Put(r.ctx, r.bucket, r.key, metadata, body)
	if err != nil {
		return err
	}
	setVersionHeader(r.header, versionIDHeader, info)
	return r.writeUploadResult(&info.Summary, info.Checksum, getChecksumType(info.Checksum))
}

func (r *request) writeUploadResult(summary *record.Summary, checksum object.Checksum, checksumType string) error {
	setETagHeader(r.header, summary)
	setChecksumHeaders(r.header, checksum, checksumType)
	r.writeStatus(http.StatusOK)
	return nil
}
