package sigv4

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// verifyVersion2 verifies a Signature Version 2 presigned URL, the default of boto3 and s3cmd.
func (v *Verifier) verifyVersion2(request *http.Request, query url.Values) (Identity, error) {
	expires, err := strconv.ParseInt(query.Get("Expires"), 10, 64)
	if err != nil || !query.Has("Signature") {
		return Identity{}, newForbidden("AccessDenied", "Query authentication requires Signature, AWSAccessKeyId and a numeric Expires.")
	}
	if v.options.Now().Unix() > expires {
		return Identity{}, ErrExpired
	}
	accessKeyID := query.Get("AWSAccessKeyId")
	stored, err := v.options.Keys.LookupKey(request.Context(), accessKeyID)
	if err != nil {
		return Identity{}, err
	}
	paths := []string{getRawPath(request)}
	if strings.Count(request.URL.Path, "/") == 1 {
		paths = append(paths, paths[0]+"/") // boto3 sends /bucket and signs /bucket/.
	}
	for _, path := range paths {
		mac := hmac.New(sha1.New, []byte(stored.Secret))
		mac.Write([]byte(buildVersion2StringToSign(request, path, query)))
		if hmac.Equal(base64.StdEncoding.AppendEncode(nil, mac.Sum(nil)), []byte(query.Get("Signature"))) {
			return Identity{AccessKeyID: accessKeyID, Permissions: stored.Permissions, payloadHash: UnsignedPayload}, nil
		}
	}
	return Identity{}, ErrSignatureMismatch
}

func buildVersion2StringToSign(request *http.Request, path string, query url.Values) string {
	lines := []string{request.Method, request.Header.Get("Content-Md5"), request.Header.Get("Content-Type"), query.Get("Expires")}
	amzHeaders := map[string]string{}
	for key, values := range request.Header {
		if strings.HasPrefix(key, amzHeaderPrefix) {
			amzHeaders[strings.ToLower(key)] = strings.Join(values, ",")
		}
	}
	for _, name := range slices.Sorted(maps.Keys(amzHeaders)) {
		lines = append(lines, name+":"+amzHeaders[name])
	}
	var subresources []string
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if isVersion2Subresource(name) {
			if value := query.Get(name); value != "" {
				name += "=" + value
			}
			subresources = append(subresources, name)
		}
	}
	if subresources != nil {
		path += "?" + strings.Join(subresources, "&")
	}
	return strings.Join(append(lines, path), "\n")
}

// isVersion2Subresource reports whether Signature Version 2 covers the query parameter.
func isVersion2Subresource(name string) bool {
	switch name {
	case "accelerate", "acl", "analytics", "cors", "delete", "inventory", "lifecycle", "location", "logging",
		"metrics", "notification", "object-lock", "partNumber", "policy", "replication", "requestPayment",
		"restore", "select", "select-type", "tagging", "torrent", "uploadId", "uploads", "versionId",
		"versioning", "versions", "website":
		return true
	}
	return strings.HasPrefix(name, "response-")
}
