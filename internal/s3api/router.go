package s3api

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"shardwalk/internal/listing/blockapi"
	"shardwalk/internal/s3/sigv4"
)

// resourceKind is what a request names.
type resourceKind uint8

const (
	serviceResource resourceKind = iota
	bucketResource
	objectResource
)

// resourceNames are the values of ResourceType in an error document.
var resourceNames = [...]string{serviceResource: "SERVICE", bucketResource: "BUCKET", objectResource: "OBJECT"}

// operation is a row of the routing table.
type operation struct {
	name     string
	method   string
	resource resourceKind
	// selector is the query parameter that selects the operation, or empty for the default of its method.
	selector string
	// isCopy means that the header x-amz-copy-source selects the operation.
	isCopy bool
	// parameters are the other query parameters that the operation understands.
	parameters []string
	permission permission
	serve      func(*request) error
}

var (
	unknownOperation    = operation{name: "Unknown"}
	errMethodNotAllowed = newError(http.StatusMethodNotAllowed, "MethodNotAllowed", "The method is not allowed on this resource.")
)

// listOperations returns the routing table. The first match wins.
func (h *Handler) listOperations() []operation {
	read := []string{"partNumber", versionIDParameter}
	list := func(names ...string) []string { return append(names, "prefix", "delimiter", "encoding-type") }
	blocks := []string{blockapi.OperationParameter, "prefix"}
	operations := []operation{
		{"BlockAPI", http.MethodGet, bucketResource, blockapi.VersionParameter, false, blocks, anyReadPermission, h.serveBlockAPI},
		{"BlockAPI", http.MethodPost, bucketResource, blockapi.VersionParameter, false, blocks, anyReadPermission, h.serveBlockAPI},
		{"BlockAPI", http.MethodGet, serviceResource, blockapi.VersionParameter, false, blocks, anyReadPermission, h.describeCluster},

		{"ListObjectsV2", http.MethodGet, bucketResource, "list-type", false, list("max-keys", "continuation-token", "start-after", "fetch-owner"), listPermission, h.limitResponse(h.listObjects)},
		{"ListObjectVersions", http.MethodGet, bucketResource, "versions", false, list("max-keys", "key-marker", "version-id-marker"), listPermission, h.limitResponse(h.listObjects)},
		{"ListSplitPoints", http.MethodGet, bucketResource, "shardwalk-splits", false, list("count"), listPermission, h.limitResponse(h.listSplitPoints)},
		{"ListMultipartUploads", http.MethodGet, bucketResource, "uploads", false, list("max-uploads", "key-marker", "upload-id-marker"), listPermission, h.limitResponse(h.listMultipartUploads)},
		{"GetBucketCors", http.MethodGet, bucketResource, "cors", false, nil, anyReadPermission, h.getBucketCORS},
		{"PutBucketCors", http.MethodPut, bucketResource, "cors", false, nil, deletePermission, h.putBucketCORS},
		{"DeleteBucketCors", http.MethodDelete, bucketResource, "cors", false, nil, deletePermission, h.deleteBucketCORS},
		{"GetBucketLifecycleConfiguration", http.MethodGet, bucketResource, "lifecycle", false, nil, readPermission, h.getBucketLifecycle},
		{"PutBucketLifecycleConfiguration", http.MethodPut, bucketResource, "lifecycle", false, nil, manageVersionsPermission, h.putBucketLifecycle},
		{"DeleteBucketLifecycle", http.MethodDelete, bucketResource, "lifecycle", false, nil, manageVersionsPermission, h.deleteBucketLifecycle},
		{"GetBucketVersioning", http.MethodGet, bucketResource, "versioning", false, nil, anyReadPermission, h.getBucketVersioning},
		{"PutBucketVersioning", http.MethodPut, bucketResource, "versioning", false, nil, manageVersionsPermission, h.putBucketVersioning},
		{"ListObjects", http.MethodGet, bucketResource, "", false, list("max-keys", "marker"), listPermission, h.limitResponse(h.listObjects)},
		{"HeadBucket", http.MethodHead, bucketResource, "", false, nil, anyReadPermission, h.headBucket},
		{"CreateBucket", http.MethodPut, bucketResource, "", false, nil, anyWritePermission, h.createBucket},
		{"DeleteBucket", http.MethodDelete, bucketResource, "", false, nil, deletePermission, h.deleteBucket},
		{deleteObjectsName, http.MethodPost, bucketResource, "delete", false, nil, anyDeletePermission, h.deleteObjects},

		{"ListParts", http.MethodGet, objectResource, "uploadId", false, []string{"max-parts", "part-number-marker"}, readPermission, h.limitResponse(h.listParts)},
		{"GetObject", http.MethodGet, objectResource, "", false, read, readPermission, h.getObject},
		{"HeadObject", http.MethodHead, objectResource, "", false, read, readPermission, h.headObject},
		{"UploadPartCopy", http.MethodPut, objectResource, "uploadId", true, []string{"partNumber"}, writePermission, h.uploadPartCopy},
		{"UploadPart", http.MethodPut, objectResource, "uploadId", false, []string{"partNumber"}, writePermission, h.uploadPart},
		{"CopyObject", http.MethodPut, objectResource, "", true, nil, writePermission, h.copyObject},
		{"PutObject", http.MethodPut, objectResource, "", false, nil, writePermission, h.putObject},
		{"CreateMultipartUpload", http.MethodPost, objectResource, "uploads", false, nil, writePermission, h.createMultipartUpload},
		{"CompleteMultipartUpload", http.MethodPost, objectResource, "uploadId", false, nil, writePermission, h.completeMultipartUpload},
		{"AbortMultipartUpload", http.MethodDelete, objectResource, "uploadId", false, nil, writePermission, h.abortMultipartUpload},
		{"DeleteObject", http.MethodDelete, objectResource, "", false, []string{versionIDParameter}, deletePermission, h.deleteObject},

		{"ListBuckets", http.MethodGet, serviceResource, "", false, []string{"prefix", "max-buckets", "continuation-token", "bucket-region"}, anyReadPermission, h.limitResponse(h.listBuckets)},
	}
	// They precede the default reads, but not the listings of the main path, which would each look for all their selectors.
	firstDefaultIndex := slices.IndexFunc(operations, func(candidate operation) bool { return candidate.selector == "" })
	return slices.Insert(operations, firstDefaultIndex, h.listFixedSettingReads()...)
}

