package s3api

import (
	"bufio"
	"net/http"
	"strings"
	"unsafe"
)

// impliedCacheControl is the address of the constant that net/http stores as Cache-Control in a request that has
// only "Pragma: no-cache". A value that a client has sent is a copy of its bytes, and so has another address.
var impliedCacheControl = func() *byte {
	request, _ := http.ReadRequest(bufio.NewReader(strings.NewReader("GET / HTTP/1.1\r\nPragma: no-cache\r\n\r\n"))) // The request is valid.
	return unsafe.StringData(request.Header.Get("Cache-Control"))
}()

// removeImpliedHeaders gives handler the header that the client sent. The added Cache-Control would otherwise be
// stored with an object, or forwarded by a proxy. net/http has no option for that (journal/bugs/cluster/s3-reference.md).
func removeImpliedHeaders(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if values := request.Header["Cache-Control"]; len(values) == 1 && unsafe.StringData(values[0]) == impliedCacheControl {
			delete(request.Header, "Cache-Control")
		}
		handler.ServeHTTP(writer, request)
	})
}
