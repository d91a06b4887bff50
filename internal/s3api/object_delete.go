package s3api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/store/object"
	"shardwalk/internal/system/timing"
)

const (
	deleteObjectsName = "DeleteObjects"
	maxDeleteKeyCount = 1000
	// deleteConcurrency is high enough that the deletes of one request share group commits.
	deleteConcurrency = 64
	// deleteBytes is the memory of one delete in progress, and minDeleteTargetBytes the least XML that names one.
	deleteBytes          = 32 << 10
	minDeleteTargetBytes = int64(len("<Object><Key>k</Key></Object>"))
	// deleteObjectsTimeout lets the client see the result for each key before its own timeout of 60 s.
	deleteObjectsTimeout = 45 * time.Second
	// deleteGracePeriod lets the admitted keys finish after that.
	deleteGracePeriod = 10 * time.Second
	// deleteRetryDelay is the wait of a batch's key that admission has refused.
	deleteRetryDelay = 100 * time.Millisecond
)

var errBatchTimeout = newError(http.StatusServiceUnavailable, "SlowDown", "The batch timed out during this delete, which may or may not have been applied; retry it.")

func (h *Handler) deleteObject(r *request) error {
	target := deleteTarget{Key: r.key, ETags: r.http.Header["If-Match"], version: r.version}
	if err := h.deleteKey(r.ctx, r, &target); err != nil {
		return err
	}
	if target.marker.IsMarker {
		setMarkerHeaders(r.header, target.marker)
	} else if target.isVersioned {
		r.header.Set(versionIDHeader, r.version.String())
	}
	r.writeStatus(http.StatusNoContent)
	return nil
}

// deleteKey sets the results in target. It counts an absent key or version as deleted, whatever the condition says.
func (h *Handler) deleteKey(ctx context.Context, r *request, target *deleteTarget) (err error) {
	if condition := newWriteCondition(target.ETags, nil); target.version == nil {
		target.marker, err = h.options.Objects.DeleteObject(ctx, r.bucket, target.Key, condition)
	} else {
		// The version "null" of an unversioned bucket is an ordinary delete, so only the store knows whether this is needed.
		authorize := func() error {
			if target.isVersioned = true; target.version.IsMarker {
				target.marker = *target.version
			}
			return r.authorize(r.bucket, target.Key, sigv4.ManageVersions)
		}
		err = h.options.Objects.RemoveVersion(ctx, r.bucket, target.Key, *target.version, object.Removal{Condition: condition, Authorize: authorize})
	}
	if errors.Is(err, object.ErrNotFound) {
		return nil
	}
	return err
}

type deleteRequest struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Objects []deleteTarget `xml:"Object"`
	Unknown xml.Name       `xml:",any"`
}

// leafElement is an element that must contain only text. A string would silently omit its Child.
type leafElement struct {
	Text  string   `xml:",chardata"`
	Child xml.Name `xml:",any"`
}

// getSingleText returns the text of the elements with name, of which there may be at most one.
func getSingleText(name string, elements []leafElement) (string, error) {
	switch {
	case len(elements) == 0:
		return "", nil
	case len(elements) > 1:
		return "", newMalformedXML("an Object has %d elements %s; expected 1", len(elements), name)
	case elements[0].Child.Local != "":
		return "", newMalformedXML("a %s contains the element %.40q; expected text, with &lt; for <", name, elements[0].Child.Local)
	}
	return elements[0].Text, nil
}

type deleteTarget struct {
	// Key and VersionID are the texts of KeyElements and VersionElements.
	Key, VersionID  string        `xml:"-"`
	KeyElements     []leafElement `xml:"Key"`
	VersionElements []leafElement `xml:"VersionId"`
	// The following fields make the delete conditional. ETags has the values of If-Match.
	ETags                  []string `xml:"ETag"`
	LastModifiedTime, Size *string
	// Unknown names any other element, which may be a misspelled condition.
	Unknown xml.Name `xml:",any"`
	// Text is outside every element, and may be an ID without its tags.
	Text string `xml:",chardata"`

	// version is VersionID, or nil for a delete of the current version.
	version *record.VersionID
	// marker is the delete marker that was added or removed, if any. isVersioned is set by a removal in a versioned bucket.
	marker      record.VersionID
	isVersioned bool
}

// checkCondition refuses an empty ETag, which must not delete whatever object the key has.
func (t *deleteTarget) checkCondition() error {
	if t.ETags != nil && !slices.ContainsFunc(t.ETags, listedETag.MatchString) {
		return newEmptyConditionError("ETag")
	}
	return nil
}

type deleteResult struct {
	XMLName xml.Name        `xml:"http://s3.amazonaws.com/doc/2006-03-01/ DeleteResult"`
	Deleted []deleteOutcome `xml:"Deleted"`
	Errors  []deleteOutcome `xml:"Error"`
}

