package s3api

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"shardwalk/internal/store/object"
)

// overridePrefix starts a query parameter that replaces a header of the response.
const overridePrefix = "response-"

var errUnsatisfiableRange = newError(http.StatusRequestedRangeNotSatisfiable, "InvalidRange", "The requested range has no byte of the object.")

// selection is the span of an object that a GET or HEAD asks for.
type selection struct {
	object.Range
	// info is the version that the request was evaluated against. It is set on errors too.
	info      *object.Info
	isPartial bool
	// checksum is that of the selected part or of the whole object. A Range has none.
	checksum object.Checksum
}

// selectRange evaluates conditions, partNumber and Range. As in S3, a malformed Range is ignored.
func (r *request) selectRange(info *object.Info) (selection, error) {
	selected := selection{Range: object.Range{Length: info.Size}, info: info, checksum: info.Checksum}
	if err := checkConditions(r.http.Header, "", info); err != nil {
		return selected, err
	}
	requested, hasRange := parseByteRange(r.http.Header.Get("Range"))
	if r.query.Has("partNumber") {
		if hasRange {
			return selected, newBadRequest("InvalidRequest", "Range and partNumber cannot be combined.")
		}
		partNumber, err := r.parsePartNumber()
		if err != nil {
			return selected, err
		}
		return selectPart(info, partNumber)
	}
	// By RFC 9110 a suffix of an empty object is satisfiable, but no Content-Range can describe it.
	isEmptySuffix := info.Size == 0 && requested.first < 0 && requested.last > 0
	if hasRange && !isEmptySuffix && isRangeCurrent(r.http.Header, info) {
		if selected.Range, selected.isPartial = requested.resolve(info.Size); !selected.isPartial {
			return selected, errUnsatisfiableRange.WithDetail("RangeRequested", r.http.Header.Get("Range")).WithDetail("ActualObjectSize", info.Size)
		}
		selected.checksum = object.Checksum{}
	}
	return selected, nil
}

// getRangeHint predicts the result of selectRange without the object.
func (r *request) getRangeHint() object.RangeHint {
	requested, hasRange := parseByteRange(r.http.Header.Get("Range"))
	if !hasRange {
		return object.RangeHint{}
	} else if requested.first < 0 {
		return object.RangeHint{Offset: -requested.last, Length: requested.last}
	}
	resolved, _ := requested.resolve(math.MaxInt64)
	return object.RangeHint(resolved)
}

func selectPart(info *object.Info, partNumber int) (selected selection, err error) {
	selected = selection{info: info, isPartial: info.Size > 0}
	if selected.Range, err = info.GetPartRange(partNumber); err != nil {
		return selected, newBadRequest("InvalidPart", "%v", err).WithDetail("PartNumberRequested", partNumber).WithDetail("ActualPartCount", max(info.PartCount, 1))
	}
	if selected.Length == 0 && info.Size > 0 {
		return selected, errUnsatisfiableRange.WithDetail("PartNumberRequested", partNumber).WithDetail("ActualObjectSize", info.Size)
	}
	selected.checksum = info.GetPartChecksum(partNumber)
	return selected, nil
}

func (h *Handler) headObject(r *request) error {
	info, err := h.headRequestedVersion(r)
	if err != nil {
		return err
	}
	selected, err := r.selectRange(info)
	return r.writeObjectHeader(selected, err)
}

func (h *Handler) getObject(r *request) error {
	var selected selection
	reader, err := h.options.Objects.GetWithHint(r.ctx, r.bucket, r.key, r.version, r.getRangeHint(), func(info *object.Info) (_ object.Range, err error) {
		if selected, err = h.selectDownloadRange(r, info); err != nil {
			return selected.Range, err
		}
		return selected.Range, h.admitTransfer(r, info)
	})
	if err := r.writeObjectHeader(selected, r.describeReadError(err)); err != nil {
		return err
	}
	defer reader.Close()
	return reader.CopyTo(r.sendPieces)
}

// writeObjectHeader starts a successful response, or else sets the headers that belong to readErr and returns it.
func (r *request) writeObjectHeader(selected selection, readErr error) error {
	info := selected.info
	if readErr == nil || errors.Is(readErr, errNotModified) {
		setETagHeader(r.header, &info.Summary)
		setVersionHeader(r.header, versionIDHeader, info)
		r.header["Last-Modified"] = []string{time.UnixMilli(info.ModifiedMillis).UTC().Format(http.TimeFormat)}
		r.setObjectMetadata(info.Metadata)
	} else if info != nil && errors.Is(readErr, errUnsatisfiableRange) {
		r.header.Set("Content-Range", fmt.Sprintf("bytes */%d", info.Size))
	}
	if readErr != nil {
		return readErr
	}
	r.header["Accept-Ranges"] = []string{"bytes"}
	r.header["Content-Length"] = []string{strconv.FormatInt(selected.Length, 10)}
	if info.PartCount > 0 && r.query.Has("partNumber") {
		r.header.Set("X-Amz-Mp-Parts-Count", strconv.Itoa(int(info.PartCount)))
	}
	if strings.EqualFold(r.http.Header.Get(checksumModeHeader), "ENABLED") {
		setChecksumHeaders(r.header, selected.checksum, getChecksumType(info.Checksum))
	}
	if selected.isPartial {
		r.header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", selected.Offset, selected.Offset+selected.Length-1, info.Size))
		r.writeStatus(http.StatusPartialContent)
		return nil
	}
	r.writeStatus(http.StatusOK)
	return nil
}

// checkOverrides refuses a response-* parameter whose value no header can have (RFC 9110, section 5.5).
func checkOverrides(query url.Values) error {
	for name, values := range query {
		if strings.HasPrefix(name, overridePrefix) && strings.ContainsFunc(values[0], func(char rune) bool { return char < ' ' && char != '\t' || char == 0x7F }) {
			return newArgumentError(name, values[0], "The value of %.80q has a control character, which no header can have.", name)
		}
	}
	return nil
}

// setObjectMetadata sets the stored headers, and the response-* parameters that override them.
func (r *request) setObjectMetadata(metadata object.Metadata) {
	setMetadataHeaders(r.header, metadata)
	for parameter, values := range r.query {
		if name, found := strings.CutPrefix(parameter, overridePrefix); found && values[0] != "" && isStoredHeader(http.CanonicalHeaderKey(name)) {
			r.header.Set(name, values[0])
		}
	}
}
