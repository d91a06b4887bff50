package s3api

import (
	"context"
	"net/http"
	"slices"
)

// This file has what a proxy learns of the sender of a request that it forwards. It has the secrets of only some keys.

// otherKeysOwner owns the connections of all access keys whose secrets a proxy lacks.
const otherKeysOwner = "other keys"

// objectStateStatuses are the errors that describe a bucket or an object.
var objectStateStatuses = []int{http.StatusNotFound, http.StatusConflict, http.StatusPreconditionFailed, http.StatusRequestedRangeNotSatisfiable}

// IdentifyClient records the owner of httpRequest, if the parser's verifier accepts its signature. That signature stays valid.
func (p *ListingParser) IdentifyClient(httpRequest *http.Request) {
	if GetRequestOwner(httpRequest.Context()) != "" {
		return
	}
	if identity, err := p.handler.options.Verifier.Authenticate(cloneIfPresigned(httpRequest)); err == nil {
		setConnectionOwner(httpRequest.Context(), identity.AccessKeyID)
	}
}

// cloneIfPresigned precedes Authenticate, which adds the parameters of a presigned URL to the header.
func cloneIfPresigned(httpRequest *http.Request) *http.Request {
	if httpRequest.Header.Get("Authorization") == "" {
		return httpRequest.Clone(httpRequest.Context())
	}
	return httpRequest
}

// GetRequestOwner returns the owner of the request of ctx, or "" if it is not known to be authentic.
func GetRequestOwner(ctx context.Context) string {
	if connection, hasOwner := ctx.Value(ownerKey{}).(ownedConnection); hasOwner {
		return connection.GetRequestOwner()
	}
	return ""
}

// IsEvictable reports whether the request of ctx is on a connection of package httpserver, and is not known to be authentic.
func IsEvictable(ctx context.Context) bool {
	connection, hasOwner := ctx.Value(ownerKey{}).(ownedConnection)
	return hasOwner && connection.GetRequestOwner() == ""
}

// RecordNodeResponse counts httpRequest as authentic if response has a status of an S3 operation that follows the check of its
// signature. Only a preflight needs none.
func RecordNodeResponse(httpRequest *http.Request, response *http.Response) {
	isServed := response.StatusCode < http.StatusBadRequest || slices.Contains(objectStateStatuses, response.StatusCode)
	isAuthentic := isServed && response.Header["X-Amz-Request-Id"] != nil && httpRequest.Method != http.MethodOptions
	if isAuthentic && GetRequestOwner(httpRequest.Context()) == "" {
		setConnectionOwner(httpRequest.Context(), otherKeysOwner)
	}
}

// RecordUploadProgress protects the upload of ctx, of which a node has not yet said whether it is authentic, like one on a node.
func RecordUploadProgress(ctx context.Context) {
	if connection, hasOwner := ctx.Value(ownerKey{}).(ownedConnection); hasOwner {
		connection.AllowStall(maxEvictionStallTime)
	}
}
