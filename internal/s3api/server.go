package s3api

import (
	"net/http"
	"time"
)

const (
	maxHeaderBytes = 32 << 10
	headerTimeout  = 20 * time.Second
	// idleTimeout exceeds the 90 s of most SDKs, so that the client closes an idle connection first.
	idleTimeout = 2 * time.Minute
)

// NewServer returns a server for handler that bounds the size of headers and the time to
// send them. Handler sets the deadlines of bodies; the caller bounds the number of connections.
func NewServer(handler http.Handler) *http.Server {
	return &http.Server{Handler: handler, MaxHeaderBytes: maxHeaderBytes, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, ConnContext: addConnection}
}