func (r *request) getResourceKind() resourceKind {
	switch {
	case r.key != "":
		return objectResource
	case r.bucket != "":
		return bucketResource
	}
	return serviceResource
}

func (h *Handler) route(r *request) (*operation, error) {
	resource := r.getResourceKind()
	for index := range h.operations {
		candidate := &h.operations[index]
		if candidate.resource == resource && candidate.method == r.http.Method &&
			(candidate.selector == "" || r.query.Has(candidate.selector)) &&
			(!candidate.isCopy || r.hasCopySource()) {
			return candidate, h.checkParameters(r, candidate)
		}
	}
	if r.http.Method == http.MethodPost && resource != serviceResource {
		return nil, newNotImplemented("This POST operation, or an upload from an HTML form,")
	}
	return nil, errMethodNotAllowed.WithDetail("Method", r.http.Method).WithDetail("ResourceType", resourceNames[resource])
}

// listAllowedMethods returns the value of the header Allow for resource.
func (h *Handler) listAllowedMethods(resource resourceKind) string {
	var methods []string
	for _, candidate := range h.operations {
		if candidate.resource == resource && !slices.Contains(methods, candidate.method) {
			methods = append(methods, candidate.method)
		}
	}
	return strings.Join(methods, ", ")
}

func (o *operation) isRead() bool { return o.method == http.MethodGet || o.method == http.MethodHead }

func (o *operation) isListing() bool {
	return o.permission == listPermission || o.selector == blockapi.VersionParameter && o.resource == bucketResource
}

// storesObject reports whether the operation creates or replaces the object of the request's key.
func (o *operation) storesObject() bool {
	return o.resource == objectResource && (o.method == http.MethodPut && o.selector == "" || o.method == http.MethodPost && o.selector == "uploadId")
}

// isUpload reports whether the request's body is the content of an object or a part.
func (o *operation) isUpload() bool {
	return o.resource == objectResource && o.method == http.MethodPut && !o.isCopy
}

