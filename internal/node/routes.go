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
	// checkCreated is placement.Service.CheckCreated.
	checkCreated func() error
	load         *loadMeter
}

func (r *router) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if r.isAdminRequest(request) {
		r.adminHandler.ServeHTTP(writer, request)
	} else if err := r.checkCreated(); err != nil {
		admin.RefuseRequest(writer, err)
	} else {
		r.load.addRequest()
		r.s3Handler.ServeHTTP(writer, request)
	}
}

// isAdminRequest is false if the host names a bucket, because the whole path is then a key. Under an unknown
// host name it is true only for an unsigned request, such as a health check, which no S3 operation can be.
// A browser that opens the bare URL gets the admin handler's directions to the status page.
func (r *router) isAdminRequest(request *http.Request) bool {
	isUnsigned := request.Header["Authorization"] == nil && request.URL.RawQuery == ""
	if isUnsigned && request.URL.Path == "/" && admin.IsFromBrowser(request) {
		return true
	}
	if !strings.HasPrefix(request.URL.Path, admin.PathPrefix) {
		return false
	}
	bucket, err := r.hosts.FindHostBucket(request.Host)
	if err != nil {
		return isUnsigned
	}
	return bucket == ""
}
