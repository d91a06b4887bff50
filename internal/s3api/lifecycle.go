package s3api

import (
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"

	"shardwalk/internal/store/bucket"
	"shardwalk/internal/store/lifecycle"
)

// The AWS provider of OpenTofu sends transitionSizeHeader with every configuration, and polls until a GET returns the same value.
// It concerns only transitions, so only the default of S3 is accepted.
const transitionSizeHeader, defaultTransitionSize = "X-Amz-Transition-Default-Minimum-Object-Size", "all_storage_classes_128K"

func (h *Handler) putBucketLifecycle(r *request) error {
	content, err := h.readSettingDocument(r)
	if err != nil {
		return err
	}
	document, err := lifecycle.NormalizeDocument(content)
	if size := r.http.Header.Get(transitionSizeHeader); err == nil && size != "" && size != defaultTransitionSize {
		err = fmt.Errorf("%w: %s is %.40q, expected %s", lifecycle.ErrUnsupported, transitionSizeHeader, size, defaultTransitionSize)
	}
	if err == nil && h.options.CheckLifecycleSupport != nil {
		err = h.options.CheckLifecycleSupport()
	}
	const format = "No rule was stored: %v."
	switch {
	case err == nil:
		return h.setBucketSetting(r, bucket.SettingLifecycle, document, http.StatusOK)
	case errors.Is(err, lifecycle.ErrUnsupported):
		return newError(http.StatusNotImplemented, "NotImplemented", format, err)
	case errors.Is(err, lifecycle.ErrMalformed):
		return newBadRequest("MalformedXML", format, err)
	}
	return newBadRequest("InvalidArgument", format, err)
}

func (h *Handler) deleteBucketLifecycle(r *request) error {
	return h.setBucketSetting(r, bucket.SettingLifecycle, "", http.StatusNoContent)
}

func (h *Handler) getBucketLifecycle(r *request) error {
	current, err := h.options.Buckets.Get(r.ctx, r.bucket)
	if err != nil {
		return err
	}
	document := current.Settings.Get(bucket.SettingLifecycle)
	if document == "" {
		return newUnsetError("NoSuchLifecycleConfiguration", "lifecycle configuration").WithDetail("BucketName", r.bucket)
	}
	r.header.Set(transitionSizeHeader, defaultTransitionSize)
	return r.writeBody(http.StatusOK, []byte(xml.Header+document))
}