type deleteOutcome struct {
	Key       string
	VersionID string `xml:"VersionId,omitempty"`
	// DeleteMarker is set if the delete has added or removed one.
	DeleteMarker          bool   `xml:",omitempty"`
	DeleteMarkerVersionID string `xml:"DeleteMarkerVersionId,omitempty"`
	Code                  string `xml:",omitempty"`
	Message               string `xml:",omitempty"`
}

// parseDeleteDocument is parseDocument, except that it keeps the raw carriage returns of keys. XML turns them into line feeds.
func parseDeleteDocument(content []byte, document *deleteRequest) error {
	if err := parseDocument(content, document); err != nil {
		return err
	}
	for index := range document.Objects {
		target := &document.Objects[index]
		var keyErr, versionErr error
		target.Key, keyErr = getSingleText("Key", target.KeyElements)
		target.VersionID, versionErr = getSingleText("VersionId", target.VersionElements)
		if err := cmp.Or(keyErr, versionErr); err != nil {
			return err
		}
	}
	if !bytes.ContainsRune(content, '\r') {
		return nil
	}
	var raw struct {
		Objects []struct {
			Key struct {
				Text string `xml:",innerxml"`
			}
		} `xml:"Object"`
	}
	if err := parseDocument(content, &raw); err != nil {
		return err
	}
	for index, target := range raw.Objects[:min(len(raw.Objects), maxDeleteKeyCount)] {
		text := target.Key.Text
		if !strings.Contains(text, "\r") {
			continue
		}
		if strings.Contains(text, "<") {
			return newMalformedXML("key %d has both markup and a raw carriage return, which must be written as &#13;", index+1)
		}
		if err := parseDocument([]byte("<Key>"+strings.ReplaceAll(text, "\r", "&#13;")+"</Key>"), &document.Objects[index].Key); err != nil {
			return err
		}
	}
	return nil
}

func parseDeleteRequest(content []byte) (*deleteRequest, error) {
	if reference := surrogateReference.Find(content); reference != nil {
		return nil, newMalformedXML("%.20s is half of a UTF-16 pair; refer to the whole character", reference)
	}
	var document deleteRequest
	if err := parseDeleteDocument(content, &document); err != nil {
		document = deleteRequest{}
		substituted, isReversible := substituteForbiddenCharacters(content)
		if !isReversible || parseDeleteDocument(substituted, &document) != nil {
			return nil, err
		}
		for index, target := range document.Objects {
			document.Objects[index].Key = restoreForbiddenCharacters(target.Key)
		}
	}
	if len(document.Objects) == 0 || len(document.Objects) > maxDeleteKeyCount {
		return nil, newMalformedXML("it names %d objects; the valid range is 1 to %d", len(document.Objects), maxDeleteKeyCount)
	}
	if document.Unknown.Local != "" {
		return nil, newMalformedXML("it has the unknown element %.40q; expected Object or Quiet", document.Unknown.Local)
	}
	for _, target := range document.Objects {
		if target.LastModifiedTime != nil || target.Size != nil {
			return nil, newNotImplemented("A delete that is conditional on a time or a size")
		}
		if target.Unknown.Local != "" {
			return nil, newMalformedXML("an Object has the unknown element %.40q; expected Key, VersionId or ETag", target.Unknown.Local)
		}
		if text := strings.TrimSpace(target.Text); text != "" {
			return nil, newMalformedXML("an Object has the text %.40q outside its elements", text)
		}
		for index, etag := range target.ETags {
			target.ETags[index] = strings.TrimSpace(etag) // A formatted document has line breaks around it.
		}
	}
	return &document, nil
}

// truncateEcho cuts a field that is far too long to be valid, because its escapes can take five times its size.
func truncateEcho(text string) string { return text[:min(len(text), 2*maxKeyBytes)] }

func (h *Handler) deleteObjects(r *request) error {
	claim, err := parseChecksumClaim(r.http.Header)
	if err != nil {
		return err
	}
	content, err := h.readDocument(r, claim, min(max(r.http.ContentLength, 0)/minDeleteTargetBytes, deleteConcurrency)*deleteBytes)
	if err != nil {
		return err
	}
	document, err := parseDeleteRequest(content)
	if err != nil {
		return err
	}
	var result deleteResult
	var unavailableCount int
	for index, err := range h.deleteConcurrently(r, document.Objects) {
		outcome := deleteOutcome{Key: truncateEcho(document.Objects[index].Key), VersionID: truncateEcho(document.Objects[index].VersionID)}
		if err == nil {
			if marker := document.Objects[index].marker; marker.IsMarker {
				outcome.DeleteMarker, outcome.DeleteMarkerVersionID = true, marker.String()
			}
			if !document.Quiet {
				result.Deleted = append(result.Deleted, outcome)
			}
			continue
		}
		failure := classifyError(r, err)
		if failure.StatusCode == http.StatusServiceUnavailable {
			unavailableCount++
		}
		// Clients retry a 503, but not an error inside a 200.
		if errors.Is(err, bucket.ErrNotFound) || unavailableCount == len(document.Objects) {
			return err
		}
		if ignoresKeyErrors(r.http.Header, content) {
			return newError(failure.StatusCode, failure.Code, "The delete of %q failed, and other keys may have been deleted. %s", outcome.Key, failure.Message)
		}
		if !slices.ContainsFunc(result.Errors, func(earlier deleteOutcome) bool { return earlier.Message == failure.Message }) {
			h.logError(r, failure, err)
		}
		outcome.Code, outcome.Message = failure.Code, failure.Message
		result.Errors = append(result.Errors, outcome)
	}
	return r.writeXML(result)
}

