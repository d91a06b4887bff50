package s3api

import (
	"encoding/xml"
	"errors"
	"net/http"
	"strings"
	"time"

	"shardwalk/internal/record"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/object"
)

const (
	versionIDParameter = "versionId"
	versionIDHeader    = "X-Amz-Version-Id"
	deleteMarkerHeader = "X-Amz-Delete-Marker"
)

func (h *Handler) getBucketVersioning(r *request) error {
	current, err := h.options.Buckets.Get(r.ctx, r.bucket)
	if err != nil {
		return err
	}
	var result struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ VersioningConfiguration"`
		Status  string   `xml:",omitempty"`
	}
	if current.IsVersioned() {
		result.Status = "Enabled"
		r.header.Set(s3client.VersioningTimeHeader, time.UnixMilli(current.GetVersioningMillis()).UTC().Format(time.RFC3339Nano))
	}
	return r.writeXML(result)
}

func (h *Handler) putBucketVersioning(r *request) error {
	content, err := h.readSettingDocument(r)
	if err != nil {
		return err
	}
	if err := checkVersioningDocument(content); err != nil {
		return err
	}
	if err := h.options.Objects.EnableVersioning(r.ctx, r.bucket); err != nil {
		return err
	}
	r.writeStatus(http.StatusOK)
	return nil
}

// checkVersioningDocument accepts only a request to enable versioning for the whole bucket.
func checkVersioningDocument(content []byte) error {
	var document struct {
		XMLName           xml.Name `xml:"VersioningConfiguration"`
		Status, MfaDelete string
		// Unknown names any other element, such as MinIO's ExcludedPrefixes.
		Unknown xml.Name `xml:",any"`
	}
	if err := parseDocument(content, &document); err != nil {
		return err
	}
	switch status, mfaDelete := strings.TrimSpace(document.Status), strings.TrimSpace(document.MfaDelete); {
	case status == "Suspended":
		return newNotImplemented("Suspending versioning")
	case mfaDelete == "Enabled":
		return newNotImplemented("MFA delete")
	case document.Unknown.Local != "":
		return newMalformedXML("it has the unknown element %.40q; expected Status or MfaDelete", document.Unknown.Local)
	case status != "Enabled" || mfaDelete != "" && mfaDelete != "Disabled":
		return newBadRequest("IllegalVersioningConfigurationException", "Status must be Enabled and MfaDelete, if present, Disabled, not %.40q and %.40q.", status, mfaDelete)
	}
	return nil
}

// parseVersionID returns nil, which means the current version, unless isPresent is set. It refuses an empty ID, such
// as an unset variable of a script, as S3 does.
func parseVersionID(text string, isPresent bool) (*record.VersionID, error) {
	if !isPresent {
		return nil, nil
	} else if text == "" {
		return nil, newArgumentError(versionIDParameter, "", "The version ID is empty. Omit it for the current version.")
	}
	id, isValid := record.ParseVersionID(text)
	if !isValid {
		return nil, newArgumentError(versionIDParameter, text, "The version ID %.80q is invalid.", text)
	}
	return &id, nil
}

// parseVersionParameter sets r.version.
func (r *request) parseVersionParameter() (err error) {
	values := r.query[versionIDParameter]
	r.version, err = parseVersionID(strings.Join(values, ","), values != nil) // Several IDs are one invalid ID.
	return err
}

// setVersionHeader names the version of info, if its bucket is versioned.
func setVersionHeader(header http.Header, name string, info *object.Info) {
	if info.IsVersioned {
		header[name] = []string{info.VersionID.String()}
	}
}

func setMarkerHeaders(header http.Header, marker record.VersionID) {
	header[deleteMarkerHeader], header[versionIDHeader] = []string{"true"}, []string{marker.String()}
}

// describeReadError returns the response for a failed read of the request's key, and sets the headers of a delete marker that it has met.
func (r *request) describeReadError(err error) error {
	if missing, isNamed := errors.AsType[*object.NotFoundError](err); isNamed && missing.Marker.IsMarker {
		setMarkerHeaders(r.header, missing.Marker)
	}
	marker, isMarker := errors.AsType[*object.MarkerError](err)
	if !isMarker {
		return err
	}
	setMarkerHeaders(r.header, marker.VersionID)
	r.header.Set("Last-Modified", time.UnixMilli(marker.VersionID.Millis).UTC().Format(http.TimeFormat))
	r.header.Set("Allow", http.MethodDelete)
	return newError(http.StatusMethodNotAllowed, "MethodNotAllowed", "The version is a delete marker, which can only be deleted.").
		WithDetail("Method", r.http.Method).WithDetail("ResourceType", "DeleteMarker")
}

// headRequestedVersion reads the version of the request's key that versionId names, or else the current one.
func (h *Handler) headRequestedVersion(r *request) (*object.Info, error) {
	info, err := h.options.Objects.HeadVersion(r.ctx, r.bucket, r.key, r.version)
	return info, r.describeReadError(err)
}
