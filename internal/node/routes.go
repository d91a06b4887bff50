package node

import (
	"net/http"
	"strings"

	"shardwalk/internal/admin"
	"shardwalk/internal/s3/addressing"
)

// router divides the requests on the S3 port between the S3 API and the admin paths.
type router struct {
	hosts                   *addressing.Resolver
	s3Handler, adminHandler http.Handler
}

func (r *router) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if r.isAdminRequest(request) {
		r.adminHandler.ServeHTTP(writer, request)
	} else {
		r.s3Handler.ServeHTTP(writer, request)
	}
}

// isAdminRequest is false if the host names a bucket, because the whole path is then a key. Under an unknown
// host name it is true only for an unsigned request, such as a health check, which no S3 operation can be.
func (r *router) isAdminRequest(request *http.Request) bool {
	if !strings.HasPrefix(request.URL.Path, admin.PathPrefix) {
		return false
	}
	bucket, err := r.hosts.FindHostBucket(request.Host)
	if err != nil {
		return request.Header["Authorization"] == nil && request.URL.RawQuery == ""
	}
	return bucket == ""
}