// ignoresKeyErrors recognizes s3cmd, which does not name itself. It reports every key as deleted after any 200.
func ignoresKeyErrors(header http.Header, content []byte) bool {
	return header["User-Agent"] == nil && header["Content-Md5"] != nil && header.Get("Content-Type") == "application/xml" &&
		bytes.HasPrefix(content, []byte(`<?xml version="1.0" encoding="UTF-8"?><Delete><Object>`))
}

// deleteConcurrently returns the error of each target.
func (h *Handler) deleteConcurrently(r *request, targets []deleteTarget) []error {
	ctx, cancel := context.WithTimeout(r.ctx, deleteObjectsTimeout)
	defer cancel()
	r.releaseSlotsExcept(h.documents)
	failures := make([]error, len(targets))
	group := newDeleteGroup()
	for index := range targets {
		target := &targets[index]
		var versionErr error
		target.version, versionErr = parseVersionID(target.VersionID, target.VersionElements != nil)
		failures[index] = cmp.Or(validateObjectName(target.Key), versionErr, r.authorize(r.bucket, target.Key, sigv4.ReadWriteDelete), target.checkCondition())
	}
	for _, indexes := range groupTargetsByKey(targets) {
		group.startDelete(func() (err error) {
			for _, index := range indexes {
				if failures[index] == nil {
					failures[index] = h.deleteBatchKey(ctx, r, &targets[index])
				}
				h.logBatchDelete(r, &targets[index], failures[index])
				err = cmp.Or(err, failures[index])
			}
			return err
		})
	}
	group.running.Wait()
	return failures
}

// groupTargetsByKey returns the indexes of each key's targets, which run in turn because they would contend. The oldest
// version goes first, so that none becomes current just before its own removal.
func groupTargetsByKey(targets []deleteTarget) (groups [][]int) {
	groupIndexes := make(map[string]int, len(targets))
	for index, target := range targets {
		groupIndex, exists := groupIndexes[target.Key]
		if !exists {
			groupIndex, groupIndexes[target.Key], groups = len(groups), len(groups), append(groups, nil)
		}
		groups[groupIndex] = append(groups[groupIndex], index)
	}
	newMarker := &record.VersionID{Millis: math.MaxInt64}
	for _, indexes := range groups {
		slices.SortStableFunc(indexes, func(a, b int) int {
			return cmp.Or(targets[a].version, newMarker).Compare(*cmp.Or(targets[b].version, newMarker))
		})
	}
	return groups
}

// deleteBatchKey admits each key like a single delete. It outlasts a refusal, because clients do not retry an error inside a 200.
// ctx must have a deadline, after which no key is admitted.
func (h *Handler) deleteBatchKey(ctx context.Context, r *request, target *deleteTarget) error {
	deadline, _ := ctx.Deadline()
	deleteContext, cancel := context.WithDeadline(r.ctx, deadline.Add(deleteGracePeriod))
	defer cancel()
	for ctx.Err() == nil {
		held, err := r.waitForSlot(ctx, h.smallWrites, 0, true)
		if err == nil {
			defer func() { held.Release() }()
			held.SetHolder(&r.stream) // A proxy may withhold the key's ticket.
			if err = h.prepareBatchKey(deleteContext, r); err == nil {
				keyContext, client := h.newProxiedContext(deleteContext, r, func() { held = h.exchangeSlot(r, held, deleteBytes) })
				defer client.stopCounting()
				err = h.deleteKey(keyContext, r, target)
			}
			isUnanswered := errors.Is(err, quorum.ErrNoQuorum) || errors.Is(err, context.DeadlineExceeded)
			if isUnanswered && errors.Is(deleteContext.Err(), context.DeadlineExceeded) {
				return fmt.Errorf("%w: %v", errBatchTimeout, err)
			}
			return err
		}
		timing.Sleep(ctx, deleteRetryDelay)
	}
	return errSlowDown
}

// prepareBatchKey revalidates the access key and caches the bucket's record. It repeats a lookup that times out.
// The delete itself must not start again, because it could then commit under two versions (I2).
func (h *Handler) prepareBatchKey(ctx context.Context, r *request) error {
	for {
		if err := r.identity.Revalidate(ctx); err != nil {
			return err
		}
		err := h.options.Buckets.WithBucket(ctx, r.bucket, func(bucket.Bucket) error { return nil })
		if !errors.Is(err, rpc.ErrTimeout) || !timing.Sleep(ctx, deleteRetryDelay) {
			return err
		}
	}
}
