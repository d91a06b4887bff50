package s3api

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"strings"

	"shardwalk/internal/s3/addressing"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/store/bucket"
)

const (
	requestMethodHeader = "Access-Control-Request-Method"
	// maxPreflightHeaderCount bounds the comparisons that an unsigned request can cause. A request has no more header lines.
	maxPreflightHeaderCount = 100
	maxParsedCORSCount      = 256
)

// preflightOperation is not in the routing table: it is unsigned, and its query is that of the request that it announces.
var preflightOperation = operation{name: "PreflightRequest"}

// HasOrigin reports whether request may come from a page in a browser, and so needs the CORS rules of its bucket.
func HasOrigin(request *http.Request) bool {
	origins := request.Header["Origin"]
	return len(origins) > 0 && origins[0] != ""
}

func (h *Handler) putBucketCORS(r *request) error {
	content, err := h.readSettingDocument(r)
	if err != nil {
		return err
	}
	document, err := normalizeCORSDocument(content)
	if err != nil {
		return err
	}
	return h.setBucketSetting(r, bucket.SettingCORS, document, http.StatusOK)
}

func (h *Handler) deleteBucketCORS(r *request) error {
	return h.setBucketSetting(r, bucket.SettingCORS, "", http.StatusNoContent)
}

func (h *Handler) setBucketSetting(r *request, kind bucket.SettingKind, value string, statusCode int) error {
	if err := h.options.Buckets.SetSetting(r.ctx, r.bucket, kind, value); err != nil {
		return err
	}
	r.writeStatus(statusCode)
	return nil
}

func (h *Handler) getBucketCORS(r *request) error {
	current, err := h.options.Buckets.Get(r.ctx, r.bucket)
	if err != nil {
		return err
	}
	document := current.Settings.Get(bucket.SettingCORS)
	if document == "" {
		return newUnsetError("NoSuchCORSConfiguration", "CORS configuration").WithDetail("BucketName", r.bucket)
	}
	return r.writeBody(http.StatusOK, []byte(xml.Header+document))
}

// findCORSRules returns the rules of the request's bucket. With an error it returns the last known ones.
func (h *Handler) findCORSRules(r *request) ([]corsRule, error) {
	if !addressing.IsValidBucketName(r.bucket) {
		return nil, nil
	}
	settings, err := h.options.Buckets.GetRecentSettings(r.ctx, r.bucket, r.identity.Permissions.AllowsAnyPrefix(r.bucket, sigv4.ReadOnly))
	document := settings.Get(bucket.SettingCORS)
	if document == "" {
		return nil, err
	}
	rules, isParsed := h.parsedCORSRules.Get(document)
	if !isParsed {
		var configuration corsConfiguration
		if err := xml.Unmarshal([]byte(document), &configuration); err != nil {
			return nil, newError(http.StatusInternalServerError, "InternalError", "The stored CORS configuration is invalid: %v.", err)
		}
		rules = configuration.Rules
		h.parsedCORSRules.Add(document, rules)
	}
	return rules, err
}

// addCORSHeaders serves a request with an Origin, whether or not it is authentic, so that a page can read an error too.
// If it fails, so must the request: the last known rules may expose only that failure.
func (h *Handler) addCORSHeaders(r *request) error {
	rules, err := h.findCORSRules(r)
	// As in S3, the header also replaces the method of a request that is no preflight. A page cannot set it.
	setCORSHeaders(r.header, rules, &corsQuery{origin: r.http.Header.Get("Origin"), method: cmp.Or(r.http.Header.Get(requestMethodHeader), r.http.Method)})
	return err
}

// servePreflight takes no slot, because it waits for nothing but a shared read of the rules, whose rate is limited.
// Its answer does not reveal whether a bucket without rules exists.
func (h *Handler) servePreflight(r *request) error {
	if r.operation = &preflightOperation; !HasOrigin(r.http) {
		return newBadRequest("BadRequest", "An OPTIONS request needs the header Origin.")
	}
	query := &corsQuery{origin: r.http.Header.Get("Origin"), method: r.http.Header.Get(requestMethodHeader)}
	for name := range strings.SplitSeq(strings.Join(r.http.Header["Access-Control-Request-Headers"], ","), ",") {
		if name = strings.TrimSpace(name); name != "" {
			query.headerNames = append(query.headerNames, strings.ToLower(name))
		}
		if len(query.headerNames) > maxPreflightHeaderCount {
			return newBadRequest("BadRequest", "Access-Control-Request-Headers has more than %d names.", maxPreflightHeaderCount)
		}
	}
	rules, err := h.findCORSRules(r)
	if err != nil {
		return err
	}
	var refusal *apiError
	switch isAllowed := setCORSHeaders(r.header, rules, query); {
	case isAllowed:
		r.header["Content-Length"] = []string{"0"}
		r.writeStatus(http.StatusOK)
		return nil
	case rules == nil:
		refusal = newError(http.StatusForbidden, "AccessForbidden", "CORS is not enabled for the bucket %.80q, or it does not exist. Enable it with PutBucketCors.", r.bucket)
	case query.method == "":
		return newBadRequest("BadRequest", "A preflight needs the header %s.", requestMethodHeader)
	default:
		refusal = newError(http.StatusForbidden, "AccessForbidden", "No CORS rule of the bucket allows the origin %.200q, the method %.20q and the headers %.400q together.",
			query.origin, query.method, strings.Join(query.headerNames, ", "))
	}
	return refusal.WithDetail("Method", cmp.Or(query.method, http.MethodOptions)).WithDetail("ResourceType", resourceNames[r.getResourceKind()])
}