// isAudited reports whether the operation deletes something or changes a bucket.
func (o *operation) isAudited() bool {
	return o.method == http.MethodDelete || o.resource == bucketResource && o.permission.access >= sigv4.ReadWrite
}

// unroutedReadSelectors select a read on S3, whatever their value. None may run as the default read of its resource.
var unroutedReadSelectors = [...][]string{
	bucketResource: {"metadataConfiguration", "metadataTable", "session", "uploadId"},
	objectResource: {"annotation", "attributes", "torrent"},
}

// checkParameters refuses an unknown subresource, which must never run as a listing or a write.
// Subresources usually have no value, so a read ignores other unknown parameters, as S3 does.
func (h *Handler) checkParameters(r *request, selected *operation) error {
	for name, values := range r.query {
		// A presigned URL may carry metadata, which net/http would drop without an error if no header can have its name.
		if !selected.isRead() && strings.HasPrefix(strings.ToLower(name), userMetadataPrefix) && !sigv4.HeaderNamePattern.MatchString(name) {
			return newArgumentError(name, values[0], "The metadata name %.80q is not a valid header name.", name)
		}
		isKnown := name == selected.selector || slices.Contains(selected.parameters, name) || isSigningParameter(name)
		// The client would take the list of buckets for an empty listing of the bucket that it meant.
		if !isKnown && selected.resource == serviceResource {
			return newBadRequest("InvalidRequest", "The request has the parameter %.80q, but names no bucket in its path or host name. "+
				"Use path-style addressing, or add the endpoint's name to s3.domains in the cluster file.", name)
		}
		if !isKnown && (!selected.isRead() || values[0] == "" && !h.isOrdinaryParameter(name) || slices.Contains(unroutedReadSelectors[selected.resource], name)) {
			return newNotImplemented("%s with the query parameter %q", r.http.Method, name)
		}
	}
	return nil
}

// checkSignedParameters requires that the signature fixes each parameter that the operation reads. No signature covers
// the order of repeated ones, so a read, which uses the first value, accepts only the order that starts with the lowest.
func (o *operation) checkSignedParameters(r *request) error {
	for name, values := range r.query {
		if name != o.selector && !slices.Contains(o.parameters, name) && !strings.HasPrefix(name, overridePrefix) {
			continue
		} else if sigv4.HasDifferentValues(values) && (!o.isRead() || values[0] != slices.Min(values)) {
			return newArgumentError(name, values[1], "The query has different values for %.80q.", name)
		} else if err := r.identity.CheckParameterIsSigned(name); err != nil {
			return err
		}
	}
	return nil
}

// isOrdinaryParameter reports whether name is known not to be a subresource, even if its value is empty.
func (h *Handler) isOrdinaryParameter(name string) bool {
	return strings.HasPrefix(name, overridePrefix) ||
		slices.ContainsFunc(h.operations, func(other operation) bool { return slices.Contains(other.parameters, name) })
}

// isSigningParameter reports whether name is added by an SDK or a presigner and selects nothing.
func isSigningParameter(name string) bool {
	switch name = strings.ToLower(name); name {
	case "x-id", "awsaccesskeyid", "expires", "signature", "content-type", "content-md5":
		return true
	}
	return strings.HasPrefix(name, "x-amz-")
}

// validate checks what all operations have in common: permissions, names and unsupported features.
func (o *operation) validate(r *request) error {
	if err := o.checkSignedParameters(r); err != nil || o.resource == serviceResource {
		return err
	}
	if err := r.checkPermission(o.permission); err != nil {
		return err
	}
	if err := ValidateBucketName(r.bucket); err != nil {
		return err
	}
	if o.method == http.MethodPut && o.resource == bucketResource && r.hasCopySource() {
		return newBadRequest("InvalidRequest", "The request has x-amz-copy-source, but names no destination key.")
	}
	if o.resource == objectResource {
		if err := cmp.Or(validateObjectName(r.key), r.parseVersionParameter(), checkOverrides(r.query)); err != nil {
			return err
		}
	}
	return cmp.Or(checkExpectedOwner(r.http.Header), checkUnsupportedHeaders(r.http.Header, !o.isRead()), checkWriteConditionHeaders(o, r.http.Header))
}
